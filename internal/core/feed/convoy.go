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
	*Feed
	stretches []*stretch // Oldest first.
	loads     int        // Stretches that are being read. A second is started only if the first hangs.
	trail     trail
	loadedAt  time.Duration
	startedAt time.Duration // When the latest load began.
	restUntil time.Duration // It follows a choice that found nothing worth reading, or a load that failed.
	// isStruggling says that it carries readers who were lately live, and read its last stretch at under twice the log's rate.
	isStruggling bool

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

func (c *convoy) noteUsage(r *read, bytes, batches int64, spanned wire.Index) {
	r.usage.cost += bytes + batches*int64(c.config.ChunkBytes)/seeksPerChunk - r.usage.cost/8
	r.usage.entries += int64(spanned) - r.usage.entries/8
}

// costAlone is about what a message takes from the disk, in bytes, if it shares no scan.
func (c *convoy) costAlone(entries *wire.Entries) int64 {
	withSeeks := int64(entries.Size() + entries.LentBatches()*c.config.ChunkBytes/seeksPerChunk)
	return min(withSeeks, max(int64(wire.Distance(entries.From, entries.Next))*c.meanEntryBytes(), int64(entries.Size())))
}

// expectUsage gives a new read a first estimate, from its streams' share of the whole log.
func (c *convoy) expectUsage(r *read) {
	const entries = 1024
	var own int64
	for _, s := range r.subscriptions {
		if (s.stream != "" || r.wholeLog) && c.state.Knows(s.stream) {
			own += int64(c.state.Rescues.Floor().Between(0, c.state.Stream(s.stream).End.Offset))
		}
	}
	entryCost := c.meanEntryBytes() + int64(c.config.ChunkBytes/seeksPerChunk)
	r.usage = usage{cost: entries * own / max(1, c.appended()) * entryCost, entries: entries}
}

// demand is at most fullScan, because batches that lie close together are read together.
func (r *read) demand(entryBytes int64) int64 {
	demand := min(fullScan, fullScan*r.usage.cost/max(r.usage.entries, 1)/entryBytes)
	if r.stripe {
		return demand / wire.MaxStripes // It is only a part of a read.
	}
	return demand
}

func (c *convoy) appended() int64 { return int64(c.state.Rescues.Count(c.state.Entries())) }

// meanEntryBytes is how much log there is for each entry.
func (c *convoy) meanEntryBytes() int64 {
	end := c.state.LogID.End
	logBytes := int64(end.Segment())*int64(c.config.SegmentBytes) + end.Within()
	return max(1, logBytes/max(1, c.appended()))
}

// stretchEntries is about how many entries a stretch holds.
func (c *convoy) stretchEntries() wire.Index {
	return wire.Index(max(1, int64(stretchChunks*c.config.ChunkBytes)/c.meanEntryBytes()))
}

func (c *convoy) advance() {
	if c.loads == 0 && c.now-c.loadedAt > c.config.Patience {
		c.stretches = nil
	}
	if !c.isPrompt() {
		c.dismissBoarding()
	}
	c.loadNextStretch(nil)
}

func (c *convoy) isUnderWay() bool { return len(c.stretches) > 0 }

// isPrompt reports whether a stretch is being read, and is not yet late.
func (c *convoy) isPrompt() bool {
	return c.loads > 0 && c.now-c.startedAt < c.config.Patience/3
}

// isComingFor reports whether a convoy is under way a little behind a read.
func (c *convoy) isComingFor(r *read) bool {
	return c.isPrompt() && r.standsIn(c.from, c.to+nearStretches*(c.to-c.from))
}

// waitForDisk queues a read whose next entries are not in memory.
func (c *convoy) waitForDisk(r *read) {
	if c.isPrompt() && r.standsIn(c.from, c.to) {
		c.boarding.add(r, c.now)
	} else if !c.pacer.holds(r) {
		c.disk.add(r, c.now)
	}
}

func (c *convoy) dismissBoarding() {
	for _, r := range c.boarding.waiting {
		c.disk.waiting = c.disk.order.Insert(c.disk.waiting, r.reader.User, r)
	}
	c.boarding.waiting = nil
}

// loadNextStretch starts to read a stretch, if one is wanted. The reads that stand in a stretch that has just arrived are
// taken to be at its end.
func (c *convoy) loadNextStretch(arrived *stretch) {
	lanes := []*lane{&c.disk, &c.boarding, &c.pacer.resting, &c.archive}
	hung := c.loads == 1 && c.now-c.startedAt > c.config.Patience
	if hung || c.hasRoomForReplays() {
		lanes = lanes[:3] // A dead archive must not stop the crowds that need only the disk.
	}
	resting := c.now < c.restUntil
	if c.loads > 0 && !hung || resting || c.readsInLanes() < min(2, c.config.ConvoyReads) || c.oldestStretchInUse() {
		return
	}
	from, found := c.chooseStart(c.candidates(lanes, arrived))
	if !found {
		c.restUntil = c.now + c.config.Pause/4
		return
	}
	c.loads++
	c.startedAt = c.now
	c.from, c.to = from, from+c.stretchEntries()
	c.loadStretch(from, !hung, c.stretchLoaded)
}

func (c *convoy) readsInLanes() int {
	return c.disk.reads() + c.archive.reads() + c.boarding.reads() + c.pacer.resting.reads()
}

// oldestStretchInUse reports whether another stretch would push out one that reads are queued to be served from. The convoy
// thus waits for this replica's own thread, but not for a reader that is out of credit.
func (c *convoy) oldestStretchInUse() bool {
	queued := c.backlogged[:min(len(c.backlogged), maxCandidates)]
	return len(c.stretches) == keptStretches && slices.ContainsFunc(queued, c.stretches[0].covers)
}

func (c *convoy) stretchLoaded(s *stretch, err error) {
	c.loads--
	if err != nil {
		c.restUntil = c.now + c.config.Patience
		return
	}
	c.loadedAt = c.now
	grownMeanwhile := wire.Index(c.gauge.EntriesPerSecond() * (c.now - c.startedAt).Milliseconds() / 1000)
	c.isStruggling = !c.pacer.isFarBehind(s.to) && s.to-s.from < 2*grownMeanwhile
	c.stretches = append(c.stretches, s)
	if len(c.stretches) > keptStretches {
		c.stretches = slices.Delete(c.stretches, 0, 1)
	}
	c.loadNextStretch(s)
	c.dismissBoarding()
	c.pickUpRiders(&c.disk, s)
	c.pickUpRiders(&c.archive, s)
	c.pickUpRiders(&c.pacer.resting, s)
}

// pickUpRiders takes the reads that stand in a stretch out of a lane, to be served from memory.
func (c *convoy) pickUpRiders(l *lane, s *stretch) {
	staying := l.waiting[:0]
	for _, r := range l.waiting {
		if s.covers(r) {
			r.archiveTurns++ // It no longer waits for the archive.
			c.release(r)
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
func (c *convoy) candidates(lanes []*lane, arrived *stretch) (list []candidate) {
	entryBytes := c.meanEntryBytes()
	safe := (c.firstCached() + c.state.Entries()) / 2
	for _, l := range lanes {
		for _, r := range slices.Concat(l.serving, l.waiting[:min(len(l.waiting), maxCandidates)]) {
			from := wire.Index(r.from)
			if arrived != nil && arrived.covers(r) {
				from = arrived.to
			}
			if r.origin == wire.FromIndex && !r.closed && !r.inPacks && c.state.Rescues.Skip(from) < min(safe, r.until) {
				list = append(list, candidate{from, r.demand(entryBytes)})
			}
		}
	}
	slices.SortFunc(list, func(a, b candidate) int { return cmp.Compare(a.from, b.from) })
	return list
}

// firstCached is the index of the oldest entry in the cache.
func (c *convoy) firstCached() wire.Index {
	log := c.node.Log()
	if frame := log.FrameAt(log.CacheStart()); frame != nil {
		return min(frame.FirstIndex(), c.state.Entries())
	}
	return c.state.Entries()
}

// chooseStart says where the next stretch should begin, if anywhere.
//
// A scan that starts at some read brings it and all that are ahead of it to the end of the log. The best start does that
// for the most reads, for the distance to be scanned. Their number is squared, because otherwise a crowd that is evenly
// spread would be served from the front, with a scan for each part of it in place of one from the back. The choice is
// stable, since a convoy's score rises as it goes.
func (c *convoy) chooseStart(list []candidate) (from wire.Index, found bool) {
	const precision = 1 << 32
	stretchEntries := c.stretchEntries()
	leastDemand := int64(c.config.ConvoyReads) * fullScan / 2 // By default, twice what the scan costs.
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
		lastRider := i + c.config.ConvoyReads - 1
		enoughRiders := lastRider < len(list) && list[lastRider].from < start.from+stretchEntries
		costsNoMore := start.demand == fullScan // Alone it would read as much.
		reads := int64(len(list) - i)
		score := precision * reads * reads / int64(c.state.Entries()-start.from)
		if pays && (enoughRiders || costsNoMore) && score >= bestScore {
			from, found, bestScore = start.from, true, score
		}
	}
	return from, found
}
