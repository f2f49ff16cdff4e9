// Package sweep runs many plans on many cores, and sums up their outcomes. The sum does not depend on how the work was
// divided, so a range of seeds can also be split over machines.
package sweep

import (
	"context"
	"fmt"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"

	"tideline/internal/sim"
	"tideline/internal/sim/plan"
	"tideline/internal/sim/trace"
)

// Options say what to run.
type Options struct {
	First, Last uint64 // Both included.
	// Plan gives each seed's plan, and Arguments are those that the command needs, besides the seed, to do the same.
	Plan      func(seed uint64) *plan.Plan
	Arguments string
	Observer  trace.Observer // Only for a single seed.
	Workers   int
	// Command, if set, starts a process that calls Serve. Each worker then has one, and there can be no Observer.
	Command []string
	// StopAfter ends the sweep once this many seeds have failed, unless it is 0.
	StopAfter int
	// Progress, if set, is called after each seed, by one goroutine at a time.
	Progress func(*Report)
}

// TuneCollector suits the garbage collector to runs like this one, until the result is called. One at full load keeps
// gigabytes. The rest keep little and allocate much, so each worker gets a fixed allowance of garbage, in the form of
// memory that is never touched. A large percentage instead makes the heap swing, and the kernel refills it each time.
func TuneCollector(typical *plan.Plan, workers int) (restore func()) {
	const allowanceBytes = 48 << 20
	percent, allowance := 60, []byte(nil)
	if typical.Traffic.Load.Producers == 0 {
		percent, allowance = 100, make([]byte, workers*allowanceBytes)
	}
	before := debug.SetGCPercent(percent)
	return func() {
		debug.SetGCPercent(before)
		runtime.KeepAlive(allowance)
	}
}

// Run sweeps a range of seeds. If the context ends first, the report covers the seeds that were run.
func Run(ctx context.Context, options Options) *Report {
	wanted, stop := context.WithCancel(ctx)
	defer stop()
	report := &Report{Ordinary: options.Arguments == ""}
	var (
		taken   atomic.Uint64
		turns   sync.Mutex
		workers sync.WaitGroup
	)
	for range options.Workers {
		workers.Go(func() {
			own := worker{command: options.Command}
			defer own.stop()
			for wanted.Err() == nil {
				offset := taken.Add(1) - 1
				if offset > options.Last-options.First {
					return
				}
				seed := options.First + offset
				var outcome *sim.Outcome
				if options.Command == nil {
					outcome = runOne(options.Plan(seed), options.Observer)
				} else if outcome = own.run(ctx, options.Plan(seed)); ctx.Err() != nil {
					return // Its process may have been killed for that reason.
				}
				turns.Lock()
				report.add(reportOf(seed, fmt.Sprintf("%s--seed %d", options.Arguments, seed), outcome))
				if options.StopAfter > 0 && report.Failures >= options.StopAfter {
					stop()
				}
				if options.Progress != nil {
					options.Progress(report)
				}
				turns.Unlock()
			}
		})
	}
	workers.Wait()
	report.finish()
	return report
}

func runOne(p *plan.Plan, observer trace.Observer) *sim.Outcome {
	return RunWithin(stuckAfter(p), p, observer)
}
