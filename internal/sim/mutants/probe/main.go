// Probe runs one seed of the ordinary sweep, and prints its failure as JSON, or null. It is what each bug is planted
// in, because it builds in a fraction of the time that the whole program takes.
package main

import (
	"encoding/json"
	"flag"
	"log"
	"os"

	"tideline/internal/sim"
	"tideline/internal/sim/plan"
)

func main() {
	seed := flag.Uint64("seed", 1, "the seed to run")
	kafka := flag.Bool("kafka", false, "add Kafka clients, as tideline sim --kafka does")
	flag.Parse()
	draw := plan.Draw
	if *kafka {
		draw = plan.DrawWithKafka
	}
	if err := json.NewEncoder(os.Stdout).Encode(sim.Run(draw(*seed), nil).Failure); err != nil {
		log.Fatal(err)
	}
}
