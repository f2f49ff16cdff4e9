// Probe runs one seed of the ordinary sweep, and prints its failure as JSON, or null. It is what each bug is planted
// in, because it builds in a fraction of the time that the whole program takes.
package main

import (
	"encoding/json"
	"flag"
	"log"
	"os"
	"syscall"
	"time"

	"tideline/internal/sim"
	"tideline/internal/sim/failure"
	"tideline/internal/sim/plan"
	"tideline/internal/sim/scenario"
)

// stuckAfter is when a seed is taken to be in an endless loop. It is processor time, which a busy machine hardly
// stretches, and six times what the longest of 800 seeds took.
const stuckAfter = 40 * time.Second

func main() {
	seed := flag.Uint64("seed", 1, "the seed to run")
	sweep := flag.String("sweep", "plain", "plain, or kafka or mistakes, which draw as those flags of tideline sim do")
	name := flag.String("scenario", "", "a scenario to run under the seed instead")
	flag.Parse()
	draw := map[string]func(uint64) *plan.Plan{"plain": plan.Draw, "kafka": plan.DrawWithKafka, "mistakes": plan.DrawMistakes}[*sweep]
	if draw == nil {
		log.Fatalf("there is no sweep %q", *sweep)
	}
	if *name != "" {
		written, err := scenario.Load(*name)
		if err != nil {
			log.Fatal(err)
		}
		draw = written.WithSeed
	}
	if err := json.NewEncoder(os.Stdout).Encode(run(draw(*seed))); err != nil {
		log.Fatal(err)
	}
}

func run(p *plan.Plan) *failure.Failure {
	ended := make(chan *failure.Failure)
	go func() { ended <- sim.Run(p, nil).Failure }()
	for processorTime() < stuckAfter {
		select {
		case failed := <-ended:
			return failed
		case <-time.After(time.Second):
		}
	}
	return &failure.Failure{Check: failure.Ends, Evidence: "it is still running after " + stuckAfter.String()}
}

func processorTime() time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		log.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
