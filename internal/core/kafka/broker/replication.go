package broker

import (
	"fmt"
	"slices"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
)

// Every replica holds every topic. So a request for some number of copies, or for copies on certain brokers, is met
// whenever the cluster has those.

// flaw is why the door itself refuses a part of a request. The zero flaw is none.
type flaw struct {
	code   protocol.Code
	detail string
}

func replicationFactor(catalog *wire.Catalog) int {
	replicas := slices.DeleteFunc(slices.Clone(catalog.Members), func(member wire.Member) bool { return member.ID.IsRelay() })
	return len(wire.Membership{Members: replicas}.Seats())
}

func quorum(catalog *wire.Catalog) int { return replicationFactor(catalog)/2 + 1 }

func checkReplication(catalog *wire.Catalog, replicas int, topic *kmsg.CreateTopicsRequestTopic) flaw {
	factor := int(topic.ReplicationFactor)
	switch {
	case len(topic.ReplicaAssignment) > 0 && (factor != -1 || topic.NumPartitions != -1):
		return flaw{protocol.InvalidRequest, "with an assignment of replicas, the partitions and the replication factor must be -1"}
	case factor != -1 && (factor < 1 || factor > replicas):
		return flaw{protocol.InvalidReplicationFactor, fmt.Sprintf(
			"a replication factor of %d cannot be met: the cluster has %d replicas, and each holds every topic", factor, replicas)}
	}
	assigned := make([]bool, len(topic.ReplicaAssignment))
	for _, one := range topic.ReplicaAssignment {
		if one.Partition < 0 || int(one.Partition) >= len(assigned) || assigned[one.Partition] {
			return flaw{protocol.InvalidReplicaAssignment, "an assignment names each partition once, counting from 0"}
		}
		assigned[one.Partition] = true
		if found := checkBrokers(catalog, one.Replicas); found.code != protocol.None {
			return found
		}
	}
	return flaw{}
}

func checkNewPartitions(catalog *wire.Catalog, view *wire.TopicView, topic *kmsg.CreatePartitionsRequestTopic) flaw {
	if added := int(topic.Count) - int(view.Partitions); len(topic.Assignment) > 0 && len(topic.Assignment) != added {
		return flaw{protocol.InvalidReplicaAssignment, fmt.Sprintf("%d partitions are added, and %d are assigned", added, len(topic.Assignment))}
	}
	for _, one := range topic.Assignment {
		if found := checkBrokers(catalog, one.Replicas); found.code != protocol.None {
			return found
		}
	}
	return flaw{}
}

func checkBrokers(catalog *wire.Catalog, brokers []int32) flaw {
	if len(brokers) == 0 {
		return flaw{protocol.InvalidReplicaAssignment, "a partition is assigned to no broker"}
	}
	for i, id := range brokers {
		exists := slices.ContainsFunc(catalog.Members, func(member wire.Member) bool { return int32(member.ID) == id })
		if !exists || slices.Contains(brokers[:i], id) {
			return flaw{protocol.InvalidReplicaAssignment, fmt.Sprintf("broker %d does not exist, or is named twice for one partition", id)}
		}
	}
	return flaw{}
}
