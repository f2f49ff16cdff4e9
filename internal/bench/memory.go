package bench

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"
)

const (
	// What the generator holds, and may turn to garbage between collections, besides its history.
	baseBytes, clientBytes = 96 << 20, 80 << 10
	// historyBytes is what the audit remembers of an append, with the slack in its pages.
	historyBytes = 72
	// mostTouchedBytes bounds what is made ready. A longer run takes fresh memory as it goes.
	mostTouchedBytes = 2 << 30
)

// setMemoryAside keeps the generator's heap from disturbing the waits, until the context ends. One process stands for
// thousands, so a collection delays every client at once, which real clients never suffer, and a virtual machine can
// take milliseconds to supply fresh memory. So the heap is touched beforehand, and collected only when it is full.
func (r *run) setMemoryAside(ctx context.Context) {
	if os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	var appends float64
	for _, g := range r.workload.Producers {
		appends += g.Rate / float64(g.EntriesPerAppend) * float64(r.workload.Warmup+r.workload.Seconds)
	}
	room := int64(baseBytes + clientBytes*r.workload.Clients()/r.part.count())
	ready := min(room+int64(appends)*historyBytes/int64(r.part.count()), mostTouchedBytes)
	touch(ready)
	debug.SetMemoryLimit(ready + ready/8)
	debug.SetGCPercent(-1)
	runtime.GC()
	go func() {
		live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
		ticker := time.NewTicker(100 * time.Millisecond)
		defer ticker.Stop()
		for limit := ready + ready/8; ctx.Err() == nil; <-ticker.C {
			metrics.Read(live)
			// Setting the limit stops the world, so it moves seldom and in large steps.
			if held := int64(live[0].Value.Uint64() + live[1].Value.Uint64()); held+max(held/4, room/2) > limit {
				limit = held + max(held/2, room)
				debug.SetMemoryLimit(limit)
			}
		}
	}()
}

func touch(bytes int64) {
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
}
