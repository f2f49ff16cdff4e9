package raft

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/wire"
)

// withRivalOfACommit leaves 2 alone with frames that it knows to be committed. The reverted 1 has others under their marks, and has
// restarted, as has 3, which has neither.
func withRivalOfACommit(t *testing.T, recovery string, committed, rivals int) *cluster {
	c := &cluster{t: t}
	revert := c.snapshot("cluster 3; elect 1; wait 100ms", "1")
	c.run("partition 1 2; " + strings.Repeat("propose 1; ", committed) + "wait 20ms; kill 1 3; partition 2")
	revert(false)
	c.machine("1").Conditions.Wall = int64(time.Hour)
	c.run(strings.Repeat("propose 1; ", rivals) + recovery + " 1 3; start 1 3; partition 1 3")
	return c
}

func (c *cluster) requireAllFollowTheCommittedLog() {
	c.t.Helper()
	for _, m := range c.machines {
		if m.Node == nil || !slices.EqualFunc(m.disk.asked.frames, c.committed, slices.Equal) {
			c.t.Fatalf("%s\nsome replica has stopped, or lacks the committed log", &c.output)
		}
	}
	if !slices.ContainsFunc(c.machines, (*machine).Accepting) {
		c.t.Errorf("%s\nnobody takes appends", &c.output)
	}
	if !strings.Contains(c.output.String(), string(notice.FramesSetAside)) {
		c.t.Errorf("%s\nthe dropped frames were not set aside", &c.output)
	}
}

func TestARivalIsNotElectedBesideAHolderThatKnowsItsFrameToBeCommitted(t *testing.T) {
	c := withRivalOfACommit(t, "lenient", 1, 1)
	c.run("wait 900ms; stall 2; heal; wait 5s; stand 1; wait 1s; unstall 2; wait 1s; stand 2; wait 1s; stand 2; wait 2s")
	c.requireAllFollowTheCommittedLog()
}

func TestAVoterTellsACandidateThatItsFrameIsARival(t *testing.T) {
	c := withRivalOfACommit(t, "lenient", 1, 1)
	c.run("stall 2; lose Loan; partition 2 3; wait 300ms; partition 1 3; wait 5s; stand 1; wait 1s")
	c.run("lose; unstall 2; heal; wait 1s; stand 2; wait 1s; stand 2; wait 2s")
	c.requireAllFollowTheCommittedLog()
}

func TestALeaderCommitsThoughItsFollowersHaveRivalsOfCommittedFrames(t *testing.T) {
	for name, frames := range map[string]struct{ committed, rivals int }{"as many": {2, 2}, "fewer": {3, 2}, "more": {1, 3}} {
		t.Run(name, func(t *testing.T) {
			c := withRivalOfACommit(t, "strict", frames.committed, frames.rivals)
			c.run("wait 900ms; heal; wait 1s; stand 2; wait 1s; stand 2; wait 2s")
			c.requireAllFollowTheCommittedLog()
		})
	}
}

// withWitnessedCommit leaves a relay alone in knowing that some frames are committed. 2 has them, and is cut off. 1 is reverted, still
// leads, and has sealed others under their marks. It is cut off from 3, which has neither.
func withWitnessedCommit(t *testing.T, committed, rivals int) *cluster {
	c := &cluster{t: t}
	revert := c.snapshot("cluster 3; elect 1; wait 100ms", "1")
	c.run("partition 1 2; stall 1; " + strings.Repeat("propose 1; ", committed) + "kill 2 3; unstall 1; relay-copies 1; kill 1; partition 2")
	revert(false)
	c.machine("1").Conditions.Wall = int64(time.Hour)
	c.run(strings.Repeat("propose 1; ", rivals) + "partition 2")
	return c
}

func TestARivalIsNotElectedOverAFrameThatOnlyAWitnessKnowsToBeCommitted(t *testing.T) {
	for name, frames := range map[string]struct{ committed, rivals int }{"one": {1, 1}, "as many": {2, 2}, "fewer": {3, 2}, "more": {1, 3}} {
		for _, told := range []string{"1", "3"} {
			t.Run(name+", shown to "+told, func(t *testing.T) {
				c := withWitnessedCommit(t, frames.committed, frames.rivals)
				c.run("start 1 2 3; partition 1 3; relay-visits " + told + "; wait 5s; stand 1; wait 1s; stand 3; wait 1s")
				c.run("heal; wait 2s; stand 2; wait 1s; stand 2; wait 2s")
				c.requireAllFollowTheCommittedLog()
			})
		}
	}
}

func TestAVoterThatHasJustHeardAWitnessElectsNoRival(t *testing.T) {
	c := withWitnessedCommit(t, 1, 1)
	if c.run("start 1 3; partition 1 3; lose Loan; wait 5s; relay-visits 3; stand 1"); c.machine("1").Role() == wire.Leader {
		t.Errorf("%s\nthe rival's holder leads", &c.output)
	}
}

func TestARevertedLeaderGivesUpOnAWitnesssWordButDropsNothing(t *testing.T) {
	for rivals := range 3 {
		c := withWitnessedCommit(t, 1, rivals)
		last := c.machine("1").log.LastTip()
		if c.run("relay-visits 1"); c.machine("1").Role() == wire.Leader || c.machine("1").log.LastTip() != last {
			t.Errorf("%s\nwith %d rivals it leads on, or its log has changed", &c.output, rivals)
		}
	}
}

func TestAWitnessThatComesAfterTheRivalIsCommittedIsToldOfTheFork(t *testing.T) {
	c := withWitnessedCommit(t, 1, 1)
	c.run("expect-loss; start 1 3; partition 1 3; wait 5s; stand 1; wait 1s")
	if c.machine("3").Proofs.HearWitness(c.witnessed) != Forked {
		t.Errorf("%s\nthe loss went unnoticed", &c.output)
	}
}
