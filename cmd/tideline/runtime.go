package main

import (
	"os"
	"runtime"
	"runtime/debug"

	"tideline/internal/host/heap"
)

// tuneRuntime suits Go's runtime to a replica, unless the operator has set its usual variables.
func tuneRuntime(prewarm bool) {
	// A replica keeps only a few threads busy. Each further processor is one more to wake, for work or for a collection.
	const enoughProcessors = 16
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) > enoughProcessors {
		runtime.GOMAXPROCS(enoughProcessors)
	}
	heap.PreferHugePages(1 << 30)
	// The whole log passes through the heap, so by default it would be collected several times a second.
	const prewarmedBytes = 800 << 20
	switch {
	case os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "":
	case prewarm:
		heap.Hold(prewarmedBytes)
	default:
		debug.SetGCPercent(150)
	}
}
