package state

import (
	"slices"

	"tideline/internal/core/state/table"
	"tideline/internal/core/wire"
)

// A topic's name can be used again, so every part is told of its deletion.

func endTopic(s *State, name string) {
	for _, part := range s.parts() {
		part.TopicDeleted(name)
	}
}

// withoutDeletedTopics lets a commit that raced a deletion count as the earlier of the two. If the deletion is so old that the stream's
// row has left memory, the offset is saved, hidden, and dropped at the topic's next creation.
func (p *Planner) withoutDeletedTopics(offsets []wire.CommittedOffset) []wire.CommittedOffset {
	isDead := func(offset wire.CommittedOffset) bool {
		row, _, exists := p.topics.Row(offset.Topic)
		if row.Partitions > 0 || offset.IsEmpty() || !exists && !p.Cold().mayHaveEnded() || !p.state.Knows(offset.Topic) {
			return false
		}
		return (exists || p.Cold().lifeOf(table.KeyOf(offset.Topic)).Deleted) && p.topicOfRow(offset.Topic, row).Partitions == 0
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
		if deletedAt := int64(p.Cold().lifeOf(table.KeyOf(offset.Topic)).DeletedAt); offset.Offset < deletedAt {
			if !isCopy {
				offsets, isCopy = slices.Clone(offsets), true
			}
			offsets[i].Offset, offsets[i].Raised = deletedAt, uint64(deletedAt-offset.AsSent().Offset)
		}
	}
	return offsets
}
