package streams_test

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"tideline/client"
	"tideline/internal/server/config"
	"tideline/internal/tools/local"
)

var (
	millions   = flag.String("millions", "1,10", "the numbers of streams at which BenchmarkCarrier is timed, in rising order")
	rate       = flag.Int("rate", 150_000, "its appends a second")
	newPercent = flag.Int("new", 10, "the share of those that begin a stream, in percent")
	valueBytes = flag.Int("bytes", 512, "the size of each")
	archiveDir = flag.String("archive", "", "a folder for the archive, which needs a device of its own")
	duration   = flag.Duration("for", 15*time.Second, "how long they are timed, after a warm-up")
	timings    = flag.Int("timings", 1, "how often that is done at each size")
	hasFaults  = flag.Bool("faults", true, "also time a restart, and a replica that is far behind")
	pauses     = flag.Bool("pause", false, "wait for a line of input before each timing, so that a shared machine can be made quiet")
)

// BenchmarkCarrier takes one cluster through several numbers of streams, and prints its figures at each. So run it with -benchtime 1x.
func BenchmarkCarrier(b *testing.B) {
	const fewStreams = 500
	var sizes []int
	for millions := range strings.SplitSeq(*millions, ",") {
		count, err := strconv.Atoi(millions)
		if err != nil {
			b.Fatal(err)
		}
		sizes = append(sizes, count*1_000_000)
	}
	archive := cmp.Or(*archiveDir, b.TempDir())
	c := newCarrier(b, slices.Max(sizes)+len(sizes)*(*timings*appendsIn(warmUp+*duration)+farBehind+2*probes), local.Options{
		RetainMB: 1000, Configure: func(settings *config.Config) { settings.Archive.Dir = archive },
	})
	log := c.connect()
	c.begin(fewStreams)
	for range *timings {
		c.timeLoad(0, func() {})
	}
	for _, size := range sizes {
		c.fill(size-pushOut, archive)
		// Nothing else touches these streams, so the rest of the filling pushes them out of memory, unless all streams fit.
		firstProbe := int(c.begun.Add(2*probes)) - 2*probes
		for range probeEntries {
			timeEach(b, 2*probes, 32, func(i int) error { return c.appendIf(log, firstProbe+i, make([]byte, *valueBytes)) })
		}
		c.spared = firstProbe
		c.fill(size, archive)
		c.timeLoad(*newPercent, func() {
			conditions := timeEach(b, probes, 4, func(i int) error { return c.appendIf(log, firstProbe+i, nil) })
			reads := timeEach(b, probes, 4, func(i int) error { return c.read(log, firstProbe+probes+i, 0) })
			fmt.Printf("cold conditions %s, cold reads %s\n", spread(conditions), spread(reads))
		})
		for range *timings - 1 {
			c.timeLoad(*newPercent, func() {})
		}
		c.timePages(log)
		peak := c.usage().PeakBytes
		if *hasFaults {
			c.timeFaults(log, firstProbe+2*probes-1)
		}
		c.audit(log, 100_000)
		fmt.Printf("audit passed: %t; largest replica %d MiB; files of rows %d MiB\n",
			!b.Failed(), max(peak, c.usage().PeakBytes)>>20, rowBytes(c.leader())>>20)
	}
}

const (
	warmUp               = 3 * time.Second
	probes, probeEntries = 400, 20
	pushOut              = 2_000_000 // More streams than memory holds.
)

func appendsIn(span time.Duration) int { return int(float64(*rate) * span.Seconds()) }

// fill also deletes from the archive the files of rows that have been merged. They would go after 1,024 segments, which so thin a log
// never reaches, and until then take as much room as all five replicas' files.
func (c *carrier) fill(streams int, archive string) {
	const step = 10_000_000
	for int(c.begun.Load()) < streams && !c.Failed() {
		began := time.Now()
		c.begin(min(streams-int(c.begun.Load()), step))
		fmt.Printf("%dM in %.0f s; ", c.begun.Load()/1e6, time.Since(began).Seconds())
		archived, _ := filepath.Glob(filepath.Join(archive, "*", "rows-*"))
		inUse := rowFiles(c.leader())
		for _, path := range archived {
			if !slices.ContainsFunc(inUse, func(own string) bool { return filepath.Base(own) == filepath.Base(path) }) {
				os.Remove(path)
			}
		}
	}
}

// timeLoad spreads appends over the streams that have begun, and does something else meanwhile.
func (c *carrier) timeLoad(newPercent int, meanwhile func()) {
	c.await("all replicas are whole", func() bool {
		return !slices.ContainsFunc(c.Nodes(), func(n *local.Node) bool {
			status, err := n.Status(c.Context())
			return err != nil || status.MissingBytes > 0
		})
	})
	fmt.Printf("\n%d streams, p50/p99/max in ms:\n", c.begun.Load())
	if *pauses {
		fmt.Scanln()
	}
	var group sync.WaitGroup
	group.Go(func() {
		time.Sleep(warmUp + time.Second)
		meanwhile()
	})
	if streams := c.begun.Load(); *profileDir != "" {
		group.Go(func() {
			time.Sleep(warmUp + time.Second)
			c.profile(streams)
		})
	}
	usedBefore, turnsBefore := c.usage(), c.turnSeconds()
	waits := c.load(appendsIn(warmUp+*duration), newPercent)[appendsIn(warmUp):]
	group.Wait()
	cores := (c.usage().CPU - usedBefore.CPU).Seconds() / (*duration + warmUp).Seconds()
	var bySecond []string
	for second := range slices.Chunk(waits, *rate) {
		bySecond = append(bySecond, strings.Split(spread(second), "/")[1])
	}
	busy := (c.turnSeconds() - turnsBefore) / (*duration + warmUp).Seconds()
	fmt.Printf("appends %s on %.1f cores, the turn %.2f; each second's p99 %v\n", spread(waits), cores, busy, bySecond)
}

func (c *carrier) timePages(log *client.Client) {
	fmt.Printf("pages %s; ", spread(timeEach(c, probes, 1, func(i int) error {
		for _, err := range log.StreamsWithPrefix(c.Context(), c.name(i)[:len("shipment/00")]) {
			return err
		}
		return nil
	})))
}

// load sends appends on a schedule, and times each from when it was due. The chance of the nth stream is about 1/n.
func (c *carrier) load(appends, newPercent int) []time.Duration {
	const senders, clientsEach = 8, 32
	waits, value, start := make([]time.Duration, appends), make([]byte, *valueBytes), time.Now().Add(time.Second)
	streams := int(c.begun.Load())
	var group sync.WaitGroup
	for sender := range senders {
		var clients [clientsEach]*client.Client
		for i := range clients {
			clients[i] = c.connect()
			defer clients[i].Close()
		}
		group.Go(func() {
			for i := sender; i < appends; i += senders {
				due, stream := start.Add(time.Duration(i)*time.Second/time.Duration(*rate)), int(math.Pow(float64(streams+1), rand.Float64()))-1
				if rand.IntN(100) < newPercent {
					stream = int(c.begun.Add(1)) - 1
				} else if c.spared > 0 && stream >= c.spared && stream < c.spared+2*probes {
					stream += 2 * probes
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
func (c *carrier) timeFaults(log *client.Client, cold int) {
	leader := c.leader()
	followers := slices.DeleteFunc(c.Nodes(), func(n *local.Node) bool { return n == leader })
	late := followers[0]
	began := time.Now()
	c.must(late.Restart())
	c.must(c.read(log, cold, int(late.ID())))
	fmt.Printf("a restart serves after %.2f s\n", time.Since(began).Seconds())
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
	fmt.Printf("with one far behind, appends resume after %.2f s; it leads after %.2f s, with cold ones at %s\n",
		resumed.Seconds(), leads.Seconds(), spread(waits))
	c.must(errors.Join(leader.Start(), followers[1].Start()))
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

func rowFiles(node *local.Node) []string {
	paths, _ := filepath.Glob(filepath.Join(strings.TrimSuffix(node.LogPath(), ".log"), "rows-*"))
	return paths
}

func rowBytes(node *local.Node) (bytes int64) {
	for _, path := range rowFiles(node) {
		if info, err := os.Stat(path); err == nil {
			bytes += info.Size()
		}
	}
	return bytes
}
