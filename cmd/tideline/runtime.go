package main

import (
	"log/slog"
	"os"
	"runtime"
	"runtime/debug"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"tideline/internal/host/heap"
)

// tuneRuntime suits Go's runtime to a replica, unless the operator has set its usual variables.
func tuneRuntime(log *slog.Logger) {
	// A replica keeps only a few threads busy. Each further processor is one more to wake, for work or for a collection.
	// Go's own choice already keeps to a container's limit.
	const enoughProcessors = 16
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) > enoughProcessors {
		runtime.GOMAXPROCS(enoughProcessors)
	}
	heap.PreferHugePages(1 << 30)
	// The rest of a container's memory is for the program's code, the kernel's socket buffers and the watchdog.
	const heapShare = 0.8
	if _, err := memlimit.Set(memlimit.WithRatio(heapShare)); err != nil {
		log.Debug("found no container's limit on memory", "error", err)
	}
	policy := heap.Policy{Ceiling: heap.UsualCeiling, Limit: debug.SetMemoryLimit(-1), KeepGOGC: os.Getenv("GOGC") != ""}
	if os.Getenv("GOMEMLIMIT") != "" {
		policy.Ceiling = max(policy.Ceiling, policy.Limit)
	}
	heap.FollowLoad(policy)
}
