package state

import (
	"slices"
	"strings"

	"tideline/internal/core/state/table"
	"tideline/internal/core/wire"
)

// txnIndex finds the transactions that others must wait for or may abort. It is worked out from the rows.
type txnIndex struct {
	open    []string            // In order.
	byGroup table.Lists[string] // Those with offsets for each group.
	byTopic table.Lists[string] // Those that have staged records or offsets for each topic.
	// Of all those with records together.
	weight int
	bytes  int64
}

func (x *txnIndex) count(row *txn, sign int) {
	if row.IsOpen() && row.weight > 0 {
		x.weight += sign * row.weight
		x.bytes += int64(sign) * row.bytes
	}
}

// update leaves it to whoever stages more in an open transaction to add that topic, so that no step need look at all of its streams.
func (x *txnIndex) update(key string, before, after *txn) {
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
	for _, stream := range slices.Concat(before.streams, after.streams) {
		x.byTopic.Set(topicOf(stream.name), key, after.IsOpen())
	}
	for _, offset := range slices.Concat(before.offsets, after.offsets) {
		x.byTopic.Set(offset.Topic, key, after.IsOpen())
	}
}

func topicOf(stream string) string {
	topic, _, _ := wire.StreamPartition(stream)
	return topic
}

func (s *State) decodeTxns(c *wire.Codec) {
	var openSlots []int
	slot := 0
	s.txns.Decode(c, func(row *txn) {
		if c.Require(int(row.account) < len(s.accounts.List)); row.IsOpen() {
			openSlots = append(openSlots, slot)
		}
		slot++
	})
	for i := 0; i < len(openSlots) && !c.Failed(); i++ {
		row := s.txns.At(openSlots[i])
		s.txnIndex.update(row.Name, new(txn), &row.Value)
	}
}

func (s *State) txn(key string) txn {
	if row := s.txns.Get(key); row != nil {
		return *row
	}
	return txn{}
}

// editTxn takes one step, and keeps the accounts and the index true.
func (s *State) editTxn(key, owner string, edit func(*txn, txnStep)) {
	row, created := s.txns.Create(key)
	if created {
		row.account = s.accounts.Open(owner)
	}
	before := *row
	s.txnChanges++
	edit(row, txnStep{s.txnChanges, &s.clock})
	s.accounts.Charge(before.account, row.charge(key).Minus(before.charge(key)))
	if s.txnIndex.update(key, &before, row); !row.exists() {
		s.txns.Remove(key)
	}
}

func (s *State) changeTxn(command *wire.ChangeTxn, frame wire.LogID) {
	change, key := *command, wire.WithOwner(command.Name, command.Owner)
	change.Staged.Batch = slices.Clone(change.Staged.Batch) // Or it would keep its whole frame in memory.
	committed := s.txn(key)
	if change.Action == wire.CommitTxn || change.Action == wire.PublishTxn && change.Published == len(committed.unpublished) {
		commitOffsets(s, &committed, change.Owner)
	}
	s.editTxn(key, change.Owner, func(row *txn, step txnStep) { row.apply(&change, step) })
	if change.Action.Stages() {
		row := s.txn(key)
		row.stream(change.Streams[0]).newest.frame = frame
		s.txnIndex.byTopic.Set(topicOf(change.Streams[0]), key, true)
	}
}

// commitOf is the step that an append's rider takes.
func commitOf(saving *wire.Append) *wire.ChangeTxn {
	if saving.IsPiece() {
		return &wire.ChangeTxn{Action: wire.PublishTxn, Name: saving.Rider.Txn.Name, Owner: saving.Owner, Published: len(saving.Batches)}
	}
	return &wire.ChangeTxn{Action: wire.CommitTxn, Name: saving.Rider.Txn.Name, Owner: saving.Owner, NewEpoch: saving.Rider.Txn.OwnEpoch}
}

func failTxn(row *txn, step txnStep) { row.apply(&wire.ChangeTxn{Action: wire.FailTxn}, step) }

// changeGroupWithTxn makes the group of staged offsets at once, so that a new coordinator knows of it and does not let it expire.
func (s *State) changeGroupWithTxn(change *wire.ChangeGroup) {
	plain := wire.ChangeGroup{Name: change.Name, Owner: change.Owner}
	if staging := change.Txn; staging.Name != "" {
		key := wire.WithOwner(staging.Name, staging.TxnOwner)
		s.editTxn(key, staging.TxnOwner, func(row *txn, step txnStep) { row.stageOffsets(change, step) })
		for _, offset := range change.CommittedOffsets {
			s.txnIndex.byTopic.Set(offset.Topic, key, true)
		}
	} else {
		plain.Group = change.Group
		for _, key := range losersTo(change, s.txnIndex.mayLoseTo(change), s.txn) {
			s.editTxn(key, "", failTxn)
		}
	}
	s.changeGroup(&plain)
}

// PendingCommittedOffsets are those that open transactions have staged for a group, in order, with one for each partition.
func (s *State) PendingCommittedOffsets(group string) (pending []wire.CommittedOffset) {
	for _, key := range s.txnIndex.byGroup[group] {
		row := s.txn(key)
		for _, committedOffset := range row.committedOffsetsOf(group) {
			pending = append(pending, wire.CommittedOffset{Topic: committedOffset.Topic, Partition: committedOffset.Partition})
		}
	}
	if pending == nil {
		return nil
	}
	return latestInOrder(pending)
}

// Txn describes one of a user's transactional IDs. Its producer is zero if there is none of that name.
func (s *State) Txn(name, user string, withBatches bool) wire.TxnView {
	row := s.txn(wire.WithOwner(name, user))
	return row.view(name, withBatches)
}

// TxnAt returns the transactional ID in a slot, or reports that the slot is past the last. It has no name unless it is the user's.
func (s *State) TxnAt(slot uint64, user string) (view wire.TxnView, found bool) {
	if slot >= uint64(s.txns.Slots()) {
		return view, false
	}
	if row := s.txns.At(int(slot)); row.Name != "" && s.accounts.User(row.Value.account) == user {
		view = row.Value.view(txnName(row.Name, user), false)
	}
	return view, true
}

func txnName(key, owner string) string { return strings.TrimSuffix(key, wire.WithOwner("", owner)) }

func (t *txn) view(name string, withBatches bool) wire.TxnView {
	view := wire.TxnView{Name: name, TxnHead: t.TxnHead, OffsetsSteps: t.offsetsSteps}
	if withBatches {
		view.Groups = t.groups()
	}
	for _, stream := range t.streams {
		if stream.isAdded {
			view.Streams = append(view.Streams, stream.name)
		}
		if withBatches && t.weight <= wire.MaxAppendBytes {
			for _, staged := range stream.batches() {
				view.Staged = append(view.Staged, wire.StreamBatch{Stream: stream.name, Batch: staged.Batch})
			}
		}
	}
	return view
}
