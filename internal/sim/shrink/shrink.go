// Package shrink turns a plan that fails into a short one that fails in the same way.
//
// It tries simpler plans, and keeps any that breaks the same check: fewer steps, fewer clients and replicas, default
// settings, shorter and rounder times. Nearly any edit changes the run's luck, and with it a failure that rests on
// timing. So once nothing more can be taken away, each edit is tried again under more and more other seeds.
package shrink

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"unicode"

	"golang.org/x/sync/errgroup"

	"tideline/internal/sim"
	"tideline/internal/sim/failure"
	"tideline/internal/sim/plan"
)

// mostSeeds is how many seeds an edit gets in the end, before it is taken to have removed something that matters.
const mostSeeds = 16

// otherSeeds is how many seeds measure what part luck plays in the result.
const otherSeeds = 50

// Options say how to try plans.
type Options struct {
	Run     func(*plan.Plan) *sim.Outcome
	Workers int
}

// Result is the simplest plan that was found.
type Result struct {
	Plan    *plan.Plan
	Outcome *sim.Outcome
	Runs    int
	// Finished says that the edits ran out before the time did. The result then depends on the first plan alone.
	Finished bool
	// OtherSeeds is how many more seeds the plan was tried under, in what time was left, and Recurrences how many of them
	// failed alike. A change to the code is a change of luck, so this says how good a regression test the plan is.
	OtherSeeds, Recurrences int
}

type shrinker struct {
	Options
	ctx   context.Context
	best  Result
	seeds uint64          // How many each edit gets.
	tried map[string]bool // Plans, as text, that are known to be no use.
	runs  atomic.Int64
}

// Plan shrinks a plan that had a failing outcome, until it can do no more or the context ends.
func Plan(ctx context.Context, failing *plan.Plan, outcome *sim.Outcome, options Options) Result {
	s := &shrinker{Options: options, ctx: ctx, tried: map[string]bool{}}
	s.keep(failing, outcome)
	// A hand-written expectation would fail with its story taken away, and a run that never ends cannot be tried twice.
	if check := outcome.Failure.Check; check != failure.Expected && check != failure.Ends {
		for s.seeds = 1; s.seeds <= mostSeeds && ctx.Err() == nil; {
			if !s.simplify() {
				s.seeds *= 4
			}
		}
		s.countRecurrences()
	}
	s.best.Runs, s.best.Finished = int(s.runs.Load()), ctx.Err() == nil
	return s.best
}

func (s *shrinker) countRecurrences() {
	var workers errgroup.Group
	workers.SetLimit(s.Workers)
	outcomes := make([]*sim.Outcome, otherSeeds)
	for i := 0; i < otherSeeds && s.ctx.Err() == nil; i++ {
		workers.Go(func() error {
			outcomes[i] = s.run(s.best.Plan.WithSeed(s.best.Plan.Seed + 1 + uint64(i)))
			return nil
		})
	}
	_ = workers.Wait() // None returns an error.
	for _, outcome := range outcomes {
		if outcome != nil {
			s.best.OtherSeeds++
		}
		if s.failsAlike(outcome) {
			s.best.Recurrences++
		}
	}
}

// simplify makes one pass over every kind of edit, and reports whether any was kept.
func (s *shrinker) simplify() (simpler bool) {
	for _, edits := range passes(len(s.best.Plan.Steps)) {
		// An edit that is kept makes way for another at about the same place in the list.
		for from := 0; ; simpler = true {
			candidates := edits(s.best.Plan)
			kept := s.keepFirstFailing(candidates[min(from, len(candidates)):])
			if kept < 0 {
				break
			}
			from += kept
		}
	}
	return simpler
}

// keep makes a plan the best, without the steps that its run never reached.
func (s *shrinker) keep(p *plan.Plan, outcome *sim.Outcome) {
	s.best = Result{Plan: p, Outcome: outcome}
	if reached := outcome.Step + 1; reached < len(p.Steps) {
		// Even those steps can shape a run, since clients know of replicas that are yet to be added.
		cut := withSteps(p, p.Steps[:reached])
		if again := s.run(cut); s.failsAlike(again) {
			s.best = Result{Plan: cut, Outcome: again}
		}
	}
}

// attempt is one candidate under one seed.
type attempt struct {
	candidate int
	plan      *plan.Plan
	outcome   *sim.Outcome
}

// keepFirstFailing returns the number of the candidate that it kept, or -1. It runs them on every worker, but keeps
// the one that a single worker would have.
func (s *shrinker) keepFirstFailing(candidates []*plan.Plan) int {
	var (
		attempts []*attempt
		found    atomic.Bool
		workers  errgroup.Group
	)
	workers.SetLimit(s.Workers)
	for i := 0; i < len(candidates)*int(s.seeds) && !found.Load() && s.ctx.Err() == nil; i++ {
		a := &attempt{candidate: i / int(s.seeds)}
		p := candidates[a.candidate]
		if p.String() == s.best.Plan.String() {
			continue
		}
		if a.plan = p.WithSeed(p.Seed + uint64(i)%s.seeds); s.tried[a.plan.String()] {
			continue
		}
		attempts = append(attempts, a)
		workers.Go(func() error {
			if outcome := s.run(a.plan); s.failsAlike(outcome) {
				a.outcome = outcome
				found.Store(true)
			}
			return nil
		})
	}
	_ = workers.Wait() // None returns an error.
	for _, a := range attempts {
		if s.tried[a.plan.String()] = true; a.outcome != nil {
			s.keep(a.plan, a.outcome)
			return a.candidate
		}
	}
	return -1
}

// run returns nil if the time runs out first. It then leaves the run behind, since one cannot be interrupted.
func (s *shrinker) run(p *plan.Plan) *sim.Outcome {
	s.runs.Add(1)
	done := make(chan *sim.Outcome, 1)
	go func() { done <- s.Run(p) }()
	select {
	case outcome := <-done:
		return outcome
	case <-s.ctx.Done():
		return nil
	}
}

func (s *shrinker) failsAlike(outcome *sim.Outcome) bool {
	return outcome != nil && outcome.Failure != nil && symptom(outcome.Failure) == symptom(s.best.Outcome.Failure)
}

// symptom is the check, and for those that cover many causes, the evidence's first line without its numbers.
func symptom(f *failure.Failure) string {
	if !slices.Contains([]failure.Check{failure.NoPanic, failure.StaysUp}, f.Check) {
		return string(f.Check)
	}
	line, _, _ := strings.Cut(f.Evidence, "\n")
	return string(f.Check) + strings.Join(strings.FieldsFunc(line, unicode.IsDigit), "")
}
