package bench

import (
	"context"
	"maps"
	"runtime"
	"runtime/pprof"
	"syscall"
	"time"

	"tideline/internal/bench/report"
	"tideline/internal/local"
	"tideline/internal/wire"
)

// costs is what each process used in the measured time.
type costs map[wire.NodeID]*report.Cost

// generator stands for this process among the replicas.
const generator wire.NodeID = 0

func (r *run) measureCosts(ctx context.Context) {
	r.sleepUntil(ctx, r.measured.From)
	if r.profile != nil && pprof.StartCPUProfile(r.profile) == nil {
		defer pprof.StopCPUProfile()
	}
	before, collected := r.usages(ctx), collections()
	r.sleepUntil(ctx, r.measured.Until)
	r.costs, r.collected = make(costs), collections()-collected
	for id, after := range r.usages(ctx) {
		if then, known := before[id]; !known || after.CPU < then.CPU {
			continue // Somebody else has restarted it.
		}
		r.costs[id] = &report.Cost{
			Cores:   (after.CPU - before[id].CPU).Seconds() / float64(r.workload.Seconds),
			PeakMiB: float64(max(before[id].PeakBytes, after.PeakBytes)) / (1 << 20),
		}
	}
}

// awaitIdle lets the run's own replicas finish touching their memory, which takes each a core for several seconds.
func (r *run) awaitIdle(ctx context.Context) {
	const glance = 300 * time.Millisecond
	r.setProgress(func() string { return "waiting for the replicas to warm their memory" })
	for busy, deadline := r.processes != nil, r.now()+patience/2; busy && r.now() < deadline; {
		before := r.usages(ctx)
		if busy = false; !r.sleepUntil(ctx, r.now()+glance) {
			return
		}
		for id, after := range r.usages(ctx) {
			busy = busy || id != generator && after.CPU-before[id].CPU > glance/3
		}
	}
}

func (r *run) usages(ctx context.Context) map[wire.NodeID]local.Usage {
	var own syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &own) // It fails only if its arguments are wrong.
	if runtime.GOOS == "linux" {
		own.Maxrss <<= 10
	}
	usages := map[wire.NodeID]local.Usage{
		generator: {CPU: time.Duration(own.Utime.Nano() + own.Stime.Nano()), PeakBytes: own.Maxrss},
	}
	if r.processes != nil {
		for _, node := range r.processes.Everyone() {
			usages[node.ID()] = node.Usage()
		}
	} else if given, ok := r.system.(*native); ok && r.part.first() {
		maps.Copy(usages, given.usages(ctx))
	}
	return usages
}
