package test

// These benchmarks build a large log with one replica in this process, and then measure the real program on it.
// journal/measurements/scale.md has their figures. Run them with: go test ./test -run '^$' -bench . -benchtime 5x -timeout 30m

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"tideline/client"
	"tideline/internal/core/base/notice"
	"tideline/internal/core/replica"
	"tideline/internal/core/state"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/server/config"
	"tideline/internal/server/disk"
	"tideline/internal/sim/lockstep"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

// lone is a cluster of one replica, which may be run as a process or in lockstep.
type lone struct {
	*testing.B
	cluster *local.Cluster
	node    *local.Node
}

func newLone(b *testing.B) lone {
	cluster, err := local.Open(local.Options{
		Dir: b.TempDir(), Binary: localtest.Binary(b), Replicas: 1,
		// With an archive it would set about uploading the whole log, and hold a segment in memory for each upload.
		Configure: func(settings *config.Config) { settings.Archive = config.Archive{} },
	})
	must(b, err)
	b.Cleanup(cluster.Close)
	return lone{b, cluster, cluster.Node(1)}
}

// meteredDisk counts reads.
type meteredDisk struct {
	store.Disk
	reads, bytes int
}

func (d *meteredDisk) Read(name string, offset int64, length int) ([]byte, error) {
	d.reads, d.bytes = d.reads+1, d.bytes+length
	return d.Disk.Read(name, offset, length)
}

// drive runs the replica in this process, without its scrub, for as long as the work takes.
func (l lone) drive(limits replica.Limits, work func(*lockstep.Cluster, *meteredDisk)) {
	directory, err := disk.Open(l.node.Config.DataDir, true)
	must(l, err)
	defer directory.Close()
	settings, metered, driver := l.node.Config.Replica(), &meteredDisk{Disk: directory}, new(lockstep.Cluster)
	settings.Limits, settings.Timing.ScrubPause = limits, 1000*time.Hour
	must(l, driver.Start(settings, store.Devices{Disk: metered}))
	must(l, driver.Wait(time.Second))
	work(driver, metered)
}

// build makes appends in groups that arrive together, and ends with a checkpoint.
func (l lone) build(limits replica.Limits, groups, each int, request func(number int) wire.Write) {
	l.drive(limits, func(driver *lockstep.Cluster, _ *meteredDisk) {
		for group := range groups {
			requests := make([]wire.Write, each)
			for i := range requests {
				requests[i] = request(group*each + i)
			}
			results, err := driver.Write(requests...)
			if must(l, err); results[each-1].Code != wire.OK {
				l.Fatalf("%+v", results[each-1])
			}
		}
		must(l, driver.Wait(3*time.Minute))
	})
}

// restart reports the time from starting the process until it answers, and its memory once it has saved an append.
// Most of that is garbage from recovery, so it also reports what a replica in this process holds on to.
func (l lone) restart() {
	before, live := liveBytes(), 0.0
	l.drive(replica.DefaultLimits(), func(driver *lockstep.Cluster, _ *meteredDisk) {
		live = liveBytes() - before
		runtime.KeepAlive(driver)
	})
	var answering time.Duration
	for l.Loop() {
		began := time.Now()
		must(l, l.node.Start())
		answering += time.Since(began)
		log, err := client.New(client.Config{Addrs: l.cluster.Addrs()})
		must(l, err)
		_, err = log.Append(l.Context(), client.Record{Stream: "after"})
		must(l, err)
		log.Close()
		l.ReportMetric(float64(l.node.Usage().PeakBytes)/1e6, "peak-MB")
		l.node.Kill()
	}
	l.ReportMetric(answering.Seconds()*1000/float64(l.N), "ms-to-answer")
	l.ReportMetric(live/1e3, "live-KB")
}

func liveBytes() float64 {
	var memory runtime.MemStats
	runtime.GC()
	runtime.GC() // The second empties the pools.
	runtime.ReadMemStats(&memory)
	return float64(memory.HeapAlloc)
}

func BenchmarkRestart(b *testing.B) {
	for _, segments := range []int{0, 32768} {
		b.Run(fmt.Sprint(segments, " segments"), func(b *testing.B) {
			l, limits := newLone(b), replica.DefaultLimits()
			limits.SegmentBytes = wire.BlockBytes // So that each frame is one.
			l.build(limits, segments, 1, func(number int) wire.Write {
				return lockstep.Append("", 0, fmt.Sprint("stream-", number%40), make([]byte, 1000))
			})
			l.restart()
		})
	}
	b.Run("the longest replay", func(b *testing.B) {
		l := newLone(b)
		l.drive(replica.DefaultLimits(), func(driver *lockstep.Cluster, _ *meteredDisk) {
			for range 110 {
				requests := make([]wire.Write, 1000)
				for i := range requests {
					requests[i] = lockstep.Append("", 0, fmt.Sprint("stream-", i%40), make([]byte, 1000))
				}
				_, err := driver.Write(requests...)
				must(b, err)
			}
		})
		l.restart()
	})
}

func BenchmarkRareStream(b *testing.B) {
	for _, size := range []struct{ log, rare int }{{32_000, 200}, {256_000, 200}, {2_048_000, 200}, {256_000, 2000}} {
		b.Run(fmt.Sprint(size.rare, " of ", size.log), func(b *testing.B) {
			l := newLone(b)
			l.build(replica.DefaultLimits(), size.log/1000, 1000, func(number int) wire.Write {
				if number%(size.log/size.rare) == 0 {
					return lockstep.Append("", 0, "rare", make([]byte, 1000))
				}
				return lockstep.Append("", 0, fmt.Sprint("stream-", number%40), make([]byte, 1000))
			})
			l.drive(replica.DefaultLimits(), func(driver *lockstep.Cluster, metered *meteredDisk) {
				metered.reads, metered.bytes = 0, 0
				for b.Loop() {
					batches, err := driver.Read(driver.Members[0], "rare")
					if must(b, err); len(batches) != size.rare {
						b.Fatalf("read %d entries", len(batches))
					}
				}
				b.ReportMetric(float64(metered.reads)/float64(b.N), "reads/op")
				b.ReportMetric(float64(metered.bytes)/float64(b.N), "disk-bytes/op")
			})
		})
	}
}

// BenchmarkReplayFromS3 reads the start of a log that only a distant archive has.
func BenchmarkReplayFromS3(b *testing.B) {
	const logged, archived, roundTrip = 260_000, 180_000, 20 * time.Millisecond
	l, bucket := newLone(b), startBucket(b)
	l.build(replica.DefaultLimits(), logged/1000, 1000, func(number int) wire.Write {
		if number%400 == 0 {
			return lockstep.Append("", 0, "rare", make([]byte, 1000))
		}
		return lockstep.Append("", 0, fmt.Sprint("stream-", number%40), make([]byte, 1000))
	})
	bucket.configure(&l.node.Config)
	l.node.Config.RetainMB = 1
	must(b, l.node.Config.Save(l.node.ConfigPath))
	must(b, l.node.Start())
	until(b, l.node, "drops three segments", func(s *wire.Status) bool { return s.FirstLocal >= 3 })
	bucket.roundTrip.Store(int64(roundTrip))
	log, err := client.New(client.Config{Addrs: l.cluster.Addrs()})
	must(b, err)
	defer log.Close()
	for _, streams := range [][]string{nil, {"stream-1"}, {"rare"}} {
		b.Run(fmt.Sprint(streams), func(b *testing.B) {
			entries := 0
			for b.Loop() {
				for entry, err := range log.Read(b.Context(), client.Query{Streams: streams}) {
					if must(b, err); entry.Index >= archived {
						break
					}
					entries++
				}
			}
			b.ReportMetric(float64(entries)/b.Elapsed().Seconds(), "entries/s")
		})
	}
}

func BenchmarkMillionStreamsAndClients(b *testing.B) {
	const million = 1_000_000
	l := newLone(b)
	l.build(replica.DefaultLimits(), million/1000, 1000, func(number int) wire.Write {
		return lockstep.Append(fmt.Sprint("client-", number), 1, fmt.Sprint("stream-", number), []byte("value"))
	})
	b.Run("checkpoint", func(b *testing.B) { lone{b, l.cluster, l.node}.checkpoint() })
	b.Run("restart", func(b *testing.B) { lone{b, l.cluster, l.node}.restart() })
	b.Run("join", func(b *testing.B) { lone{b, l.cluster, l.node}.join(million) })
	b.Run("resume", func(b *testing.B) { lone{b, l.cluster, l.node}.resume() })
}

// checkpoint reports apart the one step that holds up the replica.
func (l lone) checkpoint() {
	directory, err := disk.Open(l.node.Config.DataDir, true)
	must(l, err)
	defer directory.Close()
	survey, err := store.TakeSurvey(directory)
	must(l, err)
	log, err := state.Decode(survey.State)
	must(l, err)
	var freezing time.Duration
	for l.Loop() {
		began := time.Now()
		snapshot := log.Freeze()
		freezing += time.Since(began)
		_, err := survey.Manifest.Checkpoint.WriteNext(directory, snapshot.LogID, snapshot.Encode())
		must(l, err)
	}
	l.ReportMetric(freezing.Seconds()*1000/float64(l.N), "ms-paused")
	l.ReportMetric(float64(len(survey.State))/1e6, "state-MB")
}

// join reports how long an empty replica takes to have the state. One operation lasts until it has the log too.
func (l lone) join(count uint64) {
	must(l, l.node.Start())
	log, err := client.New(client.Config{Addrs: l.cluster.Addrs()})
	must(l, err)
	defer log.Close()
	var joining time.Duration
	for l.Loop() {
		node, err := l.cluster.AddNode()
		must(l, err)
		must(l, node.Start())
		began := time.Now()
		member := client.Member{ID: int(node.ID()), Addr: node.Config.Addr, Peer: node.Config.Peer}
		must(l, log.AddMember(l.Context(), member, client.MayForkIfOldDisksReturn))
		until(l, node, "has the state", func(s *wire.Status) bool { return s.Streams >= count && s.Clients >= count })
		joining += time.Since(began)
		until(l, node, "votes", func(s *wire.Status) bool { return s.Role == wire.Follower && s.Standing == wire.Proven })
	}
	l.ReportMetric(joining.Seconds()*1000/float64(l.N), "ms-to-join")
}

// resume reports the worst case of promise 5, among the voters that join has added. Just too few are left, and then one
// starts that is far behind. So the time is that of a restart, a grace period, an election and a join.
func (l lone) resume() {
	nodes := l.cluster.Nodes()
	log, err := client.New(client.Config{Addrs: l.cluster.Addrs(), Timeout: time.Minute})
	must(l, err)
	defer log.Close()
	appendOne := func(size int) {
		_, err := log.Append(l.Context(), client.Record{Stream: "after", Value: make([]byte, size)})
		must(l, err)
	}
	var longest time.Duration
	for l.Loop() {
		for _, node := range nodes {
			until(l, node, "is whole", func(s *wire.Status) bool { return s.Standing == wire.Proven && s.MissingBytes == 0 })
		}
		straggler, dead := nodes[len(nodes)-1], nodes[:(len(nodes)-1)/2]
		straggler.Kill()
		time.Sleep(time.Second) // Until then the leader keeps frames for it.
		for range 2 * replica.DefaultLimits().CacheBytes / 1e6 {
			appendOne(1e6)
		}
		kill(dead...)
		joins := func() int { return strings.Count(straggler.Log(), string(notice.SnapshotInstalled)) }
		before, began := joins(), time.Now()
		must(l, straggler.Start())
		appendOne(1)
		longest = max(longest, time.Since(began))
		eventually(l, "the straggler has joined by a snapshot", func() bool { return joins() > before })
		for _, node := range dead {
			must(l, node.Start())
		}
	}
	l.ReportMetric(longest.Seconds()*1000, "ms-longest")
}
