package broker

import (
	"slices"
	"strconv"
	"strings"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
)

// partitionBytes is about what one partition takes in a metadata response, built and then encoded.
const partitionBytes = 160

const noShareGroups = "Tideline has no share groups: use a consumer group"

// metadata is linearizable. So it never misses a topic that was just created, and during an election it waits instead
// of using up the client's retries. The controller is Raft's leader. The partitions' leader is chosen in steering.go.
func (c *Conn) metadata(x *exchange, request *kmsg.MetadataRequest) {
	c.prepareReferral(request)
	if request.Topics == nil || request.Version == 0 && len(request.Topics) == 0 {
		c.listTopics(x, &wire.CatalogRequest{Linearizable: true, ListTopics: true}, 0)
		return
	}
	unnamed := make(map[[16]byte]**string)
	for i, topic := range request.Topics {
		if protocol.Text(topic.Topic) == "" && request.Version >= 10 {
			unnamed[topic.TopicID] = &request.Topics[i].Topic
		}
	}
	c.nameTopics(x, unnamed, func() { c.namedMetadata(x, request) })
}

func (c *Conn) namedMetadata(x *exchange, request *kmsg.MetadataRequest) {
	var names []string
	for _, topic := range request.Topics {
		if name := protocol.Text(topic.Topic); name != "" || request.Version < 10 {
			names = append(names, name)
			continue
		}
		response, unknown := x.response.(*kmsg.MetadataResponse), kmsg.NewMetadataResponseTopic()
		unknown.Topic, unknown.TopicID, unknown.ErrorCode = topic.Topic, topic.TopicID, protocol.UnknownTopicID
		response.Topics = append(response.Topics, unknown)
	}
	slices.Sort(names)
	names = slices.Compact(names)
	question := current(names)
	question.WithTxnDoor, question.Host = c.client.MayMoveOnRefusal(), c.config.Host
	c.consult(x, question, func(catalog *wire.Catalog) {
		creating, ifMissing := 0, protocol.LeaderNotAvailable
		for _, topic := range catalog.Topics {
			if topic.Partitions > 0 || topic.Denied || !wire.IsTopicName(topic.Name) || wire.IsKafkasOwnTopic(topic.Name) ||
				topic.Name == wire.AuditStream || !c.mayCreate(request) {
				continue
			}
			creating++
			create := &wire.TopicRequest{Name: topic.Name, Partitions: uint32(c.config.TopicPartitions)}
			writeTopic(c, x, create, func(result *wire.Result) {
				switch result.Code {
				case wire.Denied:
					ifMissing = protocol.UnknownTopicOrPartition
				case wire.OverQuota:
					ifMissing = protocol.PolicyViolation
				}
				if creating--; creating == 0 {
					c.consult(x, current(names), func(catalog *wire.Catalog) { c.describeNamed(x, catalog, names, ifMissing) })
				}
			})
		}
		if creating == 0 {
			c.describeNamed(x, catalog, names, protocol.UnknownTopicOrPartition)
		}
	})
}

func (c *Conn) describeNamed(x *exchange, catalog *wire.Catalog, names []string, ifMissing protocol.Code) {
	leader := catalog.Leader
	if len(names) > 0 { // A request for the brokers alone must not use up a turn.
		leader = c.partitionLeader(catalog, names)
	} else {
		// This answer moves no partition, so it must not take away a broker that the client has just been given. franz-go
		// would wait up to 5 s for another, though a watchdog or a balancer serves it at that broker's address.
		catalog.Alive = slices.Concat(catalog.Alive, catalog.Lapsed)
	}
	c.describe(x, catalog, leader, ifMissing)
}

// isWorthAskingAgain holds on to a metadata request for very many topics when the replica has refused its catalog. A crowd of those
// can itself make a majority late, and each that is hung up on is sent and decoded again. A node that is cut off refuses at once.
func isWorthAskingAgain(x *exchange, refused *wire.CatalogRequest) bool {
	const manyTopics, mostTries = 1024, 3
	_, isMetadata := x.Body.(*kmsg.MetadataRequest)
	return isMetadata && len(refused.Topics) > manyTopics && x.refusals < mostTries
}

func (c *Conn) mayCreate(request *kmsg.MetadataRequest) bool {
	return c.config.CreateTopics && (request.AllowAutoTopicCreation || request.Version < 4)
}

// listTopics describes every topic, a page at a time. The leader is 0 until the first page has chosen it.
func (c *Conn) listTopics(x *exchange, page *wire.CatalogRequest, leader wire.NodeID) {
	c.consult(x, page, func(catalog *wire.Catalog) {
		if leader == 0 {
			leader = c.partitionLeader(catalog, nil)
		}
		c.describe(x, catalog, leader, protocol.None)
		if catalog.NextName != "" {
			c.listTopics(x, &wire.CatalogRequest{ListTopics: true, FromName: catalog.NextName}, leader)
		}
	})
}

// describe adds the catalog's topics to a metadata response. Every partition has the same leader and replicas.
func (c *Conn) describe(x *exchange, catalog *wire.Catalog, leader wire.NodeID, ifMissing protocol.Code) {
	request, response := x.Body.(*kmsg.MetadataRequest), x.response.(*kmsg.MetadataResponse)
	if request.IncludeClusterAuthorizedOperations {
		response.AuthorizedOperations = clusterOperations(c.config.Rights)
	}
	response.Brokers = nil
	if c.client.NeedsDeadBrokersListed() {
		catalog.Alive = slices.Concat(catalog.Alive, catalog.Lapsed)
	}
	if catalog.Founding != 0 { // Half of the identity would look like another cluster's.
		response.ClusterID = new(catalog.Log().String())
	}
	each := kmsg.MetadataResponseTopicPartition{
		ErrorCode:   protocol.LeaderNotAvailable,
		Leader:      -1,
		LeaderEpoch: int32(catalog.Term.Epoch()),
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
		response.Brokers = withDeparted(response.Brokers, catalog.Departed, controller.Host)
	}
	for _, view := range catalog.Topics {
		topic := kmsg.NewMetadataResponseTopic()
		topic.Topic, topic.IsInternal = new(view.Name), view.Name == wire.WholeLogTopic
		topic.Partitions = make([]kmsg.MetadataResponseTopicPartition, 0, view.Partitions)
		c.grow(x, partitionBytes*int(view.Partitions))
		for each.Partition = 0; view.Has(int(each.Partition)); each.Partition++ {
			topic.Partitions = append(topic.Partitions, each)
		}
		switch {
		case view.Partitions > 0:
			if topic.TopicID = protocol.TopicID(view.Name, view.Birth); request.IncludeTopicAuthorizedOperations {
				topic.AuthorizedOperations = topicOperations(c.config.Rights, view.Name)
			}
		case view.Denied:
			topic.ErrorCode = protocol.TopicAuthorizationFailed
		case wire.IsTopicName(view.Name) || topic.IsInternal: // The whole log has no partition in an answer without a catalog.
			topic.ErrorCode = ifMissing
		default:
			topic.ErrorCode = protocol.InvalidTopic
		}
		response.Topics = append(response.Topics, topic)
	}
}

// withDeparted makes removed replicas look like dead ones, to a client that needs those listed. Their own addresses may be in
// other hands by now, so each is given port 0 of a member's host, where nothing can listen.
func withDeparted(brokers []kmsg.MetadataResponseBroker, departed []wire.NodeID, host string) []kmsg.MetadataResponseBroker {
	for _, id := range departed {
		if !slices.ContainsFunc(brokers, func(listed kmsg.MetadataResponseBroker) bool { return listed.NodeID == int32(id) }) {
			brokers = append(brokers, kmsg.MetadataResponseBroker{NodeID: int32(id), Host: host})
		}
	}
	return brokers
}

// findBroker finds a replica that has a Kafka door and is not known to be down. Tools visit every broker that they are
// told of, and fail if one is missing.
func findBroker(catalog *wire.Catalog, id wire.NodeID) (kmsg.MetadataResponseBroker, bool) {
	member, _ := wire.Membership{Members: catalog.Members}.Find(id)
	broker, listens := brokerOf(catalog, member)
	return broker, listens && isUp(catalog, id)
}

func isUp(catalog *wire.Catalog, id wire.NodeID) bool {
	return id == catalog.Leader || slices.Contains(catalog.Alive, id)
}

func brokerOf(catalog *wire.Catalog, member wire.Member) (broker kmsg.MetadataResponseBroker, listens bool) {
	colon := strings.LastIndexByte(member.Kafka, ':')
	if colon < 0 {
		return kmsg.MetadataResponseBroker{}, false
	}
	port, err := strconv.ParseUint(member.Kafka[colon+1:], 10, 16)
	if zone := catalog.Zones.Of(member.ID); zone != "" {
		broker.Rack = &zone
	}
	return kmsg.MetadataResponseBroker{
		Rack:   broker.Rack,
		NodeID: int32(member.ID),
		Host:   strings.Trim(member.Kafka[:colon], "[]"),
		Port:   int32(port),
	}, err == nil
}

func (c *Conn) describeCluster(x *exchange, request *kmsg.DescribeClusterRequest) {
	const brokerEndpoints = 1
	response := x.response.(*kmsg.DescribeClusterResponse)
	if request.Version > 0 && request.EndpointType != brokerEndpoints {
		response.ErrorCode = protocol.UnsupportedEndpointType
		return
	}
	c.consult(x, current(nil), func(catalog *wire.Catalog) {
		response.ClusterID, response.ControllerID = catalog.Log().String(), int32(catalog.Leader)
		for _, member := range catalog.Members {
			fenced := !isUp(catalog, member.ID)
			if broker, listens := brokerOf(catalog, member); listens && (!fenced || request.IncludeFencedBrokers) {
				response.Brokers = append(response.Brokers,
					kmsg.DescribeClusterResponseBroker{NodeID: broker.NodeID, Host: broker.Host, Port: broker.Port, Rack: broker.Rack, IsFenced: fenced})
			}
		}
		if request.IncludeClusterAuthorizedOperations {
			response.ClusterAuthorizedOperations = clusterOperations(c.config.Rights)
		}
	})
}
