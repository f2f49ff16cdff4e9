package state

import (
	"slices"

	"tideline/internal/core/base/assert"
	"tideline/internal/core/storage/packs"
	"tideline/internal/core/topicconfig"
	"tideline/internal/core/wire"
)

// trimmed is the row of a stream that has been trimmed or compacted. It is apart from the stream's own row, which every append
// rewrites, so streams that are never trimmed pay nothing for it.
type trimmed struct {
	start wire.Offset
	tally wire.Tally
	base  packs.Base
}

func (t *trimmed) Fields(c *wire.Codec) {
	wire.Uint(c, &t.start)
	t.tally.Fields(c)
	t.base.Fields(c)
}

// HasTrims reports whether any stream has been trimmed.
func (s *State) HasTrims() bool { return s.trims.count() > 0 }

// Start is the offset of a stream's first entry that has not been trimmed.
func (s *State) Start(stream string) wire.Offset {
	if !s.HasTrims() {
		return 0
	}
	if row := s.trims.get(stream); row != nil {
		return row.start
	}
	return 0
}

// Tally is the latest count of a stream's bytes that the log has.
func (s *State) Tally(stream string) wire.Tally {
	if row := s.trims.get(stream); row != nil {
		return row.tally
	}
	return wire.Tally{}
}

// EndOffset is a stream's next offset. Unlike Stream it leaves a quiet stream's row out of the cache.
func (s *State) EndOffset(stream string) wire.Offset {
	_, head, _ := s.streamHead(keyOf(stream))
	return head.Offset
}

// trim charges for a new row, but that is never refused: a stream has only one, and a user must always be able to delete.
func (s *State) trim(command *wire.Trim) {
	if command.Before <= s.Start(command.Stream) {
		return
	}
	assert.That(command.Before <= s.EndOffset(command.Stream), "only entries that exist are trimmed")
	row, created := s.trims.create(command.Stream)
	row.start, s.Cleaning.LastRemoval = command.Before, s.Mark.End+wire.StampBytes
	if command.Tally != (wire.Tally{}) {
		row.tally = command.Tally
	}
	if created {
		s.accounts.charge(s.accounts.open(command.Owner), usage{stateBytes: trimRowBytes + int64(len(command.Stream))})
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
		return Decision{Result: refusal(wire.Invalid, "stream: %v", err)}
	}
	if partitions := int(p.topic(request.Name).Partitions); partitions > 1 {
		return Decision{Result: *RefuseBareName(request.Name, partitions)}
	}
	if !hasRoom {
		return RefuseFull()
	}
	return p.trim(request.Name, request)
}

// trim decides a user's request to trim a stream. The result has the new start.
func (p *Planner) trim(stream string, request *wire.TopicRequest) Decision {
	end, start := p.nextOffset(stream), p.start(stream)
	if request.Before > end && request.Before != wire.ToEnd {
		beyond := refusal(wire.BeyondEnd, "stream %q ends at offset %d", stream, end)
		beyond.Index = p.entries
		return Decision{Result: beyond}
	}
	before := min(request.Before, end)
	decision := Decision{Result: wire.Result{Offset: max(start, before)}}
	if before > start && !request.DryRun {
		p.trims[stream] = &wire.Trim{Stream: stream, Before: before, Owner: request.Owner}
		decision.Command = p.trims[stream]
	}
	return decision
}

// Expire plans a trim that a topic's policy calls for. It returns nil if that policy no longer holds, or the trim would change nothing.
func (p *Planner) Expire(stream string, before wire.Offset, tally wire.Tally, policy topicconfig.Policy) *wire.Trim {
	name, _, _ := wire.StreamPartition(stream)
	if p.policy(name) != policy || before <= p.start(stream) {
		return nil
	}
	_, user, _ := p.topicRow(name)
	p.trims[stream] = &wire.Trim{Stream: stream, Before: before, Owner: user, Tally: tally}
	return p.trims[stream]
}
