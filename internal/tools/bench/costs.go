package bench

import (
	"context"
	"maps"
	"runtime"
	"runtime/pprof"
	"syscall"
	"time"

	"tideline/internal/core/wire"
	"tideline/internal/tools/bench/report"
	"tideline/internal/tools/local"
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
	writesBefore := r.logWrites(ctx)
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
	r.logWriteP99 = majorityWriteP99(writesBefore, r.logWrites(ctx))
}

func (r *run) logWrites(ctx context.Context) map[wire.NodeID]logWrites {
	system, isNative := r.system.(*native)
	if !isNative || !r.part.first() {
		return nil
	}
	return system.logWrites(ctx)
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
