package broker

import (
	"slices"
	"strconv"
	"strings"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/kafka/protocol"
	"tideline/internal/wire"
)

// metadata is linearizable. So it never names a deposed leader or misses a topic that was just created, and during
// an election it waits instead of using up the client's retries. Only a client that names its topics may be given a
// [standIn] for their leader. A listing of all topics, and the controller, always show the true one.
func (c *Conversation) metadata(x *exchange, request *kmsg.MetadataRequest) {
	if request.Topics == nil || request.Version == 0 && len(request.Topics) == 0 {
		c.listTopics(x, &wire.CatalogRequest{Linearizable: true, ListTopics: true})
		return
	}
	names := mapped(request.Topics, func(topic kmsg.MetadataRequestTopic) string { return protocol.Text(topic.Topic) })
	slices.Sort(names)
	names = slices.Compact(names)
	c.consult(x, current(names), func(catalog *wire.Catalog) {
		creating, ifMissing := 0, protocol.LeaderNotAvailable
		for _, topic := range catalog.Topics {
			if topic.Partitions > 0 || topic.Denied || !wire.IsTopicName(topic.Name) || !c.mayCreate(request) {
				continue
			}
			creating++
			create := &wire.TopicRequest{Name: topic.Name, Partitions: uint32(c.config.TopicPartitions)}
			c.forward(x, create, forwardPatience, func(result *wire.Result) {
				if result.Code == wire.Denied {
					ifMissing = protocol.UnknownTopicOrPartition
				}
				if creating--; creating == 0 {
					c.consult(x, current(names), func(catalog *wire.Catalog) { c.direct(x, catalog, ifMissing) })
				}
			})
		}
		if creating == 0 {
			c.direct(x, catalog, protocol.UnknownTopicOrPartition)
		}
	})
}

func (c *Conversation) direct(x *exchange, catalog *wire.Catalog, ifMissing protocol.Code) {
	if len(catalog.Topics) == 0 {
		c.describe(x, catalog, catalog.Leader, ifMissing)
		return
	}
	c.chooseLeader(x, catalog, func(leader wire.NodeID) { c.describe(x, catalog, leader, ifMissing) })
}

func (c *Conversation) mayCreate(request *kmsg.MetadataRequest) bool {
	return c.config.CreateTopics && (request.AllowAutoTopicCreation || request.Version < 4)
}

func (c *Conversation) listTopics(x *exchange, page *wire.CatalogRequest) {
	c.consult(x, page, func(catalog *wire.Catalog) {
		if c.describe(x, catalog, catalog.Leader, protocol.None); catalog.Next != 0 {
			c.listTopics(x, &wire.CatalogRequest{ListTopics: true, From: catalog.Next})
		}
	})
}

// describe adds the catalog's topics to a metadata response. Every partition has the same leader and replicas.
func (c *Conversation) describe(x *exchange, catalog *wire.Catalog, leader wire.NodeID, ifMissing protocol.Code) {
	response := x.response.(*kmsg.MetadataResponse)
	response.ClusterID, response.Brokers = new(catalog.Cluster.String()), nil
	each := kmsg.MetadataResponseTopicPartition{
		ErrorCode:   protocol.LeaderNotAvailable,
		Leader:      -1,
		LeaderEpoch: int32(catalog.Term),
	}
	for _, member := range catalog.Members {
		each.Replicas = append(each.Replicas, int32(member.ID))
		broker, found := findBroker(catalog, member.ID)
		if !found {
			each.OfflineReplicas = append(each.OfflineReplicas, int32(member.ID))
			continue
		}
		response.Brokers, each.ISR = append(response.Brokers, broker), append(each.ISR, broker.NodeID)
		if member.ID == leader {
			each.ErrorCode, each.Leader = protocol.None, broker.NodeID
		}
	}
	// Kafka prefers a partition's first replica for its leader, and tools take any other leader for a fault.
	if at := slices.Index(each.Replicas, each.Leader); at > 0 {
		each.Replicas[0], each.Replicas[at] = each.Replicas[at], each.Replicas[0]
	}
	response.ControllerID = -1
	if controller, found := findBroker(catalog, catalog.Leader); found {
		response.ControllerID = controller.NodeID
	}
	for _, view := range catalog.Topics {
		topic := kmsg.NewMetadataResponseTopic()
		// Being internal keeps the whole log out of subscriptions by pattern.
		topic.Topic, topic.IsInternal = new(view.Name), view.Name == wire.WholeLogTopic
		for each.Partition = 0; view.Has(int(each.Partition)); each.Partition++ {
			topic.Partitions = append(topic.Partitions, each)
		}
		switch {
		case view.Partitions > 0:
		case view.Name == "" && response.Version >= 10: // It was asked for by ID, and topics have none.
			topic.ErrorCode = protocol.UnknownTopicID
		case view.Denied:
			topic.ErrorCode = protocol.TopicAuthorizationFailed
		case wire.IsTopicName(view.Name):
			topic.ErrorCode = ifMissing
		default:
			topic.ErrorCode = protocol.InvalidTopic
		}
		response.Topics = append(response.Topics, topic)
	}
}

// findBroker finds a replica that has a Kafka door and is not known to be down. Tools visit every broker that they are
// told of, and fail if one is missing.
func findBroker(catalog *wire.Catalog, id wire.NodeID) (kmsg.MetadataResponseBroker, bool) {
	member, _ := wire.Membership{Members: catalog.Members}.Find(id)
	colon := strings.LastIndexByte(member.Kafka, ':')
	if colon < 0 || id != catalog.Leader && !slices.Contains(catalog.Alive, id) {
		return kmsg.MetadataResponseBroker{}, false
	}
	port, err := strconv.ParseUint(member.Kafka[colon+1:], 10, 16)
	return kmsg.MetadataResponseBroker{
		NodeID: int32(id),
		Host:   strings.Trim(member.Kafka[:colon], "[]"),
		Port:   int32(port),
	}, err == nil
}

func (c *Conversation) describeCluster(x *exchange, request *kmsg.DescribeClusterRequest) {
	const brokerEndpoints = 1
	response := x.response.(*kmsg.DescribeClusterResponse)
	if request.Version > 0 && request.EndpointType != brokerEndpoints {
		response.ErrorCode = protocol.UnsupportedEndpointType
		return
	}
	c.consult(x, current(nil), func(catalog *wire.Catalog) {
		response.ClusterID, response.ControllerID = catalog.Cluster.String(), int32(catalog.Leader)
		for _, member := range catalog.Members {
			if broker, found := findBroker(catalog, member.ID); found {
				response.Brokers = append(response.Brokers,
					kmsg.DescribeClusterResponseBroker{NodeID: broker.NodeID, Host: broker.Host, Port: broker.Port})
			}
		}
	})
}

// findCoordinator names the leader, which coordinates every group.
func (c *Conversation) findCoordinator(x *exchange, request *kmsg.FindCoordinatorRequest) {
	response := x.response.(*kmsg.FindCoordinatorResponse)
	answer := func(found kmsg.FindCoordinatorResponseCoordinator) {
		response.NodeID, response.Host, response.Port = found.NodeID, found.Host, found.Port
		response.ErrorCode, response.ErrorMessage = found.ErrorCode, found.ErrorMessage
		for _, found.Key = range request.CoordinatorKeys { // From version 4, these replace the fields above.
			response.Coordinators = append(response.Coordinators, found)
		}
	}
	if request.CoordinatorType != 0 {
		// This is the one refusal that makes every client stop at once instead of retrying.
		answer(kmsg.FindCoordinatorResponseCoordinator{
			NodeID: -1, ErrorCode: protocol.TransactionalIDAuthorizationFailed, ErrorMessage: new(noTransactions),
		})
		return
	}
	c.consult(x, current(nil), func(catalog *wire.Catalog) {
		if leader, found := findBroker(catalog, catalog.Leader); found {
			answer(kmsg.FindCoordinatorResponseCoordinator{NodeID: leader.NodeID, Host: leader.Host, Port: leader.Port})
		} else {
			answer(kmsg.FindCoordinatorResponseCoordinator{NodeID: -1, ErrorCode: protocol.CoordinatorNotAvailable})
		}
	})
}
