package bench

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"tideline/internal/check/audit"
	"tideline/internal/core/wire"
	"tideline/internal/net/socket"
	"tideline/internal/tools/bench/kafkaclient"
)

// kafka is any server of the Kafka protocol. Each stream is a topic with one partition. There are no indexes, so every
// one that it reports is 0, and reads are by offset.
type kafka struct {
	System  // The native view of the run's own replicas, or Strangers.
	cluster kafkaclient.Cluster
	topics  []string
	numbers map[string]int
	// hasLog says whether the server has Tideline's topic of the whole log, which readers of every stream then use.
	hasLog func() bool
	origin *wire.Index // If known, where that ended before the run.
}

func (r *run) newKafka(view System, brokers []string, credentials socket.Credentials) *kafka {
	var first sync.Once
	k := &kafka{System: view, cluster: kafkaclient.Cluster{Seeds: brokers, Credentials: credentials, Complain: func(err error) {
		first.Do(func() { r.say("a client was refused, and will go on trying: %v", err) })
	}}}
	k.hasLog = sync.OnceValue(k.offersLog)
	return k
}

// offersLog is false for a log that may have leapt. A reader of that topic counts each stream's offsets itself, and would not know
// where a new stream begins.
func (k *kafka) offersLog() bool {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	if !k.cluster.Has(ctx, wire.WholeLogTopic) {
		return false
	}
	ends, err := k.cluster.NewSurveyor(ctx).Ends(ctx, []string{wire.WholeLogTopic})
	return err == nil && ends[0] < wire.LeapUnit
}

func (k *kafka) CreateStreams(ctx context.Context, topics []string) error {
	if k.hasLog() {
		ends, err := k.cluster.NewSurveyor(ctx).Ends(ctx, []string{wire.WholeLogTopic})
		if err != nil {
			return err
		}
		k.origin = new(wire.Index(ends[0]))
	}
	return k.cluster.CreateTopics(ctx, topics)
}

func (k *kafka) UseStreams(topics []string) { k.topics, k.numbers = topics, kafkaclient.Number(topics) }

func (k *kafka) Connect(place Placement) Client {
	c := &kafkaClient{kafka: k, cluster: k.cluster, readAheadBytes: place.ReadAheadBytes}
	c.cluster.Pollers = place.Pollers
	c.life, c.stop = context.WithCancel(context.Background())
	c.surveyor = c.cluster.NewSurveyor(c.life)
	return c
}

type kafkaClient struct {
	*kafka
	cluster        kafkaclient.Cluster
	life           context.Context
	stop           context.CancelFunc
	readAheadBytes int
	surveyor       *kafkaclient.Surveyor
	ends           atomic.Pointer[[]wire.Offset] // The latest of all topics, and last of the whole log at the same instant.
	producer       *kafkaclient.Producer         // Nil until it is needed.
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
	if !c.wantsLog(streams) {
		offsets, err := c.surveyor.Ends(ctx, streams)
		return 0, offsets, err
	}
	ends, err := c.surveyor.Ends(ctx, append(slices.Clip(streams), wire.WholeLogTopic))
	if err != nil {
		return 0, nil, err
	}
	c.ends.Store(&ends)
	return 0, ends[:len(streams)], nil
}

func (c *kafkaClient) wantsLog(streams []string) bool {
	return len(streams) > 1 && len(streams) == len(c.topics) && c.hasLog()
}

// indexAt is where in the whole log a query starts, if it is to be read from there and that is known.
func (c *kafkaClient) indexAt(query Query) *wire.Index {
	switch ends, last := c.ends.Load(), len(c.topics); {
	case !c.wantsLog(query.Streams):
	case ends != nil && slices.Equal((*ends)[:last], query.Offsets):
		return new(wire.Index((*ends)[last]))
	case sum(query.Offsets) == 0:
		return c.origin
	}
	return nil
}

// Open follows the query's streams from its offsets.
func (c *kafkaClient) Open(ctx context.Context, query Query) (Reader, error) {
	var consumer *kafkaclient.Consumer
	var err error
	if from := c.indexAt(query); from != nil {
		consumer, err = c.cluster.NewLogConsumer(ctx, *from, query.Streams, query.Offsets, c.readAheadBytes)
	} else {
		consumer, err = c.cluster.NewConsumer(ctx, query.Streams, query.Offsets, c.readAheadBytes)
	}
	if err != nil {
		return nil, err
	}
	context.AfterFunc(c.life, consumer.Close)
	return kafkaReader{consumer}, nil
}

type kafkaReader struct{ *kafkaclient.Consumer }

func (r kafkaReader) Lend(ctx context.Context, visit visitor) error {
	return r.Consumer.Lend(ctx, visit)
}

func (c *kafkaClient) Close() {
	if c.stop(); c.producer != nil {
		c.producer.Close()
	}
}
