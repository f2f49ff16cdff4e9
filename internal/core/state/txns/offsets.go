package txns

import (
	"cmp"
	"slices"

	"tideline/internal/core/state/groups"
	"tideline/internal/core/state/quota"
	"tideline/internal/core/wire"
)

// txnOffset is a group's offset that waits for the commit. It ranks among the group's changes by when it was staged, as in Kafka.
type txnOffset struct {
	group string
	wire.CommittedOffset
	member wire.MemberHash
	step   uint64 // The one that staged it, or 0 if that had the older tag, under which it ranks by its commit.
	// isVoid says that a later change has overtaken it, so the commit leaves it out. It still ties the transaction to its input.
	isVoid bool
}

func (o txnOffset) compare(other txnOffset) int {
	return cmp.Or(cmp.Compare(o.group, other.group), o.Compare(other.CommittedOffset))
}

func (o *txnOffset) Fields(c *wire.Codec) {
	c.Text(&o.group)
	o.CommittedOffset.Fields(c)
	if wire.Uint(c, &o.member); c.Since(6) {
		wire.Uint(c, &o.step)
		c.Bool(&o.isVoid)
	}
}

func (t *Row) stageOffsets(change *wire.ChangeGroup, step txnStep) {
	t.open(step)
	t.offsetsSteps = wire.OffsetsSteps{Latest: step.number, Previous: t.offsetsSteps.Latest}
	staged := txnOffset{group: change.Name, member: change.Txn.Member}
	if !change.Txn.IsV1() {
		staged.step = step.number
	}
	var offsets []txnOffset
	for _, staged.CommittedOffset = range groups.LatestInOrder(change.CommittedOffsets) {
		if holders := change.Txn.Holders; len(holders) > 0 {
			staged.member = holders.Of(staged.Topic, staged.Partition)
		}
		offsets = append(offsets, staged)
	}
	offsets = append(offsets, t.offsets...)
	slices.SortStableFunc(offsets, txnOffset.compare)
	offsets = slices.CompactFunc(offsets, func(a, b txnOffset) bool { return a.compare(b) == 0 })
	t.bytes += offsetsBytes(offsets) - offsetsBytes(t.offsets)
	t.offsets = offsets
}

func offsetsBytes(offsets []txnOffset) (bytes int64) {
	for _, offset := range offsets {
		bytes += quota.OffsetRowBytes + int64(len(offset.group)+len(offset.Topic)+len(offset.Note))
	}
	return bytes
}

// groups lists those that the transaction has offsets for, in order.
func (t *Row) groups() (groups []string) {
	for _, offset := range t.offsets {
		if len(groups) == 0 || groups[len(groups)-1] != offset.group {
			groups = append(groups, offset.group)
		}
	}
	return groups
}

func (t *Row) committedOffsetsOf(group string) (committedOffsets []wire.CommittedOffset) {
	for _, offset := range t.offsets {
		if offset.group == group && !offset.isVoid {
			committedOffsets = append(committedOffsets, offset.CommittedOffset)
		}
	}
	return committedOffsets
}

// losesInputTo reports whether a roster gives another member a partition for which the transaction has an offset.
func (t *Row) losesInputTo(roster *wire.ChangeGroup) bool {
	return slices.ContainsFunc(t.offsets, func(offset txnOffset) bool {
		holder := roster.Txn.Holders.Of(offset.Topic, offset.Partition)
		return offset.group == roster.Name && holder != 0 && holder != offset.member
	})
}

// voidOffsets takes no step, since no decision depends on which offsets are void.
func (t *Table) voidOffsets(txns []string, matches func(txnOffset) bool) {
	isDue := func(offset txnOffset) bool { return !offset.isVoid && matches(offset) }
	for _, key := range txns {
		if !slices.ContainsFunc(t.Get(key).offsets, isDue) {
			continue
		}
		row := t.rows.Edit(key)
		row.offsets = slices.Clone(row.offsets)
		for i, offset := range row.offsets {
			row.offsets[i].isVoid = offset.isVoid || matches(offset)
		}
	}
}

// overtakeStaged is for a change that takes effect at once.
func (t *Table) overtakeStaged(change *wire.ChangeGroup) {
	txns := t.index.byGroup[change.Name]
	if len(txns) == 0 || !groups.NeedsOffsets(change) {
		return
	}
	changed := groups.LatestInOrder(change.CommittedOffsets)
	t.voidOffsets(txns, func(staged txnOffset) bool {
		_, isChanged := slices.BinarySearchFunc(changed, staged.CommittedOffset, wire.CommittedOffset.Compare)
		return staged.step != 0 && staged.group == change.Name && (isChanged || change.Delete)
	})
}

func (t *Table) commitOffsets(row *Row, owner string) {
	for _, group := range row.groups() {
		offsets := row.committedOffsetsOf(group)
		if len(offsets) == 0 {
			continue
		}
		t.groups.Change(&wire.ChangeGroup{Name: group, Owner: owner, Group: wire.Group{CommittedOffsets: offsets}})
		t.voidOffsets(t.index.byGroup[group], func(staged txnOffset) bool {
			at, found := slices.BinarySearchFunc(row.offsets, staged, txnOffset.compare)
			return found && !row.offsets[at].isVoid && staged.step != 0 && staged.step < row.offsets[at].step
		})
	}
}
