package raft

import (
	"testing"
	"time"
)

// 3 is back before anyone misses it, and its new peer statuses are the first messages to pass.
func TestANewPulseDoesNotReplaceTheEchoThatShowsARevert(t *testing.T) {
	c := &cluster{t: t}
	revert := c.snapshot("cluster 3 strict; elect 1; wait 100ms", "3")
	c.run("wait 250ms; kill 3; wait 20ms")
	revert(true)
	c.run("wait 300ms")
	c.requireRebuilt("3")
}

// The same, but 2 has restarted since the snapshot, so the new peer statuses are for its earlier run.
func TestAPulseForAnEarlierRunDoesNotReplaceTheEchoThatShowsARevert(t *testing.T) {
	c := &cluster{t: t}
	revert := c.snapshot("cluster 3 strict; elect 1; wait 500ms", "3")
	c.run("kill 1; start 2; wait 250ms; kill 3; wait 20ms")
	revert(true)
	c.run("wait 300ms")
	c.requireRebuilt("3")
}

// 3 forgets an acknowledgement and no peer status. The leader's heartbeat tells it of that before any peer status does.
func TestAHeartbeatGivesAwayAForgottenAcknowledgement(t *testing.T) {
	c := &cluster{t: t}
	revert := c.snapshot("cluster 3 strict; elect 1; wait 100ms", "3")
	c.run("propose 1")
	revert(false)
	c.run("lose PeerStatus; wait 200ms; lose; wait 300ms")
	c.requireRebuilt("3")
}

// 3 was back from a silence, so that 1 still kept its old echo, when 1 had the peer status that 3 then forgets.
func TestAnEchoThatIsKeptHidesNoLaterPulse(t *testing.T) {
	c := &cluster{t: t}
	revert := c.snapshot("cluster 3 strict; elect 1; wait 100ms; kill 2; partition 1; wait 1s", "3")
	returned := c.machine("3")
	returned.SetTime(returned.now + time.Nanosecond)
	returned.Roster.statusDueAt = 0
	for _, envelope := range returned.Emit() {
		c.machine("1").Receive(envelope)
	}
	c.run("kill 3; heal")
	revert(false)
	c.machine("3").Roster.statusDueAt += time.Second // So it hears before it speaks.
	c.run("wait 200ms")
	c.requireRebuilt("3")
}

// withForgetfulLeader leaves 1 reverted to before a frame that it has committed with 2, and no peer status. 3 is down, so nobody replaces it.
func withForgetfulLeader(t *testing.T, absence string) *cluster {
	c := &cluster{t: t}
	revert := c.snapshot("cluster 3; elect 1; wait 100ms; kill 3", "1")
	c.run("propose 1; kill 1; wait " + absence)
	revert(false)
	return c
}

func TestAPulseShowsALeaderThatItHasForgottenAFrame(t *testing.T) {
	c := withForgetfulLeader(t, "10ms")
	c.run("wait 300ms")
	c.requireRebuilt("1")
}

// It has sealed as much as it had forgotten, so its heartbeats look as they would if it had only been paused.
func TestALeaderThatForgotNoPulseServesNoStaleRead(t *testing.T) {
	c := withForgetfulLeader(t, "1s")
	old := c.machine("1")
	old.Conditions.Wall = int64(time.Hour) // So that the frames differ.
	ticket := old.BeginRead()
	c.commandNode("propose", old)
	c.run("lose PeerStatus; wait 200ms")
	if old.Node != nil && old.ReadsReady() >= ticket && old.log.Commit().End < c.committed[len(c.committed)-1].End() {
		t.Errorf("a linearizable read lacks a committed frame")
	}
}

// The only envelope that knows better is a late one, from a run of 2 that has since been replaced.
func TestAnEndedRunsEchoShowsARevert(t *testing.T) {
	c := &cluster{t: t}
	c.run("cluster 3; elect 1; wait 200ms")
	ended := c.machine("2")
	late := ended.envelope(3, c.machine("3").incarnation, ended.Roster.statusFor(ended.Roster.find(3)))
	c.run("start 2; wait 500ms")

	c.machine("3").Receive(late)
	if c.machine("3").Reverted() {
		t.Fatal("a late peer status stops a replica that has forgotten nothing")
	}
	late.Echo++ // A peer status that 3 does not remember.
	c.machine("3").reverted = true
	c.machine("3").Receive(late)
	c.run("wait 20ms")
	c.requireRebuilt("3")
}

// 2 forgets a vote for 1 and no peer status. 1 has had that vote response, and its peer statuses say nothing of it.
func TestAReplicaThatForgotOnlyAVoteDoesNotVoteAgain(t *testing.T) {
	c := &cluster{t: t}
	revert := c.snapshot("cluster 3 strict; elect 3; wait 100ms; partition 1 2; wait 1s", "2")
	c.run("lose PeerStatus Replicate Heartbeat; stand 1")
	revert(false)
	c.run("lose Replicate Heartbeat; wait 400ms; partition 2 3; wait 400ms")
	one, three := c.machine("1"), c.machine("3")
	if c.machine("2").Node == nil {
		return
	}
	three.elector.standForElection(one.Term(), false)
	c.settle()
	if one.memory.lastLed != 0 && one.memory.lastLed == three.memory.lastLed {
		t.Errorf("two replicas have led one term")
	}
}

// The snapshot has the frame, so the leader's log is as long as anyone's. Only its commit position has gone back.
func TestALeaderThatForgotOnlyACommitServesNoStaleRead(t *testing.T) {
	c := &cluster{t: t}
	revert := c.snapshot("cluster 3; elect 1; wait 100ms; kill 3; stall 2; propose 1", "1")
	c.run("unstall 2")
	revert(false)
	old := c.machine("1")
	ticket := old.BeginRead()
	c.run("lose Ack; wait 20ms")
	if old.Node != nil && old.ReadsReady() >= ticket && frameCount(old.log.Commit().End) < len(c.committed) {
		t.Errorf("a linearizable read lacks a committed frame")
	}
}

// 2 forgets a vote for 1, and peer statuses that 1 has had. But 1 drops its echo when a late peer status of 2's earlier run arrives.
func TestALatePulseOfAnEarlierRunHidesNoRevert(t *testing.T) {
	earlier := &cluster{t: t}
	earlier.run("cluster 3 strict")
	ended := earlier.machine("2")
	late := ended.envelope(1, earlier.machine("1").incarnation, ended.Roster.statusFor(ended.Roster.enrol(1)))

	for _, arrives := range []bool{false, true} {
		c := &cluster{t: t}
		revert := c.snapshot("cluster 3 strict; start 2; wait 1s; elect 3; wait 100ms; partition 1 2; wait 1s", "2")
		c.run("lose Replicate Heartbeat; stand 1; wait 250ms")
		one, three := c.machine("1"), c.machine("3")
		if arrives {
			one.Receive(late)
		}
		revert(false)
		c.run("wait 400ms; partition 2 3; wait 400ms")
		if !arrives || c.machine("2").Node == nil {
			c.requireRebuilt("2")
			continue
		}
		three.elector.standForElection(one.Term(), false)
		c.settle()
		if one.memory.lastLed != 0 && one.memory.lastLed == three.memory.lastLed {
			t.Errorf("the reverted replica voted again, and two replicas have led one term")
		}
	}
}

// 2 forgets a vote for 1, and a peer status that 1 has had. An older peer status of 1's is still on its way, and 2's next one echoes that, as
// it would if nothing had happened. So 1 replaces the echo that shows the revert.
func TestAPulseThatOutlastsABriefRevertDoesNotHideIt(t *testing.T) {
	for _, arrives := range []bool{false, true} {
		c := &cluster{t: t}
		revert := c.snapshot("cluster 3 strict; elect 3; wait 100ms; partition 1 2; wait 1s", "2")
		one, three := c.machine("1"), c.machine("3")
		c.run("lose PeerStatus; wait 20ms")
		onItsWay := one.envelope(2, c.machine("2").incarnation, one.Roster.statusFor(one.Roster.find(2)))
		one.memory.noteStatusSent()
		c.machine("2").peerStatusTo(one)
		c.run("lose PeerStatus Replicate Heartbeat; stand 1; kill 2; wait 20ms")
		revert(true)
		two := c.machine("2")
		two.SetTime(c.now - two.startAt)
		if arrives {
			two.Receive(onItsWay)
		}
		two.peerStatusTo(one)
		c.run("lose Replicate Heartbeat; wait 400ms; partition 2 3; wait 400ms")
		if !arrives || two.Node == nil {
			c.requireRebuilt("2")
			continue
		}
		three.elector.standForElection(one.Term(), false)
		c.settle()
		if one.memory.lastLed != 0 && one.memory.lastLed == three.memory.lastLed {
			t.Errorf("the reverted replica voted again, and two replicas have led one term")
		}
	}
}

// peerStatusTo sends its next peer status now, and only one peer gets it.
func (m *machine) peerStatusTo(peer *machine) {
	m.Roster.statusDueAt = 0
	for _, envelope := range m.Emit() {
		if envelope.To == peer.id {
			peer.Receive(envelope)
		}
	}
}
