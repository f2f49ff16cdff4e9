package broker

import (
	"fmt"
	"slices"
	"strconv"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/kafka/protocol"
	"tideline/internal/wire"
)

// changeTopic puts the outcome of a request about a topic in its place in a response.
func (c *Conversation) changeTopic(x *exchange, request *wire.TopicRequest, then func(protocol.Code, *string, wire.Offset)) {
	if !wire.IsTopicName(request.Name) {
		then(protocol.InvalidTopic, new("a topic's name has up to 249 letters, digits, '.', '_' and '-', and is not _all"), 0)
		return
	}
	c.forward(x, request, func(result *wire.Result) {
		then(protocol.TopicCode(result.Code), protocol.Nullable(result.Detail), result.Offset)
	})
}

// createTopics ignores the replication factor and the placement: every replica holds every topic.
func (c *Conversation) createTopics(x *exchange, request *kmsg.CreateTopicsRequest) {
	response := x.response.(*kmsg.CreateTopicsResponse)
	response.Topics = make([]kmsg.CreateTopicsResponseTopic, len(request.Topics))
	for i, topic := range request.Topics {
		answer := &response.Topics[i]
		answer.Default()
		answer.Topic, answer.NumPartitions = topic.Topic, topic.NumPartitions
		answer.Configs = mapped(settings, func(fixed setting) kmsg.CreateTopicsResponseTopicConfig {
			return kmsg.CreateTopicsResponseTopicConfig{
				Name: fixed.name, Value: &fixed.value, ReadOnly: true, Source: int8(kmsg.ConfigSourceDefaultConfig),
			}
		})
		if topic.NumPartitions == -1 {
			answer.NumPartitions = int32(max(1, len(topic.ReplicaAssignment)))
		}
		if err := checkSettings(topic.Configs); err != nil {
			answer.ErrorCode, answer.ErrorMessage = protocol.InvalidConfig, new(err.Error())
			continue
		}
		c.changeTopic(
			x,
			&wire.TopicRequest{Name: topic.Topic, Partitions: uint32(answer.NumPartitions), DryRun: request.ValidateOnly},
			func(code protocol.Code, detail *string, _ wire.Offset) {
				answer.ErrorCode, answer.ErrorMessage = code, detail
			},
		)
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
	response.Topics = make([]kmsg.DeleteTopicsResponseTopic, len(request.TopicNames))
	for i, name := range request.TopicNames {
		c.changeTopic(
			x,
			&wire.TopicRequest{Action: wire.DeleteTopic, Name: name},
			func(code protocol.Code, detail *string, _ wire.Offset) {
				response.Topics[i] = kmsg.DeleteTopicsResponseTopic{Topic: &name, ErrorCode: code, ErrorMessage: detail}
			},
		)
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

// setting is true of every topic. To ask for another value of a binding one is refused, because a client that relies
// on it would go wrong. Any other setting is ignored.
type setting struct {
	name, value string
	binding     bool
}

var settings = []setting{
	{"cleanup.policy", "delete", true},
	{"message.timestamp.type", "CreateTime", true},
	{"compression.type", "producer", false},
	{"max.message.bytes", strconv.Itoa(wire.MaxAppendBytes), false},
	{"retention.bytes", "-1", false},
	{"retention.ms", "-1", false},
	{"unclean.leader.election.enable", "false", false},
}

func checkSettings(configs []kmsg.CreateTopicsRequestTopicConfig) error {
	for _, config := range configs {
		for _, fixed := range settings {
			if fixed.binding && config.Name == fixed.name && config.Value != nil && *config.Value != fixed.value {
				return fmt.Errorf("in Tideline %s is always %s", fixed.name, fixed.value)
			}
		}
	}
	return nil
}

// describeConfigs gives every topic the same settings, and anything else none.
func (c *Conversation) describeConfigs(x *exchange, request *kmsg.DescribeConfigsRequest) {
	response := x.response.(*kmsg.DescribeConfigsResponse)
	names := mapped(
		request.Resources,
		func(resource kmsg.DescribeConfigsRequestResource) string { return resource.ResourceName },
	)
	c.consult(x, current(names), func(catalog *wire.Catalog) {
		for i, resource := range request.Resources {
			answer := kmsg.DescribeConfigsResponseResource{
				ResourceType: resource.ResourceType,
				ResourceName: resource.ResourceName,
			}
			switch {
			case resource.ResourceType != kmsg.ConfigResourceTypeTopic:
			case catalog.Topics[i].Partitions == 0:
				answer.ErrorCode = absent(&catalog.Topics[i])
			default:
				for _, fixed := range settings {
					if len(resource.ConfigNames) == 0 || slices.Contains(resource.ConfigNames, fixed.name) {
						answer.Configs = append(answer.Configs, kmsg.DescribeConfigsResponseResourceConfig{
							Name: fixed.name, Value: &fixed.value, ReadOnly: true, IsDefault: true, Source: kmsg.ConfigSourceDefaultConfig,
						})
					}
				}
			}
			response.Resources = append(response.Resources, answer)
		}
	})
}
