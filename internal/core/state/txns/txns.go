// Package txns keeps Kafka's transactions.
//
// They are staged. A batch is logged when it arrives, but only into its transaction's row, and takes no index.
// The commit is one ordinary append of all those batches, whose rider also moves the committed offsets. So no reader meets an aborted
// record or waits for an open transaction, and transactions have one order. journal/decisions/kafka/transactions.md has the reasons.
// A large one is published by several appends (pieces.go).
package txns

import (
	"slices"
	"strings"

	"tideline/internal/core/state/groups"
	"tideline/internal/core/state/parts"
	"tideline/internal/core/state/table"
	"tideline/internal/core/wire"
)

// Table is the committed transactional IDs.
type Table struct {
	parts.Shared
	groups    *groups.Table
	rows      table.Table[Row]
	index     index
	changes   *uint64 // How many steps have been applied. Producers' IDs are taken from this count.
	rescuedAt *uint64 // The count at the latest rescue.
}

// New makes an empty table, which must be linked before it is used.
func New() Table { return Table{rows: table.New((*Row).Fields)} }

// Link points the table to the rest of its state, whose summary has the counts.
func (t *Table) Link(shared parts.Shared, groups *groups.Table, changes, rescuedAt *uint64) {
	t.Shared, t.groups, t.changes, t.rescuedAt = shared, groups, changes, rescuedAt
}

// Apply takes wire.ChangeTxn, and follows wire.ChangeGroup. A commit that has batches comes by Commit.
func (t *Table) Apply(command wire.Command, frame wire.Frame) {
	switch command := command.(type) {
	case *wire.ChangeTxn:
		t.change(command, frame.LogID())
	case *wire.ChangeGroup:
		t.followGroup(command)
	}
}

func (t *Table) Freeze() parts.Frozen { return t.rows.Freeze() }

func (t *Table) LimitCache(rows int) { t.rows.CacheRows = rows }

// TopicDeleted drops what open transactions have staged for it.
func (t *Table) TopicDeleted(topic string) {
	t.VoidOffsetsIn(topic)
	for _, key := range slices.Clone(t.index.byTopic[topic]) {
		if new(t.Get(key)).writesTopic(topic) {
			t.edit(key, "", loseTopic(topic))
		}
	}
}

// UserRemoved leaves the user's transactions to time out. Their keys have the owner, so no later user finds them.
func (t *Table) UserRemoved(string) {}

// EntriesErased leaves the staged batches, which have no offsets for an erasure to name. Whoever erases has those that
// hold such records aborted first: see Plan.Search.
func (t *Table) EntriesErased(*wire.Erase) {}

// Restored gives every ID a new producer. Those on the shelf get theirs when they come back.
func (t *Table) Restored(leap uint64) {
	*t.rescuedAt = *t.changes
	*t.changes += leap
	for _, key := range t.rows.Names() {
		t.edit(key, "", (*Row).replaceProducer)
	}
}

// index finds the transactions that others must wait for or may abort. It is worked out from the rows.
type index struct {
	open    []string            // In order.
	byGroup table.Lists[string] // Those with offsets for each group.
	byTopic table.Lists[string] // Those that have staged records or offsets for each topic.
	// Of all those with records together.
	weight int
	bytes  int64
}

func (x *index) count(row *Row, sign int) {
	if row.IsOpen() && row.weight > 0 {
		x.weight += sign * row.weight
		x.bytes += int64(sign) * row.bytes
	}
}

// update leaves it to whoever stages more in an open transaction to add that topic, so that no step need look at all of its streams.
func (x *index) update(key string, before, after *Row) {
	x.count(before, -1)
	x.count(after, 1)
	x.open = table.WithElement(x.open, key, after.IsOpen())
	for _, group := range before.groups() {
		x.byGroup.Set(group, key, false)
	}
	for _, group := range after.groups() {
		x.byGroup.Set(group, key, true)
	}
	if before.IsOpen() == after.IsOpen() {
		return
	}
	for _, stream := range slices.Concat(before.Streams, after.Streams) {
		x.byTopic.Set(topicOf(stream.Name), key, after.IsOpen())
	}
	for _, offset := range slices.Concat(before.offsets, after.offsets) {
		x.byTopic.Set(offset.Topic, key, after.IsOpen())
	}
}

func topicOf(stream string) string {
	topic, _, _ := wire.StreamPartition(stream)
	return topic
}

func (t *Table) Decode(c *wire.Codec) {
	var openSlots []int
	slot := 0
	t.rows.Decode(c, func(row *Row) {
		if c.Require(int(row.Account) < len(t.Accounts.List)); row.IsOpen() {
			openSlots = append(openSlots, slot)
		}
		slot++
	})
	for i := 0; i < len(openSlots) && !c.Failed(); i++ {
		row := t.rows.At(openSlots[i])
		t.index.update(row.Name, new(Row), &row.Value)
	}
}

func (t *Table) Get(key string) Row {
	if row := t.rows.Get(key); row != nil {
		return *row
	}
	return Row{}
}

// edit takes one step, and keeps the accounts and the index true.
func (t *Table) edit(key, owner string, edit func(*Row, txnStep)) {
	row, created := t.rows.Create(key)
	if created {
		row.Account = t.Accounts.Open(owner)
	}
	before := *row
	*t.changes++
	edit(row, txnStep{*t.changes, t.Clock})
	t.Accounts.Charge(before.Account, row.Charge(key).Minus(before.Charge(key)))
	if t.index.update(key, &before, row); !row.Exists() {
		t.rows.Remove(key)
	}
}

func (t *Table) change(command *wire.ChangeTxn, frame wire.LogID) {
	change, key := *command, wire.WithOwner(command.Name, command.Owner)
	change.Staged.Batch = slices.Clone(change.Staged.Batch) // Or it would keep its whole frame in memory.
	committed := t.Get(key)
	if change.Action == wire.CommitTxn || change.Action == wire.PublishTxn && change.Published == len(committed.Unpublished) {
		t.commitOffsets(&committed, change.Owner)
	}
	t.edit(key, change.Owner, func(row *Row, step txnStep) { row.apply(&change, step) })
	if change.Action.Stages() {
		row := t.Get(key)
		row.stream(change.Streams[0]).newest.frame = frame
		t.index.byTopic.Set(topicOf(change.Streams[0]), key, true)
	}
}

// Commit takes in an append that publishes a transaction, or a piece of one. It reports whether no piece is left.
func (t *Table) Commit(saving *wire.Append) (isLast bool) {
	t.change(commitOf(saving), wire.LogID{})
	return !t.Get(wire.WithOwner(saving.Rider.Txn.Name, saving.Owner)).Publishing
}

// HasOffsetsFor reports whether any open transaction has staged some for a group.
func (t *Table) HasOffsetsFor(group string) bool { return len(t.index.byGroup[group]) > 0 }

// Count is how many IDs are in memory.
func (t *Table) Count() int { return t.rows.Count() }

// commitOf is the step that an append's rider takes.
func commitOf(saving *wire.Append) *wire.ChangeTxn {
	if saving.IsPiece() {
		return &wire.ChangeTxn{Action: wire.PublishTxn, Name: saving.Rider.Txn.Name, Owner: saving.Owner, Published: len(saving.Batches)}
	}
	return &wire.ChangeTxn{Action: wire.CommitTxn, Name: saving.Rider.Txn.Name, Owner: saving.Owner, NewEpoch: saving.Rider.Txn.OwnEpoch}
}

func failTxn(row *Row, step txnStep) { row.apply(&wire.ChangeTxn{Action: wire.FailTxn}, step) }

// followGroup takes what a change to a group does to transactions: it stages offsets in one, aborts those that lose their
// input, or overtakes offsets that they have staged.
func (t *Table) followGroup(change *wire.ChangeGroup) {
	switch staging := change.Txn; {
	case staging == nil:
	case staging.Name != "":
		key := wire.WithOwner(staging.Name, staging.TxnOwner)
		t.edit(key, staging.TxnOwner, func(row *Row, step txnStep) { row.stageOffsets(change, step) })
		for _, offset := range change.CommittedOffsets {
			t.index.byTopic.Set(offset.Topic, key, true)
		}
	default:
		for _, key := range losersTo(change, t.index.mayLoseTo(change), t.Get) {
			t.edit(key, "", failTxn)
		}
	}
	t.overtakeStaged(groups.Immediate(change))
}

// PendingOffsets are those that open transactions have staged for a group, in order, with one for each partition.
func (t *Table) PendingOffsets(group string) (pending []wire.CommittedOffset) {
	for _, key := range t.index.byGroup[group] {
		row := t.Get(key)
		for _, committedOffset := range row.committedOffsetsOf(group) {
			pending = append(pending, wire.CommittedOffset{Topic: committedOffset.Topic, Partition: committedOffset.Partition})
		}
	}
	if pending == nil {
		return nil
	}
	return groups.LatestInOrder(pending)
}

// View describes one of a user's transactional IDs. Its producer is zero if there is none of that name.
func (t *Table) View(name, user string, withBatches bool) wire.TxnView {
	row := t.Get(wire.WithOwner(name, user))
	return row.View(name, withBatches)
}

// ViewAt returns the transactional ID in a slot, or reports that the slot is past the last. It has no name unless it is the user's.
func (t *Table) ViewAt(slot uint64, user string) (view wire.TxnView, found bool) {
	if slot >= uint64(t.rows.Slots()) {
		return view, false
	}
	if row := t.rows.At(int(slot)); row.Name != "" && t.Accounts.User(row.Value.Account) == user {
		view = row.Value.View(txnName(row.Name, user), false)
	}
	return view, true
}

func txnName(key, owner string) string { return strings.TrimSuffix(key, wire.WithOwner("", owner)) }

func (t *Row) View(name string, withBatches bool) wire.TxnView {
	view := wire.TxnView{Name: name, TxnHead: t.TxnHead, OffsetsSteps: t.offsetsSteps}
	if withBatches {
		view.Groups = t.groups()
	}
	for _, stream := range t.Streams {
		if stream.isAdded {
			view.Streams = append(view.Streams, stream.Name)
		}
		if withBatches && t.weight <= wire.MaxAppendBytes {
			for _, staged := range stream.batches() {
				view.Staged = append(view.Staged, wire.StreamBatch{Stream: stream.Name, Batch: staged.Batch})
			}
		}
	}
	return view
}
