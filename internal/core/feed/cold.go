package feed

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"tideline/internal/core/base/fair"
	"tideline/internal/core/base/notice"
	"tideline/internal/core/storage/index"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// A lane takes on no read while it has maxColdJobs. While it has few, a read may ask for aheadChunks at once.
const maxColdJobs, aheadChunks = 8, 4

// A turn in the archive takes several round trips whatever its size, so there a read may ask for more.
const archiveAheadChunks = 16

// roundBatches is about how many batches a lane reads to give each of its reads a turn: 2,048 by default. So the more
// that wait, the less each gets at a time, and none waits long.
func (f *Feed) roundBatches() int { return max(256, f.config.ChunkBytes/512) }

// While a convoy is reading, a lane has only jobsBesideConvoy. But once a read has waited too long the lane has
// overdueJobs. Its turns are then slow for waiting, behind the convoy's large steps or for a distant archive, and not for work.
const jobsBesideConvoy, overdueJobs = 2, 32

// A turn in the archive takes a time that depends on how far apart the entries lie, up to a round trip for each. So a
// read begins with few batches, and doubles them for as long as its turns are short. Its reader would give up on a long one.
const leastStride, maxStride = 32, 12

// lane is the reads that need a job. The disk and the archive have one each, so that an archive which hangs holds up
// only the reads that need it.
type lane struct {
	waiting []*read
	order   fair.Order[*read] // Of waiting.
	serving []*read           // Those whose turn it is.
	jobs    int
}

func (l *lane) reads() int { return len(l.waiting) + len(l.serving) }

func (l *lane) add(r *read, now time.Duration) {
	r.waitingSince = now
	l.waiting = l.order.Insert(l.waiting, r.reader.User, r)
}

// vigil tells readers that the archive is not answering, long before their jobs give up on it. Its patience follows
// how long the archive has been taking, so one that is only slow is still read.
type vigil struct {
	watched  []watchedRead // Oldest first.
	heardAt  time.Duration
	patience time.Duration
}

type watchedRead struct {
	*read
	since time.Duration
	turn  int // The read's archiveTurns when it began to wait.
}

var errNeedsArchive = store.ErrTryArchive

// withheld stands in for the archive in the disk's lane.
type withheld struct{ store.Archive }

func (withheld) Get(string, int64, int) ([]byte, error) { return nil, errNeedsArchive }

func (f *Feed) serveCold() {
	f.rebuilding.watch()
	f.pacer.advance()
	f.advanceReplays()
	f.convoy.advance()
	f.serveLane(&f.disk)
	f.serveLane(&f.archive)
	v := &f.vigil
	for ; len(v.watched) > 0; v.watched = v.watched[1:] {
		if oldest := v.watched[0]; oldest.closed || oldest.archiveTurns > oldest.turn {
			continue
		}
		silence := f.now - max(v.heardAt, v.watched[0].since)
		if silence <= max(v.patience, f.config.Patience) {
			break
		}
		f.fail(v.watched[0].read, &wire.Result{Code: wire.Unavailable, Detail: fmt.Sprintf(
			"these entries are in the archive, which has not answered for %v", silence.Round(time.Millisecond))})
	}
}

func (f *Feed) serveLane(l *lane) {
	for len(l.waiting) > 0 {
		r := l.waiting[0]
		if !r.closed && l.jobs >= f.jobsAllowed(l, r) {
			return
		}
		l.waiting = l.waiting[1:]
		// A read in the archive's lane goes on even if it is clogged, or the vigil would take it for unanswered.
		if l == &f.archive && !r.closed || f.keepsTurn(r) {
			f.startCold(r, l)
		}
	}
}

// jobsAllowed is how many jobs a lane may have, given the read that is next in it.
func (f *Feed) jobsAllowed(l *lane, oldest *read) int {
	switch {
	case f.now-oldest.waitingSince >= f.config.Patience*3/4:
		return overdueJobs
	case f.convoy.loads > 0:
		return jobsBesideConvoy
	case l == &f.archive:
		return overdueJobs // Its jobs mostly wait.
	}
	return maxColdJobs
}

// errand is one turn of a read in a lane. A first job looks in the index. If that finds more than one message's worth,
// each message gets a job of its own, so that the device works on them together. All are within the read's credit, so
// none is ever left waiting for its reader.
type errand struct {
	*read
	lane  *lane
	began time.Duration
	// filled says that it found at least half of the batches that it was allowed. Otherwise its time says little about a
	// longer stride, as when it was short of credit.
	filled      bool
	usedArchive bool
	results     []*result // Of the messages that are yet to be sent, in order. Nil while the job runs.
}

type result struct {
	entries wire.Entries
	err     error
}

// chunksPerTurn is how much the next read in a lane may ask for.
func (f *Feed) chunksPerTurn(l *lane) int {
	switch {
	case l.jobs+f.pacer.resting.reads() >= aheadChunks:
		return 1
	case l == &f.archive && l.reads() == 0:
		return archiveAheadChunks
	}
	return aheadChunks
}

func (f *Feed) startCold(r *read, l *lane) {
	if (rowGate{f}).holdsPull(r) {
		r.archiveTurns++ // It no longer waits for the archive.
		return
	}
	e := &errand{read: r, lane: l, began: f.now}
	pull, source := f.plan(r, f.chunksPerTurn(l)), &tracker{old: *r.ownTrail()}
	batches := max(1, f.roundBatches()/(len(l.waiting)+f.pacer.resting.reads()+1))
	if l == &f.archive { // Each turn reads every stream's index again, so it takes at least as many batches.
		batches = min(batches, max(leastStride, 2*len(pull.trees))<<r.stride)
	}
	if f.convoy.isComingFor(r) {
		batches = 1 // It needs only to be kept alive, and with more it would stay just ahead, at the convoy's expense.
	}
	l.serving, r.coldSince = append(l.serving, r), f.state.Cleaning.Erasures.Collected
	pull.leastCost = max(pull.leastCost, pull.budget/batches)
	pull.standIns, pull.followsEmptyTurn = f.rebuilding.standIns, r.started && uint64(r.told) < pull.from
	f.startLook(e, pull, source, batches)
}

// startLook starts an errand's first job. In the archive that goes down only one level of the index, and another takes over
// if there are more. The vigil hears only from jobs that end, so it would take one long walk for silence. So would the client.
func (f *Feed) startLook(e *errand, pull *pull, source *tracker, batches int) {
	r, l, chunkBytes := e.read, e.lane, f.config.ChunkBytes
	inArchive, isDescending := l == &f.archive, false
	// A segment that is not yet archived may be dropped while the archive is being read, and the whole turn would be lost.
	archivedEnd := f.state.Archived.Start()
	bySegment, givenUp := r.bySegment, f.state.GivenUp
	var parcels []parcel
	var matched int
	f.startJob(e, func(reader index.Source) (entries wire.Entries, err error) {
		source.Source = reader
		if isDescending = inArchive && pull.prefetchIndex(source); isDescending {
			return entries, nil
		}
		whole, err := pull.look(source)
		if inArchive {
			whole = whole.endBefore(archivedEnd)
		}
		if bySegment && len(whole.matches) > 0 {
			whole = whole.endBefore(endOfSameFate(whole.matches[0].At, givenUp))
		}
		matched = len(whole.matches)
		if parcels = pull.split(whole, chunkBytes); err == nil && len(parcels) == 1 {
			return pull.fetch(source, parcels[0])
		}
		return entries, err
	}, func(done *result) {
		if isDescending && !r.closed {
			if r.hearsSeeking && !r.started && done.entries.Distant && !r.reader.clogged {
				r.reader.send(&wire.Seeking{ID: r.id})
			}
			f.startLook(e, pull, source, batches)
			return
		}
		e.filled = matched >= batches/2
		if done.err == nil && !r.closed {
			f.keepTrail(r.reader, r.ownTrail(), source.fresh)
		}
		if done.err != nil || len(parcels) == 1 || r.closed {
			f.endErrand(e, done)
			return
		}
		e.results = make([]*result, len(parcels))
		for first := 0; first < len(parcels); {
			count := 1
			if l == &f.archive {
				count = countInSameSegment(parcels[first:])
			}
			f.startParcels(e, *pull, parcels[first:first+count], e.results[first:])
			first += count
		}
	})
}

// endOfSameFate is where a position's segment ends, or sooner a part that was given up begins or ends. A turn fails as a whole, and
// its reader is sent past the last loss in it.
func endOfSameFate(at wire.Position, givenUp wire.Spans) wire.Position {
	end := (at.Segment() + 1).Start()
	for _, span := range givenUp {
		if at < span.From {
			end = min(end, span.From)
		} else if at < span.To {
			end = min(end, span.To)
		}
	}
	return end
}

// countInSameSegment is how many parcels begin in the same segment as the first. In the archive they share a job, since
// separate jobs would each request the segment's hashes and a small range, and the turn waits for the slowest request.
func countInSameSegment(parcels []parcel) int {
	segment := parcels[0].matches[0].At.Segment()
	for i, one := range parcels {
		if one.matches[0].At.Segment() != segment {
			return i
		}
	}
	return len(parcels)
}

// startParcels fetches some parcels in one job, and puts their results in the first slots.
func (f *Feed) startParcels(e *errand, own pull, parcels []parcel, slots []*result) {
	own.workspace = workspace{}
	messages := make([]wire.Entries, len(parcels))
	f.startJob(e, func(reader index.Source) (wire.Entries, error) {
		return wire.Entries{}, own.fetchTogether(reader, parcels, messages)
	}, func(done *result) {
		for i, entries := range messages {
			entries.Distant = done.entries.Distant
			slots[i] = &result{entries, done.err}
		}
		f.sendResults(e)
	})
}

// sendResults sends the messages that are ready, in order. The last one, or an error, ends the errand.
func (f *Feed) sendResults(e *errand) {
	for len(e.results) > 0 && e.results[0] != nil {
		first := e.results[0]
		if gate := (rowGate{f}); !e.closed && gate.holdsMessage(e.read, &first.entries, func() { f.sendResults(e) }) {
			return
		}
		e.results = e.results[1:]
		if len(e.results) == 0 || first.err != nil || e.closed {
			e.results = nil
			f.endErrand(e, first)
			return
		}
		f.send(e.read, first.entries)
	}
}

func (f *Feed) startJob(e *errand, run func(index.Source) (wire.Entries, error), then func(*result)) {
	e.lane.jobs++
	done, useArchive, usedArchive, began := new(result), e.lane == &f.archive, false, f.now
	var cost int
	f.startRead(useArchive, func(reader *store.Reader) (err error) {
		done.entries, err = run(reader)
		usedArchive, cost = reader.UsedArchive, reader.ReadBytes+reader.Reads*f.config.ChunkBytes/seeksPerChunk
		return err
	}, func(err error) {
		e.lane.jobs--
		e.uncharged += int64(cost)
		if usedArchive && err == nil {
			f.replays.noteJob(f.now, began, f.config.Patience)
		}
		if v := &f.vigil; useArchive && err == nil {
			v.heardAt, v.patience = f.now, max(4*(f.now-e.began), v.patience/2)
		}
		done.err, e.usedArchive = err, e.usedArchive || usedArchive
		done.entries.Distant = usedArchive && f.isDistant(began)
		then(done)
	})
}

func (f *Feed) startRead(useArchive bool, run func(*store.Reader) error, then func(error)) {
	reader := f.archives.NewReader()
	store.Start(f.jobs, store.JobRead, func(devices store.Devices) (struct{}, error) {
		if reader.Devices = devices; devices.Archive != nil && !useArchive {
			reader.Devices.Archive = withheld{}
		}
		return struct{}{}, run(reader)
	}, func(_ struct{}, err error) {
		f.board.Trace(notice.ReadFromDisk)
		f.archives.Review(reader)
		if reader.UsedArchive && err == nil {
			f.vigil.heardAt = f.now
		}
		then(err)
	})
}

func (f *Feed) endErrand(e *errand, last *result) {
	r := e.read
	e.lane.serving = slices.DeleteFunc(e.lane.serving, func(other *read) bool { return other == r })
	if e.lane == &f.archive {
		r.archiveTurns++
		took := f.now - e.began
		if e.filled && last.err == nil && took < f.config.Patience*2/3 {
			r.stride = min(r.stride+1, maxStride)
		} else if took > f.config.Patience {
			r.stride = max(r.stride-1, 0)
		}
	} else if last.err == nil {
		r.stride = 0 // It is among holes, so its quick turns were partly from the disk, and say little about the next.
	}
	switch {
	case r.closed:
	case errors.Is(last.err, errNeedsArchive):
		f.waitForArchive(r)
	case last.err != nil && !r.narrowing.isOn && f.rebuilding.worksAround(r, last.err):
	default:
		// A read of the whole log that stays whole can go express.
		last.entries.Distant = last.entries.Distant || f.mayGoExpress(r) && f.isCrowded()
		r.inArchive, r.fromLane = e.usedArchive, true
		f.deliver(r, last.entries, last.err)
		r.inArchive, r.fromLane = false, false
	}
}

func (f *Feed) waitForArchive(r *read) {
	f.archive.add(r, f.now)
	f.vigil.watched = append(f.vigil.watched, watchedRead{r, f.now, r.archiveTurns})
}
