package cleaner

import (
	"slices"
	"time"

	"tideline/internal/core/state"
	"tideline/internal/core/storage/packs"
	"tideline/internal/core/topicconfig"
	"tideline/internal/core/wire"
)

// leading is the leader's side, for one term.
type leading struct {
	term             wire.Term
	worker           wire.NodeID
	heardAt, orderAt time.Duration
	applied          wire.Position // At the last order.
	copyFits         bool          // See wire.CleanReport.
	sealBefore       wire.Segment
	reported         wire.CollectionStatus
	reportedAt       time.Duration

	collection, compaction            lane
	inFlight                          []wire.Position // Where those packs' frames end.
	restUntil, usualUntil, appendedAt time.Duration
	entries                           wire.Index
	cover                             cover
}

func (l *leading) laneOf(pack *wire.Pack) *lane {
	if pack.Stream == "" {
		return &l.collection
	}
	return &l.compaction
}

func (c *Cleaner) lead() {
	if c.Node.Role() != wire.Leader {
		c.leading = nil
		return
	}
	if c.leading == nil || c.leading.term != c.Node.Term() {
		c.leading = &leading{term: c.Node.Term(), worker: c.State.Cleaning.Collection.Worker, heardAt: c.now, reportedAt: c.now}
		c.leading.cover = cover{age: topicconfig.Unlimited, sofar: noNeeds, levelAt: c.now}
	}
	l := c.leading
	if c.now < l.orderAt {
		return
	}
	l.cover.watch(c)
	followers := c.Node.Roster.InTouch()
	if !slices.ContainsFunc(followers, c.isMember) {
		followers = nil // A replica that waits to be added takes no order, and may wait for ever.
	}
	if l.worker == 0 || c.now-l.heardAt > leasePeriods*c.config.period() || l.worker == c.config.Node && len(followers) > 0 && c.collection.pass == nil {
		if len(followers) == 0 {
			followers = []wire.NodeID{c.config.Node}
		}
		l.worker, l.heardAt = followers[(slices.Index(followers, l.worker)+1)%len(followers)], c.now
	}
	c.tell(l.worker, &wire.CleanOrder{
		Present: c.Present(), Applied: l.applied, Room: c.roomForPacks(), Reserve: c.reserveForPacks(),
		Horizon: l.cover.horizon(c), KeptMillis: l.cover.age,
	})
	l.orderAt, l.applied = c.now+c.config.period(), c.State.LogID.End
}

func (c *Cleaner) isMember(id wire.NodeID) bool {
	_, found := c.Node.Log().Membership().Find(id)
	return found
}

// SealIsDue reports whether the leader should end the open segment now.
func (c *Cleaner) SealIsDue() bool {
	return c.leading != nil && c.Node.Log().Last().End.Segment() < c.leading.sealBefore
}

// nextPack is nil if none may be proposed yet. The lanes take turns.
func (c *Cleaner) nextPack() *wire.Pack {
	l, applied := c.leading, c.State.LogID.End
	if l == nil || l.term != c.Node.Term() {
		return nil
	}
	whole, own := l.collection.next(&c.State.Cleaning, applied), l.compaction.next(&c.State.Cleaning, applied)
	switch {
	case whole == nil && own == nil:
		return nil
	case applied < max(l.collection.proposedTo, l.compaction.proposedTo) && c.roomForPacks() == 0: // The state must count what uses the last room.
		return nil
	case own == nil || applied < l.collection.aloneTo || whole != nil && l.collection.proposedTo < l.compaction.proposedTo:
		return whole
	}
	return own
}

// WantedRoom is the room on disk of the next pack's frame, or 0 if there is none.
func (c *Cleaner) WantedRoom() int {
	if pack := c.nextPack(); pack != nil {
		return slotOf(pack)
	}
	return 0
}

func slotOf(pack *wire.Pack) int {
	const blockBytes = 4 << 10
	return wire.WholeBlocks(wire.StampBytes + wire.FrameHeaderBytes + pack.Size() + blockBytes)
}

// isResting is only ever true beside appends. Even then the cleaner may have in flight what any large writer may, since a log that is never
// idle commits at much the same pace with less. And it may have half of the log's own rate: a collection for room copies at most half of
// what it passes over, so it then keeps up, however slow the commits are.
func (c *Cleaner) isResting(now time.Duration, pack *wire.Pack) bool {
	l := c.leading
	if entries := c.State.Entries(); entries != l.entries {
		l.entries, l.appendedAt = entries, now
	}
	for len(l.inFlight) > 0 && l.inFlight[0] <= c.Node.Log().Commit().End {
		l.inFlight = l.inFlight[1:]
	}
	grown := c.Node.Log().Last().End - max(l.collection.proposedTo, l.compaction.proposedTo)
	return now < l.restUntil && now-l.appendedAt < c.config.period() &&
		(len(l.inFlight) >= usualPacks || now < l.usualUntil) && grown < 2*wire.Position(len(pack.Data))
}

// Propose has the next pack proposed in a frame of its own, if there is one that is still right. It reports whether there was.
func (c *Cleaner) Propose(now time.Duration, planner *state.Planner, propose func(*wire.Pack)) bool {
	next := c.nextPack()
	if next == nil || c.isResting(now, next) {
		return false
	}
	pack, cleaning, l, lane := *next, &c.State.Cleaning, c.leading, c.leading.laneOf(next)
	fitsAFrame := c.WantedRoom() <= wire.MaxFrameBytes // Sealing a larger one would stop every leader in turn.
	c.shortenCut(&pack)
	if lane.take(); !fitsAFrame || !c.admits(&pack, planner) {
		return false
	}
	if tree := cleaning.TreeBefore(&pack, c.State.Base(pack.Stream)); tree.Loose() >= packs.Fanout && c.State.LogID.End >= lane.blockTo {
		pack.Block = tree.Pack(packs.Fanout + 2*windowPacks)
	}
	if pack.Stream == "" && pack.Number == 0 && pack.Erasures > cleaning.Erasures.Collected {
		pack.Began = (c.Node.Log().Last().End.Segment() + wire.Segment(c.config.TaintedSegments)).Start()
	}
	if topic, _, isPartition := wire.StreamPartition(pack.Stream); isPartition {
		pack.Owner = planner.Topics().OwnerOf(topic)
	}
	pack.IsTallied = true
	if propose(&pack); pack.Stream != "" && pack.Rebase != nil {
		l.cover.noteProposed(c, &pack)
	}
	lane.noteProposed(&pack, c.Node.Log().Last().End)
	l.inFlight = append(l.inFlight, lane.proposedTo)
	rest := c.RestAfter(len(pack.Data))
	usualRest := time.Duration(len(pack.Data)) * time.Second / usualBytesPerSecond
	l.restUntil, l.usualUntil = min(max(l.restUntil, now-rest), now)+rest, max(l.usualUntil, now-usualPacks*usualRest)+usualRest
	l.usualUntil = min(l.usualUntil, l.restUntil)
	c.wakeBy(l.restUntil)
	return true
}

func (c *Cleaner) admits(pack *wire.Pack, planner *state.Planner) bool {
	cleaning := &c.State.Cleaning
	switch {
	case cleaning.IsStale(pack, c.State.Base(pack.Stream), c.State.Deleted) || cleaning.Has(pack):
		return false
	case pack.Blanks && !cleaning.Erasures.MayBlank(pack.Erasures):
		return false
	case c.roomForPacks() == 0 && !c.mayUseLastRoom(pack):
		return false
	case pack.Rebase == nil:
		return true
	case pack.Stream == "":
		// The archive stays one run of segments, whose last shows whose folder it is.
		cut := pack.Began.Segment()
		return !c.config.HasArchive && c.State.ArchiveID == 0 || c.State.Archived > cut && c.Disk.ClearToDelete(cut)
	}
	topic, _, _ := wire.StreamPartition(pack.Stream)
	policy := planner.Topics().Policy(topic)
	return (!pack.Rebase.Terms.Compacts || pack.Rebase.Terms == policy.Compaction) && c.leading.cover.admits(c, pack, policy)
}
