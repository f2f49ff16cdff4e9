package state

import (
	"tideline/internal/core/base/assert"
	"tideline/internal/core/state/streams"
	"tideline/internal/core/state/table"
	"tideline/internal/core/storage/index"
	"tideline/internal/core/wire"
)

// TopicOf is Topic for a stream that has been listed, and need not be known.
func (s *State) TopicOf(found streams.Listed) wire.TopicView {
	topic := s.Topics.Get(found.Name)
	if topic.Partitions > 0 {
		return s.Topic(found.Name)
	}
	if topic = implied(found.Name, topic, streams.Life{Birth: found.Birth}, found.End); found.IsVacant || topic.Partitions == 0 {
		return wire.TopicView{Name: found.Name}
	}
	if found.Start > 0 {
		topic.Starts = []wire.Offset{max(found.Start, topic.Start(0))}
	}
	return wire.TopicView{Name: found.Name, Topic: topic, Ends: []wire.Offset{found.End}}
}

// Knows reports whether a stream can be looked up without a search of the files. If not, nothing may be asked about it.
func (s *State) Knows(name string) bool {
	return len(s.Cold.Runs) == 0 || s.Streams.Knows(table.KeyOf(name))
}

// Stream is a snapshot of a known stream's index. The empty name is the whole log.
func (s *State) Stream(name string) index.Tree {
	assert.That(!s.IsHalfApplied(), "no reader sees a part of an append")
	if name == "" {
		return s.Whole
	}
	return s.Streams.TreeOf(table.KeyOf(name))
}
