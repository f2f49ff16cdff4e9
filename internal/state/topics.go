package state

import (
	"fmt"

	"tideline/internal/wire"
)

// implied is a topic as clients see it. One that nobody has created exists all the same, with one partition, once
// another door has written to the stream of its name.
func implied(name string, topic wire.Topic, end wire.Offset) wire.Topic {
	if topic.Partitions == 0 && end > topic.Start(0) && wire.IsTopicName(name) {
		topic.Partitions = 1
	}
	return topic
}

func (s *State) storedTopic(name string) wire.Topic {
	if topic := s.topics.get(name); topic != nil {
		return *topic
	}
	return wire.Topic{}
}

func (s *State) topic(name string) wire.Topic {
	if name == wire.WholeLogTopic {
		return wire.Topic{Partitions: 1}
	}
	return implied(name, s.storedTopic(name), s.Stream(name).End.Offset)
}

// Topics describes some topics. One that does not exist has no partitions. To name one again costs nothing.
func (s *State) Topics(names []string) []wire.TopicView {
	views, first := make([]wire.TopicView, len(names)), make(map[string]int)
	for i, name := range names {
		if at, repeated := first[name]; repeated {
			views[i] = views[at]
		} else {
			views[i], first[name] = s.view(name), i
		}
	}
	return views
}

func (s *State) countPartitions() (count int) {
	for slot := range s.topics.used {
		count += int(s.topics.at(slot).value.Partitions)
	}
	return count
}

func (s *State) view(name string) wire.TopicView {
	view := wire.TopicView{Name: name, Topic: s.topic(name)}
	if name == wire.WholeLogTopic {
		view.Ends = []wire.Offset{wire.Offset(s.Entries())}
		return view
	}
	for partition := range int(view.Partitions) {
		view.Ends = append(view.Ends, s.Stream(wire.PartitionStream(name, partition)).End.Offset)
	}
	return view
}

// ListTopics returns one page of the topics, and where the next begins, or 0. Streams are never removed, so paging
// misses no topic that existed throughout.
func (s *State) ListTopics(from uint64) (page []wire.TopicView, next uint64) {
	if from == 0 {
		page = append(page, s.view(wire.WholeLogTopic))
	}
	for next = from; next < uint64(s.streams.used); next++ {
		if next-from == wire.MaxCatalogTopics {
			return page, next
		}
		if name := s.streams.at(int(next)).name; name != wire.WholeLogTopic && s.topic(name).Partitions > 0 {
			page = append(page, s.view(name))
		}
	}
	return page, 0
}

// SampleStreams describes the oldest streams, whatever their names, as topics of one partition.
func (s *State) SampleStreams() (views []wire.TopicView) {
	for slot := range min(s.streams.used, wire.SampledStreams) {
		stream := s.streams.at(slot)
		views = append(views, wire.TopicView{
			Name: stream.name, Topic: wire.Topic{Partitions: 1}, Ends: []wire.Offset{stream.value.End.Offset},
		})
	}
	return views
}

func (s *State) setTopic(command *wire.SetTopic) {
	*s.topics.edit(command.Name) = command.Topic
	s.streams.edit(command.Name) // So that listing the streams finds an empty topic too.
}

func (p *Planner) storedTopic(name string) wire.Topic {
	if planned := p.topics[name]; planned != nil {
		return planned.Topic
	}
	return p.state.storedTopic(name)
}

func (p *Planner) topic(name string) wire.Topic {
	topic := p.storedTopic(name)
	if topic.Partitions > 0 {
		return topic
	}
	return implied(name, topic, p.nextOffset(name))
}

// Topic decides a request about a topic.
func (p *Planner) Topic(request *wire.TopicRequest, hasRoom bool) Decision {
	topic := p.topic(request.Name)
	if refusal := checkTopicRequest(request, topic); refusal.Code != wire.OK || request.DryRun {
		return Decision{Result: refusal}
	}
	if !hasRoom {
		return RefuseFull()
	}
	end := func(partition int) wire.Offset { return p.nextOffset(wire.PartitionStream(request.Name, partition)) }
	starts := make([]wire.Offset, max(len(topic.Starts), int(topic.Partitions)))
	copy(starts, topic.Starts)
	var result wire.Result
	switch request.Action {
	case wire.CreateTopic, wire.GrowTopic:
		topic.Partitions = request.Partitions
	case wire.DeleteTopic:
		for partition := range int(topic.Partitions) {
			starts[partition] = end(partition)
		}
		topic = wire.Topic{Starts: starts}
	case wire.TrimTopic:
		last := end(int(request.Partition))
		if request.Before > last && request.Before != wire.ToEnd {
			return Decision{Result: refusal(wire.BeyondEnd, "the partition ends at offset %d", last)}
		}
		result.Offset = max(starts[request.Partition], min(request.Before, last))
		starts[request.Partition], topic.Starts = result.Offset, starts
	}
	partitions := p.partitions + int(topic.Partitions) - int(p.storedTopic(request.Name).Partitions)
	if partitions > wire.MaxAllPartitions {
		return Decision{Result: refusal(wire.Invalid, "all topics together have at most %d partitions", wire.MaxAllPartitions)}
	}
	p.partitions, p.topics[request.Name] = partitions, &wire.SetTopic{Name: request.Name, Topic: topic}
	return Decision{Command: p.topics[request.Name], Result: result}
}

func checkTopicRequest(request *wire.TopicRequest, topic wire.Topic) wire.Result {
	switch action := request.Action; {
	case !wire.IsTopicName(request.Name) || action > wire.TrimTopic:
		return refusal(wire.Invalid, "a request about a topic needs a topic's name and a known action")
	case action == wire.CreateTopic && topic.Partitions > 0:
		return refusal(wire.TopicExists, "topic %q already exists", request.Name)
	case action != wire.CreateTopic && topic.Partitions == 0:
		return refusal(wire.NoTopic, "there is no topic %q", request.Name)
	case action == wire.TrimTopic && request.Partition >= topic.Partitions:
		return refusal(wire.NoTopic, "topic %q has no partition %d", request.Name, request.Partition)
	case action <= wire.GrowTopic && (request.Partitions <= topic.Partitions || request.Partitions > wire.MaxPartitions):
		return refusal(
			wire.Invalid,
			"topic %q can have from %d to %d partitions",
			request.Name,
			topic.Partitions+1,
			wire.MaxPartitions,
		)
	}
	return wire.Result{}
}

func refusal(code wire.Code, format string, arguments ...any) wire.Result {
	return wire.Result{Code: code, Detail: fmt.Sprintf(format, arguments...)}
}
