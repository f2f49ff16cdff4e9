package heap

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

// Hold keeps the process at this much memory, or more if what is live needs it, and touches all of it now.
//
// Left alone, Go grows the heap when load arrives and gives pages back whenever it slackens. On a virtual machine a page's
// first touch can take 10 ms a megabyte, and it is the replica's own thread that allocates the frames.
func Hold(bytes int64) {
	debug.SetGCPercent(-1)
	followLiveHeap(bytes)
	go func() {
		const step = 4 << 20
		for touched := int64(0); touched < bytes*7/8; touched += step {
			garbage := make([]byte, step)
			for at := 0; at < step; at += os.Getpagesize() {
				garbage[at] = 1
			}
			runtime.KeepAlive(garbage)
		}
		runtime.GC()
	}()
}

// followLiveHeap sets the limit again after each collection, so that a large state cannot keep the collector running.
func followLiveHeap(least int64) {
	const beyondHeap = 128 << 20 // Stacks and the runtime's own tables.
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	debug.SetMemoryLimit(max(least, int64(live[0].Value.Uint64())*7/4+beyondHeap))
	runtime.AddCleanup(new(*int), followLiveHeap, least)
}
