package kafka

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/IBM/sarama"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"

	"tideline/client"
	"tideline/internal/core/wire"
	"tideline/internal/tools/local/localtest"
)

func (c *cluster) requireValues(stream string, want ...string) {
	c.t.Helper()
	var got []string
	for _, entry := range c.entries(stream) {
		got = append(got, string(entry.Value))
	}
	if !slices.Equal(got, want) {
		c.t.Fatalf("%s has %q, and should have %q", stream, got, want)
	}
}

func (c *cluster) requireOffset(group, topic string, want int64) {
	c.t.Helper()
	if got, _ := localtest.Get(c.admin().FetchOffsets(c.ctx, group))(c.t).Lookup(topic, 0); got.At != want {
		c.t.Fatalf("group %s is at %+v, and should be at %d", group, got, want)
	}
}

// begin opens a transaction with one record in the topic "out".
func (c *cluster) begin(id, value string, options ...kgo.Opt) *kgo.Client {
	c.t.Helper()
	producer := c.franz(append(options, kgo.TransactionalID(id), kgo.DefaultProduceTopic("out"))...)
	localtest.Must(c.t, producer.BeginTransaction())
	localtest.Must(c.t, producer.ProduceSync(c.ctx, kgo.StringRecord(value)).FirstErr())
	return producer
}

func TestAnOpenTransactionIsSeenByNoReaderAndDelaysNone(t *testing.T) {
	c := startCluster(t)
	open := c.begin("open", "late")
	localtest.Must(t, c.begin("aborted", "aborted").EndTransaction(c.ctx, kgo.TryAbort))
	localtest.Must(t, c.begin("quick", "early").EndTransaction(c.ctx, kgo.TryCommit))
	if got := c.poll(c.franz(kgo.ConsumeTopics("out"), kgo.FetchIsolationLevel(kgo.ReadCommitted())), 1); string(got[0].Value) != "early" {
		t.Fatalf("a consumer got %q", got[0].Value)
	}

	admin := c.admin()
	ongoing := localtest.Get(admin.ListTransactions(c.ctx, nil, []string{"Ongoing"}))(t)
	described := localtest.Get(admin.DescribeTransactions(c.ctx, "open", "quick"))(t)
	active := localtest.Get(admin.DescribeProducers(c.ctx, kadm.TopicsSet{"out": {0: {}}}))(t).SortedProducers()
	if len(ongoing) != 1 || !described["open"].Topics.Lookup("out", 0) || described["quick"].State != "CompleteCommit" ||
		len(active) != 1 || active[0].ProducerID != ongoing["open"].ProducerID {
		t.Errorf("the listings are %+v, %+v and %+v", ongoing, described, active)
	}
	localtest.Must(t, open.EndTransaction(c.ctx, kgo.TryCommit))
	c.requireValues("out", "early", "late")
}

func TestAFencedOrTimedOutTransactionCannotCommit(t *testing.T) {
	c := startCluster(t)
	zombie, slow := c.begin("shared", "zombie"), c.begin("slow", "slow", kgo.TransactionTimeout(time.Second))
	localtest.Must(t, c.begin("shared", "heir").EndTransaction(c.ctx, kgo.TryCommit))
	requireError(t, zombie.EndTransaction(c.ctx, kgo.TryCommit), kerr.ProducerFenced)
	admin := c.admin()
	c.eventually("the slow one is aborted", func() bool {
		return localtest.Get(admin.DescribeTransactions(c.ctx, "slow"))(t)["slow"].State == "CompleteAbort"
	})
	requireError(t, slow.EndTransaction(c.ctx, kgo.TryCommit), kerr.ProducerFenced)
	c.requireValues("out", "heir")
}

func TestATransactionThatIsTooLargeIsRefusedAndCanBeAborted(t *testing.T) {
	c := startCluster(t)
	producer, large := c.begin("large", "first"), strings.Repeat("x", 900_000)
	for range wire.MaxTxnBytes / len(large) {
		producer.Produce(c.ctx, kgo.StringRecord(large), func(_ *kgo.Record, err error) {
			if err != nil {
				t.Error(err)
			}
		})
	}
	localtest.Must(t, producer.Flush(c.ctx))
	requireError(t, producer.ProduceSync(c.ctx, kgo.StringRecord(large)).FirstErr(), kerr.InvalidRecord)
	localtest.Must(t, producer.EndTransaction(c.ctx, kgo.TryAbort))
	localtest.Must(t, producer.BeginTransaction())
	for range 9 {
		localtest.Must(t, producer.ProduceSync(c.ctx, kgo.StringRecord(large)).FirstErr())
	}
	localtest.Must(t, producer.EndTransaction(c.ctx, kgo.TryCommit))
	if count := len(c.entries("out")); count != 9 {
		t.Errorf("the log has %d records", count)
	}
}

func TestALargeTransactionIsPublishedWholeThoughItsLeaderIsKilled(t *testing.T) {
	const records, partitions = 600, 3
	c := startCluster(t)
	c.createTopic("large", partitions)
	producer := c.franz(kgo.TransactionalID("large"), kgo.DefaultProduceTopic("large"), kgo.RecordPartitioner(kgo.ManualPartitioner()),
		kgo.ProducerBatchCompression(kgo.NoCompression()), kgo.TransactionTimeout(time.Hour))
	localtest.Must(t, producer.BeginTransaction())
	for number := range records {
		record := &kgo.Record{Key: []byte(strconv.Itoa(number)), Value: make([]byte, 64<<10), Partition: int32(number % partitions)}
		localtest.Must(t, producer.ProduceSync(c.ctx, record).FirstErr())
	}
	leader, ended := c.leader(), make(chan error, 1)
	go func() { ended <- producer.EndTransaction(c.ctx, kgo.TryCommit) }()
	for localtest.Get(c.native.End(c.ctx, "large"))(t).Offsets[0] == 0 {
	}
	leader.Kill()
	localtest.Must(t, <-ended)
	for partition := range partitions {
		entries := c.partition("large", partition)
		for i, entry := range entries {
			if string(entry.Key) != strconv.Itoa(i*partitions+partition) {
				t.Fatalf("offset %d of partition %d has record %s", i, partition, entry.Key)
			}
		}
		if len(entries) != records/partitions {
			t.Errorf("partition %d has %d records", partition, len(entries))
		}
	}
}

// Flink commits a checkpoint's transaction from a new process, which has only the producer's ID and epoch.
func TestAnotherConnectionCommitsAfterEveryReplicaHasRestarted(t *testing.T) {
	c := startCluster(t)
	id, epoch, err := c.begin("flink", "checkpointed").ProducerID(c.ctx)
	localtest.Must(t, err)
	for range 12 { // So that a checkpoint has the transaction.
		localtest.Get(c.native.Append(c.ctx, client.Record{Stream: "filler", Value: make([]byte, 1_000_000)}))(t)
	}
	for _, node := range c.Nodes() {
		node.Kill()
	}
	for _, node := range c.Nodes() {
		localtest.Must(t, node.Start())
	}
	line := c.dial(c.leader())
	end := func(commit bool) error {
		request := &kmsg.EndTxnRequest{Version: 2, TransactionalID: "flink", ProducerID: id, ProducerEpoch: epoch, Commit: commit}
		return kerr.ErrorForCode(line.ask(request).(*kmsg.EndTxnResponse).ErrorCode)
	}
	requireError(t, end(true), kerr.ConcurrentTransactions) // It could be a late request for an earlier one.
	c.requireValues("out")
	localtest.Must(t, end(true))
	localtest.Must(t, end(true))
	requireError(t, end(false), kerr.InvalidTxnState)
	c.requireValues("out", "checkpointed")
}

func TestSaramaTransacts(t *testing.T) {
	c := startCluster(t)
	c.createTopic("out", 1)
	settings := sarama.NewConfig()
	settings.Producer.Idempotent, settings.Producer.RequiredAcks, settings.Producer.Return.Successes = true, sarama.WaitForAll, true
	settings.Producer.Transaction.ID, settings.Net.MaxOpenRequests = "sarama", 1
	producer := localtest.Get(sarama.NewSyncProducer(c.brokers, settings))(t)
	defer producer.Close()
	for _, value := range []string{"first", "last", "aborted"} {
		localtest.Must(t, producer.BeginTxn())
		_, _, err := producer.SendMessage(&sarama.ProducerMessage{Topic: "out", Value: sarama.StringEncoder(value)})
		localtest.Must(t, err)
		localtest.Must(t, producer.AddOffsetsToTxn(map[string][]*sarama.PartitionOffsetMetadata{"out": {{Offset: int64(len(value))}}}, "g"))
		if value == "aborted" {
			localtest.Must(t, producer.AbortTxn())
		} else {
			localtest.Must(t, producer.CommitTxn())
		}
	}
	c.requireValues("out", "first", "last")
	c.requireOffset("g", "out", int64(len("last")))
}

// Each transfer debits one partition and credits another. Half of the tellers have the protocol of Kafka 3.
func TestABanksTotalNeverChangesWhileLeadersAreKilled(t *testing.T) {
	const accounts, tellers, perRound = 5, 4, 100
	c := startCluster(t)
	c.createTopic("bank", accounts)
	var done atomic.Bool
	var commits atomic.Int64
	var outcomes sync.Map // From a transfer to whether it was committed, unless that is unknown.
	var working sync.WaitGroup
	for teller := range tellers {
		working.Go(func() {
			versions := []*kversion.Versions{kversion.Stable(), kversion.V3_5_0()}[teller%2]
			var producer *kgo.Client
			for number := 0; !done.Load() && c.ctx.Err() == nil; number++ {
				if producer == nil {
					producer = c.franz(kgo.TransactionalID(fmt.Sprint("teller-", teller)), kgo.MaxVersions(versions),
						kgo.DefaultProduceTopic("bank"), kgo.RecordPartitioner(kgo.ManualPartitioner()))
				}
				name, commit := fmt.Sprint(teller, "-", number), number%4 != 0
				leg := func(amount int) *kgo.Record {
					return &kgo.Record{Key: []byte(name), Value: []byte(strconv.Itoa(amount)), Partition: rand.Int32N(accounts)}
				}
				if producer.BeginTransaction() != nil || producer.ProduceSync(c.ctx, leg(-number), leg(number)).FirstErr() != nil {
					outcomes.Store(name, false)
					producer = nil
				} else if producer.EndTransaction(c.ctx, kgo.TransactionEndTry(commit)) != nil {
					producer = nil
				} else if outcomes.Store(name, commit); commit {
					commits.Add(1)
				}
			}
		})
	}
	for round := range 4 {
		before := commits.Load()
		if c.eventually("transfers are committed", func() bool { return commits.Load() > before+perRound }); round < 3 {
			leader := c.leader()
			leader.Kill()
			localtest.Must(t, leader.Start())
		}
	}
	done.Store(true)
	working.Wait()

	saved := map[string]bool{}
	for legs := range slices.Chunk(c.entriesOf(client.Query{Topics: []string{"bank"}}), 2) {
		name, total := string(legs[0].Key), 0
		for _, leg := range legs {
			total += localtest.Get(strconv.Atoi(string(leg.Value)))(t)
		}
		if len(legs) != 2 || string(legs[1].Key) != name || total != 0 || saved[name] {
			t.Fatalf("the transfer %s is torn or repeated at index %d", name, legs[0].Index)
		}
		saved[name] = true
	}
	for name, committed := range outcomes.Range {
		if saved[name.(string)] != committed {
			t.Errorf("transfer %s was told committed=%v", name, committed)
		}
	}
}

func TestANamelessProducersOffsetsForTwoMembersOutlastARebalanceThatMovesNeither(t *testing.T) {
	c := startCluster(t)
	request := &kmsg.TxnOffsetCommitRequest{TransactionalID: "writer", Group: "g", Generation: -1}
	join := func(topic string) {
		c.createTopic(topic, 1)
		localtest.Get(c.native.Append(c.ctx, client.Record{Stream: topic}))(t)
		c.poll(c.franz(kgo.ConsumerGroup("g"), kgo.ConsumeTopics(topic), kgo.DisableAutoCommit(), kgo.HeartbeatInterval(200*time.Millisecond)), 1)
	}
	for _, topic := range []string{"first", "second"} {
		join(topic)
		request.Topics = append(request.Topics, kmsg.TxnOffsetCommitRequestTopic{Topic: topic, Partitions: []kmsg.TxnOffsetCommitRequestTopicPartition{{Offset: 1}}})
	}
	producer := c.begin("writer", "result")
	var err error
	request.ProducerID, request.ProducerEpoch, err = producer.ProducerID(c.ctx)
	localtest.Must(t, err)
	localtest.Get(request.RequestWith(c.ctx, producer))(t)
	join("third")
	localtest.Must(t, producer.EndTransaction(c.ctx, kgo.TryCommit))
	c.requireOffset("g", "second", 1)
}
