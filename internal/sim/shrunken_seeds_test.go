package sim_test

import (
	"testing"

	"tideline/internal/sim"
	"tideline/internal/sim/sweep"
)

// replayShrunken runs the plan of a seed that once failed. A change to the core may reshuffle it, so package raft tests each cause too.
func replayShrunken(t *testing.T, name string) {
	if got := sim.Run(loadPlan(t, name), nil); got.Failure != nil {
		t.Errorf("it ended at step %d with %v", got.Step, got.Failure)
	}
}

func TestAReadFromATimeIsRightAfterARevert(t *testing.T) {
	replayShrunken(t, "read-from-a-time-after-a-revert")
}

func TestASoundMajorityKeepsItsLeaderAfterARescue(t *testing.T) {
	replayShrunken(t, "election-in-a-sound-majority")
}

func TestARivalOfACommittedFrameIsDropped(t *testing.T) {
	for _, name := range []string{"rival-beside-a-holder", "rival-after-a-voters-reboot", "rival-on-a-needed-follower"} {
		t.Run(name, func(t *testing.T) { replayShrunken(t, name) })
	}
}

// Kafka producers that connect anew for each retry keep the leader's backlog seconds long. About one seed in fifteen once left a light writer there.
func TestAppendsResumeBesideABacklogOfKafkaRetries(t *testing.T) {
	t.Parallel()
	last := uint64(29)
	if testing.Short() {
		last = 0
	}
	mustPass(t, sweep.Options{Last: last, Plan: loadPlan(t, "backlog-of-kafka-retries").WithSeed, Workers: 2})
}

func TestALearnerThatIsFarBehindGetsNoVoteThatWouldStopTheLog(t *testing.T) {
	replayShrunken(t, "promotion-of-a-laggard")
}
