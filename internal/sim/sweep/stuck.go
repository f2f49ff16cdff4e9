package sweep

import (
	"syscall"
	"time"

	"tideline/internal/sim"
	"tideline/internal/sim/failure"
	"tideline/internal/sim/plan"
	"tideline/internal/sim/trace"
)

// stuckAfter is when a seed is taken to be in an endless loop, which no virtual clock can notice.
// A plan at full load can be slower than real time, so one that waits long gets longer.
func stuckAfter(p *plan.Plan) time.Duration {
	limit := 10 * time.Minute
	for _, step := range p.Steps {
		if step.Verb == plan.ExpectRate {
			limit += 10 * step.Time
		}
	}
	return limit
}

// RunWithin fails a run once both the clock and the process's processor time have passed a limit. The first alone would blame
// a seed for a busy machine, and the second for other threads.
func RunWithin(limit time.Duration, p *plan.Plan, observer trace.Observer) *sim.Outcome {
	return within(limit, func() *sim.Outcome { return sim.Run(p, observer) })
}

func within(limit time.Duration, run func() *sim.Outcome) *sim.Outcome {
	done, before := make(chan *sim.Outcome, 1), ProcessorTime()
	go func() { done <- run() }()
	for left := limit; left > 0; left = limit - (ProcessorTime() - before) {
		select {
		case outcome := <-done:
			return outcome
		case <-time.After(left):
		}
	}
	return &sim.Outcome{Failure: &failure.Failure{Check: failure.Ends, Evidence: "it is still running after " + limit.String()}}
}

// ProcessorTime is what this process has used, the collector's and the kernel's included.
func ProcessorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only if its arguments are wrong.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
