package sim_test

import (
	"strings"
	"testing"

	"tideline/internal/check/knownbug"
	"tideline/internal/sim/plan"
	"tideline/internal/sim/scenario"
	"tideline/internal/sim/sweep"
)

func TestAWholeMachineRolledBackWithNoWitnessLosesNothing(t *testing.T) {
	if losesEntries(t, "unwinnable-strict", 3) {
		t.Error("acknowledged entries were lost")
	}
}

// The checker excuses this loss, since promise 5 leaves no other choice.
func TestWithoutStrictRecoveryARestoredMachineCanLoseEntries(t *testing.T) {
	limit := knownbug.Limit(t)
	if losesEntries(t, "unwinnable", 1) {
		limit.Errorf("acknowledged entries were lost")
	}
}

// W35: the only follower in reach answers a reverted leader first, and its answer counts only after a later commit.
func TestAStaleReadIsExcusedThoughItsConfirmationCountedLate(t *testing.T) {
	const seed = 500161
	mustPass(t, sweep.Options{First: seed, Last: seed, Plan: plan.DrawMistakes, Workers: 1})
}

// W48: a leader thaws, and in one round answers a proxy's earlier requests and then reads one that the proxy has forgotten.
func TestAnAnswerMadeBeforeTheForgottenEnvelopeWasReadStopsNobody(t *testing.T) {
	const seed = 505175
	mustPass(t, sweep.Options{First: seed, Last: seed, Plan: plan.DrawMistakes, Workers: 1})
}

// W47: a leader sends envelopes at the very time of a snapshot, and others at that same time once it has been reverted.
func TestARevertIsNoticedThoughTheRunSendsAgainInTheSameNanosecond(t *testing.T) {
	written, err := plan.Parse(revertInOneNanosecond)
	if err != nil {
		t.Fatal(err)
	}
	mustPass(t, sweep.Options{First: 1, Last: 100, Plan: written.WithSeed, Workers: 1})
}

const revertInOneNanosecond = `set replicas 3
set may-lose true
set strict-recovery false
set by-outcome true
set writers 1
set readers 0
wait 500ms
snapshot the machines
shut down leader for 1ms
revert 3 at 1
wait 1s`

// W47: a peer has had only what the run sent after its revert, at the same time as envelopes that were lost.
func TestAnEnvelopeIsNotTakenForAForgottenOneOfTheSameNanosecond(t *testing.T) {
	const seed = 505014
	mustPass(t, sweep.Options{First: seed, Last: seed, Plan: plan.DrawMistakes, Workers: 1})
}

func losesEntries(t *testing.T, name string, seeds uint64) bool {
	written, err := scenario.Load(name)
	if err != nil {
		t.Fatal(err)
	}
	report := sweep.Run(t.Context(), sweep.Options{First: 1, Last: seeds, Plan: written.WithSeed, Workers: 1})
	var text strings.Builder
	report.Write(&text)
	if !report.Passed() {
		t.Fatal(text.String())
	}
	return strings.Contains(text.String(), "ENTRIES LOST")
}
