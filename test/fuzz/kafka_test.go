package fuzz

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/access"
	"tideline/internal/core/kafka/broker"
	"tideline/internal/core/kafka/group"
	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/replica"
)

func kafkaInput(requests ...kmsg.Request) (input []byte) {
	for _, request := range requests {
		input = append(input, new(kmsg.RequestFormatter).AppendRequest(nil, request, 1)...)
	}
	return input
}

// addKafkaSeeds adds the oldest and newest version of every request, and then some that go deeper.
func addKafkaSeeds(f *testing.F) {
	for _, api := range protocol.Versions(new(kmsg.ApiVersionsRequest)).(*kmsg.ApiVersionsResponse).ApiKeys {
		oldest, newest := kmsg.RequestForKey(api.ApiKey), kmsg.RequestForKey(api.ApiKey)
		oldest.SetVersion(api.MinVersion)
		newest.SetVersion(api.MaxVersion)
		f.Add(kafkaInput(oldest, newest))
	}
	create := &kmsg.MetadataRequest{Version: 1, Topics: []kmsg.MetadataRequestTopic{{Topic: new("t")}}}
	fetch := func(topic string) kmsg.Request {
		return &kmsg.FetchRequest{Version: 12, MaxBytes: 999, Topics: []kmsg.FetchRequestTopic{
			{Topic: topic, Partitions: []kmsg.FetchRequestTopicPartition{{FetchOffset: 1, PartitionMaxBytes: 999}}}}}
	}
	f.Add(kafkaInput(create, new(kmsg.InitProducerIDRequest),
		&kmsg.ProduceRequest{Version: 9, Acks: -1, Topics: []kmsg.ProduceRequestTopic{
			{Topic: "t", Partitions: []kmsg.ProduceRequestTopicPartition{{Records: markedBatch()}}}}},
		fetch("t"), fetch("_all"),
		&kmsg.ListOffsetsRequest{Version: 1, Topics: []kmsg.ListOffsetsRequestTopic{
			{Topic: "t", Partitions: []kmsg.ListOffsetsRequestTopicPartition{{Timestamp: 6}}}}},
		&kmsg.DeleteRecordsRequest{Topics: []kmsg.DeleteRecordsRequestTopic{
			{Topic: "t", Partitions: []kmsg.DeleteRecordsRequestTopicPartition{{Offset: 1}}}}},
		&kmsg.CreatePartitionsRequest{Topics: []kmsg.CreatePartitionsRequestTopic{{Topic: "t", Count: 2}}},
		&kmsg.DeleteTopicsRequest{TopicNames: []string{"t"}}))
	subscription := (&kmsg.ConsumerMemberMetadata{Topics: []string{"t"}}).AppendTo(nil)
	f.Add(kafkaInput(create,
		&kmsg.OffsetCommitRequest{Version: 2, Group: "g", Generation: -1, Topics: []kmsg.OffsetCommitRequestTopic{
			{Topic: "t", Partitions: []kmsg.OffsetCommitRequestTopicPartition{{Offset: 1}}}}},
		&kmsg.OffsetFetchRequest{Version: 2, Group: "g"},
		&kmsg.JoinGroupRequest{Version: 1, Group: "g", SessionTimeoutMillis: 10_000, ProtocolType: "consumer",
			Protocols: []kmsg.JoinGroupRequestProtocol{{Name: "range", Metadata: subscription}}},
		&kmsg.DescribeGroupsRequest{Groups: []string{"g", "barred"}},
		&kmsg.OffsetDeleteRequest{Group: "g", Topics: []kmsg.OffsetDeleteRequestTopic{
			{Topic: "t", Partitions: []kmsg.OffsetDeleteRequestTopicPartition{{}}}}},
		&kmsg.DeleteGroupsRequest{Groups: []string{"g"}}))
}

// FuzzKafkaDecoder is the quick one of the two, and takes requests of any length.
func FuzzKafkaDecoder(f *testing.F) {
	addKafkaSeeds(f)
	f.Fuzz(func(t *testing.T, input []byte) {
		for len(input) >= protocol.PrefixBytes {
			length, err := protocol.RequestLength(input)
			if err != nil {
				return
			}
			length = min(length, len(input))
			protocol.Decode(input[:length])
			input = input[length:]
		}
	})
}

func FuzzKafkaRequests(f *testing.F) {
	rights := access.All()
	rights.Groups = access.Prefixes{"g"}
	addKafkaSeeds(f)
	f.Fuzz(func(t *testing.T, input []byte) {
		d := &kafkaDoor{rig: newRig(t), coordinator: group.NewCoordinator(1), conversation: broker.New(broker.Config{
			Node: 1, CreateTopics: true, Rights: &rights,
			NextTurn: func() int { return 0 },
		})}
		d.rounds()
		for data := range requestsIn(input) {
			request, err := protocol.Decode(data)
			if err != nil {
				continue
			}
			if produce, ok := request.Body.(*kmsg.ProduceRequest); ok {
				for _, topic := range produce.Topics {
					for _, part := range topic.Partitions {
						mend(part.Records)
					}
				}
			}
			d.conversation.FromClient(d.now, request)
			d.rounds()
		}
	})
}

// kafkaDoor is one connection and the coordinator, on the rig's connections 1 and 2.
type kafkaDoor struct {
	*rig
	conversation *broker.Conn
	coordinator  *group.Coordinator
}

func (d *kafkaDoor) rounds() {
	for range 2 * roundsPerRequest {
		effects := d.conversation.Flush(d.now)
		d.send(1, effects.ToReplica...)
		for _, response := range effects.ToClient {
			protocol.Encode(nil, response)
		}
		if request := effects.ToCoordinator; request != nil {
			d.coordinator.FromClient(d.now, group.Call{Request: *request, Answer: d.conversation.FromCoordinator})
		}
		d.coordinator.Tick(d.now)
		d.send(2, d.coordinator.Flush()...)
		d.round(func(reply replica.ToClient) {
			if reply.Connection == 1 {
				d.conversation.FromReplica(d.now, reply.Message)
			} else {
				d.coordinator.FromReplica(d.now, reply.Message)
			}
		})
	}
}
