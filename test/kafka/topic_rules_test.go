package kafka

import (
	"bytes"
	"crypto/rand"
	"net/http"
	"os/exec"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/client"
	"tideline/internal/core/base/compression"
	"tideline/internal/core/wire"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

// firstRecords reads a topic's with franz-go.
func (c *cluster) firstRecords(topic string, count int) (records []*kgo.Record) {
	for consumer := c.franz(kgo.ConsumeTopics(topic)); len(records) < count; {
		fetches := consumer.PollFetches(c.ctx)
		localtest.Must(c.t, fetches.Err())
		records = append(records, fetches.Records()...)
	}
	return records
}

func TestTheLeaderDatesRecordsOrLimitsTheirDates(t *testing.T) {
	c := startCluster(t)
	localtest.Get(c.createWith("stamped", -1, "message.timestamp.type=LogAppendTime", "compression.type=lz4"))(t)
	localtest.Get(c.createWith("limited", -1, "message.timestamp.before.max.ms=3600000", "message.timestamp.after.max.ms=3600000"))(t)
	began, old, producer := time.Now().Truncate(time.Millisecond), time.UnixMilli(1000), c.franz()
	dated := func(topic string, date time.Time) *kgo.Record {
		return &kgo.Record{Topic: topic, Value: make([]byte, 1000), Timestamp: date}
	}
	localtest.Must(t, producer.ProduceSync(c.ctx, dated("stamped", old), dated("stamped", began.Add(48*time.Hour))).FirstErr())
	localtest.Get(c.native.Append(c.ctx, client.Record{Stream: "plain", Time: old}, client.Record{Stream: "stamped", Time: old}))(t)
	transactor := c.franz(kgo.TransactionalID("t"))
	localtest.Must(t, transactor.BeginTransaction())
	localtest.Must(t, transactor.ProduceSync(c.ctx, dated("stamped", old)).FirstErr())
	localtest.Must(t, transactor.EndTransaction(c.ctx, kgo.TryCommit))
	entries := c.entries("stamped")
	for i, record := range c.firstRecords("stamped", 4) {
		const logAppendTime = 1
		if date := record.Timestamp; date.Before(began) || date.After(time.Now()) || !entries[i].Time.Equal(date) || record.Attrs.TimestampType() != logAppendTime {
			t.Errorf("record %d is dated %v, by Go %v, with type %d", i, date, entries[i].Time, record.Attrs.TimestampType())
		}
	}
	if date := c.entries("plain")[0].Time; !date.Equal(old) {
		t.Errorf("another stream's entry is dated %v", date)
	}
	localtest.Get(c.native.Trim(c.ctx, "stamped", 1))(t)
	if record := c.firstRecords("stamped", 1)[0]; !record.Timestamp.Equal(entries[1].Time) || record.Attrs.TimestampType() != 1 {
		t.Errorf("the rest of a batch is %+v", record)
	}

	for _, date := range []time.Time{old, began.Add(2 * time.Hour)} {
		requireError(t, c.franz().ProduceSync(c.ctx, dated("limited", date)).FirstErr(), kerr.InvalidTimestamp)
		_, err := c.native.Append(c.ctx, client.Record{Stream: "limited"}, client.Record{Stream: "limited", Time: date})
		requireError(t, err, client.ErrInvalid)
	}
	localtest.Must(t, producer.ProduceSync(c.ctx, dated("limited", began)).FirstErr())
}

func TestDefaultsHoldForTopicsThatHaveNoSettingOfTheirOwn(t *testing.T) {
	c := startCluster(t)
	c.createTopic("inherits", 1)
	localtest.Get(c.createWith("own", -1, "retention.ms=-1"))(t)
	localtest.Get(c.createWith("compacted", -1, "cleanup.policy=compact"))(t)
	alter := func(name string) error {
		return localtest.Get(c.admin().AlterBrokerConfigs(c.ctx, []kadm.AlterConfig{{Name: name, Value: new("1")}}))(t)[0].Err
	}
	kept := []string{"own", "compacted", "implied", "configured", "grown", "back"}
	c.createTopic("back", 1)
	localtest.Get(c.admin().DeleteTopic(c.ctx, "back"))(t)
	for _, stream := range append(kept, "inherits") {
		localtest.Get(c.native.Append(c.ctx, client.Record{Stream: stream, Key: []byte("k")}))(t)
	}
	requireError(t, alter("num.io.threads"), kerr.InvalidConfig)
	localtest.Must(t, alter("log.retention.ms"))
	for _, stream := range []string{"configured", "back"} {
		localtest.Must(t, c.native.Configure(c.ctx, stream, map[string]string{"max.message.bytes": "8388608"}))
	}
	localtest.Must(t, localtest.Get(c.admin().UpdatePartitions(c.ctx, 2, "grown"))(t).Error())
	localtest.Must(t, c.Stop())
	localtest.Must(t, c.Start())
	c.leader()
	c.eventually("the record expires", func() bool { return len(c.entries("inherits")) == 0 })
	for _, stream := range kept {
		if len(c.partition(stream, 0)) != 1 {
			t.Errorf("%s has lost its record", stream)
		}
	}
	expectSource := func(topic string, want kmsg.ConfigSource) {
		t.Helper()
		for _, setting := range localtest.Get(c.admin().DescribeTopicConfigs(c.ctx, topic))(t)[0].Configs {
			if setting.Key == "retention.ms" && setting.Source != want {
				t.Errorf("%s has %s from %v", topic, setting.MaybeValue(), setting.Source)
			}
		}
	}
	expectSource("inherits", kmsg.ConfigSourceDynamicDefaultBrokerConfig)
	expectSource("own", kmsg.ConfigSourceDynamicTopicConfig)
	for _, stream := range kept[2:] {
		expectSource(stream, kmsg.ConfigSourceDefaultConfig)
	}
	if set := localtest.Get(c.admin().DescribeBrokerConfigs(c.ctx))(t)[0].Configs; len(set) != 1 || set[0].Key != "log.retention.ms" {
		t.Errorf("the defaults are %+v", set)
	}
	localtest.Must(t, c.native.Configure(c.ctx, "_all", map[string]string{"retention.ms": ""}))
	expectSource("inherits", kmsg.ConfigSourceDefaultConfig)
}

func TestATopicMayAllowRecordsAsLargeAsAnAppend(t *testing.T) {
	c := startCluster(t)
	localtest.Get(c.createWith("large", -1, "max.message.bytes=10485760"))(t)
	c.createTopic("usual", 1)
	value := make([]byte, client.MaxAppendBytes+1)
	_, _ = rand.Read(value)
	largest := value[1:]
	produce := func(topic string, value []byte) error {
		producer := c.franz(kgo.ProducerBatchMaxBytes(12<<20), kgo.ProducerBatchCompression(kgo.ZstdCompression()))
		return producer.ProduceSync(c.ctx, &kgo.Record{Topic: topic, Value: value}).FirstErr()
	}
	requireError(t, produce("usual", value[:2<<20]), kerr.MessageTooLarge)
	requireError(t, produce("large", value), kerr.MessageTooLarge)
	requireError(t, produce("usual", make([]byte, client.MaxAppendBytes+1)), kerr.MessageTooLarge)
	localtest.Must(t, produce("usual", make([]byte, client.MaxAppendBytes)))
	_, err := c.native.Append(c.ctx, client.Record{Stream: "large", Value: value[:2<<20]}, client.Record{Stream: "a/b", Value: value[:2<<20]})
	requireError(t, err, client.ErrTooLarge)

	localtest.Must(t, produce("large", largest))
	localtest.Get(c.native.Append(c.ctx, client.Record{Stream: "large", Value: largest}))(t)
	response := localtest.Get(http.Post("http://"+c.follower().Config.HTTP+"/v1/append/large", "application/octet-stream", bytes.NewReader(largest)))(t)
	if response.Body.Close(); response.StatusCode != http.StatusOK {
		t.Fatalf("HTTP answered %s", response.Status)
	}
	command := exec.Command(localtest.Binary(t), "append", "--stream", "large", "--raw", "--addr", c.Addrs()[0])
	command.Stdin = bytes.NewReader(largest)
	localtest.Get(command.Output())(t)
	entries := c.entries("large")
	for i, record := range c.firstRecords("large", 4) {
		if !bytes.Equal(record.Value, largest) || !bytes.Equal(entries[i].Value, largest) {
			t.Errorf("record %d has changed", i)
		}
	}
}

func TestARetryOfAStampedBatchIsKnown(t *testing.T) {
	c := startCluster(t)
	localtest.Get(c.createWith("t", -1, "message.timestamp.type=LogAppendTime"))(t)
	batch, began := c.numbered(), time.Now().UnixMilli()
	produce := func(node *local.Node) (answer kmsg.ProduceResponseTopicPartition) {
		c.eventually("the batch is saved", func() bool {
			request := produceOf("t", batch(0))
			request.Version = 8 // Only a client that sends this is known to keep its records' times.
			answer = c.dial(node).ask(request).(*kmsg.ProduceResponse).Topics[0].Partitions[0]
			return answer.ErrorCode == 0
		})
		return answer
	}
	first, again := produce(c.follower()), produce(c.leader())
	if entries := c.entries("t"); len(entries) != 1 || again.BaseOffset != 0 || entries[0].Time.UnixMilli() < began {
		t.Errorf("the topic has %+v, and the retry got %+v", entries, again)
	} else if first.ErrorMessage == nil && first.LogAppendTime != entries[0].Time.UnixMilli() {
		t.Errorf("the producer was told %d of %+v", first.LogAppendTime, entries[0])
	}
}

func TestARelayTakesALargeCompressedBatchThatAReplicaWould(t *testing.T) {
	c := startClusterWith(t, local.Options{Replicas: 3, Relays: 1})
	localtest.Get(c.createWith("t", -1, "max.message.bytes=3000000"))(t)
	value := make([]byte, 6<<20)
	_, _ = rand.Read(value[:2<<20])
	for _, node := range []*local.Node{c.Node(1), c.Everyone()[3]} {
		batch := wire.NewBatch(wire.Record{Value: value}).CompressedWith(compression.Gzip, compression.AppendGzip)
		c.eventually("the batch is saved", func() bool {
			err := kerr.ErrorForCode(c.dial(node).ask(produceOf("t", batch)).(*kmsg.ProduceResponse).Topics[0].Partitions[0].ErrorCode)
			if err != nil && !kerr.IsRetriable(err) {
				t.Fatalf("%v answered %v", node, err)
			}
			return err == nil
		})
	}
	for i, record := range c.firstRecords("t", 2) {
		if !bytes.Equal(record.Value, value) {
			t.Errorf("record %d has changed", i)
		}
	}
}
