// Package groups keeps Kafka's consumer groups: each one's roster and committed offsets. What a group may do is for its
// coordinator to judge, and the plan only fences coordinators and bounds the rows.
package groups

import (
	"bytes"
	"slices"

	"tideline/internal/core/base/assert"
	"tideline/internal/core/state/parts"
	"tideline/internal/core/state/quota"
	"tideline/internal/core/state/table"
	"tideline/internal/core/state/topics"
	"tideline/internal/core/wire"
)

// Table is the committed groups.
type Table struct {
	parts.Shared
	topics *topics.Table
	rows   table.Table[Row]
	// byTopic has the slots of the groups with offsets in memory for each topic. It is worked out from the rows.
	byTopic table.Lists[int]
}

// New makes an empty table, which must be linked before it is used.
func New() Table { return Table{rows: table.New((*Row).Fields)} }

// Link points the table to the rest of its state.
func (t *Table) Link(shared parts.Shared, topics *topics.Table) { t.Shared, t.topics = shared, topics }

// Apply takes wire.ChangeGroup.
func (t *Table) Apply(command wire.Command, _ wire.Frame) {
	if change, isOwn := command.(*wire.ChangeGroup); isOwn {
		t.Change(Immediate(change))
	}
}

func (t *Table) Freeze() parts.Frozen { return t.rows.Freeze() }

func (t *Table) Decode(c *wire.Codec) {
	switch {
	case c.Since(5):
		t.rows.Decode(c, func(g *Row) { t.Accounts.Require(c, g.account) })
	case c.Since(3):
		t.rows.Convert(c, (*Row).fieldsV3, func(name string, g *Row) { t.Accounts.Explain(c, g.account, g.charge(name)) })
	default:
		t.rows.Convert(c, (*Row).fieldsV2, func(name string, g *Row) { t.Accounts.Charge(quota.Anonymous, g.charge(name)) })
	}
	if !c.Failed() {
		t.indexAll()
	}
}

func (t *Table) LimitCache(rows int) { t.rows.CacheRows = rows }

// TopicDeleted drops its offsets. It cannot reach the shelf, since applying reads no disk, so those there are known to be
// dead by the topic's row. A topic that was only implied has no row, and whoever reads the offsets hides those instead.
func (t *Table) TopicDeleted(topic string) {
	for _, slot := range slices.Backward(slices.Clone(t.byTopic[topic])) { // The index loses its last element most cheaply.
		row := t.rows.At(slot)
		t.removeOffsets(row.Name, row.Value.Offsets.in(topic))
	}
}

// UserRemoved leaves the groups that the user made, since others may have the right to them.
func (t *Table) UserRemoved(string) {}

// EntriesErased has nothing to drop: an offset is no part of an entry.
func (t *Table) EntriesErased(*wire.Erase) {}

// Restored drops the rosters. The members join again, and so go back to the offsets that this log has.
func (t *Table) Restored(uint64) {
	for _, name := range t.rows.Names() {
		g := t.rows.Edit(name)
		roster := quota.GroupData(len(g.Roster))
		t.Accounts.Refund(g.account, roster)
		g.Roster, g.contents = nil, g.contents.Minus(roster)
	}
}

const groupRowBytes = 16

func emptyCharge(name string) quota.Usage {
	charge := quota.GroupData(groupRowBytes + len(name))
	charge[quota.GroupCount] = 1
	return charge
}

// Row is what the log remembers of a Kafka consumer group.
type Row struct {
	Roster       []byte
	Offsets      OffsetSet
	contents     quota.Usage     // The charge for those two.
	account      quota.AccountID // Of the user who created it.
	IsShelved    bool            // Its offsets are on the shelf, and no part of its contents.
	shelvedAfter uint64          // topics.Table.OffsetDrops, when they went there.
}

func (g *Row) charge(name string) quota.Usage {
	charge := emptyCharge(name)
	charge.Add(g.contents)
	return charge
}

// growth is what a new roster, unless it is empty, and some sorted committed offsets would add to the group's charge.
func (g *Row) growth(roster []byte, committedOffsets []wire.CommittedOffset) quota.Usage {
	growth := g.Offsets.growth(committedOffsets)
	if len(roster) > 0 {
		growth.Add(quota.GroupData(len(roster) - len(g.Roster)))
	}
	return growth
}

func (g *Row) change(change wire.Group) (growth quota.Usage) {
	committedOffsets := LatestInOrder(change.CommittedOffsets)
	growth = g.growth(change.Roster, committedOffsets)
	g.contents.Add(growth)
	if len(change.Roster) > 0 {
		g.Roster = bytes.Clone(change.Roster) // Or it would keep its whole frame in memory.
	}
	if len(committedOffsets) > 0 {
		g.Offsets = g.Offsets.With(committedOffsets)
	}
	return growth
}

func (g *Row) Whole() wire.Group {
	return wire.Group{Roster: g.Roster, CommittedOffsets: g.Offsets.All()}
}

// shelveOffsets returns what they were charged.
func (g *Row) shelveOffsets() quota.Usage {
	roster := quota.GroupData(len(g.Roster))
	charge := g.contents.Minus(roster)
	g.Offsets, g.contents, g.IsShelved = nil, roster, true
	return charge
}

func NeedsOffsets(change *wire.ChangeGroup) bool {
	return change.Delete || len(change.CommittedOffsets) > 0
}

func (g *Row) Fields(c *wire.Codec) {
	if g.fieldsV3(c); c.Since(6) {
		wire.Uint(c, &g.shelvedAfter)
	}
	c.Bool(&g.IsShelved) // NameAt needs this to be last.
}

func (g *Row) fieldsV3(c *wire.Codec) {
	g.fieldsV2(c)
	wire.Uint(c, &g.account)
}

func (g *Row) fieldsV2(c *wire.Codec) {
	if !c.Decoding() {
		whole := g.Whole()
		whole.Fields(c)
		return
	}
	var whole wire.Group
	whole.Fields(c)
	*g = Row{}
	g.change(whole)
}

// NameAt decodes no row, since that takes as long as to list it. A free slot has no name.
func (t *Table) NameAt(slot int) (name string, isShelved bool) {
	stored, value := t.rows.Encoded(slot)
	if cached := t.rows.Cached(table.KeyOf(string(stored))); cached != nil {
		return cached.Name, cached.Value.IsShelved
	}
	return string(stored), len(value) > 0 && value[len(value)-1] != 0
}

// Slots is where a pass over the groups ends.
func (t *Table) Slots() int { return t.rows.Slots() }

// Get returns a row for reading, or nil.
func (t *Table) Get(name string) *Row { return t.rows.Get(name) }

// At is for a pass over the groups.
func (t *Table) At(slot int) *table.Row[Row] { return t.rows.At(slot) }

// Immediate is what a change does to its group at once. Offsets that it puts in a transaction only make the group,
// so that a new coordinator knows of that and does not let it expire.
func Immediate(change *wire.ChangeGroup) *wire.ChangeGroup {
	switch {
	case change.Txn == nil:
		return change
	case change.Txn.Name != "":
		return &wire.ChangeGroup{Name: change.Name, Owner: change.Owner}
	}
	return &wire.ChangeGroup{Name: change.Name, Owner: change.Owner, Group: change.Group}
}

func (t *Table) Change(change *wire.ChangeGroup) {
	g, created := t.rows.Create(change.Name)
	if created {
		g.account = t.Accounts.Open(change.Owner)
		t.Accounts.Charge(g.account, emptyCharge(change.Name))
	}
	assert.That(!g.IsShelved || !NeedsOffsets(change), "offsets are loaded before they are changed")
	if change.Delete {
		t.Accounts.Refund(g.account, g.charge(change.Name))
		t.index(t.rows.Find(change.Name).Slot, nil, g.Offsets.All())
		t.rows.Remove(change.Name)
		return
	}
	changes := change.Changes()
	growth := g.change(changes)
	t.Accounts.Charge(g.account, growth)
	if growth[quota.OffsetCount] != 0 || slices.ContainsFunc(changes.CommittedOffsets, wire.CommittedOffset.IsEmpty) {
		t.index(t.rows.Find(change.Name).Slot, g.Offsets, changes.CommittedOffsets)
	}
}

// index brings byTopic into line with what the group in a slot has, for the topics of some offsets.
func (t *Table) index(slot int, has OffsetSet, changed []wire.CommittedOffset) {
	topics := make([]string, len(changed))
	for i, offset := range changed {
		topics[i] = offset.Topic
	}
	slices.Sort(topics)
	for _, topic := range slices.Compact(topics) {
		t.byTopic.Set(topic, slot, has.in(topic) != nil)
	}
}

func (t *Table) indexAll() {
	for slot := range t.rows.Slots() {
		has := t.rows.At(slot).Value.Offsets
		t.index(slot, has, has.All())
	}
}

func (t *Table) removeOffsets(group string, offsets []wire.CommittedOffset) {
	change := wire.ChangeGroup{Name: group}
	for _, offset := range offsets {
		change.CommittedOffsets = append(change.CommittedOffsets, wire.CommittedOffset{Topic: offset.Topic, Partition: offset.Partition, Offset: wire.NoOffset})
	}
	if len(offsets) > 0 {
		t.Change(&change)
	}
}
