package state

import (
	"slices"

	"tideline/internal/core/state/quota"
	"tideline/internal/core/state/table"
	"tideline/internal/core/wire"
)

// A topic's name can be used again, so its deletion visits every table that refers to it. Only producers' sequence numbers stay,
// since they stop late retries.

func endTopic(s *State, name string) {
	for _, part := range s.parts() {
		part.TopicDeleted(name)
	}
	dropOffsetsIn(s, name)
	for _, key := range slices.Clone(s.txnIndex.byTopic[name]) {
		if new(s.txn(key)).writesTopic(name) {
			s.editTxn(key, "", loseTopic(name))
		}
	}
}

// endTopic plans the steps that applying a deletion takes.
func (p TxnPlan) endTopic(name string) {
	for _, key := range p.writersOf(name) {
		p.planTxn(key, quota.Reservation{}, loseTopic(name))
	}
}

// loseTopic drops a transaction's batches for a topic. It stays open, so that its producer can abort it and go on.
func loseTopic(name string) func(*txn, txnStep) {
	return func(t *txn, step txnStep) {
		t.Version, t.lostRecords, t.streams = step.number, true, slices.Clone(t.streams)
		for i, stream := range t.streams {
			if !stream.writesTopic(name) {
				continue
			}
			for _, staged := range stream.batches() {
				t.bytes -= stagedRowBytes + int64(len(staged.Batch))
			}
			t.streams[i] = &txnStream{name: stream.name, next: stream.next, isAdded: true}
		}
	}
}

// dropOffsetsIn cannot reach the shelf, since applying reads no disk. It marks the topic's row, by which those there are known to be dead.
// A topic that was only implied has no such row, and CommittedOffsets hides those instead.
func dropOffsetsIn(s *State, topic string) {
	voidOffsets(s, s.txnIndex.byTopic[topic], func(staged txnOffset) bool { return staged.Topic == topic })
	for _, slot := range slices.Backward(slices.Clone(s.groupsByTopic[topic])) { // The index loses its last element most cheaply.
		row := s.groups.At(slot)
		removeOffsets(s, row.Name, row.Value.committedOffsets.in(topic))
	}
}

// indexGroup brings groupsByTopic into line with what the group in a slot has, for the topics of some offsets.
func indexGroup(s *State, slot int, has committedOffsetSet, changed []wire.CommittedOffset) {
	topics := make([]string, len(changed))
	for i, offset := range changed {
		topics[i] = offset.Topic
	}
	slices.Sort(topics)
	for _, topic := range slices.Compact(topics) {
		s.groupsByTopic.Set(topic, slot, has.in(topic) != nil)
	}
}

func indexGroups(s *State) {
	for slot := range s.groups.Slots() {
		has := s.groups.At(slot).Value.committedOffsets
		indexGroup(s, slot, has, has.all())
	}
}

func removeOffsets(s *State, group string, offsets []wire.CommittedOffset) {
	change := wire.ChangeGroup{Name: group}
	for _, offset := range offsets {
		change.CommittedOffsets = append(change.CommittedOffsets, wire.CommittedOffset{Topic: offset.Topic, Partition: offset.Partition, Offset: wire.NoOffset})
	}
	if len(offsets) > 0 {
		editGroup(s, &change)
	}
}

// sortShelved parts a group's offsets from the shelf by whether their topics have been deleted since they went there.
func sortShelved(s *State, g *group, offsets []wire.CommittedOffset) (live, dead []wire.CommittedOffset) {
	for _, offset := range offsets {
		if s.Topics.DroppedOffsetsSince(offset.Topic, g.shelvedAfter) {
			dead = append(dead, offset)
		} else {
			live = append(live, offset)
		}
	}
	return live, dead
}

// withoutDeletedTopics lets a commit that raced a deletion count as the earlier of the two. If the deletion is so old that the stream's
// row has left memory, the offset is saved, hidden, and dropped at the topic's next creation.
func (p *Planner) withoutDeletedTopics(offsets []wire.CommittedOffset) []wire.CommittedOffset {
	isDead := func(offset wire.CommittedOffset) bool {
		row, _, exists := p.topics.Row(offset.Topic)
		if row.Partitions > 0 || offset.IsEmpty() || !exists && !p.Cold().mayHaveEnded() || !p.state.Knows(offset.Topic) {
			return false
		}
		return (exists || p.Cold().lifeOf(table.KeyOf(offset.Topic)).deleted) && p.topicOfRow(offset.Topic, row).Partitions == 0
	}
	if !slices.ContainsFunc(offsets, isDead) {
		return offsets
	}
	return slices.DeleteFunc(slices.Clone(offsets), isDead)
}

// raisedPastDeletions moves a commit among a deleted stream's entries to where the stream began again. CommittedOffsets would
// take the lower offset for one from before the deletion, and hide it. Clients are still shown the one that was sent.
func raisedPastDeletions(p *Planner, offsets []wire.CommittedOffset) []wire.CommittedOffset {
	if !p.state.HasTrims() && len(p.deletions) == 0 {
		return offsets
	}
	isCopy := false
	for i, offset := range offsets {
		if offset.Partition != 0 || offset.Offset < 0 || !p.state.Knows(offset.Topic) {
			continue
		}
		if deletedAt := int64(p.Cold().lifeOf(table.KeyOf(offset.Topic)).deletedAt); offset.Offset < deletedAt {
			if !isCopy {
				offsets, isCopy = slices.Clone(offsets), true
			}
			offsets[i].Offset, offsets[i].Raised = deletedAt, uint64(deletedAt-offset.AsSent().Offset)
		}
	}
	return offsets
}
