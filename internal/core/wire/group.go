package wire

import (
	"cmp"
	"slices"
)

const (
	// MaxGroups bounds the consumer groups that the log remembers.
	MaxGroups = 100_000
	// MaxGroupBytes and MaxGroupOffsets bound a consumer group, and one change to it. A replica lists a group in one step.
	MaxGroupBytes   = 4 << 20
	MaxGroupOffsets = 1 << 15
)

// Group is what the log remembers of a Kafka consumer group. Its slices are never changed in place.
type Group struct {
	Roster           []byte            // The members and their assignments, as package kafka/group encodes them.
	CommittedOffsets []CommittedOffset // In order.
}

// CommittedOffset is a committed offset: where a group will go on reading a partition.
type CommittedOffset struct {
	Topic     string
	Partition uint32
	Offset    int64 // It may be negative: clients commit -2 for "the earliest". See IsEmpty.
	Epoch     int64 // This and Note mean something only to the client.
	Note      string
	// Raised is how far the leader has moved Offset up, to its stream's latest deletion. That tells it from one that was committed before.
	Raised uint64
}

// AsSent undoes that.
func (b CommittedOffset) AsSent() CommittedOffset {
	b.Offset, b.Raised = b.Offset-int64(b.Raised), 0
	return b
}

// NoOffset is what a client is told of a partition that has no committed offset.
const NoOffset = -1

// IsEmpty reports whether the committed offset says no more than its absence would. To save such a one removes the partition's.
func (b CommittedOffset) IsEmpty() bool { return b.Offset == NoOffset && b.Note == "" }

// Compare orders committed offsets by their partitions.
func (b CommittedOffset) Compare(other CommittedOffset) int {
	return cmp.Or(cmp.Compare(b.Topic, other.Topic), cmp.Compare(b.Partition, other.Partition))
}

// ChangeGroup is the command that deletes a group, or else replaces its roster, if one is given, and some committed offsets.
type ChangeGroup struct {
	Name   string
	Delete bool
	Group
	Owner string    // The user who is charged if this creates the group. The coordinator sets it.
	Txn   *GroupTxn // Nil in most.

	v1 bool // It was read from the log under the older tag, which has no owner.
	// negativesRemove says that it was read under a tag for which any negative offset removes its committed offset.
	negativesRemove bool
}

// Changes is the roster and committed offsets to apply, in today's meaning whichever tag the command had.
func (g *ChangeGroup) Changes() Group {
	if !g.negativesRemove {
		return g.Group
	}
	changes := Group{Roster: g.Roster, CommittedOffsets: slices.Clone(g.CommittedOffsets)}
	for i, old := range changes.CommittedOffsets {
		if old.Offset < 0 {
			changes.CommittedOffsets[i] = CommittedOffset{Topic: old.Topic, Partition: old.Partition, Offset: NoOffset}
		}
	}
	return changes
}

// GroupRequest is a coordinator's request to change a group. It is refused as NotLeader in any other term than the
// one in which the coordinator decided it, or once another has claimed the group's shard.
type GroupRequest struct {
	Route
	Term   Term
	Tenure Tenure
	Origin CallOrigin // Zero unless the change is by somebody who is not a member.
	ChangeGroup
}

func (g *Group) size() int {
	const framing = 32
	size := len(g.Roster)
	for _, committedOffset := range g.CommittedOffsets {
		size += framing + len(committedOffset.Topic) + len(committedOffset.Note)
	}
	return size
}

func (g *Group) Fields(c *Codec) {
	c.Bytes(&g.Roster)
	List(c, &g.CommittedOffsets)
}

func (b *CommittedOffset) Fields(c *Codec) {
	c.Text(&b.Topic)
	const isRaised = 1 << 32 // No earlier release has a bit there.
	partition := uint64(b.Partition)
	if b.Raised > 0 {
		partition |= isRaised
	}
	if Uint(c, &partition); c.Decoding() {
		b.Partition, b.Raised = uint32(partition), 0
	}
	if partition >= isRaised {
		Uint(c, &b.Raised)
		c.Require(partition < 2*isRaised && b.Raised > 0)
	}
	Int(c, &b.Offset)
	Int(c, &b.Epoch)
	c.Text(&b.Note)
}

func (g *ChangeGroup) commandTag() uint8 {
	switch {
	case g.Txn == nil:
		return tagChangeGroup
	case g.Txn.v1:
		return tagChangeGroupWithTxnV1
	}
	return tagChangeGroupWithTxn
}

func (g *ChangeGroup) Fields(c *Codec) {
	if g.fieldsButTxn(c); g.Txn != nil {
		g.Txn.Fields(c)
	}
}

func (g *ChangeGroup) fieldsButTxn(c *Codec) {
	c.Text(&g.Name)
	c.Bool(&g.Delete)
	g.Group.Fields(c)
	if !g.v1 {
		c.Text(&g.Owner)
	}
}

func (r *GroupRequest) Fields(c *Codec) {
	r.code(c)
	Uint(c, &r.Term)
	r.Tenure.Fields(c)
	r.Origin.Fields(c)
	r.fieldsButTxn(c)
	optional(c, &r.Txn)
}
