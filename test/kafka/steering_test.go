package kafka

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"tideline/internal/core/wire"
	"tideline/internal/server/fault"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

// tracedProducer is franz-go with its default settings. It notes where its batches go.
type tracedProducer struct {
	*kgo.Client
	latest atomic.Int32 // The broker that acknowledged the latest batch.
}

func (p *tracedProducer) OnProduceBatchWritten(broker kgo.BrokerMetadata, _ string, _ int32, _ kgo.ProduceBatchMetrics) {
	p.latest.Store(broker.NodeID)
}

func (c *cluster) tracedProducer(seed *local.Node) *tracedProducer {
	p := new(tracedProducer)
	p.Client = localtest.Get(kgo.NewClient(kgo.SeedBrokers(seed.Config.Kafka), kgo.DefaultProduceTopic("t"), kgo.WithHooks(p)))(c.t)
	c.t.Cleanup(p.Close)
	return p
}

// produceOne returns the node that the producer uses.
func (c *cluster) produceOne(p *tracedProducer) wire.NodeID {
	localtest.Must(c.t, p.ProduceSync(c.ctx, kgo.StringRecord("v")).FirstErr())
	c.eventually("the hook has run", func() bool { return p.latest.Load() != 0 })
	return wire.NodeID(p.latest.Load())
}

func TestProducersWithOneBootstrapAddressSpreadOverTheRelays(t *testing.T) {
	const relays, producers = 4, 24
	c := startCluster(t)
	c.createTopic("t", 1)
	var starting sync.WaitGroup
	for range relays {
		relay := localtest.Get(c.AddRelay())(t)
		starting.Go(func() { localtest.Must(t, relay.Start()) })
	}
	starting.Wait()
	seed := c.Node(1)
	c.eventually("the seed knows the relays", func() bool { return c.dial(seed).brokerCount() == 5+relays })
	counts := make(map[wire.NodeID]int)
	for range producers {
		counts[c.produceOne(c.tracedProducer(seed))]++
	}
	for _, relay := range c.Relays() {
		if counts[relay.ID()] < producers/relays/2 {
			t.Fatalf("the producers went to %v", counts)
		}
	}
}

func TestAProducerLeavesASlowNode(t *testing.T) {
	c := startClusterWith(t, local.Options{SlowNetworks: true})
	c.createTopic("t", 1)
	producer := c.tracedProducer(c.Node(1))
	slow := c.produceOne(producer)
	c.eventually("the producer uses a follower", func() bool {
		if slow = c.produceOne(producer); slow != c.leader().ID() {
			return true
		}
		_, _ = c.native.Handover(c.ctx, 0) // The next look shows whether it worked.
		return false
	})
	for range 100 { // So that the node learns how fast it usually is.
		slow = c.produceOne(producer)
	}
	localtest.Must(t, c.Node(slow).SlowNetwork(fault.Slowness{Delay: 200 * time.Millisecond}))
	c.eventually("the producer moves", func() bool { return c.produceOne(producer) != slow })
}
