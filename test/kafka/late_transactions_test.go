package kafka

import (
	"strconv"
	"testing"

	"github.com/IBM/sarama"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/wire"
	"tideline/internal/tools/local/localtest"
)

func TestAnAbortedTransactionsLateRequestsDoNotJoinTheNext(t *testing.T) {
	c := startCluster(t)
	c.createTopic("out", 2)
	control, name := c.dial(c.leader()), "writer"
	id := control.ask(&kmsg.InitProducerIDRequest{TransactionalID: &name, TransactionTimeoutMillis: 60_000}).(*kmsg.InitProducerIDResponse).ProducerID
	begin := &kmsg.AddPartitionsToTxnRequest{
		TransactionalID: name, ProducerID: id, Topics: []kmsg.AddPartitionsToTxnRequestTopic{{Topic: "out", Partitions: []int32{0, 1}}},
	}
	end := func(commit bool) {
		response := control.ask(&kmsg.EndTxnRequest{TransactionalID: name, ProducerID: id, Commit: commit})
		localtest.Must(t, kerr.ErrorForCode(response.(*kmsg.EndTxnResponse).ErrorCode))
	}
	produce := func(partition int32, value string) kmsg.Request {
		const attributesAt, transactional = 22, 0x10
		batch := wire.NewBatch(wire.Record{Value: []byte(value)})
		batch[attributesAt] |= transactional
		batch.Mark(wire.Producer{ID: uint64(id)})
		return &kmsg.ProduceRequest{Version: 8, Acks: -1, TransactionID: &name, Topics: []kmsg.ProduceRequestTopic{
			{Topic: "out", Partitions: []kmsg.ProduceRequestTopicPartition{{Partition: partition, Records: batch}}},
		}}
	}
	control.ask(begin)
	end(false)
	control.ask(begin)

	stalled, live := c.dial(c.leader()), c.dial(c.leader())
	stalled.ask(produce(1, "given up"))
	stalled.ask(produce(0, "given up"))
	for _, node := range c.Nodes() {
		c.dial(node).ask(&kmsg.TxnOffsetCommitRequest{TransactionalID: name, ProducerID: id, Group: "g", Topics: []kmsg.TxnOffsetCommitRequestTopic{
			{Topic: "out", Partitions: []kmsg.TxnOffsetCommitRequestTopicPartition{{Offset: 7}}},
		}})
	}
	live.ask(produce(0, "wanted"))
	live.ask(produce(0, "wanted"))
	end(true)
	if offsets := localtest.Get(c.admin().FetchOffsets(c.ctx, "g"))(t); len(offsets) > 0 {
		t.Errorf("the group has %v", offsets)
	}
	if got := append(c.partition("out", 0), c.partition("out", 1)...); len(got) != 1 || string(got[0].Value) != "wanted" {
		t.Errorf("the topic has %+v", got)
	}
}

func TestSaramaGoesOnAfterAborts(t *testing.T) {
	c := startCluster(t)
	c.createTopic("out", 1)
	settings := sarama.NewConfig()
	settings.Producer.Idempotent, settings.Producer.RequiredAcks, settings.Producer.Return.Successes = true, sarama.WaitForAll, true
	settings.Producer.Transaction.ID, settings.Net.MaxOpenRequests = "sarama", 1
	client := localtest.Get(sarama.NewClient(c.brokers, settings))(t)
	defer client.Close()
	producer := localtest.Get(sarama.NewSyncProducerFromClient(client))(t)
	defer producer.Close()
	var want []string
	for round := range 8 {
		group, commits := "g"+strconv.Itoa(round), round%2 == 1
		var messages []*sarama.ProducerMessage
		for i := range 200 {
			value := strconv.Itoa(1000*round + i)
			if messages = append(messages, &sarama.ProducerMessage{Topic: "out", Value: sarama.StringEncoder(value)}); commits {
				want = append(want, value)
			}
		}
		localtest.Must(t, producer.BeginTxn())
		localtest.Must(t, producer.SendMessages(messages))
		localtest.Must(t, producer.AddOffsetsToTxn(map[string][]*sarama.PartitionOffsetMetadata{"out": {{Offset: 7}}}, group))
		if commits {
			localtest.Must(t, producer.CommitTxn())
			c.requireOffset(group, "out", 7)
		} else {
			localtest.Must(t, producer.AbortTxn())
		}
	}
	c.requireValues("out", want...)
}
