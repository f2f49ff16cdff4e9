package sim_test

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tideline/internal/sim/plan"
	"tideline/internal/sim/scenario"
	"tideline/internal/sim/sweep"
)

// underTheDefault is the twin of a story that turns strict recovery off. Its faults are the same, but it may wait where the
// original resumes. Nothing excuses a loss in it, and it must recover once all is healed.
func underTheDefault(written *plan.Plan) *plan.Plan {
	twin := &plan.Plan{Settings: written.Settings}
	twin.Replica.StrictRecovery = true
	for _, step := range written.Steps {
		switch {
		case step.Verb == plan.ExpectAppends:
			step.Verb = plan.ExpectAppendsOrWait
		case step.Verb == plan.ExpectResumption, step.Verb == plan.ExpectRecovery:
		case strings.HasPrefix(string(step.Verb), "expect"): // It tells how the original goes.
			step = plan.Step{Verb: plan.Wait, Time: max(step.Time, 300*time.Millisecond)}
		}
		twin.Steps = append(twin.Steps, step)
	}
	if !twin.MayHalt {
		twin.Steps = append(twin.Steps, plan.Step{Verb: plan.Heal}, plan.Step{Verb: plan.ExpectAppends, N: 1})
	}
	return twin
}

func TestScenariosUnderTheDefault(t *testing.T) {
	for _, name := range scenario.Names() {
		written, err := scenario.Load(name)
		if err != nil {
			t.Fatal(err)
		}
		runTwin(t, name, written)
	}
}

func TestOtherWrittenPlansUnderTheDefault(t *testing.T) {
	t.Parallel()
	paths, _ := filepath.Glob("testdata/*.plan")
	for _, path := range paths {
		name := strings.TrimSuffix(filepath.Base(path), ".plan")
		runTwin(t, name, loadPlan(t, name))
	}
	runTwin(t, "slow outsiders", distantOutsiders(t, "400ms"))
	runTwin(t, "near outsiders", distantOutsiders(t, "80ms"))
	for name, script := range map[string]string{"a gateway": outsidersBehindAGateway, "a revert": revertInOneNanosecond} {
		written, err := plan.Parse(script)
		if err != nil {
			t.Fatal(err)
		}
		runTwin(t, name, written)
	}
}

// runTwin does nothing for a plan that has the default already.
func runTwin(t *testing.T, name string, written *plan.Plan) {
	if written.Replica.StrictRecovery {
		return
	}
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		if written.Traffic.Load.Producers > 0 { // The twin expects no rate, and the full one needs gigabytes.
			written = abridge(t, written)
			written.Traffic.Load.EntriesPerSecond /= 50
		}
		withAndWithoutMarks := func(seed uint64) *plan.Plan {
			twin := underTheDefault(written).WithSeed(seed)
			twin.MemoryMarks = seed%2 == 1
			return twin
		}
		options := sweep.Options{Last: 1, Plan: withAndWithoutMarks, Workers: 1}
		if testing.Short() {
			options.Last = 0
		}
		if report := mustPass(t, options); report.Excused > 0 {
			t.Error("acknowledged entries were lost")
		}
	})
}
