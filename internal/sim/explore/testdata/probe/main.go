// Probe searches within the bounds that it reads as JSON, and prints the report. The tests plant bugs in it.
package main

import (
	"context"
	"encoding/json"
	"log"
	"os"

	"tideline/internal/sim/explore"
)

func main() {
	var bounds explore.Bounds
	if err := json.NewDecoder(os.Stdin).Decode(&bounds); err != nil {
		log.Fatal(err)
	}
	report := explore.Run(context.Background(), bounds, func(explore.Report) {})
	if err := json.NewEncoder(os.Stdout).Encode(report); err != nil {
		log.Fatal(err)
	}
}
