package streams_test

import (
	"cmp"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tideline/client"
	"tideline/internal/server/config"
	"tideline/internal/tools/local"
)

var (
	streamCount = flag.Int("streams", 1_000_000, "how many streams BenchmarkCarrier begins with")
	rate        = flag.Int("rate", 150_000, "its appends a second")
	newPercent  = flag.Int("new", 10, "the share of those that begin a stream, in percent")
	valueBytes  = flag.Int("bytes", 1000, "the size of each")
	archiveDir  = flag.String("archive", "", "a folder for the archive, which needs a device of its own")
	duration    = flag.Duration("for", 15*time.Second, "how long they are timed, after a warm-up")
)

// BenchmarkCarrier prints its figures, so run it with -benchtime 1x.
func BenchmarkCarrier(b *testing.B) {
	const warmUp, probes, probeEntries, reportEvery = 3 * time.Second, 400, 20, 10_000_000
	appends := int(float64(*rate) * (*duration + warmUp).Seconds())
	c := newCarrier(b, 2*probes+*streamCount+appends+farBehind, local.Options{RetainMB: 1000, Configure: func(settings *config.Config) {
		settings.Archive.Dir = cmp.Or(*archiveDir, settings.Archive.Dir)
	}})
	log, began := c.connect(), time.Now()
	for left := *streamCount; left > 0; left -= reportEvery {
		c.begin(min(left, reportEvery))
		fmt.Printf("%d streams after %.0f s: largest replica %d MiB\n", c.begun.Load(), time.Since(began).Seconds(), c.usage().PeakBytes>>20)
	}

	// Nothing else touches these streams, so they go cold under the load.
	firstProbe := int(c.begun.Add(2*probes)) - 2*probes
	for range probeEntries {
		timeEach(b, 2*probes, 32, func(i int) error { return c.appendIf(log, firstProbe+i, make([]byte, *valueBytes)) })
	}
	var conditions, reads, pages []time.Duration
	var probing sync.WaitGroup
	probing.Go(func() {
		time.Sleep(warmUp + *duration*3/4)
		conditions = timeEach(b, probes, 4, func(i int) error { return c.appendIf(log, firstProbe+i, nil) })
		reads = timeEach(b, probes, 4, func(i int) error { return c.read(log, firstProbe+probes+i, 0) })
	})
	usedBefore := c.usage()
	waits := c.load(appends)[int(float64(*rate)*warmUp.Seconds()):]
	probing.Wait()
	cores := (c.usage().CPU - usedBefore.CPU).Seconds() / (*duration + warmUp).Seconds()
	pages = timeEach(b, probes, 1, func(i int) error {
		for _, err := range log.StreamsWithPrefix(b.Context(), c.name(i)[:len("shipment/00")]) {
			return err
		}
		return nil
	})
	fmt.Print("each second's p99:")
	for second := range slices.Chunk(waits, *rate) {
		fmt.Print(" ", strings.Split(spread(second), "/")[1])
	}
	fmt.Printf("\np50/p99/max in ms: appends %s, conditions %s, reads %s, pages %s; replicas' cores %.1f\n",
		spread(waits), spread(conditions), spread(reads), spread(pages), cores)
	c.timeFaults(log)
	c.audit(log, 100_000)
	fmt.Printf("audit passed: %t; largest replica %d MiB; files of rows %d MiB\n", !b.Failed(), c.usage().PeakBytes>>20, rowBytes(c.leader())>>20)
}

// load sends appends on a schedule, and times each from when it was due. The chance of the nth stream is about 1/n.
func (c *carrier) load(appends int) []time.Duration {
	const senders, clientsEach = 8, 32
	waits, value, start := make([]time.Duration, appends), make([]byte, *valueBytes), time.Now().Add(time.Second)
	var group sync.WaitGroup
	for sender := range senders {
		var clients [clientsEach]*client.Client
		for i := range clients {
			clients[i] = c.connect()
		}
		group.Go(func() {
			for i := sender; i < appends; i += senders {
				due, stream := start.Add(time.Duration(i)*time.Second/time.Duration(*rate)), int(math.Pow(float64(*streamCount+1), rand.Float64()))-1
				if rand.IntN(100) < *newPercent {
					stream = int(c.begun.Add(1)) - 1
				}
				time.Sleep(time.Until(due))
				group.Add(1)
				batch := client.Batch{Records: []client.Record{{Stream: c.name(stream), Value: value}}}
				clients[i/senders%clientsEach].Submit(c.Context(), batch, func(receipt client.Receipt, err error) {
					defer group.Done()
					if waits[i] = time.Since(due); err == nil {
						c.saved(stream, receipt.Offset)
					} else if !c.Failed() {
						c.Error(err)
					}
				})
			}
		})
	}
	group.Wait()
	return waits
}

// farBehind is how many streams are begun while a replica is away. It then needs a snapshot, and lacks files.
const farBehind = 3_000_000

// timeFaults restarts a follower. Then it has the majority need one that is far behind, which is also made to lead.
func (c *carrier) timeFaults(log *client.Client) {
	leader := c.leader()
	followers := slices.DeleteFunc(c.Nodes(), func(n *local.Node) bool { return n == leader })
	late, cold := followers[0], *streamCount-1
	began := time.Now()
	c.must(late.Restart())
	c.must(c.read(log, cold, int(late.ID())))
	fmt.Printf("a restarted follower serves after %.2f s\n", time.Since(began).Seconds())
	if *newPercent == 0 {
		return
	}
	late.Kill()
	c.begin(farBehind)
	leader.Kill()
	followers[1].Kill()
	began = time.Now()
	c.must(late.Start())
	c.must(c.appendIf(log, cold, nil))
	resumed := time.Since(began)
	c.await("that replica leads", func() bool {
		_, err := log.Handover(c.Context(), int(late.ID()))
		return err == nil
	})
	leads := time.Since(began)
	waits := timeEach(c, 200, 4, func(i int) error { return c.appendIf(log, cold-1-i, nil) })
	fmt.Printf("with a replica that was far behind, appends resume after %.2f s; it leads after %.2f s, and cold ones take %s\n",
		resumed.Seconds(), leads.Seconds(), spread(waits))
}

func timeEach(t testing.TB, count, atOnce int, do func(int) error) []time.Duration {
	waits := make([]time.Duration, count)
	var group sync.WaitGroup
	for first := range atOnce {
		group.Go(func() {
			for i := first; i < count && !t.Failed(); i += atOnce {
				began := time.Now()
				if err := do(i); err != nil {
					t.Error(err)
				}
				waits[i] = time.Since(began)
			}
		})
	}
	group.Wait()
	return waits
}

func spread(waits []time.Duration) string {
	slices.Sort(waits)
	at := func(percent int) float64 { return waits[(len(waits)-1)*percent/100].Seconds() * 1000 }
	return fmt.Sprintf("%.1f/%.1f/%.0f", at(50), at(99), at(100))
}

// usage is all replicas' processor time, and the largest one's memory.
func (c *carrier) usage() (all local.Usage) {
	for _, node := range c.Nodes() {
		used := node.Usage()
		all = local.Usage{CPU: all.CPU + used.CPU, PeakBytes: max(all.PeakBytes, used.PeakBytes)}
	}
	return all
}

func rowBytes(node *local.Node) (bytes int64) {
	paths, _ := filepath.Glob(filepath.Join(strings.TrimSuffix(node.LogPath(), ".log"), "rows-*"))
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil {
			bytes += info.Size()
		}
	}
	return bytes
}
