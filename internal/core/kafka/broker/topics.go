package broker

import (
	"cmp"
	"errors"
	"slices"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/topicconfig"
	"tideline/internal/core/wire"
)

// errNoLeader follows NOT_CONTROLLER. After that answer alone, librdkafka would ask this node again for five minutes.
var errNoLeader = errors.New("this node cannot reach a leader")

const namedTwice = "the request names this topic twice"

// changeTopic puts the outcome of a request about a topic in its place in a response.
func (c *Conn) changeTopic(x *exchange, request *wire.TopicRequest, then func(protocol.Code, *string, *wire.Result)) {
	if !wire.IsTopicName(request.Name) && !request.ChangesDefaults() {
		then(protocol.InvalidTopic, new("a topic's name has up to 249 letters, digits, '.', '_' and '-', and is not _all"), new(wire.Result))
		return
	}
	isAboutCluster := request.ChangesDefaults() // The replica takes the request over.
	writeTopic(c, x, request, func(result *wire.Result) {
		if result.Code == wire.Overtaken {
			sendAway(c)
		} else if result.Code == wire.NotLeader || result.Code == wire.Unavailable {
			c.leaving = errNoLeader
		}
		code := protocol.TopicCode(result.Code)
		if code == protocol.TopicAuthorizationFailed && isAboutCluster {
			code = protocol.ClusterAuthorizationFailed
		}
		then(code, protocol.Nullable(result.Detail), result)
	})
}

func (c *Conn) createTopics(x *exchange, request *kmsg.CreateTopicsRequest) {
	response := x.response.(*kmsg.CreateTopicsResponse)
	response.Topics = make([]kmsg.CreateTopicsResponseTopic, len(request.Topics))
	c.consult(x, new(wire.CatalogRequest), func(catalog *wire.Catalog) {
		replicas := replicationFactor(catalog)
		creations := mapped(request.Topics, func(topic kmsg.CreateTopicsRequestTopic) *alteration {
			a := newAlteration(wire.CreateTopic, kmsg.ConfigResourceTypeTopic, topic.Topic, request.ValidateOnly)
			a.Partitions, a.flaw = uint32(topic.NumPartitions), checkReplication(catalog, replicas, &topic)
			if topic.NumPartitions == -1 {
				a.Partitions = uint32(cmp.Or(len(topic.ReplicaAssignment), c.config.TopicPartitions))
			}
			for _, config := range topic.Configs {
				a.add(wire.SetValue, config.Name, config.Value)
			}
			return a
		})
		refuseRepeats(creations)
		factor, defaults := int16(replicas), c.createdSettings(x, catalog, nil)
		for i, a := range creations {
			answer := &response.Topics[i]
			answer.Default()
			c.submitAlteration(x, catalog, a, func(code protocol.Code, detail *string) {
				answer.Topic, answer.ErrorCode, answer.ErrorMessage = a.Name, code, detail
				if code != protocol.None {
					return
				}
				answer.TopicID = protocol.TopicID(a.Name, a.born)
				answer.NumPartitions, answer.ReplicationFactor, answer.Configs = int32(a.Partitions), factor, defaults
				if len(a.Changes) > 0 {
					answer.Configs = c.createdSettings(x, catalog, a.Changes)
				}
			})
		}
	})
}

func (c *Conn) createdSettings(
	x *exchange, catalog *wire.Catalog, accepted []wire.SettingChange,
) []kmsg.CreateTopicsResponseTopicConfig {
	own, _ := topicconfig.Change(nil, accepted)
	settings := chosen(c.topicSettings(catalog, own, true), nil)
	c.grow(x, settingBytes*len(settings))
	return mapped(settings, func(one setting) kmsg.CreateTopicsResponseTopicConfig {
		holds := one.layers()[0]
		return kmsg.CreateTopicsResponseTopicConfig{Name: one.Name, Value: holds.Value, Source: int8(holds.Source)}
	})
}

func (c *Conn) growTopics(x *exchange, request *kmsg.CreatePartitionsRequest) {
	response := x.response.(*kmsg.CreatePartitionsResponse)
	response.Topics = make([]kmsg.CreatePartitionsResponseTopic, len(request.Topics))
	names := mapped(request.Topics, func(topic kmsg.CreatePartitionsRequestTopic) string { return topic.Topic })
	c.consult(x, current(names), func(catalog *wire.Catalog) {
		growths := make([]*alteration, len(names))
		for i, topic := range request.Topics {
			growths[i] = newAlteration(wire.GrowTopic, kmsg.ConfigResourceTypeTopic, topic.Topic, request.ValidateOnly)
			growths[i].Partitions, growths[i].flaw = uint32(topic.Count), checkNewPartitions(catalog, &catalog.Topics[i], &topic)
		}
		refuseRepeats(growths)
		for i, a := range growths {
			c.submitAlteration(x, catalog, a, func(code protocol.Code, detail *string) {
				response.Topics[i] = kmsg.CreatePartitionsResponseTopic{Topic: a.Name, ErrorCode: code, ErrorMessage: detail}
			})
		}
	})
}

func (c *Conn) deleteTopics(x *exchange, request *kmsg.DeleteTopicsRequest) {
	unnamed := make(map[[16]byte]**string)
	names := make([]*string, len(request.Topics)+len(request.TopicNames))
	for i, topic := range request.Topics {
		if topic.Topic == nil {
			unnamed[topic.TopicID] = &names[i]
		}
	}
	c.nameTopics(x, unnamed, func() { c.deleteNamedTopics(x, request, names) })
}

// deleteNamedTopics is given the names of the topics for which the request has only IDs.
func (c *Conn) deleteNamedTopics(x *exchange, request *kmsg.DeleteTopicsRequest, namesByID []*string) {
	response := x.response.(*kmsg.DeleteTopicsResponse)
	topics := slices.Grow(request.Topics, len(request.TopicNames))
	for i := range request.TopicNames { // Before version 6.
		topics = append(topics, kmsg.DeleteTopicsRequestTopic{Topic: &request.TopicNames[i]})
	}
	response.Topics = make([]kmsg.DeleteTopicsResponseTopic, len(topics))
	mentioned := make(map[string]bool)
	for i, topic := range topics {
		answer := &response.Topics[i]
		topic.Topic = cmp.Or(topic.Topic, namesByID[i])
		if answer.Topic, answer.TopicID = topic.Topic, topic.TopicID; topic.Topic == nil {
			answer.ErrorCode = protocol.UnknownTopicID
			continue
		}
		if topic.TopicID != [16]byte{} && namesByID[i] == nil {
			answer.ErrorCode, answer.ErrorMessage = protocol.InvalidRequest, new("a topic is given by its name or by its ID, not both")
			continue
		}
		// Two bytes can name a topic again, and would each time cost the leader a decision.
		if mentioned[*topic.Topic] {
			answer.ErrorCode, answer.ErrorMessage = protocol.InvalidRequest, new(namedTwice)
			continue
		}
		mentioned[*topic.Topic] = true
		change := &wire.TopicRequest{Action: wire.DeleteTopic, Name: *topic.Topic}
		if namesByID[i] != nil {
			change.Birth = new(protocol.BirthInID(change.Name, topic.TopicID))
		}
		c.changeTopic(x, change, func(code protocol.Code, detail *string, _ *wire.Result) {
			if code == protocol.UnknownTopicOrPartition && namesByID[i] != nil {
				code = protocol.UnknownTopicID
			}
			answer.ErrorCode, answer.ErrorMessage = code, detail
		})
	}
}

// trimTopics first looks up the ends, for which Kafka says -1. The leader is sent offsets, so that a late copy removes no more.
func (c *Conn) trimTopics(x *exchange, request *kmsg.DeleteRecordsRequest) {
	names := mapped(request.Topics, func(topic kmsg.DeleteRecordsRequestTopic) string { return topic.Topic })
	c.consult(x, current(names), func(catalog *wire.Catalog) { c.trimKnownTopics(x, request, catalog.Topics) })
}

func (c *Conn) trimKnownTopics(x *exchange, request *kmsg.DeleteRecordsRequest, views []wire.TopicView) {
	response := x.response.(*kmsg.DeleteRecordsResponse)
	for t, topic := range request.Topics {
		parts := make([]kmsg.DeleteRecordsResponseTopicPartition, len(topic.Partitions))
		response.Topics = append(response.Topics, kmsg.DeleteRecordsResponseTopic{Topic: topic.Topic, Partitions: parts})
		for i, asked := range topic.Partitions {
			change := &wire.TopicRequest{
				Action: wire.TrimTopic, Name: topic.Topic, Partition: uint32(asked.Partition), Before: wire.Offset(asked.Offset),
			}
			if asked.Offset == latest {
				change.Before, change.ToEnd = 0, true // If there is no such partition, the leader says why.
				if views[t].Has(int(asked.Partition)) {
					change.Before = views[t].Ends[asked.Partition]
				}
			}
			c.changeTopic(x, change, func(code protocol.Code, _ *string, result *wire.Result) {
				if code == protocol.NotController { // This request goes to the partition's leader.
					code = protocol.NotLeaderOrFollower
				}
				parts[i] = kmsg.DeleteRecordsResponseTopicPartition{
					Partition:    asked.Partition,
					ErrorCode:    code,
					LowWatermark: int64(result.Offset),
				}
			})
		}
	}
}
