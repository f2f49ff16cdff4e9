package broker

import (
	"slices"
	"strconv"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/kafka/useradmin"
	"tideline/internal/core/wire"
)

// administer serves the requests that manage topics or users, or describe the cluster to tools, and reports whether this was one.
func (c *Conn) administer(x *exchange) bool {
	switch request := x.Body.(type) {
	case *kmsg.CreateTopicsRequest:
		c.createTopics(x, request)
	case *kmsg.CreatePartitionsRequest:
		c.growTopics(x, request)
	case *kmsg.DeleteTopicsRequest:
		c.deleteTopics(x, request)
	case *kmsg.DeleteRecordsRequest:
		c.trimTopics(x, request)
	case *kmsg.DescribeConfigsRequest:
		c.describeConfigs(x, request)
	case *kmsg.AlterConfigsRequest:
		c.alterConfigs(x, request)
	case *kmsg.IncrementalAlterConfigsRequest:
		c.alterConfigsIncrementally(x, request)
	case *kmsg.DescribeLogDirsRequest:
		c.describeLogDirs(x, request)
	case *kmsg.DescribeQuorumRequest:
		describeQuorum(c, x, request)
	case *kmsg.ListConfigResourcesRequest:
		listConfigResources(c, x, request)
	case *kmsg.ElectLeadersRequest:
		electLeaders(c, x, request)
	case *kmsg.ListPartitionReassignmentsRequest: // No partition ever moves.
	default:
		if !useradmin.Serves(request) {
			return false
		}
		administerUsers(c, x)
	}
	return true
}

// electLeaders has nothing to do, since every replica serves every partition. As in Kafka, a request for all lists only those that changed.
func electLeaders(c *Conn, x *exchange, request *kmsg.ElectLeadersRequest) {
	response := x.response.(*kmsg.ElectLeadersResponse)
	names := mapped(request.Topics, func(topic kmsg.ElectLeadersRequestTopic) string { return topic.Topic })
	c.consult(x, current(names), func(catalog *wire.Catalog) {
		for i, topic := range request.Topics {
			view := &catalog.Topics[i]
			parts := mapped(topic.Partitions, func(number int32) kmsg.ElectLeadersResponseTopicPartition {
				if !view.Has(int(number)) {
					return kmsg.ElectLeadersResponseTopicPartition{Partition: number, ErrorCode: absent(view)}
				}
				return kmsg.ElectLeadersResponseTopicPartition{Partition: number, ErrorCode: protocol.ElectionNotNeeded}
			})
			response.Topics = append(response.Topics, kmsg.ElectLeadersResponseTopic{Topic: topic.Topic, Partitions: parts})
		}
	})
}

// listConfigResources lists the brokers, and the topics that the user may see. Version 0 asks only for clients' metrics.
func listConfigResources(c *Conn, x *exchange, request *kmsg.ListConfigResourcesRequest) {
	response := x.response.(*kmsg.ListConfigResourcesResponse)
	const topics, brokers, loggers, metrics, groups int8 = 2, 4, 8, 16, 32 // The kinds of resource.
	kinds := request.ResourceTypes
	if slices.ContainsFunc(kinds, func(kind int8) bool { return !slices.Contains([]int8{topics, brokers, loggers, metrics, groups}, kind) }) {
		response.ErrorCode = protocol.UnsupportedVersion
		return
	}
	wants := func(kind int8) bool { return request.Version >= 1 && (len(kinds) == 0 || slices.Contains(kinds, kind)) }
	add := func(kind int8, name string) {
		c.grow(x, partitionBytes+2*len(name))
		response.ConfigResources = append(response.ConfigResources, kmsg.ListConfigResourcesResponseConfigResource{Name: name, Type: kind})
	}
	c.consult(x, current(nil), func(catalog *wire.Catalog) {
		for _, member := range catalog.Members {
			if _, isBroker := findBroker(catalog, member.ID); isBroker && wants(brokers) {
				add(brokers, strconv.Itoa(int(member.ID)))
			}
		}
		if wants(topics) {
			c.eachTopic(x, "", func() {}, func(view *wire.TopicView) (more bool) {
				add(topics, view.Name)
				return true
			})
		}
	})
}

// unknownSize is every partition's. All share one log, and their bytes are not counted apart.
const unknownSize = -1

// describeLogDirs shows one directory, which has every partition.
func (c *Conn) describeLogDirs(x *exchange, request *kmsg.DescribeLogDirsRequest) {
	response := x.response.(*kmsg.DescribeLogDirsResponse)
	response.Dirs = []kmsg.DescribeLogDirsResponseDir{{Dir: "/tideline", TotalBytes: unknownSize, UsableBytes: unknownSize}}
	first, wanted := current(nil), make(map[partition]bool)
	first.ListTopics = request.Topics == nil
	for _, topic := range request.Topics {
		first.Topics = append(first.Topics, topic.Topic)
		for _, number := range topic.Partitions {
			wanted[partition{topic.Topic, int(number)}] = true
		}
	}
	slices.Sort(first.Topics)
	first.Topics = slices.Compact(first.Topics)
	var add func(*wire.Catalog)
	add = func(catalog *wire.Catalog) {
		for _, view := range catalog.Topics {
			topic := kmsg.DescribeLogDirsResponseDirTopic{Topic: view.Name}
			for number := range int32(view.Partitions) {
				if request.Topics == nil || wanted[partition{view.Name, int(number)}] {
					topic.Partitions = append(topic.Partitions, kmsg.DescribeLogDirsResponseDirTopicPartition{Partition: number, Size: unknownSize})
				}
			}
			if len(topic.Partitions) > 0 {
				c.grow(x, partitionBytes*len(topic.Partitions))
				response.Dirs[0].Topics = append(response.Dirs[0].Topics, topic)
			}
		}
		if catalog.NextName != "" {
			c.consult(x, &wire.CatalogRequest{ListTopics: true, FromName: catalog.NextName}, add)
		}
	}
	c.consult(x, first, add)
}
