package broker

import (
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
)

const (
	// dealPatience is how long a client is kept waiting for the leader to make its first deal, or to replace a coordinator that this node cannot reach.
	// If it were sent to a silent host it would lose far more.
	dealPatience = 800 * time.Millisecond
	dealPoll     = 25 * time.Millisecond
)

// findCoordinator names the replica that has a group's shard. Any node can serve a transaction, and the leader does so soonest.
func (c *groupDesk) findCoordinator(x *exchange, request *kmsg.FindCoordinatorRequest) {
	const ofGroups, ofTransactions = 0, 1
	keys := request.CoordinatorKeys
	if request.Version < 4 {
		keys = []string{request.CoordinatorKey}
	}
	if request.CoordinatorType != ofGroups && request.CoordinatorType != ofTransactions {
		nameCoordinators(x, mapped(keys, func(key string) kmsg.FindCoordinatorResponseCoordinator {
			return kmsg.FindCoordinatorResponseCoordinator{Key: key, NodeID: -1, ErrorCode: protocol.InvalidRequest, ErrorMessage: new(noShareGroups)}
		}))
		return
	}
	c.consult(x, &wire.CatalogRequest{Linearizable: true, WithCoordinators: true}, func(catalog *wire.Catalog) {
		anyLapsed := false
		nameCoordinators(x, mapped(keys, func(key string) kmsg.FindCoordinatorResponseCoordinator {
			id := catalog.Leader
			if request.CoordinatorType == ofGroups {
				id = catalog.Coordinators.Of(wire.ShardOfGroup(key), catalog.Leader)
			}
			anyLapsed = anyLapsed || id != catalog.Leader && slices.Contains(catalog.Lapsed, id)
			member, _ := wire.Membership{Members: catalog.Members}.Find(id)
			if broker, listens := brokerOf(catalog, member); listens {
				return kmsg.FindCoordinatorResponseCoordinator{Key: key, NodeID: broker.NodeID, Host: broker.Host, Port: broker.Port}
			}
			return kmsg.FindCoordinatorResponseCoordinator{Key: key, NodeID: -1, ErrorCode: protocol.CoordinatorNotAvailable}
		}))
		lookAgain := func() { c.pause(x, dealPoll, func() { c.findCoordinator(x, request) }) }
		switch {
		case len(keys) > manyPartitions: // It is a tool's, and too costly to go through again and again.
		case c.now-x.arrivedAt >= dealPatience:
		case request.CoordinatorType == ofGroups && !catalog.Coordinators.AreSpread():
			// The leader would give most groups away as soon as it had one. See journal/bugs/kafka/b-regress-2-kafkajs-and-the-first-deal.md.
			wish := new(wire.ShardsRequest)
			c.ask(x, wish, &wish.ID, func(reply wire.Message) {
				if reply.(*wire.Result).Code == wire.OK {
					lookAgain()
				}
			})
		case anyLapsed:
			lookAgain()
		}
	})
}

func nameCoordinators(x *exchange, found []kmsg.FindCoordinatorResponseCoordinator) {
	response := x.response.(*kmsg.FindCoordinatorResponse)
	if response.Version >= 4 {
		response.Coordinators = found
		return
	}
	response.NodeID, response.Host, response.Port = found[0].NodeID, found[0].Host, found[0].Port
	response.ErrorCode, response.ErrorMessage = found[0].ErrorCode, found[0].ErrorMessage
}

// disown answers a request for a group's offsets with "not the coordinator" where the conversation would otherwise hang up, and
// reports whether it has. After a hang-up franz-go would come back for ever, though the group has moved.
func disown(x *exchange) bool {
	const code = protocol.NotCoordinator
	switch request := x.Body.(type) {
	case *kmsg.OffsetCommitRequest:
		refuse := func(part kmsg.OffsetCommitRequestTopicPartition) kmsg.OffsetCommitResponseTopicPartition {
			return kmsg.OffsetCommitResponseTopicPartition{Partition: part.Partition, ErrorCode: code}
		}
		x.response.(*kmsg.OffsetCommitResponse).Topics = mapped(request.Topics, func(topic kmsg.OffsetCommitRequestTopic) kmsg.OffsetCommitResponseTopic {
			return kmsg.OffsetCommitResponseTopic{Topic: topic.Topic, Partitions: mapped(topic.Partitions, refuse)}
		})
	case *kmsg.OffsetFetchRequest:
		response := &kmsg.OffsetFetchResponse{Version: request.Version, ErrorCode: code, Topics: chooseCommittedOffsets(nil, request.Topics, code)}
		response.Groups = mapped(request.Groups, func(group kmsg.OffsetFetchRequestGroup) kmsg.OffsetFetchResponseGroup {
			return kmsg.OffsetFetchResponseGroup{Group: group.Group, ErrorCode: code}
		})
		x.response = response
	default:
		return false
	}
	return true
}
