package sim_test

import (
	"testing"

	"tideline/internal/core/base/notice"
	"tideline/internal/sim"
	"tideline/internal/sim/plan"
	"tideline/internal/sim/trace"
)

// seedsWithMoreThan counts the runs of a plan that post a notice more than so often during its last step.
func seedsWithMoreThan(t *testing.T, most int, name notice.Name, seeds uint64, script string) (count int) {
	t.Helper()
	written, err := plan.Parse(script)
	if err != nil {
		t.Fatal(err)
	}
	for _, seed := range firstSeedsAnd(seeds, 0) {
		posted := 0
		got := sim.Run(written.WithSeed(seed), func(event trace.Event) {
			if event.Kind == trace.Step {
				posted = 0
			} else if event.Kind == trace.Noticed && event.Notice.Name == name {
				posted++
			}
		})
		if got.Failure != nil {
			t.Fatalf("seed %d ended at step %d with %v", seed, got.Step, got.Failure)
		}
		if posted > most {
			count++
		}
	}
	t.Logf("%d of %d seeds", count, seeds)
	return count
}

// An election by all needs every vote, so any second candidate spoils it.
func TestVotersAtDistantSitesSeldomSplitTheVoteAfterAPowerCut(t *testing.T) {
	t.Parallel()
	if split := seedsWithMoreThan(t, 1, notice.ElectionStarted, 20, `
set distance 75ms
set writers 0
set readers 0
expect 1 appends
expect all to be proven
cut power to all for 100ms
expect 1 appends`); split > 2 {
		t.Errorf("%d runs had a second election", split)
	}
}

// A candidate asks for no vote until it has saved its own, and no disk is yet known to be slow. One that stands within 50 ms does
// so in the same term, which is an ordinary split vote. A later one would undo the election with a later term.
func TestNobodyStandsWhileAnEarlierCandidateSavesItsVote(t *testing.T) {
	t.Parallel()
	if overtaken := seedsWithMoreThan(t, 0, notice.ElectionStarted, 40, `
set writers 0
set readers 0
expect 1 appends
expect all to be proven
slow the disk of all by 400ms
cut leader from others
await notice election.started within 2s
wait 50ms
wait 600ms`); overtaken > 0 {
		t.Errorf("%d runs had a second candidate", overtaken)
	}
}

// Replicas 1 and 2 are a Proven majority that is in touch, but 1 takes no part in elections. The other two resume unconfirmed.
func TestABetterLogIsFetchedThoughItsHolderIsProven(t *testing.T) {
	t.Parallel()
	if dropped := seedsWithMoreThan(t, 0, notice.SuffixTruncated, 10, `
set strict-recovery false
set replicas 3
set readers 0
expect 1 appends
expect all to be proven
hand over to 1
expect 1 to be leader
expect 1 appends
drop Replicate from 1
drop VoteRequest from 1
drop VoteResponse from 1
cut power to 3 for 10ms
expect 1 appends`); dropped > 0 {
		t.Errorf("in %d runs they resumed without the last frames of replica 1", dropped)
	}
}
