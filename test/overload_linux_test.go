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

	"tideline/internal/check/knownbug"
	"tideline/internal/tools/bench/report"
	"tideline/internal/tools/local/localtest"
)

// benchOnFourCores runs a workload's clients and its five replicas on the same four cores.
func benchOnFourCores(t *testing.T, workload string, flags ...string) (result report.Report) {
	// It shows whether an overload feeds itself, and is off for what it needs. Set it after a change to how clients dial or gaps are filled. See
	// journal/bugs/overload/K42-a-storm-of-dials.md.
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
	bug := knownbug.Sometimes(t, "K42")
	const crowd = `
seconds = 32
warmup_seconds = 5
streams = { count = 500, zipf = 1.0 }
producers = [{ count = 2000, rate = 3000, zipf = 0.7 }]
consumers = [{ count = 2, streams = "all" }, { count = 2978, streams = 1 }, { count = 20, streams = 1, linearizable_per_s = 5 }]
faults = [{ at_s = 3, do = "kill", for_s = 3 }, { at_s = 12, do = "pause", for_s = 3 }, { at_s = 21, do = "isolate", for_s = 3 }]
`
	for _, fault := range benchOnFourCores(t, crowd, "--tls").Faults {
		if t.Logf("%s: producers paused for %v", fault.Do, fault.ProducerPause); fault.ProducerPause > 32_000 || fault.Failure != "" {
			t.Errorf("that is worse than the known bug, or the fault did not happen: %s", fault.Failure)
		} else if fault.ProducerPause > 5000 {
			bug.Errorf("producers paused for %v after a %s", fault.ProducerPause, fault.Do)
		}
	}
}

// A follower and a relay fall out of the caches, and then fill their gaps over links that have little to spare.
func TestStarvedNodesHoldUpNoReader(t *testing.T) {
	bug := knownbug.Sometimes(t, "K41")
	const load = `
seconds = 30
warmup_seconds = 3
streams = { count = 20 }
producers = [{ count = 20, rate = 500, sizes = [[50000, 1]] }]
consumers = [{ count = 40, streams = 1 }]
faults = [
	{ at_s = 1, do = "slow_cpu", target = "follower_and_relay", cpu_percent = 1, for_s = 14 },
	{ at_s = 2, do = "slow_network", target = "all", mbit_s = 480 },
]
`
	result := benchOnFourCores(t, load, "--relays", "3")
	t.Logf("the worst append took %v, and the worst delivery %v", result.Appends.Worst, result.Deliveries.Worst)
	for _, node := range result.Replicas {
		t.Logf("node %d lacked up to %d MB", node.ID, node.MissingBytes/1e6)
	}
	switch worst := result.Deliveries.Worst; {
	case worst > 60_000 || result.Deliveries.Never > 0:
		t.Error("that is worse than the known bug")
	case worst > 5000:
		bug.Errorf("a reader was %v late", worst)
	}
}
