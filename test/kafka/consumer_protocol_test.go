package kafka

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/tools/local/localtest"
)

func TestAGroupWithTheConsumerProtocolSharesItsPartitionsAndKeepsThemThroughAnElection(t *testing.T) {
	c := startCluster(t)
	c.createTopic("in-a", 4)
	c.createTopic("other", 1)
	var held [2]atomic.Int64
	var lost atomic.Int64
	counting := func(total *atomic.Int64, sign int) func(context.Context, *kgo.Client, map[string][]int32) {
		return func(_ context.Context, _ *kgo.Client, changed map[string][]int32) {
			for _, partitions := range changed {
				total.Add(int64(sign * len(partitions)))
			}
		}
	}
	join := func(i int) *kgo.Client {
		return c.franz(kgo.ConsumerGroup("g"), kgo.ServerSideBalancer(), kgo.ConsumeRegex(), kgo.ConsumeTopics("in-.*"), kgo.DisableAutoCommit(),
			kgo.OnPartitionsAssigned(counting(&held[i], 1)), kgo.OnPartitionsRevoked(counting(&held[i], -1)), kgo.OnPartitionsLost(counting(&lost, 1)))
	}
	await := func(first, second int64) {
		t.Helper()
		c.eventually("the partitions are shared out", func() bool { return held[0].Load() == first && held[1].Load() == second })
	}
	first := join(0)
	await(4, 0)
	second := join(1)
	await(2, 2)
	c.createTopic("in-b", 2)
	await(3, 3)

	c.leader().Kill()
	producer := c.franz(kgo.RecordPartitioner(kgo.ManualPartitioner()))
	for i := range int32(6) {
		localtest.Must(t, producer.ProduceSync(c.ctx, &kgo.Record{Topic: []string{"in-a", "in-b"}[i/4], Partition: i % 4}).FirstErr())
	}
	var reading sync.WaitGroup
	for _, member := range []*kgo.Client{first, second} {
		reading.Go(func() {
			if err := member.CommitRecords(c.ctx, c.poll(member, 3)...); err != nil {
				t.Error(err)
			}
		})
	}
	reading.Wait()
	c.requireOffset("g", "in-a", 1)
	described := localtest.Get(c.admin().DescribeConsumerGroups(c.ctx, "g"))(t)["g"]
	if len(described.Members) != 2 || lost.Load() > 0 {
		t.Errorf("%d partitions were lost, and the group is %+v", lost.Load(), described)
	}
	second.Close()
	await(6, 0)
}

func TestATopicIsFoundAndDeletedByItsID(t *testing.T) {
	c := startCluster(t)
	id, kafka := localtest.Get(c.admin().CreateTopic(c.ctx, 2, -1, nil, "t"))(t).ID, c.franz()
	line := c.dial(c.leader())
	find := &kmsg.MetadataRequest{Topics: []kmsg.MetadataRequestTopic{{TopicID: id}}}
	if found := localtest.Get(find.RequestWith(c.ctx, kafka.SeedBrokers()[0]))(t).Topics[0]; found.TopicID != id || len(found.Partitions) != 2 {
		t.Fatalf("ID %v is of %+v", id, found)
	}
	remove := &kmsg.DeleteTopicsRequest{Topics: []kmsg.DeleteTopicsRequestTopic{{TopicID: id}}}
	localtest.Must(t, kerr.ErrorForCode(localtest.Get(remove.RequestWith(c.ctx, kafka))(t).Topics[0].ErrorCode))
	requireError(t, kerr.ErrorForCode(localtest.Get(remove.RequestWith(c.ctx, kafka))(t).Topics[0].ErrorCode), kerr.UnknownTopicID)
	if left := line.ask(&kmsg.MetadataRequest{Version: 8}).(*kmsg.MetadataResponse).Topics; len(left) > 0 {
		t.Errorf("the topics are %+v", left)
	}
}
