package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl/scram"

	"tideline/internal/assert"
	"tideline/internal/audit"
	"tideline/internal/transport/socket"
	"tideline/internal/wire"
)

// kafka is any server of the Kafka protocol, seen through franz-go. Each stream is a topic with one partition. There
// are no indexes, so every one that it reports is 0, and reads are by offset.
type kafka struct {
	System      // The native view of the run's own replicas, or strangers.
	credentials socket.Credentials
	brokers     []string
	topics      []string
}

// strangers is a cluster of which nothing is known but its Kafka addresses.
type strangers struct{ System }

func (strangers) Replicas() []wire.NodeID { return nil }

func (k *kafka) newClient(options ...kgo.Opt) (*kgo.Client, error) {
	if k.credentials.TLS != nil {
		options = append(options, kgo.DialTLSConfig(k.credentials.TLS))
	}
	if k.credentials.User != "" {
		options = append(
			options,
			kgo.SASL(scram.Auth{User: k.credentials.User, Pass: k.credentials.Password}.AsSha256Mechanism()),
		)
	}
	return kgo.NewClient(append(options, kgo.SeedBrokers(k.brokers...))...)
}

func (k *kafka) Connect(readAheadBytes int) Client {
	options := []kgo.Opt{
		kgo.DisableClientMetrics(),
		// Producers bound their own unanswered bytes, and the values do not compress.
		kgo.MaxBufferedRecords(1 << 30), kgo.ProducerBatchCompression(kgo.NoCompression()), kgo.ProducerLinger(0),
		kgo.ProducerBatchMaxBytes(
			wire.MaxAppendBytes,
		), kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.UnknownTopicRetries(-1),
		// As docs/kafka.md advises, but for timeouts that a client can meet when it is one of thousands.
		kgo.DialTimeout(
			2 * time.Second,
		), kgo.ProduceRequestTimeout(100 * time.Millisecond), kgo.RequestTimeoutOverhead(3 * time.Second),
		kgo.MetadataMinAge(
			100 * time.Millisecond,
		), kgo.RetryBackoffFn(func(int) time.Duration { return 100 * time.Millisecond }),
		// A client opens four connections on its way to the one that it keeps using, and there may be 5,000 clients.
		kgo.FetchMaxWait(time.Second), kgo.ConnIdleTimeout(2 * time.Second),
	}
	if readAheadBytes > 0 {
		options = append(options, kgo.FetchMaxBytes(int32(readAheadBytes)))
	}
	client, err := k.newClient(options...)
	assert.That(err == nil, "the client's options are valid, and the addresses have been dialled")
	return &kafkaClient{client: client, topics: k.topics}
}

// createTopics asks for five copies of which three must have each record, or as near to that as there are brokers.
func (k *kafka) createTopics(ctx context.Context, topics []string) error {
	client, err := k.newClient()
	if err != nil {
		return err
	}
	defer client.Close()
	admin := kadm.NewClient(client)
	brokers, err := admin.ListBrokers(ctx)
	if err != nil {
		return fmt.Errorf("reaching the cluster: %w", err)
	}
	copies := min(len(brokers), 5)
	created, err := admin.CreateTopics(ctx, 1, int16(copies), map[string]*string{
		"min.insync.replicas": new(
			strconv.Itoa(copies/2 + 1),
		), "max.message.bytes": new(strconv.Itoa(wire.MaxEncodedAppendBytes)),
	}, topics...)
	return errors.Join(err, created.Error())
}

type kafkaClient struct {
	client  *kgo.Client
	topics  []string
	appends sync.WaitGroup
}

// Greet also has the client learn of every topic, as one that has long been running has. Producing is the only way to
// tell it of one, so it produces to a partition that is not there, which fails before anything is sent.
func (c *kafkaClient) Greet(ctx context.Context) error {
	for _, topic := range c.topics {
		c.client.Produce(ctx, &kgo.Record{Topic: topic, Partition: 1}, nil)
	}
	_, _, err := c.client.ProducerID(ctx)
	return errors.Join(err, c.client.Flush(ctx))
}

// Append never says refused, because a client that retries by itself reports only its last error.
func (c *kafkaClient) Append(stream string, records []wire.Record, done func(audit.Answer)) {
	c.appends.Add(1)
	sent, left, answer := make([]kgo.Record, len(records)), len(records), audit.Answer{Outcome: audit.Saved}
	answered := func(record *kgo.Record, err error) { // The client makes these calls one at a time.
		if err != nil {
			answer.Outcome = audit.Unknown
		} else if record == &sent[0] {
			if answer.Offset = wire.Offset(record.Offset); record.Offset < 0 {
				answer.Outcome = min(answer.Outcome, audit.SavedWithoutIndex)
			}
		}
		if left--; left == 0 {
			done(answer)
			c.appends.Done()
		}
	}
	for i := range records {
		sent[i] = kgo.Record{Topic: stream, Key: bytes.Clone(records[i].Key), Value: bytes.Clone(records[i].Value)}
		c.client.Produce(context.Background(), &sent[i], answered)
	}
}

func (c *kafkaClient) End(ctx context.Context, streams []string) (wire.Index, []wire.Offset, error) {
	if len(streams) == 0 {
		return 0, nil, nil
	}
	listed, err := kadm.NewClient(c.client).ListEndOffsets(ctx, streams...)
	offsets := make([]wire.Offset, len(streams))
	for i, stream := range streams {
		end, found := listed.Lookup(stream, 0)
		if offsets[i] = wire.Offset(end.Offset); err == nil && !found {
			err = fmt.Errorf("topic %s is not listed", stream)
		}
	}
	return 0, offsets, errors.Join(err, listed.Error())
}

// Open follows the query's streams from its offsets. A client has only one read.
func (c *kafkaClient) Open(_ context.Context, query Query) (Reader, error) {
	starts := make(map[string]map[int32]kgo.Offset)
	for i, stream := range query.Streams {
		starts[stream] = map[int32]kgo.Offset{0: kgo.NewOffset().At(int64(query.Offsets[i]))}
	}
	c.client.AddConsumePartitions(starts)
	return &kafkaReader{client: c.client}, nil
}

func (c *kafkaClient) Close() {
	c.client.Close()
	c.appends.Wait()
}

type kafkaReader struct {
	client  *kgo.Client
	records []*kgo.Record
}

func (r *kafkaReader) Buffered() bool     { return len(r.records) > 0 }
func (*kafkaReader) Position() wire.Index { return 0 }
func (*kafkaReader) Close()               {}

func (r *kafkaReader) Next(ctx context.Context, entry *audit.Entry) error {
	for len(r.records) == 0 {
		fetches := r.client.PollFetches(ctx)
		if r.records = fetches.Records(); len(r.records) == 0 && fetches.Err() != nil {
			return fetches.Err()
		}
	}
	got := r.records[0]
	r.records[0], r.records = nil, r.records[1:]
	*entry = audit.Entry{Stream: got.Topic, Offset: wire.Offset(got.Offset)}
	entry.Record = wire.Record{Time: got.Timestamp.UnixMilli(), Key: got.Key, Value: got.Value}
	return nil
}
