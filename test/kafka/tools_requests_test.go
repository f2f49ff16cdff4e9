package kafka

import (
	"slices"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/wire"
	"tideline/internal/tools/local/localtest"
)

func TestTheRecordWithTheLatestTimeIsFound(t *testing.T) {
	c := startCluster(t)
	c.createTopic("t", 1)
	admin, producer := c.admin(), c.franz()
	expect := func(topic string, offset, time int64) {
		t.Helper()
		got, _ := localtest.Get(admin.ListMaxTimestampOffsets(c.ctx, topic))(t).Lookup(topic, 0)
		if got.Err != nil || got.Timestamp != time || got.Offset != offset && time >= 0 {
			t.Errorf("got %+v, and not offset %d with time %d", got, offset, time)
		}
	}
	expect("t", -1, -1)
	c.produceDated(producer, 1, 10, 20)
	expect("t", 1, longAgo+20)
	c.produceDated(producer, 1, 50, 9000, 70, 9000, 40, 80, 30)
	expect("t", 3, longAgo+9000)
	expect(wire.WholeLogTopic, 3, longAgo+9000)
	var before kadm.Offsets
	before.AddOffset("t", 0, 6, -1)
	localtest.Get(admin.DeleteRecords(c.ctx, before))(t)
	expect("t", 7, longAgo+80)
}

func TestTheQuorumShowsAReplicaThatIsBehind(t *testing.T) {
	c := startCluster(t)
	c.createTopic("t", 1)
	leader := c.leader()
	broker, behind := c.franz().Broker(int(leader.ID())), leader.ID()%3+1
	shows := func(all, its int64) func() bool {
		return func() bool {
			asked := []kmsg.DescribeQuorumRequestTopic{{Topic: "__cluster_metadata", Partitions: make([]kmsg.DescribeQuorumRequestTopicPartition, 1)}}
			got := localtest.Get((&kmsg.DescribeQuorumRequest{Topics: asked}).RequestWith(c.ctx, broker))(t).Topics[0].Partitions[0]
			isWrong := func(voter kmsg.DescribeQuorumResponseTopicPartitionReplicaState) bool {
				return voter.LogEndOffset != map[bool]int64{true: its, false: all}[voter.ReplicaID == int32(behind)]
			}
			return got.LeaderID == int32(leader.ID()) && got.HighWatermark == all && len(got.CurrentVoters) == len(c.Nodes()) &&
				!slices.ContainsFunc(got.CurrentVoters, isWrong)
		}
	}
	c.produceDated(c.franz(), 1, 10, 20)
	c.eventually("all have two entries", shows(2, 2))
	localtest.Must(t, c.Node(behind).Stop())
	c.produceDated(c.franz(), 1, 30)
	c.eventually("one lacks the third", shows(3, 2))
}
