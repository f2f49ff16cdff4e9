package state

import (
	"cmp"

	"tideline/internal/core/state/streams"
	"tideline/internal/core/state/table"
	"tideline/internal/core/wire"
)

// implied is a topic as clients see it. One that nobody has created exists all the same, with one partition, once
// another door has written to the stream of its name.
func implied(name string, topic wire.Topic, stream streams.Life, end wire.Offset) wire.Topic {
	if !stream.Deleted && end > topic.Start(0) && wire.IsTopicName(name) {
		topic.Partitions, topic.Birth, topic.WasImplied = 1, topic.Birth^stream.Birth, true
	}
	return topic
}

func (s *State) topic(name string) wire.Topic {
	if name == wire.WholeLogTopic {
		return wire.Topic{Partitions: 1}
	}
	return topicOfRow(s, name, s.Topics.Get(name))
}

func topicOfRow(s *State, name string, topic wire.Topic) wire.Topic {
	if topic.Partitions > 0 {
		return topic
	}
	return implied(name, topic, s.Streams.LifeOf(table.KeyOf(name)), s.EndOffset(name))
}

// Topic describes a topic whose name is known. One that does not exist has no partitions.
func (s *State) Topic(name string) wire.TopicView {
	view := wire.TopicView{Name: name, Topic: s.withTrims(name, s.topic(name))}
	if name == wire.WholeLogTopic {
		view.Ends = []wire.Offset{wire.Offset(s.Entries())}
		return view
	}
	view.Inherits, view.WasImplied = view.WasCreated(), false
	for partition := range int(view.Partitions) {
		view.Ends = append(view.Ends, s.EndOffset(wire.PartitionStream(name, partition)))
	}
	return view
}

func (s *State) setTopic(command *wire.SetTopic) {
	if command.Name == wire.TopicDefaults { // It has no streams.
		s.Topics.Apply(command, s.applying.frame)
		return
	}
	isMadeAgain := s.Topics.Has(command.Name) && s.topic(command.Name).Partitions == 0
	s.Topics.Apply(command, s.applying.frame)
	stream := table.KeyOf(command.Name) // It gets a row, so that listing the streams finds an empty topic too.
	if _, quiet := s.Streams.EditQuiet(stream, command.Owner); quiet == nil {
		s.Streams.Edit(stream, command.Owner)
	}
	for partition := range int(command.Trimmed) {
		s.trim(&wire.Trim{Stream: wire.PartitionStream(command.Name, partition), Before: command.Start(partition), Owner: command.Owner})
		if at := s.LogID.End + wire.StampBytes; command.Start(partition) > 0 { // Even if it was all trimmed before.
			s.Cleaning.LastRemoval, s.Cleaning.LastDeletion = at, at
		}
	}
	if command.IsOld() {
		return
	}
	switch {
	case command.Partitions == 0:
		endTopic(s, command.Name)
	case isMadeAgain: // An earlier release's deletion only hid them.
		s.Topics.NoteOffsetDrop(command.Name)
		s.Groups.TopicDeleted(command.Name)
		s.Txns.VoidOffsetsIn(command.Name)
	}
}

func (p *Planner) topic(name string) wire.Topic {
	row, _, _ := p.topics.Row(name)
	return p.topicOfRow(name, row)
}

func (p *Planner) topicOfRow(name string, topic wire.Topic) wire.Topic {
	if topic.Partitions > 0 || streams.IsShelfName(name) {
		return topic
	}
	return implied(name, topic, p.Cold().lifeOf(table.KeyOf(name)), p.nextOffset(name))
}

// Topic decides a request about a topic.
func (p *Planner) Topic(request *wire.TopicRequest, hasRoom bool) Decision {
	if refusal := refuseTouchingTrail(request); refusal != nil {
		return Decision{Result: *refusal}
	}
	if request.Action == wire.EraseStream {
		return planErasure(p, request, hasRoom)
	}
	if request.Action == wire.TrimStream {
		return p.trimStream(request, hasRoom)
	}
	if request.Action == wire.CloseStream || request.Action == wire.DeleteStream {
		return p.Cold().endStream(request, hasRoom)
	}
	if request.Action == wire.TrimTopic {
		return p.trimPartition(request, hasRoom)
	}
	if request.Action == wire.GrowTopic {
		if refusal := p.hiddenOffsets.refuseGrowth(p, request); refusal != nil {
			return Decision{Result: *refusal}
		}
	}
	decision, _ := p.topics.Decide(request, 0, hasRoom)
	return decision
}

// Partitions is how many partitions a topic has, or 0 if there is no such topic.
func (s *State) Partitions(topic string) int { return int(s.topic(topic).Partitions) }

// mayBeScreened reports whether checkPolicies could refuse a row's batch for a stream, or its topic may stamp it.
func (p *Planner) mayBeScreened(stream string, row *wire.Row) bool {
	if p.txns.IsReserved(stream) || p.hiddenOffsets.mayRevive(p, stream) {
		return true
	}
	if !p.topics.MayScreenRows() && !p.tickets.HoldsAny() {
		return false
	}
	name, _, isPartition := wire.StreamPartition(stream)
	return isPartition && (p.topics.MayScreenRow(name, row) || p.tickets.IsHeld(name))
}

// checkPolicies returns the refusal of the first of these batches of a request that its stream or topic will not take, or nil.
func (p *Planner) checkPolicies(request *wire.AppendRequest, batches []wire.StreamBatch) *wire.Result {
	if refusal := p.Cold().refuseClosed(batches); refusal != nil {
		return refusal
	}
	refusal := cmp.Or(p.Tickets().RefuseHeld(batches), p.hiddenOffsets.refuseRevival(p, batches))
	if refusal == nil && !request.Stages() {
		refusal = p.txns.RefuseReserved(batches)
	}
	if refusal != nil && !request.IsPiece() {
		return refusal
	}
	return p.topics.CheckBatches(request, batches)
}
