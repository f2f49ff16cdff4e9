package test

import (
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

func (c cluster) commitOffset(group, topic string, offset int64) {
	kafka, err := kgo.NewClient(kgo.SeedBrokers(c.leader().Config.Kafka))
	must(c.t, err)
	defer kafka.Close()
	request := kmsg.NewPtrOffsetCommitRequest()
	request.Group, request.Topics = group, []kmsg.OffsetCommitRequestTopic{
		{Topic: topic, Partitions: []kmsg.OffsetCommitRequestTopicPartition{{Offset: offset}}},
	}
	_, err = request.RequestWith(patient(c.t), kafka)
	must(c.t, err)
}

func TestEveryReplicaShowsAGroupsLag(t *testing.T) {
	c := startCluster(t)
	a := c.api()
	a.call(c.leader(), "POST /v1/append/s?lines=true&"+slowly, "1\n2\n3").is(200)
	c.commitOffset("billing", "s", 1)
	for _, node := range c.Nodes() {
		eventually(t, node.String()+" shows the lag", func() bool {
			return strings.Contains(a.call(node, "GET /metrics", "").is(200).body, `tideline_group_lag_entries{group="billing"} 2`)
		})
	}
}
