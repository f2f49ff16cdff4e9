// Steady counts the work that ordinary appends take. Package cost says how it is built and run.
//
// It plays a workload on five replicas and their clients in virtual time, where a seed always gives the same events. It
// counts only what the core does in the measured time, and prints that as JSON.
package main

import (
	"context"
	"encoding/json"
	"log"
	"os"
	"runtime"
	"runtime/coverage"
	"runtime/debug"
	"strings"

	"tideline/internal/tools/bench/workload"
	"tideline/internal/tools/perf"
)

func main() {
	if len(os.Args) != 3 {
		log.Fatal("usage: steady WORKLOAD COUNTERS_DIRECTORY")
	}
	w, err := workload.Load(os.Args[1])
	must(err)
	profile, err := perf.LoadProfile("rack")
	must(err)
	var allocations float64
	runtime.MemProfileRate = 0
	result := perf.Run(context.Background(), perf.Options{
		Workload: w, Profile: profile, Seed: 1,
		Measuring: func(begins bool) {
			if begins {
				debug.SetGCPercent(-1) // A collection would empty the pools at a time of its own choosing.
				runtime.MemProfileRate = 1
				must(coverage.ClearCounters())
				return
			}
			must(coverage.WriteMetaDir(os.Args[2]))
			must(coverage.WriteCountersDir(os.Args[2]))
			runtime.MemProfileRate = 0
			allocations = coreAllocations()
			debug.SetGCPercent(100)
		},
	})
	if !result.AuditOK {
		log.Fatal(result.Failure())
	}
	var syncs float64
	for _, node := range result.Simulated.Nodes {
		syncs += node.SyncsPerS * result.Seconds
	}
	must(json.NewEncoder(os.Stdout).Encode(map[string]float64{
		"appends": result.EntriesPerSecond * result.Seconds, "allocations": allocations, "syncs": syncs,
	}))
}

// coreAllocations leaves out those of the model, and of the simulated disk.
func coreAllocations() (count float64) {
	runtime.GC() // The profile is as of the last collection.
	records := make([]runtime.MemProfileRecord, 1<<16)
	length, fits := runtime.MemProfile(records, true)
	if !fits {
		log.Fatalf("%d places allocate", length)
	}
	for _, record := range records[:length] {
		if isByCore(record.Stack()) {
			count += float64(record.AllocObjects)
		}
	}
	return count
}

// isByCore goes by the innermost caller in this module. Package wire works for whoever calls it.
func isByCore(stack []uintptr) bool {
	frames := runtime.CallersFrames(stack)
	for {
		frame, more := frames.Next()
		if name := frame.Function; !more || strings.HasPrefix(name, "tideline/") && !strings.HasPrefix(name, "tideline/internal/core/wire.") {
			return strings.HasPrefix(name, "tideline/internal/core/")
		}
	}
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
