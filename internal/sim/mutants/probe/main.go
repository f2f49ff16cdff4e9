// Probe runs one seed of the ordinary sweep, and prints its failure as JSON, or null. It is what each bug is planted
// in, because it builds in a fraction of the time that the whole program takes.
package main

import (
	"encoding/json"
	"flag"
	"log"
	"os"
	"time"

	"tideline/internal/sim/plan"
	"tideline/internal/sim/scenario"
	"tideline/internal/sim/sweep"
)

// stuckAfter is when a seed is taken to be in an endless loop. It is well over what the slowest known seed takes,
// or a slow seed could pass for a catch.
const stuckAfter = 2 * time.Minute

func main() {
	seed := flag.Uint64("seed", 1, "the seed to run")
	luck := flag.Uint64("luck", 0, "unless it is 0, run the seed's plan under this seed instead")
	plans := flag.String("sweep", "plain", "plain, or kafka or mistakes, which draw as those flags of tideline sim do")
	name := flag.String("scenario", "", "a scenario to run under the seed instead")
	flag.Parse()
	draw := map[string]func(uint64) *plan.Plan{"plain": plan.Draw, "kafka": plan.DrawWithKafka, "mistakes": plan.DrawMistakes}[*plans]
	if draw == nil {
		log.Fatalf("there is no sweep %q", *plans)
	}
	if *name != "" {
		written, err := scenario.Load(*name)
		if err != nil {
			log.Fatal(err)
		}
		draw = written.WithSeed
	}
	p := draw(*seed)
	if *luck != 0 {
		p = p.WithSeed(*luck)
	}
	if err := json.NewEncoder(os.Stdout).Encode(sweep.RunWithin(stuckAfter, p, nil).Failure); err != nil {
		log.Fatal(err)
	}
}
