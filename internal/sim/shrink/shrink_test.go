package shrink_test

import (
	"context"
	"slices"
	"testing"

	"tideline/internal/sim"
	"tideline/internal/sim/failure"
	"tideline/internal/sim/plan"
	"tideline/internal/sim/shrink"
)

const story = `set seed 5
set burst 7
set frames-in-flight 1
wait 1.144919s
freeze 2 for 68ms
crash 3 for 1.306s
lose 36 percent at 3,5 for 80ms
rescue a majority without leader
hang the disk of outsider-a
expect appends to resume
heal
expect convergence
`

// pretend stands in for the simulator: a plan breaks the check that the rule names, if any, at its last step.
func pretend(rule func(p *plan.Plan, has func(plan.Verb) bool) failure.Check) func(*plan.Plan) *sim.Outcome {
	return func(p *plan.Plan) *sim.Outcome {
		check := rule(p, func(verb plan.Verb) bool {
			return slices.ContainsFunc(p.Steps, func(step plan.Step) bool { return step.Verb == verb })
		})
		if check == "" {
			return &sim.Outcome{}
		}
		return &sim.Outcome{Failure: &failure.Failure{Check: check}, Step: len(p.Steps) - 1}
	}
}

func shrunk(t *testing.T, ctx context.Context, text string, options shrink.Options) shrink.Result {
	t.Helper()
	p, err := plan.Parse(text)
	if err != nil {
		t.Fatal(err)
	}
	return shrink.Plan(ctx, p, options.Run(p), options)
}

func TestOnlyWhatTheSameFailureNeedsIsLeft(t *testing.T) {
	run := pretend(func(p *plan.Plan, has func(plan.Verb) bool) failure.Check {
		switch {
		case !has(plan.Crash):
			return failure.OneLeader // Another failure, which must not lure the shrinker away.
		case p.Traffic.Burst == 7 && (has(plan.Freeze) || p.Seed == 8): // Without the freeze it takes luck.
			return failure.OneFrame
		}
		return ""
	})
	const want = "set seed 8\nset replicas 3\nset writers 1\nset readers 0\nset burst 7\ncrash 3 for 1ms\nwait 1s\n"
	for _, workers := range []int{1, 8} {
		got := shrunk(t, t.Context(), story, shrink.Options{Run: run, Workers: workers})
		if got.Plan.String() != want || !got.Finished || got.OtherSeeds == 0 || got.Recurrences != 0 {
			t.Errorf("%d workers left:\n%v", workers, got.Plan)
		}
	}
}

func TestAnExpectationKeepsItsHeal(t *testing.T) {
	run := pretend(func(_ *plan.Plan, has func(plan.Verb) bool) failure.Check {
		if has(plan.Crash) && has(plan.ExpectConvergence) {
			return failure.Converges
		}
		return ""
	})
	got := shrunk(t, t.Context(), story, shrink.Options{Run: run, Workers: 2}).Plan
	if len(got.Steps) != 3 || got.Steps[1].Verb != plan.Heal {
		t.Errorf("left:\n%v", got)
	}
}

func TestAScenarioIsNotStrippedOfWhatMeetsItsExpectation(t *testing.T) {
	run := pretend(func(*plan.Plan, func(plan.Verb) bool) failure.Check { return failure.Expected })
	if got := shrunk(t, t.Context(), story, shrink.Options{Run: run, Workers: 2}); got.Runs != 0 {
		t.Errorf("left:\n%v", got.Plan)
	}
}

func TestARunThatHangsDoesNotOutlastTheTimeAllowed(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	run := pretend(func(p *plan.Plan, has func(plan.Verb) bool) failure.Check {
		if !has(plan.Crash) {
			cancel()
			<-t.Context().Done()
		}
		return failure.OneFrame
	})
	if got := shrunk(t, ctx, story, shrink.Options{Run: run, Workers: 1}); got.Finished || got.Outcome.Failure == nil {
		t.Errorf("%+v", got)
	}
}

// Promise 5 is really broken if a majority is cut off after the heal.
func TestARealFailureShrinksAndReplaysFromItsText(t *testing.T) {
	run := func(p *plan.Plan) *sim.Outcome { return sim.Run(p, nil) }
	const text = "set replicas 3\nwait 600ms\nfreeze 2 for 68ms\nheal\ncut all from all\nexpect appends to resume\nheal\n"
	got := shrunk(t, t.Context(), text, shrink.Options{Run: run, Workers: 2})
	parsed, err := plan.Parse(got.Plan.String())
	if err != nil {
		t.Fatal(err)
	}
	if got.Recurrences == 0 {
		t.Errorf("it failed under none of %d other seeds", got.OtherSeeds)
	}
	if again := run(parsed); len(parsed.Steps) != 3 || again.Failure == nil || again.Hash != got.Outcome.Hash {
		t.Errorf("%v from:\n%v", again.Failure, parsed)
	}
}
