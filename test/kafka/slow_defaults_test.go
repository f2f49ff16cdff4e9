package kafka

import (
	"context"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"tideline/internal/check/audit"
	"tideline/internal/check/knownbug"
	"tideline/internal/core/wire"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

// longestDefaultPause is the outer bound of H8b: twice the longest that default clients are known to wait by their own timers.
const longestDefaultPause = 2 * time.Minute

// resumesAfter reports whether a new producer, whose metadata is therefore fresh, goes on in time once its broker has failed.
func (c *cluster) resumesAfter(fail func(*local.Node), options ...kgo.Opt) bool {
	c.createTopic(trialTopic, 1)
	used := new(lastBroker)
	producer := localtest.Get(kgo.NewClient(append(options, kgo.SeedBrokers(c.brokers...), kgo.WithHooks(used))...))(c.t)
	defer producer.Close()
	localtest.Must(c.t, producer.ProduceSync(c.ctx, &kgo.Record{Topic: trialTopic}).FirstErr())
	c.eventually("the hook has run", func() bool { return used.Load() != 0 })

	limit, cancel := context.WithTimeout(c.ctx, longestDefaultPause)
	defer cancel()
	began := time.Now()
	fail(c.Node(wire.NodeID(used.Load())))
	outcome := make(chan error, 1)
	producer.Produce(c.ctx, &kgo.Record{Topic: trialTopic}, func(_ *kgo.Record, err error) { outcome <- err })
	select {
	case err := <-outcome:
		localtest.Must(c.t, err)
		return time.Since(began) <= audit.ResumeWithin
	case <-limit.Done():
		c.t.Fatalf("the producer did not resume even within %v", longestDefaultPause)
		return false
	}
}

// killBesideSlowDisks makes the next commit take a tenth of a second, which a client that waits for 5 s cannot spare.
func (c *cluster) killBesideSlowDisks(victim *local.Node) {
	for _, node := range c.Nodes() {
		localtest.Must(c.t, node.SlowDisk(50*time.Millisecond))
	}
	victim.Kill()
}

func TestDefaultFranzGoLeavesASilentHostWithoutABalancer(t *testing.T) {
	bug := knownbug.Sometimes(t, "H8b")
	if !startCluster(t).resumesAfter(func(node *local.Node) { localtest.Must(t, node.Isolate()) }) {
		bug.Errorf("the producer did not resume within %v", audit.ResumeWithin)
	}
}

func TestFranzGoWithTheAdvisedSettingsOutlastsADeathJustAfterARefresh(t *testing.T) {
	if c := startCluster(t); !c.resumesAfter(c.killBesideSlowDisks, franzSettings(nil)...) {
		t.Errorf("the producer did not resume within %v", audit.ResumeWithin)
	}
}
