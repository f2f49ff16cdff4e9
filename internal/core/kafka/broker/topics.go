package broker

import (
	"cmp"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
)

const namedTwice = "the request names this topic twice"

// changeTopic puts the outcome of a request about a topic in its place in a response.
func (c *Conversation) changeTopic(x *exchange, request *wire.TopicRequest, then func(protocol.Code, *string, wire.Offset)) {
	if !wire.IsTopicName(request.Name) {
		then(protocol.InvalidTopic, new("a topic's name has up to 249 letters, digits, '.', '_' and '-', and is not _all"), 0)
		return
	}
	c.write(x, request, func(result *wire.Result) {
		then(protocol.TopicCode(result.Code), protocol.Nullable(result.Detail), result.Offset)
	})
}

// createTopics ignores the replication factor and the placement: every replica holds every topic.
func (c *Conversation) createTopics(x *exchange, request *kmsg.CreateTopicsRequest) {
	response, mentions := x.response.(*kmsg.CreateTopicsResponse), make(map[string]int)
	response.Topics = make([]kmsg.CreateTopicsResponseTopic, len(request.Topics))
	for _, topic := range request.Topics {
		mentions[topic.Topic]++
	}
	configs := mapped(c.topicSettings(), func(fixed setting) kmsg.CreateTopicsResponseTopicConfig {
		return kmsg.CreateTopicsResponseTopicConfig{
			Name: fixed.name, Value: &fixed.value, ReadOnly: true, Source: int8(kmsg.ConfigSourceDefaultConfig),
		}
	})
	for i, topic := range request.Topics {
		answer := &response.Topics[i]
		answer.Default()
		answer.Topic, answer.NumPartitions, answer.Configs = topic.Topic, topic.NumPartitions, configs
		if topic.NumPartitions == -1 {
			answer.NumPartitions = int32(cmp.Or(len(topic.ReplicaAssignment), c.config.TopicPartitions))
		}
		switch err := c.checkSettings(topic.Configs); {
		case mentions[topic.Topic] > 1:
			answer.ErrorCode, answer.ErrorMessage = protocol.InvalidRequest, new(namedTwice)
		case err != nil:
			answer.ErrorCode, answer.ErrorMessage = protocol.InvalidConfig, new(err.Error())
		default:
			change := &wire.TopicRequest{Name: topic.Topic, Partitions: uint32(answer.NumPartitions), DryRun: request.ValidateOnly}
			c.changeTopic(x, change, func(code protocol.Code, detail *string, _ wire.Offset) {
				answer.ErrorCode, answer.ErrorMessage = code, detail
			})
		}
	}
}

func (c *Conversation) growTopics(x *exchange, request *kmsg.CreatePartitionsRequest) {
	response := x.response.(*kmsg.CreatePartitionsResponse)
	response.Topics = make([]kmsg.CreatePartitionsResponseTopic, len(request.Topics))
	for i, topic := range request.Topics {
		change := &wire.TopicRequest{
			Action:     wire.GrowTopic,
			Name:       topic.Topic,
			Partitions: uint32(topic.Count),
			DryRun:     request.ValidateOnly,
		}
		c.changeTopic(x, change, func(code protocol.Code, detail *string, _ wire.Offset) {
			response.Topics[i] = kmsg.CreatePartitionsResponseTopic{Topic: topic.Topic, ErrorCode: code, ErrorMessage: detail}
		})
	}
}

func (c *Conversation) deleteTopics(x *exchange, request *kmsg.DeleteTopicsRequest) {
	response := x.response.(*kmsg.DeleteTopicsResponse)
	topics := append(request.Topics, mapped(request.TopicNames, func(name string) kmsg.DeleteTopicsRequestTopic {
		return kmsg.DeleteTopicsRequestTopic{Topic: &name} // Before version 6.
	})...)
	response.Topics = make([]kmsg.DeleteTopicsResponseTopic, len(topics))
	mentioned := make(map[string]bool)
	for i, topic := range topics {
		answer := &response.Topics[i]
		if answer.Topic, answer.TopicID = topic.Topic, topic.TopicID; topic.Topic == nil {
			answer.ErrorCode = protocol.UnknownTopicID
			continue
		}
		// Two bytes can name a topic again, and would each time cost the leader a decision.
		if mentioned[*topic.Topic] {
			answer.ErrorCode, answer.ErrorMessage = protocol.InvalidRequest, new(namedTwice)
			continue
		}
		mentioned[*topic.Topic] = true
		change := &wire.TopicRequest{Action: wire.DeleteTopic, Name: *topic.Topic}
		c.changeTopic(x, change, func(code protocol.Code, detail *string, _ wire.Offset) {
			answer.ErrorCode, answer.ErrorMessage = code, detail
		})
	}
}

func (c *Conversation) trimTopics(x *exchange, request *kmsg.DeleteRecordsRequest) {
	response := x.response.(*kmsg.DeleteRecordsResponse)
	for _, topic := range request.Topics {
		parts := make([]kmsg.DeleteRecordsResponseTopicPartition, len(topic.Partitions))
		response.Topics = append(response.Topics, kmsg.DeleteRecordsResponseTopic{Topic: topic.Topic, Partitions: parts})
		for i, asked := range topic.Partitions {
			// Kafka says -1 for the end, which becomes wire.ToEnd.
			change := &wire.TopicRequest{
				Action: wire.TrimTopic, Name: topic.Topic, Partition: uint32(asked.Partition), Before: wire.Offset(asked.Offset),
			}
			c.changeTopic(x, change, func(code protocol.Code, _ *string, start wire.Offset) {
				parts[i] = kmsg.DeleteRecordsResponseTopicPartition{
					Partition:    asked.Partition,
					ErrorCode:    code,
					LowWatermark: int64(start),
				}
			})
		}
	}
}
