package feed

import (
	"slices"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/storage/index"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

const (
	// Reads get a replay only while the archive's lane has this few. A crowd does better with turns, and the convoy.
	// An archive that answers at once leaves little to gain by reading ahead, so there fewer make a crowd.
	mostReplays, mostNearReplays = 8, 3
	// Beside those, mostExpress reads of the whole log get one wherever they are. A slot is for a reader with expressCredit chunks to spare.
	mostExpress, expressCredit = 4, 3
	// A node's replays have up to aheadWeight chunks fetched or on their way, and each starts with firstWeight. A job takes jobWeight.
	aheadWeight, firstWeight, jobWeight = 576, 32, 8
	// Express replays have expressWeight of that. They keep all that they fetch, where a stream's replay frees the gaps.
	expressWeight = 256
	// A request to the archive weighs as much as a chunk over this, besides its bytes. So that bound also bounds the requests.
	requestsPerChunk = 2
	// A look finds up to lookWeight chunks, or mostLookBatches, and reads one more level of the index for those that follow.
	lookWeight, mostLookBatches = 768, 56 << 10
	// A look ends early once it has made lookTrips for what was not read ahead, such as the directories of packs.
	lookTrips = 4
	// The block lists of hashesAhead segments are loaded ahead of the jobs, or each job would fetch them for itself.
	hashesAhead = 30
)

// replay reads ahead for a read that is far back in the archive. A turn takes four round trips one after another, and is no
// larger than its reader's credit, which at 100 ms is far less than the log grows by. So three stages overlap here: a look in
// the index, jobs that fetch what earlier looks have found, and the sending of that as credit comes.
//
// An express replay is of the whole log, and goes on over the disk and beside any crowd. It sends all that it reads, so a convoy could save
// little on it, and one turn among hundreds would leave it slower than the log. See journal/decisions/reads/express-replays.md.
//
// It only saves time. At any trouble it is dropped, and the read takes an ordinary turn, which meets that trouble for itself.
type replay struct {
	*read
	// parts is what has been found and not sent, in order. The first started of them have been given to jobs.
	parts   []*part
	started int
	// found is the weight of all parts, and held that of the started ones, which window bounds. The window doubles with each
	// round trip for which the reader has had to wait, so a reader that stops or is slow wastes little.
	found, held, window int
	batches             int // In all parts.

	next       wire.Index // Where the next look starts.
	blocks     *tracker   // Of the index from there on. While a look runs, only that may touch it.
	eachWeight int        // Of the batches that the last one found.
	eachCount  int        // Their entries.
	partBytes  int        // Well within the reader's credit.
	looking    bool
	hashing    bool
	awaitsRows bool
	hashedTo   wire.Segment // Block lists have been asked for before this.
	ending     bool         // There will be no more looks.
	dropped    bool
	sentAt     time.Duration
	hungryAt   time.Duration // When its reader last had credit to spare.
}

// part is one message of a replay.
type part struct {
	parcel
	pull    *pull
	weight  int
	held    int // Of the window: its weight while it is being fetched, and then perhaps less.
	ready   bool
	distant bool // See wire.Entries.Distant.
	entries wire.Entries
}

// replays are counted in the archive's lane, as reads whose turn it is, unless they are express.
type replays struct {
	running []*replay
	// held includes the jobs of replays that have been dropped.
	held    int
	express int
	// nearUntil is a while after a job in the archive last took no longer than one on a disk would.
	nearUntil time.Duration
}

func (r *replays) noteJob(now, began, patience time.Duration) {
	if now-began < patience/256 {
		r.nearUntil = now + 16*patience
	}
}

func (r *replays) most(now time.Duration) int {
	if now < r.nearUntil {
		return mostNearReplays
	}
	return mostReplays
}

// isFull may stay true for long, since a reader that has stopped keeps what was fetched for it. The other reads then take turns.
func (r *replays) isFull(chunkBytes int) bool { return r.held >= aheadWeight*chunkBytes }

func (f *Feed) hasRoomForReplays() bool { return f.archive.reads() <= f.replays.most(f.now) }

func (f *Feed) hasRoomFor(p *replay) bool { return p.isExpress || f.hasRoomForReplays() }

func (f *Feed) mayGoExpress(r *read) bool {
	hasSlot := f.replays.express < mostExpress && !f.replays.isFull(f.config.ChunkBytes)
	return r.wholeLog && r.filter == (wire.Filter{}) && hasSlot && r.origin == wire.FromIndex && f.pacer.isFarBehind(wire.Index(r.from))
}

func (f *Feed) isHungry(r *read) bool { return r.credit >= int64(expressCredit*f.config.ChunkBytes) }

// goExpress reports whether it has given the read a slot.
func (f *Feed) goExpress(r *read) bool {
	if r.isExpress = f.isHungry(r) && f.mayGoExpress(r); r.isExpress {
		f.board.Trace(notice.ExpressReplay)
		f.replays.express++
		f.archive.serving = slices.DeleteFunc(f.archive.serving, func(other *read) bool { return other == r })
	}
	return r.isExpress
}

// isCrowded reports whether a reader of the whole log would do better with an express replay here than with stripes.
func (f *Feed) isCrowded() bool {
	return f.convoy.isUnderWay() || f.convoy.readsInLanes() > 2*wire.MaxStripes
}

// startReplay reports whether it has taken on a read, whose turn in a lane has just gone well.
func (f *Feed) startReplay(r *read) bool {
	chunk := f.config.ChunkBytes
	if r.stripe || r.bySegment || r.credit < int64(chunk/4) || r.origin != wire.FromIndex || f.replays.isFull(chunk) {
		return false
	}
	others := f.archive.reads() + f.pacer.resting.reads() + f.convoy.boarding.reads()
	if isExpress := (r.inArchive || f.isCrowded()) && f.goExpress(r); !isExpress {
		if !r.inArchive || others >= f.replays.most(f.now) {
			return false
		}
		f.archive.serving = append(f.archive.serving, r)
	}
	f.board.Trace(notice.ReadAhead)
	f.replays.running = append(f.replays.running, &replay{
		read: r, window: firstWeight * chunk, next: wire.Index(r.from), blocks: &tracker{old: r.trail},
		eachWeight: chunk / requestsPerChunk, eachCount: 1, partBytes: int(min(int64(chunk), r.credit/4)), sentAt: f.now, hungryAt: f.now,
	})
	return true
}

func (f *Feed) advanceReplays() {
	patience := 2 * max(f.vigil.patience, f.config.Patience)
	f.replays.running = slices.DeleteFunc(f.replays.running, func(p *replay) bool {
		if f.isHungry(p.read) {
			p.hungryAt = f.now
		}
		if !p.isExpress && !p.ending {
			f.goExpress(p.read)
		}
		f.sendParts(p)
		// A slow reader leaves its slot to one that can use it.
		hasRoom := f.hasRoomFor(p) && !(p.isExpress && f.replays.express == mostExpress && f.now-p.hungryAt > patience)
		p.ending = p.ending || !hasRoom
		isDrained := p.started == 0 && (len(p.parts) == 0 && !p.looking || !hasRoom)
		isShutOut := p.started == 0 && len(p.parts) > 0 && f.replays.isFull(f.config.ChunkBytes)
		if p.dropped || p.closed || f.now-p.sentAt > patience || p.ending && isDrained || isShutOut {
			f.dropReplay(p)
			return true
		}
		if hasRoom {
			f.fetchParts(p)
		}
		if !p.ending && !p.looking && p.found < 2*lookWeight*f.config.ChunkBytes && p.batches < 2*mostLookBatches {
			f.lookAhead(p)
		}
		return false
	})
}

func (f *Feed) dropReplay(p *replay) {
	if p.dropped = true; p.isExpress {
		p.isExpress = false
		f.replays.express--
	}
	for _, one := range p.parts[:p.started] {
		if one.ready {
			f.replays.held -= one.held
		}
	}
	f.archive.serving = slices.DeleteFunc(f.archive.serving, func(other *read) bool { return other == p.read })
	if !p.closed {
		f.release(p.read)
	}
}

func (p *replay) maySend(now time.Duration) bool {
	if now < p.restUntil {
		return false
	}
	return !p.dropped && !p.closed && !p.awaitsRows && p.started > 0 && p.parts[0].ready && p.credit > 0 && !p.reader.clogged && !p.reader.fading[p.id]
}

// takeHead cuts off as much of a part as passes a credit by only its last batch, unless that is all of it. A reader need not
// grant more until it has had that. A part that reports removed entries stays whole, since those ranges cannot be divided.
func (one *part) takeHead(credit int64) (head wire.Entries, isCut bool) {
	batches, count := one.entries.Lent(), 0
	for ; count < len(batches) && credit > 0; count++ {
		credit -= int64(len(batches[count].Batch) + len(batches[count].Stream) + deliveryFraming)
	}
	if count == len(batches) || len(one.entries.Removed) > 0 {
		return head, false
	}
	head = one.entries
	head.Next, one.entries.From = batches[count].Index, batches[count].Index
	head.Lend(batches[:count:count])
	one.entries.Lend(batches[count:])
	return head, true
}

func (f *Feed) replayIsDue() bool {
	return slices.ContainsFunc(f.replays.running, func(p *replay) bool { return p.maySend(f.now) })
}

func (f *Feed) sendParts(p *replay) {
	for bytes := 0; bytes < maxBulkChunks*f.config.ChunkBytes && p.maySend(f.now); {
		first, gate := p.parts[0], rowGate{f}
		if p.awaitsRows = gate.holdsMessage(p.read, &first.entries, func() { p.awaitsRows = false }); p.awaitsRows {
			return
		}
		first.entries.Distant = first.distant || p.isExpress && f.isCrowded()
		if head, isCut := first.takeHead(p.credit); isCut {
			bytes, p.sentAt = bytes+head.Size(), f.now
			f.send(p.read, head)
			continue
		}
		p.parts[0] = nil
		p.parts, p.started, p.sentAt = p.parts[1:], p.started-1, f.now
		p.found, p.held, f.replays.held = p.found-first.weight, p.held-first.held, f.replays.held-first.held
		bytes, p.batches = bytes+first.entries.Size(), p.batches-len(first.matches)
		if f.send(p.read, first.entries); !p.closed && first.entries.Done() {
			f.close(p.read)
		}
	}
}

func (f *Feed) fetchParts(p *replay) {
	chunk := f.config.ChunkBytes
	share := aheadWeight * chunk / max(1, f.archive.reads()+f.replays.express)
	if p.isExpress {
		share = min(share, expressWeight*chunk/f.replays.express)
	}
	for p.started < len(p.parts) && p.held < min(p.window, share) && !f.replays.isFull(chunk) {
		from, weight := p.started, 0
		for ; p.started < len(p.parts) && weight < jobWeight*chunk && p.parts[p.started].pull == p.parts[from].pull; p.started++ {
			weight += p.parts[p.started].weight
		}
		p.held, f.replays.held = p.held+weight, f.replays.held+weight
		f.startParts(p, slices.Clone(p.parts[from:p.started]), weight)
		if p.started < len(p.parts) && !p.hashing {
			f.loadHashes(p)
		}
	}
}

func (f *Feed) loadHashes(p *replay) {
	var firsts []index.Pointer
	horizon := p.parts[p.started].matches[0].At.Segment() + wire.Segment(1+hashesAhead*p.window/(aheadWeight*f.config.ChunkBytes))
	for _, one := range p.parts[p.started:] {
		if one.matches[0].At.Segment() >= horizon {
			break
		}
		if last := one.matches[len(one.matches)-1].Pointer; last.At.Segment() >= p.hashedTo {
			firsts, p.hashedTo = append(firsts, last), last.At.Segment()+1
		}
	}
	if p.hashing = len(firsts) > 0; p.hashing {
		f.startRead(true, func(reader *store.Reader) error {
			reader.LoadHashes(firsts)
			return nil
		}, func(error) { p.hashing = false })
	}
}

func (f *Feed) startParts(p *replay, parts []*part, weight int) {
	own, began := *parts[0].pull, f.now
	own.workspace = workspace{}
	parcels, messages := make([]parcel, len(parts)), make([]wire.Entries, len(parts))
	for i, one := range parts {
		parcels[i] = one.parcel
	}
	usedArchive := false
	f.startRead(true, func(reader *store.Reader) error {
		err := own.fetchTogether(reader, parcels, messages)
		usedArchive = reader.UsedArchive
		return err
	}, func(err error) {
		if p.dropped = p.dropped || err != nil; p.dropped {
			f.replays.held -= weight
			return
		}
		if p.credit > 0 && !p.parts[0].ready && (!p.isExpress || usedArchive && f.isDistant(began)) {
			p.window = min(p.window+weight*4, aheadWeight*f.config.ChunkBytes)
		}
		for i, one := range parts {
			one.entries, one.ready, one.distant = messages[i], true, f.isDistant(began)
			// Its requests are over, and its gaps are freed. If it kept their weight, one slow job would idle the whole window.
			if one.held = one.weight; usedArchive {
				one.held = min(one.weight, max(one.weight/16, 2*one.entries.Size()))
			}
			p.held, f.replays.held = p.held-one.weight+one.held, f.replays.held-one.weight+one.held
		}
		p.ending = p.ending || !usedArchive && !p.isExpress
	})
}

// isDistant reports whether a job has taken so long that a reader's stripes would spend their time waiting.
func (f *Feed) isDistant(began time.Duration) bool { return f.now-began > f.config.Patience/32 }

// lookAhead finds the next parts.
func (f *Feed) lookAhead(p *replay) {
	gate := rowGate{f}
	if p.looking = gate.holds(p.read, gate.unknownToPlan(p.read), func() { p.looking = false }); p.looking {
		return
	}
	search, chunk, partBytes := f.plan(p.read, 1), f.config.ChunkBytes, p.partBytes
	batches := min(max(lookWeight*chunk/p.eachWeight, leastStride), mostLookBatches)
	search.from, search.budget, search.standIns = uint64(p.next), lookWeight*chunk, f.rebuilding.standIns
	search.leastCost = search.budget / batches
	pace := batches * p.eachCount
	end, archivedEnd, source := search.end, f.state.Archived.Start(), p.blocks
	if p.isExpress {
		archivedEnd = f.state.LogID.End
	}
	var parts []*part
	var isDescending bool
	p.looking = true
	f.startRead(true, func(reader *store.Reader) error {
		// Each damaged block on a look's way would take its own round trips to the archive while the reader gets nothing.
		source.Source, reader.StopsAtDamage = reader, true
		if isDescending = search.scout(source, pace); isDescending {
			return nil
		}
		whole, err := search.look(source)
		if err != nil || len(whole.matches) == 0 || whole.matches[0].At >= archivedEnd {
			return err
		}
		parts = search.weigh(whole.endBefore(archivedEnd), partBytes, chunk)
		return nil
	}, func(err error) {
		if p.looking, source.Source = false, nil; isDescending {
			return
		}
		if err != nil || len(parts) == 0 || p.dropped || p.closed {
			p.ending = true
			return
		}
		f.keepTrail(p.reader, &p.trail, source.fresh)
		weight, batches, entries := 0, 0, 0
		for _, one := range parts {
			for _, match := range one.matches {
				entries += int(match.Count)
			}
			weight, batches = weight+one.weight, batches+len(one.matches)
		}
		p.parts, p.found, p.next = append(p.parts, parts...), p.found+weight, parts[len(parts)-1].next
		p.ending = p.ending || p.next >= min(p.until, end)
		p.eachWeight, p.eachCount, p.batches = max(1, weight/batches), entries/batches, p.batches+batches
	})
}

// scout reads one more level of the index for looks of so many entries, and keeps the look to what has been read.
// It reports whether that is nothing yet.
func (p *pull) scout(source *tracker, entries int) (isDescending bool) {
	from := wire.Index(p.from)
	source.forgetBefore(from)
	ahead := index.Prefetch{Memo: source, From: from, Until: p.until, Floor: p.floor, Pace: wire.Offset(entries / max(1, len(p.trees)))}
	var trees []index.Tree // Those that no base stands in for.
	var forwarding *forwarder
	for i := range p.trees {
		if len(p.views) > 0 && p.views[i].Base.End.Index > from {
			continue
		}
		if trees = append(trees, p.trees[i]); len(p.views) > 0 && p.views[i].Whole.End.Index > from {
			forwarding = &forwarder{tracker: source, whole: p.views[i].Whole, moved: p.views[i].Moved}
			ahead.Floor = min(ahead.Floor, p.views[i].Floor)
		}
	}
	var covered wire.Index
	if forwarding != nil {
		covered, isDescending = forwarding.step(ahead, trees)
	} else {
		if !source.isFull() {
			hasRead, err := ahead.Step(trees)
			isDescending = hasRead && err == nil
		}
		covered = ahead.Covered(trees)
	}
	if !source.isFull() {
		p.scoutPacks(source, index.PrefetchBlocks, true)
	}
	if covered > from {
		p.end, isDescending = min(p.end, covered), false
	}
	lastTrip := source.roundTrips + lookTrips
	source.fresh, p.isLate = nil, func() bool { return source.roundTrips >= lastTrip }
	return isDescending
}

// weigh cuts a parcel into messages, by their size and by what they cost to fetch.
func (p *pull) weigh(whole parcel, partBytes, chunkBytes int) (parts []*part) {
	weights, size, weight := []int(nil), 0, 0
	var previous index.Pointer
	parcels := p.splitWhen(whole, func(match found) (isFull bool) {
		size += int(match.Length) + len(p.streams[match.stream]) + deliveryFraming
		weight += store.WeightAfter(previous, match.Pointer, chunkBytes/requestsPerChunk)
		previous = match.Pointer
		if isFull = size >= partBytes || weight >= jobWeight*chunkBytes; isFull {
			weights, size, weight = append(weights, weight), 0, 0
		}
		return isFull
	})
	weights = append(weights, weight)
	for i, one := range parcels {
		parts = append(parts, &part{parcel: one, pull: p, weight: weights[i]})
	}
	return parts
}
