package test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"tideline/internal/tools/bench/report"
	"tideline/internal/tools/local/localtest"
)

// benchOnFourCores runs a workload's clients and its five replicas on the same four cores.
func benchOnFourCores(t *testing.T, workload string, flags ...string) (result report.Report) {
	// It shows whether an overload feeds itself, and is off for what it needs. Set it after a change to how clients dial. See
	// journal/K42-a-storm-of-dials.md.
	if os.Getenv("TIDELINE_OUTAGES") == "" {
		t.Skip("NOT RUN: it needs four idle cores, 20,000 open files and a minute: set TIDELINE_OUTAGES=1")
	}
	var allowed unix.CPUSet
	must(t, unix.SchedGetaffinity(0, &allowed))
	var cores []string
	for core := 0; len(cores) < min(4, allowed.Count()); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, fmt.Sprint(core))
		}
	}
	dir := t.TempDir()
	given, figures := filepath.Join(dir, "workload.toml"), filepath.Join(dir, "report.json")
	must(t, os.WriteFile(given, []byte(workload), 0o600))
	arguments := []string{"-c", strings.Join(cores, ","), localtest.Binary(t), "bench", given, "--dir", dir, "--json", figures}
	if output, err := exec.CommandContext(t.Context(), "taskset", append(arguments, flags...)...).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	must(t, json.Unmarshal(localtest.Get(os.ReadFile(figures))(t), &result))
	return result
}

func TestAFaultSetsOffNoStormOfHandshakes(t *testing.T) {
	const crowd = `
seconds = 32
warmup_seconds = 5
streams = { count = 500, zipf = 1.0 }
producers = [{ count = 2000, rate = 3000, zipf = 0.7 }]
consumers = [{ count = 2, streams = "all" }, { count = 2978, streams = 1 }, { count = 20, streams = 1, linearizable_per_s = 5 }]
faults = [{ at_s = 3, do = "kill", for_s = 3 }, { at_s = 12, do = "pause", for_s = 3 }, { at_s = 21, do = "isolate", for_s = 3 }]
`
	for _, fault := range benchOnFourCores(t, crowd, "--tls").Faults {
		if t.Logf("%s: producers paused for %v", fault.Do, fault.ProducerPause); fault.ProducerPause > 5000 || fault.Failure != "" {
			t.Errorf("that breaks promise 5, or the fault did not happen: %s", fault.Failure)
		}
	}
}
