package kafka

import (
	"bytes"
	"context"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"tideline/internal/tools/local/localtest"
)

// steadyProducer saves one record after another, and keeps its longest wait.
type steadyProducer struct {
	*kgo.Client
	mutex   sync.Mutex
	log     bytes.Buffer // The client's own.
	longest time.Duration
	savedAt time.Time
}

func (p *steadyProducer) Write(line []byte) (int, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.log.Write(line)
}

func (p *steadyProducer) noteSaved() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.savedAt.IsZero() {
		p.longest = max(p.longest, time.Since(p.savedAt))
	}
	p.savedAt = time.Now()
}

func (p *steadyProducer) hasSavedSince(moment time.Time) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.savedAt.After(moment)
}

type steadyProducers []*steadyProducer

// startProducers returns once each has saved a record.
func (c *cluster) startProducers(count int, settings func() []kgo.Opt) (producers steadyProducers) {
	c.createTopic(trialTopic, 1)
	ctx, stop := context.WithCancel(c.ctx)
	var running sync.WaitGroup
	c.t.Cleanup(func() { stop(); running.Wait() })
	for range count {
		p := new(steadyProducer)
		producers = append(producers, p)
		logger := kgo.BasicLogger(p, kgo.LogLevelInfo, func() string { return time.Now().Format("05.000 ") })
		p.Client = localtest.Get(kgo.NewClient(append(settings(), kgo.SeedBrokers(c.brokers...), kgo.WithLogger(logger))...))(c.t)
		context.AfterFunc(ctx, p.Close)
		running.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
				if err := p.ProduceSync(ctx, &kgo.Record{Topic: trialTopic}).FirstErr(); err == nil {
					p.noteSaved()
				} else if ctx.Err() == nil {
					c.t.Errorf("a record failed: %v", err)
				}
			}
		})
	}
	c.awaitProducers(producers)
	return producers
}

func (c *cluster) awaitProducers(producers steadyProducers) {
	now := time.Now()
	for _, p := range producers {
		c.eventually("every producer has gone on", func() bool { return p.hasSavedSince(now) })
	}
}

// worst gives the longest pause, and the log of the client that had it.
func (producers steadyProducers) worst() (pause time.Duration, log string) {
	for _, p := range producers {
		p.mutex.Lock()
		if p.longest > pause {
			pause, log = p.longest, p.log.String()
		}
		p.mutex.Unlock()
	}
	return pause, log
}

func TestFranzGoForgetsTheAbsentBrokersWhileTheClusterWaits(t *testing.T) {
	c := startCluster(t)
	producers := c.startProducers(10, func() []kgo.Opt { return franzSettings(nil) })
	localtest.Must(t, c.PowerOff())
	for _, node := range c.Nodes()[:3] {
		localtest.Must(t, node.Start())
	}
	for _, p := range producers {
		c.eventually("each client has only the three that wait", func() bool { return len(p.DiscoveredBrokers()) == 3 })
	}
	localtest.Must(t, c.native.Resume(c.ctx, localtest.Get(c.native.Status(c.ctx))(t).Wait))
	c.awaitProducers(producers)
}
