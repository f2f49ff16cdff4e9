package test

// This benchmark shows what replays and a rebuild cost live appends. It takes turns at each within one run, since a shared
// disk drifts from one run to the next. journal/decisions/storage/yielding-to-the-log.md has its figures. Run it with:
// go test ./test -run '^$' -bench BesideLiveTraffic -benchtime 3x

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tideline/client"
	"tideline/internal/core/wire"
	"tideline/internal/server/config"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

const (
	liveClients, liveStreams = 10, 500
	liveEntryBytes           = 1024
	turnLength               = 1200 * time.Millisecond
)

// busyCluster is five replicas under a steady load, whose waits run from when each append was due.
type busyCluster struct {
	*testing.B
	*local.Cluster
	rate atomic.Int64

	mutex sync.Mutex
	waits []time.Duration
}

func (c *busyCluster) client() *client.Client {
	log, err := client.New(client.Config{Addrs: c.Addrs()})
	must(c, err)
	c.Cleanup(func() { log.Close() })
	return log
}

func (c *busyCluster) produce(ctx context.Context, log *client.Client) {
	value := make([]byte, liveEntryBytes)
	rand.NewChaCha8([32]byte{}).Read(value)
	for due := time.Now(); ctx.Err() == nil; {
		due = due.Add(time.Second * liveClients / time.Duration(c.rate.Load()))
		time.Sleep(time.Until(due))
		since, record := due, client.Record{Stream: fmt.Sprint(rand.IntN(liveStreams)), Value: value}
		log.Submit(ctx, client.Batch{Records: []client.Record{record}}, func(client.Receipt, error) {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.waits = append(c.waits, time.Since(since))
		})
	}
}

// turn gives the work a while, and prints its own rate beside the waits of the appends meanwhile.
func (c *busyCluster) turn(name string, work func(context.Context) (bytes int64)) {
	take := func() (waits []time.Duration) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		waits, c.waits = c.waits, nil
		return waits
	}
	ctx, cancel := context.WithTimeout(c.Context(), turnLength)
	defer cancel()
	take()
	began := time.Now()
	rate := float64(work(ctx)) / 1e6 / time.Since(began).Seconds()
	waits := take()
	slices.Sort(waits)
	fmt.Printf("%-28s %4.0f MB/s; %6d appends/s, p50 %4.1f ms, p99 %5.1f ms\n", name, rate, c.rate.Load(),
		waits[len(waits)/2].Seconds()*1000, waits[len(waits)*99/100].Seconds()*1000)
}

func (c *busyCluster) settleAt(rate int64) {
	c.rate.Store(rate)
	time.Sleep(turnLength)
}

func idle(ctx context.Context) int64 {
	<-ctx.Done()
	return 0
}

// replay starts readers some way back, a little apart, until the turn ends or they are level.
func replay(logs []*client.Client, node *local.Node, from uint64) func(context.Context) int64 {
	return func(ctx context.Context) int64 {
		var readers sync.WaitGroup
		var entries atomic.Int64
		for i, log := range logs {
			readers.Go(func() {
				query := client.Query{Node: int(node.ID()), From: client.AtIndex(from + uint64(i)*5000)}
				if reader, err := log.Open(ctx, query); err == nil {
					defer reader.Close()
					reader.Visit(ctx, func(some []client.Entry) bool { return entries.Add(int64(len(some))) > 0 })
				}
			})
		}
		readers.Wait()
		return entries.Load() * liveEntryBytes
	}
}

// crowd starts a reader of each stream, some way back, and reports how long the last takes to come level with the log.
func (c *busyCluster) crowd(logs []*client.Client, node *local.Node, from uint64) {
	var readers sync.WaitGroup
	var level atomic.Int64
	ctx, cancel := context.WithTimeout(c.Context(), 3*turnLength)
	defer cancel()
	began := time.Now()
	for stream := range liveStreams {
		readers.Go(func() {
			query := client.Query{
				Node: int(node.ID()), Streams: []string{fmt.Sprint(stream)}, From: client.AtIndex(from + uint64(stream)*100), Follow: true,
			}
			for entry, err := range logs[stream%len(logs)].Read(ctx, query) {
				if err == nil && time.Since(entry.Time) < 100*time.Millisecond {
					level.Add(1)
					return
				}
			}
		})
	}
	c.turn("a crowd that is behind", idle)
	readers.Wait()
	fmt.Printf("  %d of %d readers were level within %.1f s\n", level.Load(), liveStreams, time.Since(began).Seconds())
}

func (c *busyCluster) rebuild(node *local.Node) {
	must(c, node.Wipe())
	time.Sleep(700 * time.Millisecond) // The file system is freeing its blocks.
	must(c, node.Start())
	missing := func() int64 {
		return int64(until(c, node, "has a gap", func(s *wire.Status) bool { return s.MissingBytes > 0 }).MissingBytes)
	}
	missing()
	time.Sleep(300 * time.Millisecond)
	c.turn("a rebuild", func(ctx context.Context) int64 { return missing() + idle(ctx) - missing() })
	node.Kill() // Or its filling would go on into the next turns.
}

func BenchmarkBesideLiveTraffic(b *testing.B) {
	c := &busyCluster{B: b, Cluster: localtest.Start(b, local.Options{Configure: func(settings *config.Config) {
		settings.RetainMB = 1000
	}})}
	leader, err := c.Settle(patient(b))
	must(b, err)
	followers := slices.DeleteFunc(c.Nodes(), func(node *local.Node) bool { return node == leader })
	var logs []*client.Client
	ctx, stop := context.WithCancel(b.Context())
	defer stop()
	c.rate.Store(150_000)
	for range liveClients {
		go c.produce(ctx, c.client())
		logs = append(logs, c.client(), c.client())
	}
	until(b, followers[0], "has dropped some", func(s *wire.Status) bool { return s.FirstLocal > 2 })
	node := followers[0]
	back := func(entries uint64) uint64 {
		return uint64(until(b, node, "answers", func(*wire.Status) bool { return true }).Entries) - entries
	}
	for b.Loop() {
		c.settleAt(150_000)
		c.turn("nothing else", idle)
		c.turn("one replay from the disk", replay(logs[:1], node, back(850_000)))
		c.turn("one from the archive", replay(logs[:1], node, 0))
		c.turn("twenty from the disk", replay(logs, node, back(850_000)))
		c.crowd(logs, node, back(150_000))
		c.settleAt(100_000)
		c.turn("nothing else", idle)
		c.rebuild(followers[3])
	}
}
