package kafka

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/check/knownbug"
	"tideline/internal/core/wire"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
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

func TestAFollowerServesAProducerThatNeverReachesTheLeader(t *testing.T) {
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

func TestEveryReplicaAndRelayTakesAProduce(t *testing.T) {
	c := startCluster(t)
	c.createTopic("t", 1)
	relay := localtest.Get(c.AddRelay())(t)
	localtest.Must(t, relay.Start())
	batch := c.numbered()
	for sequence, node := range append(c.Nodes(), relay) {
		var answer kmsg.ProduceResponseTopicPartition
		c.eventually("the batch is saved through "+node.String(), func() bool {
			l := c.dial(node)
			defer l.Close()
			answer = l.produce(batch(uint32(sequence)))
			return answer.ErrorCode == 0
		})
		if answer.BaseOffset != int64(sequence) {
			t.Errorf("%v saved batch %d at offset %d", node, sequence, answer.BaseOffset)
		}
	}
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

func TestARetryWithOtherContentsIsRefused(t *testing.T) {
	c := startCluster(t)
	c.createTopic("t", 1)
	original := c.numbered()(0)
	c.saves(original)
	mark, _ := original.Producer()
	other := wire.NewBatch(wire.Record{Value: []byte("other")})
	other.Mark(mark)
	c.eventually("the retry is called a repeat", func() bool {
		answer := c.dial(c.leader()).produce(original)
		return answer.ErrorCode == 0 && answer.ErrorMessage != nil && strings.HasPrefix(*answer.ErrorMessage, "repeat")
	})
	c.eventually("the other batch is refused", func() bool {
		code := c.dial(c.leader()).produce(other).ErrorCode
		if code == 0 {
			t.Fatal("a batch that is not in the log was called saved")
		}
		return code == kerr.InvalidRecord.Code
	})
}

func TestAProducerStartsWhileEveryCommitOutlastsItsTimeout(t *testing.T) {
	c := startCluster(t)
	c.createTopic("t", 1)
	for _, node := range c.Nodes() {
		localtest.Must(t, node.SlowDisk(700*time.Millisecond))
	}
	options := append(franzSettings(nil), kgo.SeedBrokers(c.brokers...)) // It waits 500 ms for an answer.
	producer := localtest.Get(kgo.NewClient(options...))(t)
	defer producer.Close()
	localtest.Must(t, producer.ProduceSync(c.ctx, &kgo.Record{Topic: "t"}).FirstErr())
	if entries := c.entries("t"); len(entries) != 1 {
		t.Fatalf("the log has %d records", len(entries))
	}
}

// With no majority no commit can succeed, so the IDs can only be spare ones.
func TestProducersGetDistinctIDsWithoutWaitingForACommit(t *testing.T) {
	c := startCluster(t)
	survivor := c.follower()
	l, request := c.dial(survivor), new(kmsg.InitProducerIDRequest)
	askID := func() *kmsg.InitProducerIDResponse { return l.ask(request).(*kmsg.InitProducerIDResponse) }
	given := make(map[int64]bool)
	c.eventually("the log has issued a few spare IDs", func() bool {
		const spares = 6
		answer := askID()
		if answer.ErrorCode != 0 {
			return false
		}
		given[answer.ProducerID] = true
		return answer.ProducerID >= int64(len(given)+spares)
	})
	for _, node := range c.Nodes() {
		if node != survivor {
			node.Kill()
		}
	}
	for range 2 {
		answer := askID()
		if answer.ErrorCode != 0 || given[answer.ProducerID] {
			t.Fatalf("after the IDs %v a producer got %+v", given, answer)
		}
		given[answer.ProducerID] = true
	}
}

func TestAProducerThatPurgesATopicLosesNothing(t *testing.T) {
	c := startCluster(t)
	c.createTopic("t", 1)
	producer := c.franz(kgo.MetadataMinAge(10 * time.Millisecond))
	var sent []string
	for _, run := range []string{"old", "new"} {
		for i := range 8 {
			sent = append(sent, fmt.Sprint(run, i))
			localtest.Must(t, producer.ProduceSync(c.ctx, &kgo.Record{Topic: "t", Value: []byte(sent[len(sent)-1])}).FirstErr())
		}
		producer.PurgeTopicsFromClient("t")
	}
	var saved []string
	for _, entry := range c.entries("t") {
		saved = append(saved, string(entry.Value))
	}
	if !slices.Equal(saved, sent) {
		t.Errorf("%v were acknowledged, and the log has %v", sent, saved)
	}
}

// purging sends each letter as a record, and purges the topic between the runs. It returns the acknowledged and the saved.
func (c *cluster) purging(topic string, spacing time.Duration, runs ...string) (acknowledged, saved string) {
	c.createTopic(topic, 1)
	producer, date := c.franz(kgo.MetadataMinAge(10*time.Millisecond)), time.Now()
	for _, run := range runs {
		for _, letter := range []byte(run) {
			date = date.Add(spacing)
			if producer.ProduceSync(c.ctx, &kgo.Record{Topic: topic, Value: []byte{letter}, Timestamp: date}).FirstErr() == nil {
				acknowledged += string(letter)
			}
		}
		producer.PurgeTopicsFromClient(topic)
	}
	for _, entry := range c.entries(topic) {
		saved += string(entry.Value)
	}
	return acknowledged, saved
}

// The log still remembers the batches that the new ones share their numbers with, and may share their contents with.
func TestAProducerThatPurgesEarlyLosesNothingInSilence(t *testing.T) {
	c := startCluster(t)
	for before, after := range map[string]string{"abc": "defghij", "aaa": "aaaaaaa", "a": "aaa"} {
		acknowledged, saved := c.purging(before, time.Millisecond, before, after)
		if saved != acknowledged || len(saved) < len(before+after)-1 {
			t.Errorf("of %q and %q, %q was acknowledged and the log has %q", before, after, acknowledged, saved)
		}
	}
}

// Its second batch shows that it had the answer to its first, whichever node it goes to after the purge.
func TestExactCopiesOfSeveralBatchesAreNotTakenForRetries(t *testing.T) {
	if acknowledged, saved := startCluster(t).purging("t", 0, "aa", "aaaaaaaa"); saved != acknowledged || len(saved) < 3 {
		t.Errorf("%q was acknowledged and the log has %q", acknowledged, saved)
	}
}

// With the same times too, the first batch after the purge is byte for byte a retry. It is noticed only if the client
// happens to be referred to the same node again, and so uses the same connection.
func TestAPurgedProducersExactCopyIsNotTakenForARetry(t *testing.T) {
	bug := knownbug.Sometimes(t, "L1")
	if acknowledged, saved := startCluster(t).purging("t", 0, "a", "a"); saved != acknowledged {
		bug.Errorf("%q was acknowledged and the log has %q", acknowledged, saved)
		if saved != "a" && saved != "aa" {
			t.Errorf("only the copy may be missing, and the log has %q", saved)
		}
	}
}

// After the restart the batches must come from the disk.
func TestEveryReplicaAndRelayTellsARedatedRecordFromANewOne(t *testing.T) {
	c := startCluster(t)
	c.createTopic("t", 1)
	relay := localtest.Get(c.AddRelay())(t)
	localtest.Must(t, relay.Start())
	id := localtest.Get(kmsg.NewPtrInitProducerIDRequest().RequestWith(c.ctx, c.franz()))(t).ProducerID
	date := time.Now().UnixMilli()
	opening := func(epoch int, values ...string) wire.Batch {
		var records []wire.Record
		for _, value := range values {
			records = append(records, wire.Record{Value: []byte(value), Time: date + int64(epoch)})
		}
		batch := wire.NewBatch(records...)
		batch.Mark(wire.Producer{ID: uint64(id), Epoch: uint16(epoch)})
		return batch
	}
	verdict := func(node *local.Node, batch wire.Batch) (err error) {
		c.eventually(node.String()+" decides", func() bool {
			l := c.dial(node)
			defer l.Close()
			err = kerr.ErrorForCode(l.produce(batch).ErrorCode)
			return !kerr.IsRetriable(err)
		})
		return err
	}
	c.saves(opening(0, "first 0", "second 0"))
	localtest.Must(t, c.Node(1).Restart())
	for epoch, node := range append(c.Nodes(), relay) {
		if err := verdict(node, opening(epoch+1, fmt.Sprint("second ", epoch), "new")); err != kerr.UnknownServerError {
			t.Fatalf("%v answered a retry with %v", node, err)
		}
		if err := verdict(node, opening(epoch+1, fmt.Sprint("first ", epoch+1), fmt.Sprint("second ", epoch+1))); err != nil {
			t.Fatalf("%v answered new records with %v", node, err)
		}
	}
}
