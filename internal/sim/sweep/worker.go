package sweep

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"

	"tideline/internal/sim"
	"tideline/internal/sim/failure"
	"tideline/internal/sim/plan"
)

// Runs on the threads of one process share its allocator, and all stop for each collection. A process for each core
// needs about two thirds of the processor time.

// WorkerHeapBytes is more than the heap of a worker grows to, unless its plan is at full load.
const WorkerHeapBytes = 256 << 20

// Serve is a worker's process. It answers each plan with its outcome, until there are no more.
func Serve(plans io.Reader, outcomes io.Writer) error {
	in, out := gob.NewDecoder(plans), gob.NewEncoder(outcomes)
	for first := true; ; first = false {
		var p plan.Plan
		if err := in.Decode(&p); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if first {
			defer TuneCollector(&p, 1)()
		}
		if err := out.Encode(runOne(&p, nil)); err != nil {
			return err
		}
	}
}

// worker runs one plan after another in a process, which it starts when it needs one.
type worker struct {
	command  []string
	process  *exec.Cmd
	plans    *gob.Encoder
	outcomes *gob.Decoder
}

// run counts the death of the process against the seed, so that no seed can go missing from a sweep that passes.
func (w *worker) run(ctx context.Context, p *plan.Plan) *sim.Outcome {
	var outcome sim.Outcome
	var err error
	if w.process == nil {
		err = w.start(ctx, p)
	}
	if err == nil {
		err = errors.Join(w.plans.Encode(p), w.outcomes.Decode(&outcome))
	}
	if err != nil {
		evidence := fmt.Sprintf("its process gave no outcome: %v", errors.Join(err, w.stop()))
		return &sim.Outcome{Failure: &failure.Failure{Check: failure.NoPanic, Evidence: evidence}}
	}
	if outcome.Failure != nil && outcome.Failure.Check == failure.Ends {
		_ = w.stop() // It may still be looping.
	}
	return &outcome
}

func (w *worker) start(ctx context.Context, typical *plan.Plan) error {
	threads := "GOMAXPROCS=1"
	if typical.Traffic.Load.Producers > 0 {
		threads = "GOMAXPROCS=2" // Collecting gigabytes is work for a core of its own.
	}
	process := exec.CommandContext(ctx, w.command[0], w.command[1:]...)
	process.Env, process.Stderr = append(os.Environ(), threads), os.Stderr
	plans, err := process.StdinPipe()
	if err != nil {
		return err
	}
	outcomes, err := process.StdoutPipe()
	if err != nil {
		return err
	}
	if err := process.Start(); err != nil {
		return err
	}
	w.process, w.plans, w.outcomes = process, gob.NewEncoder(plans), gob.NewDecoder(outcomes)
	return nil
}

// stop returns how the process ended, if there was one.
func (w *worker) stop() error {
	process := w.process
	if w.process = nil; process == nil {
		return nil
	}
	_ = process.Process.Kill() // It may have ended already.
	return process.Wait()
}
