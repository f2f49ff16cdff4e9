package raft

import (
	"testing"

	"tideline/internal/core/wire"
)

// Two disks of three are intact, and have every committed frame. But it looks just like TestStrictRecoveryHeedsADamagedHolder,
// so it takes the operator's word.
func TestStrictRecoveryResumesWithoutAFrameThatOnlyALostDiskHad(t *testing.T) {
	for _, mode := range []string{"", "strict"} {
		c := &cluster{t: t}
		c.run("cluster 3 " + mode + "; elect 1; wait 100ms; partition 1; propose 1; kill 1 2 3; heal")
		c.run("damage 1; start 2 3; wait 2s; stand 2; wait 2s; stand 2; wait 2s")
		switch {
		case c.machine("2").Accepting():
		case mode == "strict":
			c.requireWaitForLostDisk("2 3")
		default:
			t.Errorf("%s\nnobody is elected without strict recovery either", &c.output)
		}
	}
}

// A follower's match may lie before the first frame of the leader's term, so its sighting must not have that term.
func TestALostVoterAcceptsALogWithAllThatItEverHeld(t *testing.T) {
	c := &cluster{t: t}
	c.run("cluster 3 strict; elect 1; wait 100ms; partition 1 2; propose 1; heal")
	held := c.machine("2").log.Last()
	// 2 is elected and brings 3 level. It will lose power before its own first frame has reached any disk.
	c.intercept = func(envelope *wire.Envelope) {
		if voteResponse, isVoteResponse := envelope.Body.(*wire.VoteResponse); isVoteResponse && !voteResponse.Trial {
			c.machine("2").disk.stalled = true
		}
		if message, isFrames := envelope.Body.(*wire.Replicate); isFrames && envelope.From == 1 ||
			isFrames && len(message.Frames) > 0 && message.After == held {
			return
		}
		c.deliver(envelope)
	}
	c.run("handover 1 2; wait 200ms")
	c.intercept = nil
	if c.machine("2").Role() != wire.Leader {
		t.Fatalf("%s\n2 does not lead", &c.output)
	}
	c.run("kill 2; lose; wipe 3; start 2; wait 2s; stand 1; wait 2s; stand 1; wait 2s")
	if candidate := c.machine("1"); !candidate.log.Passes(held) {
		t.Fatalf("%s\n1 lacks some of what 3 held", &c.output)
	} else if !candidate.Accepting() {
		t.Errorf("nobody is elected: 3 held the log to %v, and takes it for %v", held, c.machine("3").Node.disk.furthestHeld())
	}
}

// The leader's last frame reaches only the learner's disk. Every voter is intact, and has every committed frame.
func TestStrictRecoveryResumesWithoutAFrameThatOnlyALearnerHad(t *testing.T) {
	for _, fate := range []string{"start", "damage"} {
		c := &cluster{t: t}
		c.run("cluster 4 strict; elect 1; wait 100ms; add 1 5; gap 5; start 5; wait 1s")
		// The leader does not hear that 5 has been admitted, and so gives it no vote.
		c.intercept = func(envelope *wire.Envelope) {
			if envelope.From != 5 || envelope.Standing != wire.Proven {
				c.deliver(envelope)
			}
		}
		c.run("fill 5; wait 100ms; partition 1 5; stall 1; propose 1; wait 20ms")
		if learner := c.machine("5"); learner.Role() != wire.Learner || learner.log.Last() == c.machine("2").log.Last() {
			t.Fatalf("%s\n5 is not a learner that is ahead of the voters", &c.output)
		}
		c.intercept = nil
		c.run("kill 1 2 3 4 5; heal; " + fate + " 5; start 1 2 3 4; wait 2s; stand 2; wait 2s; stand 2; wait 2s")
		switch {
		case c.machine("2").Accepting():
		case fate == "damage":
			c.requireWaitForLostDisk("1 2 3 4")
		default:
			t.Errorf("%s\nnobody is elected though the learner still has the frame", &c.output)
		}
	}
}

// requireWaitForLostDisk sees that 2 says why it waits, and leads once the operator has vouched for the intact voters.
func (c *cluster) requireWaitForLostDisk(intact string) {
	if wait, _ := c.machine("2").Wait(); wait.Cause != wire.LostDiskHeldMore {
		c.t.Errorf("%s\n2 waits, and says %q", &c.output, wait)
	}
	if c.run("vouch " + intact + "; stand 2; wait 500ms"); !c.machine("2").Accepting() {
		c.t.Errorf("%s\nnobody is elected on the operator's word", &c.output)
	}
}
