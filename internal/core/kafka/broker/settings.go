package broker

import (
	"fmt"
	"slices"
	"strconv"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/wire"
)

// setting is true of every topic, or of every broker. To ask for another value of a binding one is refused, because a
// client that relies on it would go wrong. Any other setting is ignored.
type setting struct {
	name, value string
	kind        kmsg.ConfigType
	binding     bool
}

const unlimited = "-1"

// topicSettings says what is true. Under delete_old the log keeps its newest bytes whichever topics they belong to, so
// others' traffic can push out a topic's entries however new and few they are. The size is then a limit that all topics
// share, and no time at all is guaranteed.
func (c *Conversation) topicSettings() []setting {
	retentionBytes, retentionMillis := unlimited, unlimited
	if c.deletesOld() {
		retentionBytes = strconv.FormatInt(c.config.DeleteBeyondBytes, 10)
		retentionMillis = "0"
	}
	return []setting{
		{"cleanup.policy", "delete", kmsg.ConfigTypeList, true},
		{"message.timestamp.type", "CreateTime", kmsg.ConfigTypeString, true},
		{"compression.type", "producer", kmsg.ConfigTypeString, false},
		{"max.message.bytes", strconv.Itoa(wire.MaxEntryBytes), kmsg.ConfigTypeInt, false},
		{"retention.bytes", retentionBytes, kmsg.ConfigTypeLong, false},
		{"retention.ms", retentionMillis, kmsg.ConfigTypeLong, false},
		{"unclean.leader.election.enable", "false", kmsg.ConfigTypeBoolean, false},
	}
}

func (c *Conversation) deletesOld() bool { return c.config.DeleteBeyondBytes > 0 }

func (c *Conversation) brokerSettings() []setting {
	return []setting{
		{"auto.create.topics.enable", strconv.FormatBool(c.config.CreateTopics), kmsg.ConfigTypeBoolean, false},
		{"delete.topic.enable", "true", kmsg.ConfigTypeBoolean, false},
		{"message.max.bytes", strconv.Itoa(wire.MaxEntryBytes), kmsg.ConfigTypeInt, false},
		{"num.partitions", strconv.Itoa(c.config.TopicPartitions), kmsg.ConfigTypeInt, false},
	}
}

// checkSettings refuses a new topic that asks for something which it would silently not get.
func (c *Conversation) checkSettings(configs []kmsg.CreateTopicsRequestTopicConfig) error {
	settings := c.topicSettings()
	for _, config := range configs {
		if config.Value == nil {
			continue
		}
		if c.deletesOld() && config.Name == "retention.ms" && *config.Value == unlimited {
			return fmt.Errorf("no topic is kept for ever: with delete_old, this cluster keeps only its newest %d bytes",
				c.config.DeleteBeyondBytes)
		}
		for _, fixed := range settings {
			if fixed.binding && config.Name == fixed.name && *config.Value != fixed.value {
				return fmt.Errorf("in Tideline %s is always %s", fixed.name, fixed.value)
			}
		}
	}
	return nil
}

func (c *Conversation) describeConfigs(x *exchange, request *kmsg.DescribeConfigsRequest) {
	response := x.response.(*kmsg.DescribeConfigsResponse)
	names := mapped(request.Resources, func(asked kmsg.DescribeConfigsRequestResource) string { return asked.ResourceName })
	c.consult(x, current(names), func(catalog *wire.Catalog) {
		for i, asked := range request.Resources {
			answer := kmsg.DescribeConfigsResponseResource{ResourceType: asked.ResourceType, ResourceName: asked.ResourceName}
			var settings []setting
			switch {
			case asked.ResourceType == kmsg.ConfigResourceTypeBroker:
				settings = c.brokerSettings()
			case asked.ResourceType != kmsg.ConfigResourceTypeTopic:
			case catalog.Topics[i].Partitions == 0:
				answer.ErrorCode = absent(&catalog.Topics[i])
			default:
				settings = c.topicSettings()
			}
			for _, fixed := range settings {
				if len(asked.ConfigNames) == 0 || slices.Contains(asked.ConfigNames, fixed.name) {
					answer.Configs = append(answer.Configs, kmsg.DescribeConfigsResponseResourceConfig{
						Name: fixed.name, Value: &fixed.value, ConfigType: fixed.kind,
						ReadOnly: true, IsDefault: true, Source: kmsg.ConfigSourceDefaultConfig,
					})
				}
			}
			response.Resources = append(response.Resources, answer)
		}
	})
}
