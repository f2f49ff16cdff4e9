package broker

import (
	"slices"

	"github.com/twmb/franz-go/pkg/kmsg"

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
	case *kmsg.ListPartitionReassignmentsRequest: // No partition ever moves.
	default:
		if !useradmin.Serves(request) {
			return false
		}
		administerUsers(c, x)
	}
	return true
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
