package state

import (
	"slices"

	"tideline/internal/core/base/assert"
	"tideline/internal/core/state/table"
	"tideline/internal/core/state/topics"
	"tideline/internal/core/topicconfig"
	"tideline/internal/core/wire"
)

// HasTrims reports whether any stream has been trimmed.
func (s *State) HasTrims() bool { return s.Cold.Trimmed > 0 }

// KnowsStarts reports whether Start may be asked about any stream, known or not.
func (s *State) KnowsStarts() bool { return !s.Cold.FilesHaveTrims }

// Start is the offset of a known stream's first entry that has not been trimmed.
func (s *State) Start(stream string) wire.Offset {
	if !s.HasTrims() || s.KnowsStarts() && !s.Knows(stream) {
		return 0
	}
	return s.Streams.LifeOf(table.KeyOf(stream)).Start
}

// Tally is the latest count of a known stream's bytes that the log has.
func (s *State) Tally(stream string) wire.Tally { return s.Streams.LifeOf(table.KeyOf(stream)).Tally }

// EndOffset is a known stream's next offset. Unlike Stream it leaves a quiet stream's row out of the cache.
func (s *State) EndOffset(stream string) wire.Offset {
	_, head, _ := s.Streams.HeadOf(table.KeyOf(stream))
	return head.Offset
}

func (s *State) trim(command *wire.Trim) {
	if command.Before == 0 && !command.Closes {
		return // It may have no row.
	}
	row := s.Streams.Edit(table.KeyOf(command.Stream), command.Owner)
	assert.That(row.End.Offset > 0 && command.Before <= row.End.Offset, "only entries that exist are trimmed")
	if command.Before > row.Start {
		if s.Removals.NoteTrim(command.Stream, wire.OffsetRange{From: row.Start, Until: command.Before}, s.LogID.End+wire.StampBytes); row.Start == 0 {
			s.Cold.Trimmed++
		}
		if row.Start = command.Before; command.Tally != (wire.Tally{}) {
			row.Tally = command.Tally
		}
	}
	if command.Birth != 0 {
		row.DeletedAt, row.Birth = command.Before, command.Birth
	}
	if next := row.Life; command.Closes || command.Deletes {
		next.Closed, next.Deleted = next.Closed || command.Closes, next.Deleted || command.Deletes
		s.Streams.ChangeLife(command.Stream, row, next)
	}
	if command.Birth != 0 {
		endTopic(s, command.Stream)
	}
}

// withTrims raises a topic's starts to those of its streams.
func (s *State) withTrims(name string, topic wire.Topic) wire.Topic {
	if !s.HasTrims() || name == wire.WholeLogTopic {
		return topic
	}
	starts := make([]wire.Offset, topic.Partitions)
	for partition := range starts {
		starts[partition] = max(topic.Start(partition), s.Start(wire.PartitionStream(name, partition)))
	}
	if slices.ContainsFunc(starts, func(start wire.Offset) bool { return start > 0 }) {
		topic.Starts = starts
	}
	return topic
}

// start is a stream's, once the planned trims have been applied.
func (p *Planner) start(stream string) wire.Offset {
	start := p.state.Start(stream)
	if planned := p.trims[stream]; planned != nil {
		return max(start, planned.Before)
	}
	return start
}

func (p *Planner) trimStream(request *wire.TopicRequest, hasRoom bool) Decision {
	if err := wire.CheckName(request.Name); err != nil {
		return Decision{Result: wire.Refusal(wire.Invalid, "stream: %v", err)}
	}
	if partitions := int(p.topic(request.Name).Partitions); partitions > 1 {
		return Decision{Result: *topics.RefuseBareName(request.Name, partitions)}
	}
	if !hasRoom {
		return RefuseFull()
	}
	return p.trim(request.Name, request)
}

func (p *Planner) trimPartition(request *wire.TopicRequest, hasRoom bool) Decision {
	topic := p.topic(request.Name)
	if refusal := topics.CheckRequest(request, topic); refusal.Code != wire.OK {
		return Decision{Result: refusal}
	}
	if !hasRoom && !request.DryRun {
		return RefuseFull()
	}
	if refusal := p.Tickets().Overtaking().Check(request); refusal != nil {
		return Decision{Result: *refusal}
	}
	decision := p.trim(wire.PartitionStream(request.Name, int(request.Partition)), request)
	decision.Result.Offset = max(decision.Result.Offset, topic.Start(int(request.Partition)))
	return decision
}

// trim decides a user's request to trim a stream. The result has the new start.
func (p *Planner) trim(stream string, request *wire.TopicRequest) Decision {
	end, start := p.nextOffset(stream), p.start(stream)
	if request.Before > end {
		beyond := wire.Refusal(wire.BeyondEnd, "stream %q ends at offset %d", stream, end)
		beyond.Index = p.entries
		return Decision{Result: beyond}
	}
	before := request.Before
	decision := Decision{Result: wire.Result{Offset: max(start, before)}}
	if before > start && !request.DryRun {
		p.trims[stream] = &wire.Trim{Stream: stream, Before: before, Owner: request.Owner, Closes: p.Cold().lifeOf(table.KeyOf(stream)).Closed}
		decision.Command = p.trims[stream]
	}
	return decision
}

// Expire plans a trim that a topic's policy calls for. It returns nil if that policy no longer holds, or the trim would change nothing.
func (p *Planner) Expire(stream string, before wire.Offset, tally wire.Tally, policy topicconfig.Policy) *wire.Trim {
	name, _, _ := wire.StreamPartition(stream)
	if p.topics.Policy(name) != policy || !p.state.Streams.IsPinned(stream) || before <= p.start(stream) {
		return nil
	}
	_, user, _ := p.topics.Row(name)
	p.trims[stream] = &wire.Trim{Stream: stream, Before: before, Owner: user, Tally: tally, Closes: p.Cold().lifeOf(table.KeyOf(stream)).Closed}
	return p.trims[stream]
}

// MayBeTrimmedSince is MayBeSince for all that a stream has before its start.
func MayBeTrimmedSince(s *State, stream string, since wire.Position) bool {
	start := s.Start(stream)
	return start > 0 && s.Removals.MayBeSince(&wire.Removal{Stream: stream, Cause: wire.CauseTrimmed, Offsets: wire.OffsetRange{Until: start}}, since)
}
