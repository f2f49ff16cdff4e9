package main

import (
	"log/slog"
	"os"
	"runtime"
	"runtime/debug"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"tideline/internal/net/sched"
	"tideline/internal/server/heap"
)

// tuneRuntime suits Go's runtime to a replica, unless the operator has set its usual variables.
func tuneRuntime(log *slog.Logger) {
	// A replica keeps only a few threads busy. Each further processor is one more to wake, for work or for a collection.
	// Go's own choice already keeps to a container's limit.
	const enoughProcessors = 16
	// Set GOMAXPROCS only to share a machine, or to try more. The gain from more was not measured, and 4 were too few in
	// journal/decisions/writes/many-connections.md.
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) > enoughProcessors {
		runtime.GOMAXPROCS(enoughProcessors)
	}
	sched.BePrompt()
	heap.PreferHugePages(1 << 30)
	// The rest of a container's memory is for the program's code, the kernel's socket buffers and the watchdog.
	const heapShare = 0.8
	if _, err := memlimit.Set(memlimit.WithRatio(heapShare)); err != nil {
		log.Debug("found no container's limit on memory", "error", err)
	}
	// GOGC gives a fixed rule in place of one that follows the load. It is unset because 150 took a replica over 1 GiB, and
	// no gain is recorded. Set it only to compare. See journal/measurements/costs-in-the-host.md.
	policy := heap.Policy{Ceiling: heap.UsualCeiling, Limit: debug.SetMemoryLimit(-1), KeepGOGC: os.Getenv("GOGC") != ""}
	// GOMEMLIMIT is a hard limit, and can raise the ceiling. It is unset because the usual ceiling suits the default quotas.
	// Set it if you raise those. See journal/bugs/security/S6-quotas-add-up.md.
	if os.Getenv("GOMEMLIMIT") != "" {
		policy.Ceiling = max(policy.Ceiling, policy.Limit)
	} else if !policy.KeepGOGC {
		policy.Aim = heap.UsualAim
	}
	heap.FollowLoad(policy)
}
