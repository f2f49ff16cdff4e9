package raft

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tideline/internal/core/base/notice"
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
