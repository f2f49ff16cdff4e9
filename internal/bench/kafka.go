package bench

import (
	"context"
	"sync"

	"tideline/internal/audit"
	"tideline/internal/bench/kafkaclient"
	"tideline/internal/transport/socket"
	"tideline/internal/wire"
)

// kafka is any server of the Kafka protocol. Each stream is a topic with one partition. There are no indexes, so every
// one that it reports is 0, and reads are by offset.
type kafka struct {
	System  // The native view of the run's own replicas, or Strangers.
	cluster kafkaclient.Cluster
	topics  []string
	numbers map[string]int
}

func (r *run) newKafka(view System, brokers []string, credentials socket.Credentials) *kafka {
	var first sync.Once
	return &kafka{System: view, cluster: kafkaclient.Cluster{Seeds: brokers, Credentials: credentials, Complain: func(err error) {
		first.Do(func() { r.say("a client was refused, and will go on trying: %v", err) })
	}}}
}

func (k *kafka) CreateStreams(ctx context.Context, topics []string) error {
	return k.cluster.CreateTopics(ctx, topics)
}

func (k *kafka) UseStreams(topics []string) { k.topics, k.numbers = topics, kafkaclient.Number(topics) }

func (k *kafka) Connect(place Placement) Client {
	life, stop := context.WithCancel(context.Background())
	return &kafkaClient{kafka: k, life: life, stop: stop, readAheadBytes: place.ReadAheadBytes, surveyor: k.cluster.NewSurveyor(life)}
}

type kafkaClient struct {
	*kafka
	life           context.Context
	stop           context.CancelFunc
	readAheadBytes int
	surveyor       *kafkaclient.Surveyor
	producer       *kafkaclient.Producer // Nil until it is needed.
}

func (c *kafkaClient) producing() *kafkaclient.Producer {
	if c.producer == nil {
		c.producer = c.cluster.NewProducer(c.topics)
	}
	return c.producer
}

func (c *kafkaClient) Greet(ctx context.Context) error {
	select {
	case <-c.producing().Ready():
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (c *kafkaClient) Append(stream string, records []wire.Record, done func(audit.Answer)) {
	c.producing().Append(c.numbers[stream], records, done)
}

func (c *kafkaClient) End(ctx context.Context, streams []string) (wire.Index, []wire.Offset, error) {
	if len(streams) == 0 {
		return 0, nil, nil
	}
	offsets, err := c.surveyor.Ends(ctx, streams)
	return 0, offsets, err
}

// Open follows the query's streams from its offsets.
func (c *kafkaClient) Open(ctx context.Context, query Query) (Reader, error) {
	consumer, err := c.cluster.NewConsumer(ctx, query.Streams, query.Offsets, c.readAheadBytes)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(c.life, consumer.Close)
	return consumer, nil
}

func (c *kafkaClient) Close() {
	if c.stop(); c.producer != nil {
		c.producer.Close()
	}
}
