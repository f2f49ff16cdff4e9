package broker

import (
	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
)

// quorumTopic is the name by which Kafka's tools ask about its Raft log. Here that is the whole log, and its offsets are indexes.
const quorumTopic = "__cluster_metadata"

func describeQuorum(c *Conn, x *exchange, request *kmsg.DescribeQuorumRequest) {
	response := x.response.(*kmsg.DescribeQuorumResponse)
	if topics := request.Topics; len(topics) != 1 || topics[0].Topic != quorumTopic || len(topics[0].Partitions) != 1 || topics[0].Partitions[0].Partition != 0 {
		response.ErrorCode = protocol.UnknownTopicOrPartition
		return
	}
	c.consult(x, &wire.CatalogRequest{Linearizable: true, WithProgress: true}, func(catalog *wire.Catalog) {
		quorum := kmsg.DescribeQuorumResponseTopicPartition{
			LeaderID: int32(catalog.Leader), LeaderEpoch: int32(catalog.Term.Epoch()), HighWatermark: int64(catalog.Entries),
		}
		for i, end := range catalog.Progress {
			member, state := catalog.Members[i], kmsg.NewDescribeQuorumResponseTopicPartitionReplicaState()
			state.ReplicaID, state.LogEndOffset = int32(member.ID), end
			if member.Learner {
				quorum.Observers = append(quorum.Observers, state)
			} else {
				quorum.CurrentVoters = append(quorum.CurrentVoters, state)
			}
		}
		response.Topics = []kmsg.DescribeQuorumResponseTopic{{Topic: quorumTopic, Partitions: []kmsg.DescribeQuorumResponseTopicPartition{quorum}}}
	})
}
