package sim_test

import (
	"testing"

	"tideline/internal/check/audit"
	"tideline/internal/check/knownbug"
	"tideline/internal/sim/failure"
	"tideline/internal/sim/sweep"
)

// The leader's links flap, so it ends with the only log that can win. The others cannot elect without it, and yet make it wait its turn.
func TestAppendsStaySteadyThoughAFlappingLeaderHasTheBestLog(t *testing.T) {
	t.Parallel()
	replaysMiss(t, knownbug.Sometimes(t, "H49"), failure.Steady, "flapping-leader-with-the-best-log")
}

// Each snapshot is out of the leader's cache by the time it is installed. A follower that waits for one does not turn against its leader.
func TestABrokenLeaderIsReplacedThoughAFollowerNeedsOneSnapshotAfterAnother(t *testing.T) {
	t.Parallel()
	replaysMiss(t, knownbug.Sometimes(t, "H50"), failure.Check(audit.Resumes), "one-snapshot-after-another")
}

// The other two have restarted. The lossy replica has the best log, and after its first term it has the best log again.
func TestAppendsResumeThoughALossyReplicaWinsTwice(t *testing.T) {
	t.Parallel()
	replaysMiss(t, knownbug.Sometimes(t, "H51"), failure.Check(audit.Resumes), "lossy-leader-wins-again")
}

// Two restarted voters hold the whole log, but count only once a frame that names them commits, and that waits for a slow voter.
func TestAppendsResumeThoughAnAdmissionWaitsForASlowVoter(t *testing.T) {
	t.Parallel()
	written := loadPlan(t, "admission-behind-a-slow-voter")
	for _, seed := range []uint64{written.Seed, 24, 77, 94} {
		mustPass(t, sweep.Options{First: seed, Last: seed, Plan: written.WithSeed, Workers: 1})
	}
}
