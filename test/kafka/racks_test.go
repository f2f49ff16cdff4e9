package kafka

import (
	"context"
	"fmt"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/server/config"
	"tideline/internal/tools/local/localtest"
)

// rackOfFetch notes the rack of the broker that served the latest batch.
type rackOfFetch struct{ atomic.Pointer[string] }

func (r *rackOfFetch) OnFetchBatchRead(broker kgo.BrokerMetadata, _ string, _ int32, _ kgo.FetchBatchMetrics) {
	r.Store(broker.Rack)
}

func TestAConsumerFetchesInItsOwnRack(t *testing.T) {
	c := startCluster(t, func(settings *config.Config) { settings.Zone = fmt.Sprint("zone-", settings.ID%3) })
	c.createTopic("t", 1)
	producer := c.tracedProducer(c.Node(1))
	c.produceOne(producer)
	for _, node := range c.Nodes() {
		c.eventually("it knows every broker's rack", func() bool {
			brokers := localtest.Get(kmsg.NewPtrMetadataRequest().RequestWith(c.ctx, producer.Broker(int(node.ID()))))(t).Brokers
			return len(brokers) == 5 && !slices.ContainsFunc(brokers, func(b kmsg.MetadataResponseBroker) bool { return b.Rack == nil })
		})
	}
	for _, rack := range []string{"zone-0", "zone-1", "zone-2"} {
		served := new(rackOfFetch)
		consumer := localtest.Get(kgo.NewClient(kgo.SeedBrokers(c.Node(1).Config.Kafka), kgo.ConsumeTopics("t"), kgo.Rack(rack), kgo.WithHooks(served)))(t)
		t.Cleanup(consumer.Close)
		localtest.Must(t, consumer.PollFetches(c.ctx).Err())
		if got := served.Load(); got == nil || *got != rack {
			t.Errorf("a consumer in %s was served elsewhere", rack)
		}
	}
}

// Each dial takes longer to fail than the second for which a node serves a consumer that it has just sent on.
func TestAConsumerThatCannotReachItsRackIsServedElsewhere(t *testing.T) {
	c := startCluster(t, func(settings *config.Config) { settings.Zone = fmt.Sprint("zone-", settings.ID) })
	c.createTopic("t", 1)
	leader := c.leader()
	c.produceOne(c.tracedProducer(leader))
	silent := c.follower().Config
	consumer := localtest.Get(kgo.NewClient(kgo.SeedBrokers(leader.Config.Kafka), kgo.ConsumeTopics("t"), kgo.Rack(silent.Zone),
		kgo.MetadataMinAge(100*time.Millisecond), kgo.RetryBackoffFn(func(int) time.Duration { return 10 * time.Millisecond }),
		kgo.Dialer(func(ctx context.Context, network, addr string) (net.Conn, error) {
			if addr == silent.Kafka {
				time.Sleep(1100 * time.Millisecond)
				return nil, &net.OpError{Op: "dial", Net: network, Err: os.ErrDeadlineExceeded}
			}
			return new(net.Dialer).DialContext(ctx, network, addr)
		})))(t)
	t.Cleanup(consumer.Close)
	ctx, cancel := context.WithTimeout(c.ctx, 30*time.Second)
	defer cancel()
	localtest.Must(t, consumer.PollFetches(ctx).Err())
}
