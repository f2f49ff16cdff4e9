package bench

import (
	"context"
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
	first := r.scrape(ctx)
	before, collected := r.usages(first), collections()
	producers, consumers := r.producerThreads.watch(), r.consumerThreads.watch()
	r.sleepUntil(ctx, r.measured.Until)
	r.busiestProducers, r.busiestConsumers = producers(), consumers()
	r.costs, r.collected = make(costs), collections()-collected
	last := r.scrape(ctx)
	for id, after := range r.usages(last) {
		if then, known := before[id]; !known || after.CPU < then.CPU {
			continue // Somebody else has restarted it.
		}
		r.costs[id] = &report.Cost{
			Cores:   (after.CPU - before[id].CPU).Seconds() / float64(r.workload.Seconds),
			PeakMiB: float64(max(before[id].PeakBytes, after.PeakBytes)) / (1 << 20),
		}
	}
	r.logWriteP99 = majorityWriteP99(logWritesOf(first), logWritesOf(last))
	r.grown = growth(first, last)
}

func (r *run) scrape(ctx context.Context) map[wire.NodeID]exposition {
	if r.native == nil || !r.part.first() {
		return nil
	}
	return r.native.scrapeAll(ctx)
}

func (r *run) usages(scraped map[wire.NodeID]exposition) map[wire.NodeID]local.Usage {
	var own syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &own) // It fails only if its arguments are wrong.
	if runtime.GOOS == "linux" {
		own.Maxrss <<= 10
	}
	usages := map[wire.NodeID]local.Usage{
		generator: {CPU: time.Duration(own.Utime.Nano() + own.Stime.Nano()), PeakBytes: own.Maxrss},
	}
	for id, metrics := range scraped {
		if seconds, told := metrics["process_cpu_seconds_total"]; told {
			usages[id] = local.Usage{CPU: time.Duration(seconds * 1e9), PeakBytes: int64(metrics["process_resident_memory_bytes"])}
		}
	}
	if r.processes != nil { // These know their peaks, and what they used before a restart.
		for _, node := range r.processes.Everyone() {
			usages[node.ID()] = node.Usage()
		}
	}
	return usages
}
