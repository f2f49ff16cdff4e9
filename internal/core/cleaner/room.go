package cleaner

import (
	"math"

	"tideline/internal/core/raft"
	"tideline/internal/core/wire"
)

// The last room of the disks is for appends: the rest of the open segment, and one more. A pass may use it, and the reserve behind it,
// only under a claim. Otherwise disks that had once come so far would stay full whatever was deleted.
const lastRoomSegments = 2

// roomForPacks is how much a leader can add to the log before only the last room is left.
func (c *Cleaner) roomForPacks() int64 {
	segmentBytes := int64(c.config.SegmentBytes)
	room, isKnown := c.Node.Space.Headroom()
	if !isKnown && !c.config.Retains {
		// Headroom says nothing of disks that have no file free.
		room, isKnown = c.Node.Space.UntilFull()
		room, isKnown = 0, isKnown && room <= segmentBytes
	}
	switch {
	case c.Node.Space.IsExhausted():
		return 0
	case !isKnown:
		return math.MaxInt64
	}
	return max(room-segmentBytes, 0)
}

// mayUseLastRoom leaves a third of what the pass has written. So one that proves too large leaves room for a deletion, and for another try.
func (c *Cleaner) mayUseLastRoom(pack *wire.Pack) bool {
	cleaning, claim, written := &c.State.Cleaning, raft.ForUpkeep, int64(0)
	if pack.Stream == "" || pack.Extends == 0 && 0 < pack.Previous && c.State.Base(pack.Stream).Oldest < cleaning.Collection.Began {
		claim = raft.ForCollections // Of the whole log, or of a base that must move for that.
	}
	if claim == raft.ForCollections && !c.leading.copyFits {
		return false
	}
	if pack.Number > 0 {
		written = int64(cleaning.PassOf(pack.Stream).Bytes)
	}
	if c.RoomReturns() || !c.Node.Space.Admits(claim, slotOf(pack)) || c.Node.Space.Reserve(claim) < written/3 {
		return false
	}
	// The restore point comes before the copy, which may take the log into the last segment. That cannot be sealed.
	return pack.Stream != "" || pack.Number > 0 || !c.config.HasArchive || !c.Node.Space.IsExhausted() || c.Disk.ClearToDelete(pack.Began.Segment())
}

// shortenCut has a collection that begins in the last segment free what the archive's last restore point allows.
func (c *Cleaner) shortenCut(pack *wire.Pack) {
	if pack.Stream != "" || pack.Number > 0 || pack.Erasures > c.State.Cleaning.Erasures.Collected {
		return
	}
	if cut, isFinal := c.Disk.FurthestCut(); isFinal && cut > c.State.Deleted && c.pastLosses(cut) == cut {
		pack.Began = min(pack.Began, cut.Start())
	}
}

// reserveForPacks does not count on the open segment if it may have to be sealed.
func (c *Cleaner) reserveForPacks() int64 {
	reserve := c.Node.Space.Reserve(raft.ForCollections)
	if c.config.HasArchive {
		return min(reserve, int64(c.config.SegmentBytes)-raft.ForCollections.Leaves(c.config.SegmentBytes))
	}
	return reserve
}

// isDownToLastRoom goes by the leader's last order. It is false where room comes back without a collection: to give up there would
// waste a long copy at each outage of the archive.
func (c *Cleaner) isDownToLastRoom() bool { return c.order.Room == 0 && !c.RoomReturns() }

// mostToCopy is how many live bytes a collection may begin with. They are only estimated, so it leaves a margin.
func (c *Cleaner) mostToCopy() int64 {
	most := c.Room() / 3 * 2
	if c.config.Retains && !c.isDownToLastRoom() {
		return most
	}
	return max(min(most, c.order.Room), c.mostInReserve())
}

// mostInReserve is nothing after a copy has proved too large there, until more is removed.
func (c *Cleaner) mostInReserve() int64 {
	if c.State.Cleaning.LastRemoval <= c.outgrewAt {
		return -1
	}
	return min(c.order.Reserve, lastRoomSegments*int64(c.config.SegmentBytes)) / 3 * 2
}

// hasRoomToCompact is asked before a pass begins. In the last room a collection goes first.
func (c *Cleaner) hasRoomToCompact(baseBytes int64) bool {
	if c.isDownToLastRoom() {
		return c.collection.pass == nil && 2*baseBytes <= c.order.Reserve-int64(c.config.SegmentBytes)
	}
	return c.Room() >= 2*baseBytes
}

// steps frees disks that are short of room, whose live entries would not fit a second time. Each step collects a few segments at the
// start of the log, and so makes the room for the next.
type steps struct {
	// These are as of the last sampling that found no step worth taking.
	lastRemoval wire.Position
	mostToCopy  int64
	yields      bool // An ordinary sampling that is due goes first, or constant trims would keep it out.
}

func (c *Cleaner) takesSteps() bool {
	isShort := c.order.Room < samples*int64(c.config.SegmentBytes) && !c.RoomReturns()
	if !isShort || c.State.Cleaning.LastRemoval == 0 || len(c.State.Consents) > 0 {
		return false
	}
	return c.State.Cleaning.LastRemoval > c.steps.lastRemoval || c.mostToCopy() > c.steps.mostToCopy+int64(c.config.SegmentBytes)
}

// chooseStep returns a cut, or 0.
func (k *collection) chooseStep(c *Cleaner, sampled *sampling) wire.Segment {
	cut, weight := sampled.bestCut(c.mostToCopy())
	if sampled.gain(weight) < int64(c.config.SegmentBytes)/4 || cut <= c.State.Deleted {
		c.steps = steps{lastRemoval: k.seenRemoval, mostToCopy: c.mostToCopy(), yields: true}
		return 0
	}
	k.fitsReserve = weight.live <= c.mostInReserve()
	return c.pastLosses(cut)
}

// progress changes for as long as a collection gets anywhere.
type progress struct {
	packs, basePacks uint32
	slot             int
}

// isStarved reports whether the pass has stood still for want of room, for longer than it takes to shrink or delete a file.
func (k *collection) isStarved(c *Cleaner) bool {
	latest := progress{k.pass.head.Number, c.State.Cleaning.Compaction.Packs, k.slot}
	if !c.isDownToLastRoom() || latest != k.progress || k.pass.busy || c.starts.isSearching {
		k.progress, k.progressAt = latest, c.now
	}
	return c.now-k.progressAt > 2*leasePeriods*c.config.period()
}

// giveUp makes way for a new sampling. The pass would go on copying what has been removed since it began.
func (k *collection) giveUp(c *Cleaner) {
	c.complain(awaitsRoom, "a collection has run out of room on the disks, and begins again once its copy would fit: delete a topic, or add room")
	next := collection{sampleAt: k.sampleAt}
	if k.pass.head.Number == 0 { // It has used no room, and may only have waited for the archive.
		next.resumeAt = c.now + c.config.Pause/4
	} else if k.fitsReserve {
		c.outgrewAt = c.State.Cleaning.LastRemoval
	}
	*k = next
}
