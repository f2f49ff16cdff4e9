package plan_test

import (
	"reflect"
	"slices"
	"testing"

	"tideline/internal/sim/plan"
)

func TestDrawnPlansSurviveTheirText(t *testing.T) {
	for seed := range uint64(300) {
		for _, drawn := range []*plan.Plan{plan.Draw(seed), plan.DrawMistakes(seed)} {
			parsed, err := plan.Parse(drawn.String())
			if err != nil || !reflect.DeepEqual(parsed, drawn) {
				t.Fatalf("seed %d: %v\ndrawn:\n%v\nparsed:\n%v", seed, err, drawn, parsed)
			}
		}
	}
}

func TestEveryFaultIsDrawn(t *testing.T) {
	// These are for scenarios, which know what to expect.
	seen := map[plan.Verb]bool{
		plan.SwapDisk: true, plan.AlienDisk: true, plan.ExpectAppends: true, plan.ExpectNoAppend: true, plan.ExpectSlowAppend: true,
		plan.ExpectAppendsOrWait: true, plan.ExpectNotice: true, plan.ExpectState: true, plan.ExpectUnconfirmed: true, plan.ExpectLoss: true,
		plan.ExpectConvergenceAt: true, plan.ExpectRate: true, plan.ExpectNoElection: true, plan.ExpectNewLeader: true,
		plan.ExpectUncommitted: true, plan.ExpectUnacknowledged: true, plan.ExpectUnsynced: true, plan.ExpectBehind: true,
		plan.ExpectConflict: true, plan.ExpectLate: true, plan.ExpectPrompt: true, plan.ExpectSettled: true,
		plan.ExpectRestore: true, plan.ExpectForce: true, plan.ExpectMended: true, plan.ExpectSetAside: true,
		plan.ExpectUnfinalized: true, plan.ExpectRemoval: true, plan.ExpectBulk: true, plan.ExpectDeletion: true,
	}
	mistakes := []plan.Verb{plan.Double, plan.Route, plan.Retire, plan.Refound, plan.Snapshot, plan.Revert, plan.ExpectRecovery}
	for seed := range uint64(300) {
		for _, step := range plan.Draw(seed).Steps {
			seen[step.Verb] = true
		}
		for _, step := range plan.DrawMistakes(seed).Steps {
			seen[step.Verb] = seen[step.Verb] || slices.Contains(mistakes, step.Verb)
		}
	}
	for _, verb := range plan.Verbs() {
		if !seen[verb] {
			t.Errorf("no seed draws %q", verb)
		}
	}
}

func TestMistakesAreRefused(t *testing.T) {
	for _, text := range []string{
		"crash", "crash nobody", "crash 99", "wait soon", "crash 1 for ever", "set colour blue", "set replicas 0",
		"set strict-recovery maybe",
	} {
		if _, err := plan.Parse(text); err == nil {
			t.Errorf("%q parses", text)
		}
	}
}
