//go:build !race

package perf_test

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"tideline/internal/sim/mutants/bugs"
)

// policyBugs only cost time, so the simulator's sweep cannot see them. Each names the test of the model that must.
var policyBugs = []struct {
	name, caughtBy string
	bugs.Edit
}{
	{"turns have no limit", "TestWritesThatAreVeryCostlyDeposeNobody",
		bugs.Edit{In: "core/strain", Old: "return g.turns.bytes - g.turns.decided", New: "return math.MaxInt"}},
	{"a full thread needs many bytes to count as load", "TestWritesThatAreVeryCostlyDeposeNobody",
		bugs.Edit{In: "core/raft/health", Old: "leastLoad = 1", New: ""}},
	{"stalls that all share count against the leader", "TestAQuotaOnEveryReplicaCostsOnlyWhatItTakes",
		bugs.Edit{In: "core/raft/health", Old: "return sorted[len(sorted)-2]", New: "return 0"}},
	{"light writers wait behind the backlog", "TestAFloodKeepsThePeakRateAndLightWritersAreServed",
		bugs.Edit{In: "core/replica", Old: "w.queue.watch(r.now-longestFrontWait)", New: "false"}},
	{"the window is not widened for slow syncs", "TestSlowSyncsOnEveryDiskCostOnlyTheirTime",
		bugs.Edit{In: "core/write/flow", Old: "case syncTime > w.coveredSync:", New: "case false:"}},
	{"readers are not held", "TestReadersYieldToAppendsWhenCoresAreTakenAway",
		bugs.Edit{In: "core/strain", Old: "return g.hold", New: "return 0"}},
	{"followers do not hear of the backlog", "TestReadersYieldToAppendsWhenCoresAreTakenAway",
		bugs.Edit{In: "core/raft", Old: "return time.Duration(leader.peerStatus.Backlog)", New: "return 0"}},
	{"uploads are not paced", "TestAnArchivesBacklogYieldsToAppends",
		bugs.Edit{In: "core/storage/upkeep", Old: "a.budget.Bytes -= u.bytesOf(o)", New: ""}},
}

func TestTheModelCatchesBugsInThePolicy(t *testing.T) {
	t.Parallel()
	const root = "../../.."
	for _, bug := range policyBugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			changed, err := bugs.Apply(root, []bugs.Edit{bug.Edit})
			if err != nil {
				t.Fatal(err)
			}
			// Each needs a build of its own, so the whole check only sees that it can still be planted. See `make overload`.
			if os.Getenv("TIDELINE_OVERLOAD_BUGS") == "" {
				return
			}
			overlay, err := bugs.Overlay(t.TempDir(), changed)
			if err != nil {
				t.Fatal(err)
			}
			output, _ := exec.Command("go", "test", "-overlay", overlay, "-count", "1", "-run", "^"+bug.caughtBy+"$", ".").CombinedOutput()
			if !strings.Contains(string(output), "--- FAIL: "+bug.caughtBy) {
				t.Errorf("it survives:\n%s", output)
			}
			for line := range strings.Lines(string(output)) {
				if strings.Contains(line, ", and should be") || strings.Contains(line, "there were") {
					t.Log(strings.TrimSpace(line))
				}
			}
		})
	}
}
