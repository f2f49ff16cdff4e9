package bench

import (
	"context"
	"os"
	"regexp"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"strconv"
	"strings"
	"sync"
	"time"

	"tideline/internal/server/heap"
	"tideline/internal/tools/bench/workload"
)

const (
	// What the generator holds, and may turn to garbage between collections, besides its history.
	baseBytes, clientBytes = 96 << 20, 80 << 10
	// historyBytes is what the audit remembers of an append, with the slack in its pages.
	historyBytes = 72
	// The garbage that is left: a client's pings and streams' names for each second, and a linearizable read's.
	clientGarbageBytes, readGarbageBytes = 3 << 10, 24 << 10
	// renewalBytes is the garbage of one short-lived client, with its TLS handshakes.
	renewalBytes = 200 << 10
	// unansweredBytes is what a client keeps beside an append's entries.
	unansweredBytes = 1536
	// mostTouchedBytes bounds what is made ready, as does an eighth of what is free. A longer run collects now and then.
	mostTouchedBytes = 4 << 30
)

// setMemoryAside keeps the generator's heap from disturbing the waits, until the context ends. One process stands for
// thousands, so a collection delays every client at once, which real clients never suffer, and a virtual machine can
// take milliseconds to supply fresh memory. So the heap is touched beforehand, with room for the whole run.
//
// That must come before the clients connect, since it would stall them. The result frees the memory for their use, and its
// collection must be the last before the load. After another, the runtime would give the memory back.
func (r *run) setMemoryAside(ctx context.Context) (release func()) {
	// Either variable saves that memory, by an amount that was not measured. They are unset because collections then show in
	// the waits: against a server that answers at once, append p99 was 5.1 to 12.8 ms without this step, and 3.0 with it.
	// Set one on a machine that is short of memory. See journal/decisions/clients/cheap-clients.md.
	if os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" {
		return runtime.GC
	}
	perSecond := float64(clientGarbageBytes * r.workload.Clients())
	for _, g := range r.workload.Producers {
		perSecond += meanRate(&g) / float64(g.EntriesPerAppend) * historyBytes
		if g.Lifetime > 0 {
			perSecond += float64(g.Count) / float64(g.Lifetime) * renewalBytes
		}
	}
	for _, g := range r.workload.Consumers {
		perSecond += float64(g.Count) * g.Linearizable * readGarbageBytes
	}
	growth := int64(perSecond * float64(r.workload.Warmup+r.workload.Seconds) / float64(r.part.count()))
	room := int64(baseBytes + clientBytes*r.workload.Clients()/r.part.count())
	growth += r.backlogBytes()
	// A collection begins when the heap is about three quarters full.
	ready := min((room+growth)*4/3, mostTouchedBytes, max(room, availableMemory()/8))
	// Each of thousands of clients is cold by its next message, and to find a small page then costs as much as to read it.
	heap.PreferHugePages(int(ready))
	touched := touch(ready)
	return func() {
		clear(touched)
		collectOnlyWhenFull(ctx, ready/8, room)
		runtime.GC()
	}
}

func meanRate(g *workload.Producers) float64 {
	if g.Burst == nil {
		return g.Rate
	}
	return g.Rate * (1 + (g.Burst.Times-1)*float64(g.Burst.For/g.Burst.Every))
}

// backlogBytes is what the clients hold when a fault or a burst has filled their buffers.
func (r *run) backlogBytes() (total int64) {
	for _, g := range r.producers {
		if g.InFlight > 0 || g.Burst == nil && len(r.workload.Faults) == 0 {
			continue
		}
		appends, each := 0.0, float64(g.EntriesPerAppend)*(g.MeanEntryBytes()+workload.EntryOverheadBytes)
		for _, s := range g.shards {
			for _, p := range s.producers {
				appends += float64(p.bufferBytes) / each
			}
		}
		total += int64(min(appends, g.PeakRate()/float64(g.EntriesPerAppend)) * (each*3/2 + unansweredBytes))
	}
	return total
}

// collectOnlyWhenFull limits the process to a little more memory than it has. It raises that to keep some room for garbage.
func collectOnlyWhenFull(ctx context.Context, slack, room int64) {
	debug.SetGCPercent(-1)
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	limit := int64(stats.Sys-stats.HeapReleased) + slack
	debug.SetMemoryLimit(limit)
	go func() {
		live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
		ticker := time.NewTicker(100 * time.Millisecond)
		defer ticker.Stop()
		for ; ctx.Err() == nil; <-ticker.C {
			metrics.Read(live)
			// Setting the limit stops the world, so it moves seldom and in large steps.
			if held := int64(live[0].Value.Uint64() + live[1].Value.Uint64()); held+max(held/4, room/2) > limit {
				limit = held + max(held/2, room)
				debug.SetMemoryLimit(limit)
			}
		}
	}()
}

func touch(bytes int64) [][]byte {
	rooms := make([][]byte, runtime.GOMAXPROCS(0))
	var touching sync.WaitGroup
	for i := range rooms {
		touching.Go(func() {
			rooms[i] = make([]byte, bytes/int64(len(rooms)))
			for at := 0; at < len(rooms[i]); at += os.Getpagesize() {
				rooms[i][at] = 1
			}
		})
	}
	touching.Wait()
	return rooms
}

// collections counts those that this process has finished.
func collections() uint64 {
	cycles := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}}
	metrics.Read(cycles)
	return cycles[0].Value.Uint64()
}

// availableMemory asks Linux, for the machine and for the container. Elsewhere it assumes a small laptop.
func availableMemory() int64 {
	available := int64(4 << 30)
	text, _ := os.ReadFile("/proc/meminfo")
	if match := regexp.MustCompile(`MemAvailable: *(\d+) kB`).FindSubmatch(text); match != nil {
		kibibytes, _ := strconv.ParseInt(string(match[1]), 10, 64)
		available = kibibytes << 10
	}
	text, _ = os.ReadFile("/sys/fs/cgroup/memory.max")
	if limit, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64); err == nil {
		available = min(available, limit)
	}
	return available
}
