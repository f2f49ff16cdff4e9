package shrink

import (
	"slices"
	"strings"
	"time"

	"tideline/internal/sim/plan"
)

// edits lists plans that are each one change simpler than the one given, the boldest first.
type edits func(*plan.Plan) []*plan.Plan

// passes puts first what makes later runs cheaper.
func passes(steps int) []edits {
	all := []edits{plainEnding}
	for length := steps; length > 1; length /= 2 {
		all = append(all, withoutSteps(length))
	}
	return append(all, withoutSettings(true), smallerCast, withoutSteps(1), withoutSettings(false), plainWaits,
		shorterTimes)
}

func withSteps(p *plan.Plan, steps []plan.Step) *plan.Plan {
	return &plan.Plan{Settings: p.Settings, Steps: steps}
}

func withStep(p *plan.Plan, at int, step plan.Step) *plan.Plan {
	return withSteps(p, slices.Replace(slices.Clone(p.Steps), at, at+1, step))
}

// plainEnding ends the plan with a wait, which leaves a failure room to move when steps go, or when the code changes.
func plainEnding(p *plan.Plan) []*plan.Plan {
	last, wait := len(p.Steps)-1, plan.Step{Verb: plan.Wait, Time: time.Second}
	if last < 0 || p.Steps[last].Verb == plan.Wait && p.Steps[last].Time >= wait.Time {
		return nil
	}
	return []*plan.Plan{withStep(p, last, wait), withStep(p, last, plan.Step{Verb: plan.Wait, Time: 5 * time.Second})}
}

// plainWaits replaces the awaits and expectations that only serve to let time pass.
func plainWaits(p *plan.Plan) (simpler []*plan.Plan) {
	for i, step := range p.Steps[:max(len(p.Steps)-1, 0)] {
		if isExpectation(step) || isAwait(step) {
			simpler = append(simpler, withStep(p, i, plan.Step{Verb: plan.Wait, Time: time.Second}))
		}
	}
	return simpler
}

func isAwait(step plan.Step) bool       { return strings.HasPrefix(string(step.Verb), "await") }
func isExpectation(step plan.Step) bool { return strings.HasPrefix(string(step.Verb), "expect") }

// withoutSteps drops each run of this many steps, but never the last step, during which the failure comes.
func withoutSteps(length int) edits {
	return func(p *plan.Plan) (simpler []*plan.Plan) {
		for from, last := 0, len(p.Steps)-1; from < last; from += length {
			simpler = append(simpler, withSteps(p, dropFairly(p.Steps, from, min(from+length, last))))
		}
		return simpler
	}
}

// dropFairly spares the heal or rescue that a remaining expectation rests on. Without it the plan would fail on
// correct code too.
func dropFairly(steps []plan.Step, from, to int) (kept []plan.Step) {
	awaited := false
	for i, step := range slices.Backward(steps) {
		mends := step.Verb == plan.Heal || step.Verb == plan.Rescue
		if i < from || i >= to || mends && awaited {
			step.Note = "" // It spoke of steps that may be gone.
			kept = append(kept, step)
			awaited = !mends && (awaited || isExpectation(step))
		}
	}
	slices.Reverse(kept)
	return kept
}

func smallerCast(p *plan.Plan) (simpler []*plan.Plan) {
	for _, edit := range []func(*plan.Plan){
		func(p *plan.Plan) { p.Traffic.Readers = 0 },
		func(p *plan.Plan) { p.Traffic.Readers = min(p.Traffic.Readers, 1) },
		func(p *plan.Plan) { p.Traffic.Writers = min(p.Traffic.Writers, 1) },
		func(p *plan.Plan) { p.Traffic.Writers = min(p.Traffic.Writers, plan.Defaults().Traffic.Writers) },
		func(p *plan.Plan) { p.Replicas = min(p.Replicas, 3) },
	} {
		edited := *p
		edit(&edited)
		simpler = append(simpler, &edited)
	}
	return simpler
}

// notReset are the settings that smallerCast lowers, and those that say what a run is allowed to do.
var notReset = []string{"seed", "replicas", "writers", "readers", "may-lose", "may-halt"}

// withoutSettings puts settings back to their defaults: many together, or one at a time. It edits the plan's text, so
// it needs to know nothing of a setting that is added later.
func withoutSettings(together bool) edits {
	return func(p *plan.Plan) (simpler []*plan.Plan) {
		var optional, rest []string
		for line := range strings.Lines(p.String()) {
			if words := strings.Fields(line); len(words) > 1 && words[0] == "set" && !slices.Contains(notReset, words[1]) {
				optional = append(optional, line)
			} else {
				rest = append(rest, line)
			}
		}
		lengths := []int{1}
		if together {
			lengths = []int{len(optional), len(optional)/2 + 1, len(optional)/4 + 1}
		}
		for _, length := range lengths {
			for from := 0; from < len(optional); from += length {
				text := slices.Concat(optional[:from], optional[min(from+length, len(optional)):], rest)
				if edited, err := plan.Parse(strings.Join(text, "")); err == nil {
					simpler = append(simpler, edited)
				}
			}
		}
		return simpler
	}
}

// shorterTimes lowers each time to a round one.
func shorterTimes(p *plan.Plan) (simpler []*plan.Plan) {
	for i, step := range p.Steps[:max(len(p.Steps)-1, 0)] {
		for _, shorter := range roundTimesBelow(step.Time) {
			// An await that gives up sooner is no simpler, and would be the first thing that a change to the code breaks.
			if edited := step; !isAwait(step) || shorter == leadingDigit(step.Time) {
				edited.Time = shorter
				simpler = append(simpler, withStep(p, i, edited))
			}
		}
		for _, shorter := range roundTimesBelow(step.For) {
			edited := step
			edited.For = shorter
			simpler = append(simpler, withStep(p, i, edited))
		}
	}
	return simpler
}

func roundTimesBelow(t time.Duration) []time.Duration {
	times := []time.Duration{leadingDigit(t / 8), leadingDigit(t / 2), leadingDigit(t)}
	return slices.DeleteFunc(times, func(shorter time.Duration) bool {
		return shorter >= t || shorter < time.Millisecond && shorter != leadingDigit(t)
	})
}

func leadingDigit(t time.Duration) time.Duration {
	unit := time.Duration(1)
	for unit*10 <= t {
		unit *= 10
	}
	return t.Truncate(unit)
}
