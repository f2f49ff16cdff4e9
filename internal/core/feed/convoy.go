package feed

import (
	"cmp"
	"slices"
	"time"

	"tideline/internal/core/wire"
)

const (
	// A read's demand is what it costs the disk to serve it alone, where fullScan is the cost of reading the whole log.
	fullScan = 1000
	// A seek is reckoned to cost as much as reading one chunk in seeksPerChunk, which is 32 KiB by default.
	seeksPerChunk = 32
	// maxCandidates bounds the waiting reads of each lane that the choice of a stretch looks at.
	maxCandidates = 4096
	// keptStretches lets a rider finish one stretch while the rest are on the next.
	keptStretches = 2
	// A read that is no more than nearStretches ahead of a convoy waits for it.
	nearStretches = 8
)

// convoy is a shared scan, by which a crowd of reads that have left the cache gets back to it. Alone, each would pick its
// own entries off the disk, and between them they would ask for far more than it can give. So the log is read whole, a
// stretch at a time, and every read that stands in the stretch is served from memory while the next is being read. The
// convoy picks up the reads that are ahead as it reaches them.
//
// It only saves work. A read that misses a stretch is served like any other.
type convoy struct {
	stretches []*stretch // Oldest first.
	loads     int        // Stretches that are being read. A second is started only if the first hangs.
	trail     trail
	loadedAt  time.Duration
	startedAt time.Duration // When the latest load began.
	restUntil time.Duration // It follows a choice that found nothing worth reading, or a load that failed.

	// boarding is the reads that wait for the stretch being read, which is expected to span [from, to). They take no turns
	// of their own, since one that was away on a long turn would be left behind.
	boarding lane
	from, to wire.Index
}

// stretchFor returns the stretch that a read stands in, or nil.
func (c *convoy) stretchFor(r *read) *stretch {
	for _, s := range c.stretches {
		if s.covers(r) {
			return s
		}
	}
	return nil
}

// usage is what a read has lately been sent, and how many of the log's entries that spanned. Older messages count less.
type usage struct {
	cost    int64 // In bytes, with a charge for each batch's seek.
	entries int64
}

func (f *Feed) noteUsage(r *read, bytes, batches int64, spanned wire.Index) {
	r.usage.cost += bytes + batches*int64(f.config.ChunkBytes)/seeksPerChunk - r.usage.cost/8
	r.usage.entries += int64(spanned) - r.usage.entries/8
}

// expectUsage gives a new read a first estimate, from its streams' share of the whole log.
func (f *Feed) expectUsage(r *read) {
	const entries = 1024
	var own int64
	for _, s := range r.subscriptions {
		if (s.stream != "" || r.wholeLog) && f.state.Knows(s.stream) {
			own += int64(f.state.Stream(s.stream).End.Offset)
		}
	}
	entryCost := f.meanEntryBytes() + int64(f.config.ChunkBytes/seeksPerChunk)
	r.usage = usage{cost: entries * own / max(1, int64(f.state.Entries())) * entryCost, entries: entries}
}

// demand is at most fullScan, because batches that lie close together are read together.
func (r *read) demand(entryBytes int64) int64 {
	demand := min(fullScan, fullScan*r.usage.cost/max(r.usage.entries, 1)/entryBytes)
	if r.stripe {
		return demand / wire.MaxStripes // It is only a part of a read.
	}
	return demand
}

// meanEntryBytes is how much log there is for each entry.
func (f *Feed) meanEntryBytes() int64 {
	end := f.state.LogID.End
	logBytes := int64(end.Segment())*int64(f.config.SegmentBytes) + end.Within()
	return max(1, logBytes/max(1, int64(f.state.Entries())))
}

// stretchEntries is about how many entries a stretch holds.
func (f *Feed) stretchEntries() wire.Index {
	return wire.Index(max(1, int64(stretchChunks*f.config.ChunkBytes)/f.meanEntryBytes()))
}

func (f *Feed) advanceConvoy() {
	c := &f.convoy
	if c.loads == 0 && f.now-c.loadedAt > f.config.Patience {
		c.stretches = nil
	}
	if !f.convoyIsPrompt() {
		f.dismissBoarding()
	}
	f.loadNextStretch(nil)
}

// convoyIsPrompt reports whether a stretch is being read, and is not yet late.
func (f *Feed) convoyIsPrompt() bool {
	return f.convoy.loads > 0 && f.now-f.convoy.startedAt < f.config.Patience/3
}

// convoyIsComingFor reports whether a convoy is under way a little behind a read.
func (f *Feed) convoyIsComingFor(r *read) bool {
	c := &f.convoy
	return f.convoyIsPrompt() && r.standsIn(c.from, c.to+nearStretches*(c.to-c.from))
}

// waitForDisk queues a read whose next entries are not in memory.
func (f *Feed) waitForDisk(r *read) {
	c := &f.convoy
	if f.convoyIsPrompt() && r.standsIn(c.from, c.to) {
		c.boarding.add(r, f.now)
	} else {
		f.disk.add(r, f.now)
	}
}

func (f *Feed) dismissBoarding() {
	c := &f.convoy
	for _, r := range c.boarding.waiting {
		f.disk.waiting = f.disk.order.Insert(f.disk.waiting, r.reader.User, r)
	}
	c.boarding.waiting = nil
}

// loadNextStretch starts to read a stretch, if one is wanted. The reads that stand in a stretch that has just arrived are
// taken to be at its end.
func (f *Feed) loadNextStretch(arrived *stretch) {
	c := &f.convoy
	lanes := []*lane{&f.disk, &c.boarding, &f.archive}
	hung := c.loads == 1 && f.now-c.startedAt > f.config.Patience
	if hung || f.hasRoomForReplays() {
		lanes = lanes[:2] // A dead archive must not stop the crowds that need only the disk.
	}
	resting := f.now < c.restUntil
	if c.loads > 0 && !hung || resting || f.readsInLanes() < min(2, f.config.ConvoyReads) || f.oldestStretchInUse() {
		return
	}
	from, found := f.chooseStart(f.candidates(lanes, arrived))
	if !found {
		c.restUntil = f.now + f.config.Pause/4
		return
	}
	c.loads++
	c.startedAt = f.now
	c.from, c.to = from, from+f.stretchEntries()
	f.loadStretch(from, !hung, f.stretchLoaded)
}

func (f *Feed) readsInLanes() int {
	return f.disk.reads() + f.archive.reads() + f.convoy.boarding.reads()
}

// oldestStretchInUse reports whether another stretch would push out one that reads are queued to be served from. The convoy
// thus waits for this replica's own thread, but not for a reader that is out of credit.
func (f *Feed) oldestStretchInUse() bool {
	c := &f.convoy
	queued := f.backlogged[:min(len(f.backlogged), maxCandidates)]
	return len(c.stretches) == keptStretches && slices.ContainsFunc(queued, c.stretches[0].covers)
}

func (f *Feed) stretchLoaded(s *stretch, err error) {
	c := &f.convoy
	c.loads--
	if err != nil {
		c.restUntil = f.now + f.config.Patience
		return
	}
	c.loadedAt = f.now
	c.stretches = append(c.stretches, s)
	if len(c.stretches) > keptStretches {
		c.stretches = slices.Delete(c.stretches, 0, 1)
	}
	f.loadNextStretch(s)
	f.dismissBoarding()
	f.pickUpRiders(&f.disk, s)
	f.pickUpRiders(&f.archive, s)
}

// pickUpRiders takes the reads that stand in a stretch out of a lane, to be served from memory.
func (f *Feed) pickUpRiders(l *lane, s *stretch) {
	staying := l.waiting[:0]
	for _, r := range l.waiting {
		if s.covers(r) {
			r.archiveTurns++ // It no longer waits for the archive.
			f.release(r)
		} else {
			staying = append(staying, r)
		}
	}
	l.waiting = staying
}

// candidate is a read that a convoy might serve.
type candidate struct {
	from   wire.Index
	demand int64
}

// candidates lists the lanes' reads in the log's order. It leaves out those that are safely within the cache: one that
// was dropped at its very edge would be out again before its turn came.
func (f *Feed) candidates(lanes []*lane, arrived *stretch) (list []candidate) {
	entryBytes := f.meanEntryBytes()
	safe := (f.firstCached() + f.state.Entries()) / 2
	for _, l := range lanes {
		for _, r := range slices.Concat(l.serving, l.waiting[:min(len(l.waiting), maxCandidates)]) {
			from := wire.Index(r.from)
			if arrived != nil && arrived.covers(r) {
				from = arrived.to
			}
			if r.origin == wire.FromIndex && !r.closed && !r.inPacks && from < min(safe, r.until) {
				list = append(list, candidate{from, r.demand(entryBytes)})
			}
		}
	}
	slices.SortFunc(list, func(a, b candidate) int { return cmp.Compare(a.from, b.from) })
	return list
}

// firstCached is the index of the oldest entry in the cache.
func (f *Feed) firstCached() wire.Index {
	log := f.node.Log()
	if frame := log.FrameAt(log.CacheStart()); frame != nil {
		return min(frame.FirstIndex(), f.state.Entries())
	}
	return f.state.Entries()
}

// chooseStart says where the next stretch should begin, if anywhere.
//
// A scan that starts at some read brings it and all that are ahead of it to the end of the log. The best start does that
// for the most reads, for the distance to be scanned. Their number is squared, because otherwise a crowd that is evenly
// spread would be served from the front, with a scan for each part of it in place of one from the back. The choice is
// stable, since a convoy's score rises as it goes.
func (f *Feed) chooseStart(list []candidate) (from wire.Index, found bool) {
	const precision = 1 << 32
	stretchEntries := f.stretchEntries()
	leastDemand := int64(f.config.ConvoyReads) * fullScan / 2 // By default, twice what the scan costs.
	var demand, nearDemand, bestScore int64
	lastNear := len(list) - 1
	for i, start := range slices.Backward(list) {
		demand += start.demand
		nearDemand += start.demand
		for ; list[lastNear].from >= start.from+nearStretches*stretchEntries; lastNear-- {
			nearDemand -= list[lastNear].demand
		}
		// The scan must pay from the start. Heavy reads far ahead are no reason to go back for light ones.
		pays := demand >= leastDemand && nearDemand >= min(fullScan, leastDemand)
		lastRider := i + f.config.ConvoyReads - 1
		enoughRiders := lastRider < len(list) && list[lastRider].from < start.from+stretchEntries
		costsNoMore := start.demand == fullScan // Alone it would read as much.
		reads := int64(len(list) - i)
		score := precision * reads * reads / int64(f.state.Entries()-start.from)
		if pays && (enoughRiders || costsNoMore) && score >= bestScore {
			from, found, bestScore = start.from, true, score
		}
	}
	return from, found
}
