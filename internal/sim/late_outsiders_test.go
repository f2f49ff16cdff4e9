package sim_test

import (
	"testing"

	"tideline/internal/check/knownbug"
	"tideline/internal/sim/failure"
	"tideline/internal/sim/sweep"
)

// The leader's links flap, so it ends with the only log that can win. The others get little of it, and must wait out its turn.
func TestAppendsStaySteadyThoughAFlappingLeaderHasTheBestLog(t *testing.T) {
	t.Parallel()
	replaysMiss(t, knownbug.Sometimes(t, "H49"), failure.Steady, "flapping-leader-with-the-best-log")
}

// Each snapshot is out of the leader's cache by the time it is installed. Its own lag once kept that follower from turning against its leader.
func TestABrokenLeaderIsReplacedThoughAFollowerNeedsOneSnapshotAfterAnother(t *testing.T) {
	t.Parallel()
	const name = "one-snapshot-after-another"
	passesItsOwnSeed(t, name)
	mustPass(t, sweep.Options{First: 76, Last: 76, Plan: loadPlan(t, name).WithSeed, Workers: 1})
}

// The other two have restarted. The lossy replica has the best log, and after its first term it has the best log again.
func TestAppendsResumeThoughALossyReplicaWinsTwice(t *testing.T) {
	t.Parallel()
	written := loadPlan(t, "lossy-leader-wins-again")
	for _, seed := range []uint64{written.Seed, 187, 457} {
		mustPass(t, sweep.Options{First: seed, Last: seed, Plan: written.WithSeed, Workers: 1})
	}
}

// Two restarted voters hold the whole log, but count only once a frame that names them commits, and that waits for a slow voter.
func TestAppendsResumeThoughAnAdmissionWaitsForASlowVoter(t *testing.T) {
	t.Parallel()
	written := loadPlan(t, "admission-behind-a-slow-voter")
	for _, seed := range []uint64{written.Seed, 24, 77, 94} {
		mustPass(t, sweep.Options{First: seed, Last: seed, Plan: written.WithSeed, Workers: 1})
	}
}

// A bare majority resumes on the operator's word, and its leader wants to hand over as soon as it has committed.
func TestAppendsResumeThoughTheResumedLeaderHandsOver(t *testing.T) {
	t.Parallel()
	written := loadPlan(t, "handover-before-an-admission")
	mustPass(t, sweep.Options{First: written.Seed, Last: written.Seed, Plan: written.WithSeed, Workers: 1})
}
