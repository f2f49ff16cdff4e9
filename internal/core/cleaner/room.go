package cleaner

import (
	"math"

	"tideline/internal/core/wire"
)

// The last room of the disks is for appends: the rest of the open segment, and one more. But where only a collection can free
// any, one that copies little may use it too, or disks that had once come so far would stay full whatever was deleted.
const lastRoomSegments = 2

// smallCopyBytes is how much a pass may have written, and still use the last room.
func (c *Config) smallCopyBytes() int64 { return int64(c.SegmentBytes) / 2 }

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

// mayUseLastRoom is true for the packs of a small collection, and of the small bases that must move for it.
func (c *Cleaner) mayUseLastRoom(pack *wire.Pack) bool {
	cleaning, bytes := &c.State.Cleaning, int64(len(pack.Data))
	if pack.Number > 0 {
		bytes += int64(cleaning.PassOf(pack.Stream).Bytes)
	}
	freesRoom := pack.Stream == "" || 0 < pack.Previous && pack.Previous < cleaning.Collection.Began
	return !c.config.Retains && freesRoom && bytes <= c.config.smallCopyBytes()
}

// isDownToLastRoom goes by the leader's last order.
func (c *Cleaner) isDownToLastRoom() bool { return !c.config.Retains && c.order.Room == 0 }

// mostToCopy is how many live bytes a collection may begin with. They are only estimated, so it leaves a margin.
func (c *Cleaner) mostToCopy() int64 {
	most := c.Room() / 3 * 2
	if c.config.Retains {
		return most
	}
	if most = min(most, c.order.Room); c.State.Cleaning.LastRemoval > c.outgrewAt {
		most = max(most, c.config.smallCopyBytes()/2)
	}
	return most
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
	c.complain("a collection has run out of room on the disks, and begins again once its copy would fit: delete a topic, or add room")
	if k.inLastRoom {
		c.outgrewAt = c.State.Cleaning.LastRemoval
	}
	*k = collection{sampleAt: k.sampleAt}
}
