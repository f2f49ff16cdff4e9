package heap

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

// Hold keeps the heap at this much memory, or more if what is live needs it, and touches all of it now.
//
// Left alone, Go grows the heap when load arrives and gives pages back whenever it slackens. On a virtual machine a page's
// first touch can take 10 ms a megabyte, and it is the replica's own thread that allocates the frames.
func Hold(bytes int64) {
	debug.SetGCPercent(-1)
	go func() {
		const step = 4 << 20
		for touched := int64(0); touched < bytes; touched += step {
			garbage := make([]byte, step)
			for at := 0; at < step; at += os.Getpagesize() {
				garbage[at] = 1
			}
			runtime.KeepAlive(garbage)
		}
	}()
	go collect(bytes * 15 / 16)
}

// collect starts each collection itself, and leaves Go's limit as a backstop. Near that limit the runtime gives pages back,
// and starts so late that whoever allocates must stop and help.
func collect(least int64) {
	const beyondHeap = 384 << 20 // Stacks, the runtime's own tables, and room to go on while collecting.
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}}
	limit := int64(0)
	for range time.Tick(20 * time.Millisecond) {
		metrics.Read(samples)
		live, held := int64(samples[0].Value.Uint64()), int64(samples[1].Value.Uint64())
		due := max(least, live*7/4)
		if limit != due+beyondHeap {
			limit = due + beyondHeap
			debug.SetMemoryLimit(limit)
		}
		if held >= due {
			runtime.GC()
		}
	}
}
