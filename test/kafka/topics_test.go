package kafka

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/client"
	"tideline/internal/core/kafka/broker"
	"tideline/internal/core/wire"
	"tideline/internal/server/config"
	"tideline/internal/tools/local/localtest"
)

func requireError(t *testing.T, got, want error) {
	t.Helper()
	if !errors.Is(got, want) {
		t.Fatalf("got %v, and want %v", got, want)
	}
}

// content is what every door must agree on.
func content(record *kgo.Record) string {
	return fmt.Sprintf("%#v %#v %#v %d", record.Key, record.Value, record.Headers, record.Timestamp.UnixMilli())
}

func TestWhatOneDoorWritesTheOthersRead(t *testing.T) {
	c := startCluster(t)
	var sent []*kgo.Record
	for _, codec := range []kgo.CompressionCodec{
		kgo.NoCompression(), kgo.GzipCompression(), kgo.SnappyCompression(), kgo.Lz4Compression(), kgo.ZstdCompression(),
	} {
		records := []*kgo.Record{
			{
				Key:     []byte("key"),
				Value:   bytes.Repeat([]byte("value"), 200),
				Headers: []kgo.RecordHeader{{Key: "null"}, {Key: "h", Value: []byte("v")}},
			},
			{Key: []byte("null value")},
			{Key: []byte{}, Value: []byte{}},
		}
		localtest.Must(
			t,
			c.franz(
				kgo.DefaultProduceTopic("mixed"),
				kgo.ProducerBatchCompression(codec),
			).ProduceSync(
				c.ctx,
				records...).FirstErr(),
		)
		sent = append(sent, records...)
	}
	native := client.Record{
		Stream:  "native",
		Key:     []byte("k"),
		Time:    time.UnixMilli(7),
		Headers: []client.Header{{Name: "h", Value: []byte("v")}},
	}
	localtest.Get(c.native.Append(c.ctx, native))(t)
	sent = append(
		sent,
		&kgo.Record{
			Topic:     "native",
			Key:       native.Key,
			Timestamp: native.Time,
			Headers:   []kgo.RecordHeader{{Key: "h", Value: []byte("v")}},
		},
	)

	entries := append(c.entries("mixed"), c.entries("native")...)
	fetched := append(
		c.poll(c.franz(kgo.ConsumeTopics("mixed")), len(sent)-1),
		c.poll(c.franz(kgo.ConsumeTopics("native")), 1)...)
	whole := c.poll(c.franz(kgo.ConsumeTopics(wire.WholeLogTopic)), len(sent))
	var codecs []uint8
	for i, record := range sent {
		entry := entries[i]
		read := &kgo.Record{Key: entry.Key, Value: entry.Value, Timestamp: entry.Time}
		for _, header := range entry.Headers {
			read.Headers = append(read.Headers, kgo.RecordHeader{Key: header.Name, Value: header.Value})
		}
		if len(fetched[i].Headers) == 0 {
			fetched[i].Headers = nil
		}
		if content(read) != content(record) || content(fetched[i]) != content(record) ||
			fetched[i].Offset != int64(entry.Offset) {
			t.Errorf("sent %s\nread %s\nfetched %s", content(record), content(read), content(fetched[i]))
		}
		record.Headers = append(record.Headers, kgo.RecordHeader{Key: broker.StreamHeader, Value: []byte(record.Topic)})
		if content(whole[i]) != content(record) || whole[i].Offset != int64(entry.Index) {
			t.Errorf(
				"the whole log has %s at %d, not %s at %d",
				content(whole[i]),
				whole[i].Offset,
				content(record),
				entry.Index,
			)
		}
		codecs = append(codecs, fetched[i].Attrs.CompressionType())
	}
	if slices.Sort(codecs); len(slices.Compact(codecs)) != 5 {
		t.Errorf("batches should be stored as they were sent, but these codecs came back: %v", codecs)
	}
	requireError(t, c.franz().ProduceSync(c.ctx, &kgo.Record{Topic: wire.WholeLogTopic}).FirstErr(), kerr.InvalidTopicException)
}

func TestADeletedTopicIsEmptyAndItsOffsetsGoOn(t *testing.T) {
	c := startCluster(t, func(settings *config.Config) { settings.CreateTopics = false })
	admin := c.admin()
	produce := func(value string) (int64, error) {
		producer := c.franz(kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.UnknownTopicRetries(0))
		record, err := producer.ProduceSync(c.ctx, &kgo.Record{Topic: "orders", Partition: 1, Value: []byte(value)}).First()
		return record.Offset, err
	}
	_, err := produce("too soon")
	requireError(t, err, kerr.UnknownTopicOrPartition)
	_, err = admin.CreateTopic(c.ctx, 2, -1, map[string]*string{"message.timestamp.type": new("BrokerTime")}, "orders")
	requireError(t, err, kerr.InvalidConfig)
	c.createTopic("orders", 2)
	_, err = admin.CreateTopic(c.ctx, 2, -1, nil, "orders")
	requireError(t, err, kerr.TopicAlreadyExists)
	localtest.Get(produce("old"))(t)
	localtest.Get(admin.DeleteTopic(c.ctx, "orders"))(t)

	localtest.Must(t, c.Stop())
	localtest.Must(t, c.Start())
	c.leader()
	if names := localtest.Get(c.admin().ListTopicsWithInternal(c.ctx))(t).Names(); len(names) != 0 {
		t.Fatalf("the topics are %v", names)
	}
	c.createTopic("orders", 2)
	if offset := localtest.Get(produce("new"))(t); offset != 1 {
		t.Fatalf("the new record has offset %d", offset)
	}
	if first := c.poll(c.franz(kgo.ConsumeTopics("orders")), 1)[0]; string(first.Value) != "new" {
		t.Fatalf("the topic begins with %q", first.Value)
	}
	if entries := c.entries("orders#1"); len(entries) != 1 || entries[0].Offset != 1 {
		t.Fatalf("the stream has %d entries", len(entries))
	}
}

func TestOffsetsAreFoundByTime(t *testing.T) {
	c := startCluster(t)
	producer := c.franz(kgo.DefaultProduceTopic("timed"))
	for _, times := range [][]int64{{10, 20, 30}, {25, 50}} {
		var records []*kgo.Record
		for _, millis := range times {
			records = append(records, &kgo.Record{Timestamp: time.UnixMilli(millis)})
		}
		localtest.Must(t, producer.ProduceSync(c.ctx, records...).FirstErr())
	}
	for _, topic := range []string{"timed", wire.WholeLogTopic} {
		for millis, want := range map[int64]int64{0: 0, 20: 1, 21: 2, 31: 4, 51: 5} {
			if got, _ := localtest.Get(kadm.NewClient(producer).ListOffsetsAfterMilli(c.ctx, millis, topic))(t).Lookup(topic, 0); got.Offset != want {
				t.Errorf("in %s time %d is at offset %d, not %d", topic, millis, got.Offset, want)
			}
		}
	}
}

func fetchFrom(topic string, offset int64) *kmsg.FetchRequest {
	return &kmsg.FetchRequest{
		Version:       11,
		Rack:          "any",
		MaxWaitMillis: 100,
		MinBytes:      1,
		MaxBytes:      1 << 20,
		Topics: []kmsg.FetchRequestTopic{{
			Topic: topic, Partitions: []kmsg.FetchRequestTopicPartition{{FetchOffset: offset, PartitionMaxBytes: 1 << 20}},
		}},
	}
}

func (l line) fetch(topic string, offset int64) kmsg.FetchResponseTopicPartition {
	return l.ask(fetchFrom(topic, offset)).(*kmsg.FetchResponse).Topics[0].Partitions[0]
}

// fetchFromLeaderUntil repeats a fetch on one connection. After an election it calls forget, and goes on at the new leader.
func (c *cluster) fetchFromLeaderUntil(what string, forget func(), enough func(kmsg.FetchResponseTopicPartition) bool) {
	c.inOneReign(func(reign localtest.Reign) (err error) {
		forget()
		toLeader := c.dial(reign.Leader)
		c.eventually(what, func() bool {
			response, answered := toLeader.ask(fetchFrom("s", 0)).(*kmsg.FetchResponse)
			if !answered || reign.IsOver() {
				err = fmt.Errorf("the leader hung up or was replaced before %s", what)
				return true
			}
			return enough(response.Topics[0].Partitions[0])
		})
		return err
	})
}

func TestTheLeaderSteersFetchesToFollowers(t *testing.T) {
	c := startCluster(t)
	localtest.Get(c.native.Append(c.ctx, client.Record{Stream: "s"}))(t)
	steered, served := map[int32]bool{}, 0
	forget := func() { steered, served = map[int32]bool{}, 0 }
	c.fetchFromLeaderUntil("every follower is named", forget, func(part kmsg.FetchResponseTopicPartition) bool {
		if len(part.RecordBatches) > 0 {
			served++
		} else if part.PreferredReadReplica > 0 {
			steered[part.PreferredReadReplica] = true
		}
		return len(steered) == 4
	})
	if served == 0 {
		t.Error("a client that ignores redirections was never served")
	}
	for id := range steered {
		follower := c.dial(c.Node(wire.NodeID(id)))
		c.eventually("the follower serves", func() bool { return len(follower.fetch("s", 0).RecordBatches) > 0 })
		if part := follower.fetch("s", 2); part.ErrorCode != kerr.OffsetOutOfRange.Code {
			t.Errorf("a fetch beyond the true end gave %+v", part)
		}
	}
}

// TestALaggingReplicaNeverSaysOutOfRange has a frozen follower wake to a fetch of an offset that it has not heard of.
func TestALaggingReplicaNeverSaysOutOfRange(t *testing.T) {
	c := startCluster(t)
	localtest.Get(c.native.Append(c.ctx, client.Record{Stream: "s"}))(t)
	for round := int64(1); round <= 5; round++ {
		follower := c.follower()
		consumer := c.dial(follower)
		consumer.fetch("s", 0)
		localtest.Must(t, follower.Pause())
		var last client.Receipt
		for range 20 {
			last = localtest.Get(c.native.Append(c.ctx, client.Record{Stream: "s", Value: make([]byte, 100_000)}))(t)
		}
		request := fetchFrom("s", int64(last.Offset))
		// After 0.7 s the watchdog resets a frozen replica's connections. That is a hang-up, here as when receiving.
		_, err := consumer.Write(encode(request))
		localtest.Must(t, follower.Resume())
		if errors.Is(err, syscall.ECONNRESET) {
			continue
		}
		localtest.Must(t, err)
		if response, ok := consumer.receive(request).(*kmsg.FetchResponse); ok {
			if code := response.Topics[0].Partitions[0].ErrorCode; code != 0 && code != kerr.NotLeaderForPartition.Code {
				t.Fatal(kerr.ErrorForCode(code))
			}
		}
	}
}

func TestKafkasOwnTopicsAreNotCreatedEmpty(t *testing.T) {
	c := startCluster(t)
	for _, name := range []string{"__consumer_offsets", "__transaction_state"} {
		request := &kmsg.MetadataRequest{Topics: []kmsg.MetadataRequestTopic{{Topic: &name}}, AllowAutoTopicCreation: true}
		response := localtest.Get(request.RequestWith(c.ctx, c.franz()))(t)
		requireError(t, kerr.ErrorForCode(response.Topics[0].ErrorCode), kerr.UnknownTopicOrPartition)
		if _, err := c.admin().CreateTopic(c.ctx, 50, -1, nil, name); err == nil {
			t.Errorf("%s was created", name)
		}
	}
}

func TestWhatIsLeftOutIsNotAdvertised(t *testing.T) {
	c := startCluster(t)
	var advertised []kmsg.Key
	for _, api := range c.dial(c.leader()).ask(new(kmsg.ApiVersionsRequest)).(*kmsg.ApiVersionsResponse).ApiKeys {
		if key := kmsg.Key(api.ApiKey); key == kmsg.ShareFetch || key == kmsg.ShareGroupHeartbeat || key == kmsg.StreamsGroupHeartbeat || key == kmsg.Produce {
			advertised = append(advertised, key)
		}
	}
	if !reflect.DeepEqual(advertised, []kmsg.Key{kmsg.Produce}) {
		t.Errorf("advertised: %v", advertised)
	}
}

func TestFetchesAreSteeredToRelays(t *testing.T) {
	c := startCluster(t)
	localtest.Get(c.native.Append(c.ctx, client.Record{Stream: "s"}))(t)
	for range 4 {
		localtest.Must(t, localtest.Get(c.AddRelay())(t).Start())
	}
	// Once all four are fit, the followers are spared.
	var latest []int32
	forget := func() { latest = nil }
	c.fetchFromLeaderUntil("four redirections in a row name the four relays", forget, func(part kmsg.FetchResponseTopicPartition) bool {
		if to := part.PreferredReadReplica; to > 0 {
			latest = append(latest[max(0, len(latest)-3):], to)
		}
		return slices.Equal(slices.Sorted(slices.Values(latest)), []int32{1001, 1002, 1003, 1004})
	})
	// A real client that knows only a relay can do everything.
	kafka := c.franz(kgo.SeedBrokers(c.Relays()[0].Config.Kafka), kgo.ConsumeTopics("new"))
	localtest.Must(t, kafka.ProduceSync(c.ctx, &kgo.Record{Topic: "new", Value: []byte("v")}).FirstErr())
	if records := kafka.PollFetches(c.ctx).Records(); len(records) != 1 || string(records[0].Value) != "v" {
		t.Errorf("the consumer got %v", records)
	}
}
