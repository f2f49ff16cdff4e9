package broker

import (
	"slices"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
)

// commit refuses the offsets of partitions that the user cannot see, and gives the rest to the coordinator.
func (c *groupDesk) commit(x *exchange, request *kmsg.OffsetCommitRequest) {
	names := mapped(request.Topics, func(topic kmsg.OffsetCommitRequestTopic) string { return topic.Topic })
	c.consult(x, current(names), func(catalog *wire.Catalog) {
		barred, refused := c.barred(request.Group), make([][]kmsg.OffsetCommitResponseTopicPartition, len(names))
		passed, response := *request, x.response.(*kmsg.OffsetCommitResponse)
		passed.Topics = make([]kmsg.OffsetCommitRequestTopic, len(names))
		for i, topic := range request.Topics {
			passed.Topics[i].Topic = topic.Topic
			for _, part := range topic.Partitions {
				code := absent(&catalog.Topics[i])
				if barred {
					code = protocol.GroupAuthorizationFailed
				} else if catalog.Topics[i].Has(int(part.Partition)) {
					passed.Topics[i].Partitions = append(passed.Topics[i].Partitions, part)
					continue
				}
				refused[i] = append(refused[i], kmsg.OffsetCommitResponseTopicPartition{Partition: part.Partition, ErrorCode: code})
			}
			response.Topics = append(response.Topics, kmsg.OffsetCommitResponseTopic{Topic: topic.Topic, Partitions: refused[i]})
		}
		if barred {
			return
		}
		x.Body, x.amend = &passed, func() {
			topics := x.response.(*kmsg.OffsetCommitResponse).Topics
			for i := range topics {
				topics[i].Partitions = append(topics[i].Partitions, refused[i]...)
			}
		}
		c.coordinate(x)
	})
}

// deleteCommittedOffsets refuses the topics that the user has no right to, and gives the rest to the coordinator.
func (c *groupDesk) deleteCommittedOffsets(x *exchange, request *kmsg.OffsetDeleteRequest) {
	names := mapped(request.Topics, func(topic kmsg.OffsetDeleteRequestTopic) string { return topic.Topic })
	c.consult(x, &wire.CatalogRequest{Topics: names}, func(catalog *wire.Catalog) {
		passed := *request
		passed.Topics = nil
		var refused []kmsg.OffsetDeleteResponseTopic
		refuse := func(part kmsg.OffsetDeleteRequestTopicPartition) kmsg.OffsetDeleteResponseTopicPartition {
			return kmsg.OffsetDeleteResponseTopicPartition{Partition: part.Partition, ErrorCode: protocol.TopicAuthorizationFailed}
		}
		for i, topic := range request.Topics {
			if catalog.Topics[i].Denied {
				refused = append(refused, kmsg.OffsetDeleteResponseTopic{Topic: topic.Topic, Partitions: mapped(topic.Partitions, refuse)})
			} else {
				passed.Topics = append(passed.Topics, topic)
			}
		}
		x.Body = &passed
		x.amend = func() {
			response := x.response.(*kmsg.OffsetDeleteResponse)
			response.Topics = append(response.Topics, refused...)
		}
		c.coordinate(x)
	})
}

// committedOffsets reads groups' committed offsets. They are in the log, so it needs no coordinator.
func (c *groupDesk) committedOffsets(x *exchange, request *kmsg.OffsetFetchRequest) {
	response := x.response.(*kmsg.OffsetFetchResponse)
	if request.Version < 8 {
		c.groupCommittedOffsets(x, &wire.CatalogRequest{Linearizable: true, Group: request.Group}, request.Topics,
			func(code protocol.Code, topics []kmsg.OffsetFetchResponseTopic) {
				response.ErrorCode, response.Topics = code, topics
			})
		return
	}
	c.consult(x, current(nil), func(*wire.Catalog) { // One confirmation does for all the groups.
		for _, group := range mergeGroups(request.Groups) {
			c.groupCommittedOffsets(x, &wire.CatalogRequest{Group: group.Group}, unbatched(group.Topics),
				func(code protocol.Code, topics []kmsg.OffsetFetchResponseTopic) {
					response.Groups = append(response.Groups,
						kmsg.OffsetFetchResponseGroup{Group: group.Group, ErrorCode: code, Topics: mapped(topics, batched)})
				})
		}
	})
}

// mergeGroups leaves one entry for each group, with all that was asked of it. Otherwise a small request could ask for one
// large group without end.
func mergeGroups(groups []kmsg.OffsetFetchRequestGroup) (merged []kmsg.OffsetFetchRequestGroup) {
	places := make(map[string]int)
	for _, group := range groups {
		switch at, seen := places[group.Group]; {
		case !seen:
			places[group.Group], merged = len(merged), append(merged, group)
		case group.Topics == nil || merged[at].Topics == nil:
			merged[at].Topics = nil // Every topic.
		default:
			merged[at].Topics = append(merged[at].Topics, group.Topics...)
		}
	}
	return merged
}

// unbatched keeps nil, which asks for every topic.
func unbatched(topics []kmsg.OffsetFetchRequestGroupTopic) []kmsg.OffsetFetchRequestTopic {
	if topics == nil {
		return nil
	}
	return mapped(topics, func(topic kmsg.OffsetFetchRequestGroupTopic) kmsg.OffsetFetchRequestTopic {
		return kmsg.OffsetFetchRequestTopic{Topic: topic.Topic, Partitions: topic.Partitions}
	})
}

func batched(topic kmsg.OffsetFetchResponseTopic) kmsg.OffsetFetchResponseGroupTopic {
	answer := kmsg.OffsetFetchResponseGroupTopic{Topic: topic.Topic}
	for _, part := range topic.Partitions {
		answer.Partitions = append(answer.Partitions, kmsg.OffsetFetchResponseGroupTopicPartition(part))
	}
	return answer
}

// groupCommittedOffsets puts a refusal in each partition too, since the oldest version has no code for the whole response.
func (c *groupDesk) groupCommittedOffsets(
	x *exchange, request *wire.CatalogRequest, asked []kmsg.OffsetFetchRequestTopic,
	then func(protocol.Code, []kmsg.OffsetFetchResponseTopic),
) {
	if c.barred(request.Group) {
		then(protocol.GroupAuthorizationFailed, chooseCommittedOffsets(nil, asked, protocol.GroupAuthorizationFailed))
		return
	}
	c.consult(x, request, func(catalog *wire.Catalog) {
		var saved, pending []wire.CommittedOffset
		for _, group := range catalog.Groups {
			saved, pending = group.CommittedOffsets, group.Pending
		}
		topics := chooseCommittedOffsets(saved, asked, protocol.None)
		if x.Body.(*kmsg.OffsetFetchRequest).RequireStable {
			withholdPending(topics, pending)
		}
		for _, topic := range topics {
			if c.hidden(topic.Topic) { // The session took its committed offsets out, and it must not seem to have none.
				for i := range topic.Partitions {
					topic.Partitions[i].ErrorCode = protocol.TopicAuthorizationFailed
				}
			}
		}
		then(protocol.None, topics)
	})
}

// withholdPending has a consumer ask again for the offsets that an open transaction may yet change.
func withholdPending(topics []kmsg.OffsetFetchResponseTopic, pending []wire.CommittedOffset) {
	for _, topic := range topics {
		for i, part := range topic.Partitions {
			asked := wire.CommittedOffset{Topic: topic.Topic, Partition: uint32(part.Partition)}
			if _, found := slices.BinarySearchFunc(pending, asked, wire.CommittedOffset.Compare); found {
				topic.Partitions[i].Offset, topic.Partitions[i].ErrorCode = wire.NoOffset, protocol.UnstableOffsetCommit
			}
		}
	}
}

func chooseCommittedOffsets(
	saved []wire.CommittedOffset, asked []kmsg.OffsetFetchRequestTopic, code protocol.Code,
) (topics []kmsg.OffsetFetchResponseTopic) {
	add := func(committedOffset wire.CommittedOffset) {
		if last := len(topics) - 1; last < 0 || topics[last].Topic != committedOffset.Topic {
			topics = append(topics, kmsg.OffsetFetchResponseTopic{Topic: committedOffset.Topic})
		}
		topic := &topics[len(topics)-1]
		topic.Partitions = append(topic.Partitions, kmsg.OffsetFetchResponseTopicPartition{
			Partition: int32(committedOffset.Partition), Offset: committedOffset.Offset,
			LeaderEpoch: int32(committedOffset.Epoch), Metadata: &committedOffset.Note, ErrorCode: code,
		})
	}
	if asked == nil {
		for _, committedOffset := range saved {
			add(committedOffset)
		}
	}
	given := make([]bool, len(saved)) // Or a small request could ask for one long note without end.
	for _, topic := range asked {
		for _, number := range topic.Partitions {
			committedOffset := wire.CommittedOffset{Topic: topic.Topic, Partition: uint32(number), Offset: wire.NoOffset, Epoch: -1}
			if at, found := slices.BinarySearchFunc(saved, committedOffset, wire.CommittedOffset.Compare); !found {
				add(committedOffset)
			} else if !given[at] {
				given[at] = true
				add(saved[at])
			}
		}
	}
	return topics
}
