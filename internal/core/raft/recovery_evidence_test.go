package raft

import (
	"strings"
	"testing"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/wire"
)

// run plays commands that are separated by semicolons.
func (c *cluster) run(script string) {
	for command := range strings.SplitSeq(script, ";") {
		words := strings.Fields(command)
		c.command(words[0], words[1:])
		c.settle()
	}
}

// A majority that is seen to lack committed frames waits for their holder without limit. A late peer status from an ended run
// must not pass for such a sighting, or three intact disks would wait for ever for a replica that is no use.
func TestALatePulseDoesNotShowAShortQuorum(t *testing.T) {
	c := &cluster{t: t}
	run := c.run
	run("cluster 5; elect 1; wait 100ms")
	n4, n5 := c.machine("4"), c.machine("5")
	late := n5.envelope(n4.id, n4.config.Incarnation, n5.Roster.statusFor(n5.Roster.find(n4.id)))

	// n1, n2 and n5 commit a frame. n2 takes one more, so it has the best log, but it never stands.
	run("partition 1 2 5 | 3 4; propose 1; partition 1 2 | 3 4 5; propose 1; kill 1; start 3 5; heal; wait 2s")

	// For a moment the late peer status is the last that n4 has from n5.
	run("pause 5")
	n4.inbox = append(n4.inbox, late)
	run("wait 100ms; resume 5; stand 5; wait 4s")

	if n5.Role() != wire.Leader {
		t.Errorf("%s\nn3, n4 and n5 are intact and connected, and n5 has not been elected", &c.output)
	}
}

// A pre-vote can promise a safe election, and the election itself be unconfirmed. It must still skip terms. Otherwise it may
// reuse a term that a rolled-back voter has forgotten, and returning replicas cannot tell that it took place.
func TestAnUnconfirmedElectionAlwaysSkipsTerms(t *testing.T) {
	c := &cluster{t: t}
	// n4 seals a frame that reaches only n5, and loses its quorum. A pre-vote that n1 grants it is held up in the network.
	c.run("cluster 5; elect 4; image 3; partition 1 2 3 | 4 5; propose 4; wait 600ms")
	n1, n4 := c.machine("1"), c.machine("4")
	late := n1.envelope(n4.id, n4.config.Incarnation, &wire.VoteResponse{Term: 2, Trial: true, Granted: true})

	// The other three commit a frame in term 2, and only n1 knows it. Then n3 is rolled back with no witness.
	c.run("lose PeerStatus Heartbeat; stand 1; kill 1 2; lose; heal; rollback 3; expect-loss; wait 400ms; stall 4; stand 4")

	// The late vote response wins the pre-vote. By the time that n4 has saved its term, the grace period is over.
	n4.inbox = append(n4.inbox, late)
	c.run("wait 1300ms; unstall 4; wait 2s")
	if n4.Role() != wire.Leader || n4.Term() < leastTermLeap {
		t.Errorf("n4 is %v in term %d, and should lead after a leap", n4.Role(), n4.Term())
	}

	// n2's frame is replaced by n4's old one, which comes before the record of the election.
	c.run("start 2; wait 400ms")
	if !strings.Contains(c.output.String(), "n2: "+string(notice.FramesSetAside)) {
		t.Errorf("%s\nn2 dropped an acknowledged frame, and kept no copy", &c.output)
	}
}

// Disks that are rolled back to the same images hold the same election again. Two histories with one term would share their
// marks, and nothing would show the fork. Among this many, a spread of 16,384 terms is all but sure to repeat one.
func TestUnconfirmedElectionsFromOneStateDrawDifferentTerms(t *testing.T) {
	drawn := map[wire.Term]bool{}
	for life := range wire.Incarnation(600) {
		c := &cluster{t: t, boots: 10 * life}
		c.run("cluster 5; elect 1; kill 4 5; start 1 2 3; wait 320ms; stand 2; wait 1200ms")
		n2 := c.machine("2")
		if n2.Role() != wire.Leader || drawn[n2.Term()] {
			t.Fatalf("in life %d n2 is %v in term %d, and should lead a term of its own", life, n2.Role(), n2.Term())
		}
		drawn[n2.Term()] = true
	}
}

// After an unconfirmed election has lost entries, their holder may be in touch for a moment before it is stopped. An empty
// replica that took its snapshot would be stopped too, and would have to be emptied again.
func TestNoSnapshotIsTakenFromAForkedReplica(t *testing.T) {
	for _, withLeader := range []bool{true, false} {
		c := &cluster{t: t}
		c.run("cluster 5; elect 1; image 3; partition 1 2 3 | 4 5; propose 1 1 1 1 1; kill 2 3; partition 1 | 3 4 5; rollback 3")
		c.forked = true
		c.run("wait 320ms; stand 4; wait 1500ms")
		for _, name := range []string{"1", "3", "4", "5"} {
			c.machine(name).log.Evict(2*wire.BlockBytes, 0)
		}
		if !withLeader {
			c.run("kill 4; wait 400ms")
		}

		// n1 is not yet told to stop, because that message is lost. n2 comes back empty.
		c.run("lose Expel; heal; wipe 2")
		for range 100 {
			c.run("wait 20ms")
			if c.machine("2").Snapshots.Sender() == 1 {
				t.Fatalf("with a leader: %t. n2 asks n1, whose history has been lost", withLeader)
			}
		}
		if withLeader && c.machine("2").Snapshots.Sender() == 0 {
			t.Error("n2 asks nobody for a snapshot")
		}
	}
}

// A leader that evidence has deposed may take a snapshot of the history that it lacked, and pass that on in the same term.
// Its follower must not take that for the log that it was following.
func TestASnapshotFromAFormerLeaderIsNotAcknowledged(t *testing.T) {
	c := &cluster{t: t}
	c.run("cluster 5; elect 1; image 3; partition 1 2 3 | 4 5; propose 1 1; kill 2 3; partition 1 | 3 4 5; rollback 3")
	c.run("lose Ack; wait 320ms; stand 4; wait 1100ms")
	holder, follower := c.machine("1"), c.machine("5")
	if follower.Leader() != 4 {
		t.Fatalf("%s\nn5 does not follow n4", &c.output)
	}

	snapshot := Base{LogID: holder.log.Commit(), History: holder.log.history, Membership: c.founders}
	follower.Join(snapshot, follower.Term())
	follower.disk.durable = snapshot.LogID.End
	for _, envelope := range follower.Emit() {
		if ack, isAck := envelope.Body.(*wire.Ack); isAck && ack.Match != 0 {
			t.Errorf("n5 tells n4 that it has its log to %v", ack.Match)
		}
	}
}

func TestAForgottenKeyGenerationIsReported(t *testing.T) {
	c := &cluster{t: t}
	c.run("cluster 3; elect 1")
	c.machine("2").config.KeyGeneration = 1
	c.run("wait 1s")
	if count := strings.Count(c.output.String(), "n2: "+string(notice.KeysDiffer)); count != 1 {
		t.Errorf("%s\nn2 warned %d times", &c.output, count)
	}
}

// Three logs have lost their last frame to damage. Nothing but their memory of where they ended says that there was one.
func TestDamagedLogsElectOnlyALogAsGoodAsTheyWere(t *testing.T) {
	for holders, wantsLeader := range map[string]bool{"1 2 3": false, "1 2 3 4": true} {
		c := &cluster{t: t}
		c.run("cluster 5; elect 1; wait 100ms; lose PeerStatus Heartbeat; partition " + holders + "; propose 1; kill 1 2 3; lose; heal")
		for _, m := range c.machines[:3] {
			disk := &m.disk.saved
			last := len(disk.frames) - 1
			disk.hard = disk.hard.Restarted(disk.frames[last].LogID())
			disk.hard.Standing, disk.hard.Held = wire.Lost, disk.frames[last].LogID()
			disk.frames, m.damaged = disk.frames[:last], true
		}
		c.run("start 1 2 3; wait 2s; stand 4; wait 2s")
		if leads := c.machine("4").Role() == wire.Leader; leads != wantsLeader {
			t.Errorf("%s\nwith the frame written to %s, n4 leads: %t", &c.output, holders, leads)
		}
	}
}
