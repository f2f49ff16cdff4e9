package main

import (
	"os"
	"runtime"
	"runtime/debug"

	"tideline/internal/host/heap"
)

// tuneRuntime suits Go's runtime to a replica, unless the operator has set its usual variables.
func tuneRuntime() {
	// A replica keeps only a few threads busy. Each further processor is one more to wake, for work or for a collection.
	const enoughProcessors = 12
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) > enoughProcessors {
		runtime.GOMAXPROCS(enoughProcessors)
	}
	// The whole log passes through the heap, so by default it would be collected several times a second.
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(150)
	}
	heap.PreferHugePages(1 << 30)
}
