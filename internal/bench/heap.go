package bench

import (
	"cmp"
	"os"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"time"

	"tideline/internal/bench/workload"
	"tideline/internal/host/heap"
)

// One process stands for thousands, so one garbage collection delays every client at once, which real clients never
// suffer. Each scans thousands of stacks, for some tens of milliseconds. To keep that out of the p99, collections
// must be this far apart.
const collectEvery = 5 * time.Second

// spaceOutCollections returns ballast to be kept alive. It is never touched, so it takes no memory itself, but it
// lets that much garbage gather between collections. The room for the garbage is touched now, since first use of a
// page can cost more than an append does.
func spaceOutCollections(w *workload.Workload, parts int) (ballast []byte) {
	bytes := int(min(garbagePerSecond(w)/float64(parts)*collectEvery.Seconds(), float64(availableMemory()/6)))
	heap.PreferHugePages(2*bytes + 1<<30)
	ballast = make([]byte, bytes)
	rooms := make([][]byte, runtime.GOMAXPROCS(0))
	var touching sync.WaitGroup
	for i := range rooms {
		touching.Go(func() {
			rooms[i] = make([]byte, bytes/len(rooms))
			for at := 0; at < len(rooms[i]); at += os.Getpagesize() {
				rooms[i][at] = 1
			}
		})
	}
	touching.Wait()
	clear(rooms)
	runtime.GC()
	return ballast
}

// garbagePerSecond is a rough guess: clients allocate each entry once to send it, and once for each delivery.
func garbagePerSecond(w *workload.Workload) float64 {
	const callBytes = 1 << 10
	var calls, bytes, copies float64
	for _, g := range w.Producers {
		rate := cmp.Or(g.Rate, g.Share()/20) // Clients with in_flight wait in their own queue, and lose little by a delay.
		calls += rate / float64(g.EntriesPerAppend)
		bytes += rate * (g.MeanEntryBytes() + entryOverheadBytes)
	}
	for _, g := range w.Consumers {
		copies += float64(g.Count) * float64(cmp.Or(g.StreamCount(), w.Streams.Count)) / float64(w.Streams.Count)
	}
	return calls*callBytes + bytes*(1+copies)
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
