package cleaner

import (
	"time"

	"tideline/internal/core/state"
	"tideline/internal/core/storage/packs"
	"tideline/internal/core/topicconfig"
	"tideline/internal/core/wire"
)

// A topic that was promised more time than the archive keeps is carried: before the archive's rule deletes a stretch of the log, each of its
// partitions gets a base that covers that stretch. See journal/decisions/removal/carrying-a-topic.md.

// Partitions are carried a leadShare-th of the archive's span before the rule reaches them, so that it seldom waits.
const leadShare = 16

// Needs is how far the archive's rule can go, for the topics that outlive it.
type Needs struct {
	Before wire.Segment
	// Archived counts only the bases that a restore would find.
	Archived wire.Segment
	stream   string // One that needs the segment Before.
}

var noNeeds = Needs{Before: ^wire.Segment(0), Archived: ^wire.Segment(0)}

// cover is a leader's search for the Needs. A partition's only rise, unless its topic is changed or its base loses its cover.
type cover struct {
	age     int64
	changes uint64 // See topics.Table.Changes.
	// wanted is how far the rule asks to go, and allowed is the furthest that this leader has let it.
	wanted, allowed wire.Segment
	// loweredTo is where the last frame ends in which a base loses its cover.
	loweredTo wire.Position

	found, sofar    Needs // Of the last whole sweep, which is zero if there is none, and of this one.
	slot, partition int
	sweptSlots      int // How many topics the last one had.
	resumeAt        time.Duration

	levelAt, complainAt time.Duration // It last held nothing back then.
}

func (k *cover) forget() {
	k.found, k.sofar, k.slot, k.partition, k.resumeAt = Needs{}, noNeeds, 0, 0, 0
}

// Deletable is how much of a deletion the leader may propose now, by a rule that keeps so many milliseconds.
func (c *Cleaner) Deletable(planner *state.Planner, wanted wire.Segment, age int64) Needs {
	topics := &c.State.Topics
	if c.leading == nil || c.leading.term != c.Node.Term() {
		return Needs{}
	}
	k := &c.leading.cover
	if k.age != age || k.changes != topics.Changes() {
		k.age, k.changes = age, topics.Changes()
		k.forget()
	}
	needs := Needs{}
	switch k.wanted = wanted; {
	case c.State.LogID.End < k.loweredTo || planner.Topics().MayOutlive(age):
	case topics.Outliving(age) == 0:
		needs = noNeeds
	default:
		if _, _, _, isNew := topics.PolicyAt(k.sweptSlots); isNew {
			k.found = Needs{}
		}
		if min(k.found.Before, k.found.Archived) < wanted && c.now >= k.resumeAt && !c.State.IsHalfApplied() {
			k.sweep(c)
		}
		needs = k.found
	}
	needs.Before = min(needs.Before, wanted)
	k.allowed = max(k.allowed, needs.Before)
	return needs
}

func (k *cover) sweep(c *Cleaner) {
	k.resumeAt = c.now + slicePause
	for rows := 0; rows < sliceRows; rows++ {
		name, partitions, policy, found := c.State.Topics.PolicyAt(k.slot)
		if !found {
			k.found, k.sweptSlots = k.sofar, k.slot
			k.sofar, k.slot, k.resumeAt = noNeeds, 0, c.now+c.config.period()/4
			return
		}
		for ; policy.PromisedMillis > k.age && k.partition < partitions; k.partition++ {
			if rows++; rows > sliceRows {
				return
			}
			stream := wire.PartitionStream(name, k.partition)
			needed, byArchive := neededFrom(c.State, stream)
			if k.sofar.Archived = min(k.sofar.Archived, byArchive.Segment()); needed.Segment() < k.sofar.Before {
				k.sofar.Before, k.sofar.stream = needed.Segment(), stream
			}
		}
		k.slot, k.partition = k.slot+1, 0
	}
}

// neededFrom is a position before which a partition needs nothing of the log, and another for a restore from what is archived.
func neededFrom(log *state.State, stream string) (needed, byArchive wire.Position) {
	base, floor := log.Base(stream), log.Cleaning.Expired.Start()
	switch {
	case log.Start(stream) >= log.EndOffset(stream):
		return log.LogID.End, log.LogID.End
	case base.Covers > 0 && base.Covers >= floor:
		return base.Covers, base.ArchivedCover(log.Archived)
	}
	if tree := log.Stream(stream); len(tree.Roots()) == 0 {
		floor = max(floor, tree.LoosePointers()[0].At)
	}
	return floor, floor
}

// horizon is the position that the bases are to cover, or 0.
func (k *cover) horizon(c *Cleaner) wire.Position {
	end := c.State.LogID.End.Segment()
	if k.wanted == 0 || k.wanted > end {
		return 0
	}
	return (k.wanted + (end-k.wanted)/leadShare).Start()
}

// admits judges a partition's last pack. The cover of a topic that was promised nothing does not grow, so the rule comes to pass it.
func (k *cover) admits(c *Cleaner, pack *wire.Pack, policy topicconfig.Policy) bool {
	old, floor := c.State.Base(pack.Stream), max(k.allowed, c.State.Cleaning.Expired).Start()
	if policy.PromisedMillis == 0 {
		rebase := *pack.Rebase
		pack.Rebase, rebase.Covers = &rebase, min(rebase.Covers, old.Covers)
	}
	return pack.Rebase.Covers >= floor || !isCarried(old, floor)
}

// noteProposed follows the proposal of a partition's last pack.
func (k *cover) noteProposed(c *Cleaner, pack *wire.Pack) {
	if old := c.State.Base(pack.Stream); pack.Rebase.Covers < old.Covers {
		k.loweredTo = c.Node.Log().Last().End
		k.forget()
	}
}

// isCarried reports whether a base may have entries that the rest of the log has lost.
func isCarried(base packs.Base, floor wire.Position) bool { return base.FloorUnder(floor) < floor }

// mustCarry goes by the leader's last order.
func (c *Cleaner) mustCarry(policy topicconfig.Policy) bool {
	return len(c.State.ArchiveTerms) > 0 && policy.PromisedMillis > c.order.KeptMillis
}

// carry begins a pass if the rule is about to reach what a partition needs. That copies only what the next order would not leave alone.
func (m *compaction) carry(c *Cleaner, stream string, policy topicconfig.Policy) (hasBegun bool) {
	horizon, end := c.order.Horizon.Segment(), c.State.LogID.End.Segment()
	if needed, _ := neededFrom(c.State, stream); needed >= c.order.Horizon || end < horizon || !c.hasRoomToCompact(int64(c.State.Base(stream).Bytes)) {
		return false
	}
	m.begin(c, stream, policy).mustCover = (horizon + (end-horizon)/leadShare).Start()
	return true
}
