package kafka

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"tideline/client"
	"tideline/internal/check/audit"
	"tideline/internal/core/wire"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

// defaultProducer is a client library with its own timeouts. Only idempotence is turned on.
type defaultProducer interface {
	produceWithDefaults(ctx context.Context, brokers []string, topic string, lines io.Reader) error
}

// silencing makes a node silent without closing its connections, and undoes that.
type silencing struct{ begin, end func(*local.Node) error }

var freezing = silencing{(*local.Node).Pause, (*local.Node).Resume}

// silenceEach silences every replica in turn, so the leader and each client's broker are among them. The producer, and a
// consumer with franz-go's defaults, must each time resume within 5 s. Each number must be in the log once, in order.
func (c *cluster) silenceEach(producer defaultProducer, fault silencing) {
	t := c.t
	c.createTopic(trialTopic, 1)
	lines, feed := io.Pipe()
	defer lines.Close()
	stop, sent, produced := make(chan struct{}), make(chan int, 1), make(chan error, 1)
	go func() { sent <- writeNumbers(feed, stop) }()
	go func() { produced <- producer.produceWithDefaults(c.ctx, c.brokers, trialTopic, lines) }()
	consumed := c.followWithDefaults()
	c.awaitProgress("the start", produced)
	c.eventually("the consumer starts", func() bool { return consumed.Load() > 0 })

	for _, node := range c.Nodes() {
		const inFlight = 300 * time.Millisecond // For the batches that the node had already passed on.
		began := time.Now()
		localtest.Must(t, fault.begin(node))
		time.Sleep(inFlight)
		before := consumed.Load()
		c.awaitProgress("the silence of "+node.String(), produced)
		producerPause := time.Since(began)
		c.eventually("the consumer goes on", func() bool { return consumed.Load() > before })
		bothPause := time.Since(began)
		t.Logf("with %v silent, the producer went on after %v and the consumer by %v",
			node, producerPause.Round(time.Millisecond), bothPause.Round(time.Millisecond))
		if bothPause > audit.ResumeWithin {
			t.Errorf("the clients did not resume within %v", audit.ResumeWithin)
		}
		localtest.Must(t, fault.end(node))
		c.leader()
	}

	close(stop)
	localtest.Must(t, <-produced)
	var values []string
	for _, entry := range c.entries(trialTopic) {
		values = append(values, string(entry.Value))
	}
	requireNumbers(t, "the log", values, 0, <-sent)
}

// followWithDefaults counts the records that a consumer of the trial's topic gets.
func (c *cluster) followWithDefaults() *atomic.Int64 {
	consumer := localtest.Get(kgo.NewClient(kgo.SeedBrokers(c.brokers...), kgo.ConsumeTopics(trialTopic)))(c.t)
	c.t.Cleanup(consumer.Close)
	count := new(atomic.Int64)
	go func() {
		for c.ctx.Err() == nil {
			fetches := consumer.PollFetches(c.ctx)
			if fetches.IsClientClosed() {
				return
			}
			count.Add(int64(fetches.NumRecords()))
		}
	}()
	return count
}

// lastBroker notes which broker last took a franz-go client's records, or gave it some.
type lastBroker struct{ atomic.Int32 }

func (l *lastBroker) OnProduceBatchWritten(broker kgo.BrokerMetadata, _ string, _ int32, _ kgo.ProduceBatchMetrics) {
	l.Store(broker.NodeID)
}

func (l *lastBroker) OnFetchBatchRead(broker kgo.BrokerMetadata, _ string, _ int32, _ kgo.FetchBatchMetrics) {
	l.Store(broker.NodeID)
}

// silenceOwnBroker is the worst timing for default franz-go. A new client has just refreshed its metadata, and will not do so
// again for 5 s, whatever happens to its broker. Silenced are the producer's broker, and then a new consumer's.
func (c *cluster) silenceOwnBroker(fault silencing) {
	t := c.t
	c.createTopic(trialTopic, 1)
	pauseOf := func(exchange func(*kgo.Client), options ...kgo.Opt) time.Duration {
		used := new(lastBroker)
		kafka := localtest.Get(kgo.NewClient(append(options, kgo.SeedBrokers(c.brokers...), kgo.WithHooks(used))...))(t)
		defer kafka.Close()
		exchange(kafka)
		c.eventually("the hook has run", func() bool { return used.Load() != 0 })
		node := c.Node(wire.NodeID(used.Load()))
		began := time.Now()
		localtest.Must(t, fault.begin(node))
		time.Sleep(100 * time.Millisecond) // A signal takes a moment.
		exchange(kafka)
		pause := time.Since(began)
		localtest.Must(t, fault.end(node))
		c.leader()
		return pause
	}
	producerPause := pauseOf(func(producer *kgo.Client) {
		localtest.Must(t, producer.ProduceSync(c.ctx, &kgo.Record{Topic: trialTopic}).FirstErr())
	})
	consumerPause := pauseOf(func(consumer *kgo.Client) {
		saved := localtest.Get(c.native.Append(c.ctx, client.Record{Stream: trialTopic}))(t)
		for uint64(c.poll(consumer, 1)[0].Offset) < saved.Offset {
		}
	}, kgo.ConsumeTopics(trialTopic))
	t.Logf("the producer went on after %v, and the consumer after %v", producerPause, consumerPause)
	if max(producerPause, consumerPause) > audit.ResumeWithin {
		t.Errorf("a client did not resume within %v", audit.ResumeWithin)
	}
}

// A client that has never had an answer gives up at its first orderly close. One that has, after a minute of them.
func TestDefaultFranzGoKeepsItsRecordsThroughAnOutage(t *testing.T) {
	c := startCluster(t)
	c.keepsRecordsWithout(c.Nodes()[1:])
}

// keepsRecordsWithout kills some replicas, starts a producer, and starts them again after it has been turned away.
func (c *cluster) keepsRecordsWithout(victims []*local.Node) {
	const partitions = 16
	c.createTopic("t", partitions)
	for _, node := range victims {
		node.Kill()
	}
	failures := new(connectionFailures)
	producer := localtest.Get(kgo.NewClient(kgo.SeedBrokers(c.brokers[0]), kgo.WithHooks(failures)))(c.t)
	defer producer.Close()
	outcome := make(chan error, 1)
	producer.Produce(c.ctx, &kgo.Record{Topic: "t"}, func(_ *kgo.Record, err error) { outcome <- err })
	c.eventually("the producer is turned away", func() bool { return failures.Load() >= 2 || len(outcome) > 0 })
	for _, node := range victims {
		localtest.Must(c.t, node.Start())
	}
	localtest.Must(c.t, <-outcome)
}

// connectionFailures counts the connections that franz-go could not make, or that broke before an answer.
type connectionFailures struct{ atomic.Int64 }

func (f *connectionFailures) OnBrokerConnect(_ kgo.BrokerMetadata, _ time.Duration, _ net.Conn, err error) {
	if err != nil {
		f.Add(1)
	}
}

func (f *connectionFailures) OnBrokerE2E(_ kgo.BrokerMetadata, _ int16, exchange kgo.BrokerE2E) {
	if exchange.Err() != nil {
		f.Add(1)
	}
}
