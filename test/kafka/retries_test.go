package kafka

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/local/localtest"
	"tideline/internal/wire"
)

func (l line) produce(batch wire.Batch) kmsg.ProduceResponseTopicPartition {
	l.t.Helper()
	return l.ask(produceOf("t", batch)).(*kmsg.ProduceResponse).Topics[0].Partitions[0]
}

// numbered gets a producer ID, and returns what makes that producer's batches of one record.
func (c *cluster) numbered() func(sequence uint32) wire.Batch {
	id := localtest.Get(kmsg.NewPtrInitProducerIDRequest().RequestWith(c.ctx, c.franz()))(c.t).ProducerID
	return func(sequence uint32) wire.Batch {
		batch := wire.NewBatch(wire.Record{})
		batch.Mark(wire.Producer{ID: uint64(id), Sequence: sequence})
		return batch
	}
}

// saves has a batch saved by whichever replica leads.
func (c *cluster) saves(batch wire.Batch) {
	c.eventually("the batch is saved", func() bool { return c.dial(c.leader()).produce(batch).ErrorCode == 0 })
}

func TestAFollowerStandsInForALeaderThatAClientNeverReaches(t *testing.T) {
	c := startCluster(t)
	c.createTopic("t", 1)
	c.eventually("a follower names itself, and passes a batch on", func() bool {
		follower := c.follower()
		l := c.dial(follower)
		defer l.Close()
		request := &kmsg.MetadataRequest{Version: 8, Topics: []kmsg.MetadataRequestTopic{{Topic: new("t")}}}
		told, ok := l.ask(request).(*kmsg.MetadataResponse)
		id := int32(follower.ID())
		return ok && told.Topics[0].Partitions[0].Leader == id && told.ControllerID != id &&
			l.produce(wire.NewBatch(wire.Record{})).ErrorCode == 0
	})
}

func TestARetryOfACommittedBatchNeedsNoLeader(t *testing.T) {
	c := startCluster(t)
	c.createTopic("t", 1)
	batch := c.numbered()
	c.saves(batch(0))
	c.saves(batch(1))
	survivor := c.leader()
	for _, node := range c.Nodes() {
		if node != survivor {
			node.Kill()
		}
	}
	c.eventually("the retry is answered", func() bool {
		l := c.dial(survivor)
		defer l.Close()
		return l.produce(batch(1)).BaseOffset == 1
	})
	if code := c.dial(survivor).produce(batch(2)).ErrorCode; code == 0 || code == kerr.DuplicateSequenceNumber.Code {
		t.Error("a lone replica called a new batch saved")
	}
}
