package raft

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/wire"
)

// missedCommit has 1, 2 and 3 save a frame, and crash before 2 hears that it is committed. 3 has an image from before.
const missedCommit = "cluster 5; elect 1; wait 100ms; image 3; partition 1 2 3; lose PeerStatus Heartbeat; propose 1; kill 1 2 3; lose; heal"

// 3 is rolled back with no witness, and 2 is too slow to stand.
func TestAHolderThatMissedTheCommitIsWaitedFor(t *testing.T) {
	for name, holder := range map[string]string{
		"that never stands": "start 2",
		"with a hung disk":  "start 2; stall 2",
		"with a full disk":  "start 2; cram 2",
		"that answers late": "start 2; rollback 3; wait 400ms; pause 2; wait 900ms; resume 2",
	} {
		t.Run(name, func(t *testing.T) {
			c := &cluster{t: t}
			c.run(missedCommit)
			saved := c.committed[1]
			if !strings.Contains(holder, "rollback") {
				holder += "; rollback 3"
			}
			c.run(holder + "; wait 2s; stand 3; wait 5s; stand 3; wait 200ms")
			if n3 := c.machine("3"); !n3.Accepting() || !n3.log.Passes(saved.LogID()) {
				t.Errorf("%s\nthe others did not resume with the committed frame", &c.output)
			}
		})
	}
}

// 1 leaves a frame on 3 alone. 2 is then elected, and its first frame reaches 4 and 5. 4 is rolled back, and 2 never stands again.
func TestAHoldersLogIsFetchedOverAStaleTail(t *testing.T) {
	c := &cluster{t: t}
	c.run("cluster 5; elect 1; wait 100ms; partition 1 3; propose 1; image 3; kill 1; partition 2 4 5; wait 1s")
	c.run("image 4; lose PeerStatus Heartbeat Ack; stand 2; lose PeerStatus Heartbeat; kill 2 3 4 5; lose; heal")
	better := c.machine("2").disk.saved.frames[1]
	c.run("start 1 2 3; wait 2s; kill 2; rollback 4; wait 1s; stand 3; wait 5s; stand 3; wait 200ms")
	if n3 := c.machine("3"); !n3.Accepting() || !n3.log.Passes(better.LogID()) {
		t.Errorf("%s\nthe others did not resume with the better log", &c.output)
	}
}

// 1 and 2 commit a frame. Then 1 is rolled back with no witness, and 2 loses the frame, though it knows that it had it.
func TestStrictRecoveryHeedsADamagedHolder(t *testing.T) {
	for _, harm := range []string{"damage", "wipe"} {
		t.Run(harm, func(t *testing.T) {
			c := &cluster{t: t}
			c.run("cluster 3 strict; elect 1; wait 100ms; image 1; partition 1 2; propose 1; wait 100ms; kill 1 2 3; heal")
			c.run(harm + " 2; rollback 1; start 3; wait 2s; stand 3; wait 2s; stand 3; wait 200ms")
			if c.machine("3").Role() == wire.Leader {
				t.Fatalf("%s\na log without a committed frame won an election", &c.output)
			}
			if !strings.Contains(c.output.String(), "n2: "+string(notice.FramesForgotten)) {
				t.Errorf("%s\nthe operator is not told why", &c.output)
			}

			c.run("expect-loss; lenient 1 3; start 1 3; wait 2s; stand 3; wait 2s")
			if !c.machine("3").Accepting() || !strings.Contains(c.output.String(), string(notice.ElectionUnconfirmed)) {
				t.Errorf("%s\nthe runbook's way on does not lead to a recorded resumption", &c.output)
			}
		})
	}
}

// The same, but the lost holder lacks the setting. It stops the others all the same, and only it knows why.
func TestALostReplicaSaysWhyItStopsAStrictMajority(t *testing.T) {
	for story, isDue := range map[string]bool{
		"damage 2; rollback 1; start 3": true,
		"wipe 2; rollback 1; start 3":   true,
		"wipe 2; start 1 3":             false, // 1 can be elected.
		"wipe 2; start 3":               false, // No majority is there.
	} {
		c := &cluster{t: t}
		c.run("cluster 3 strict; elect 1; wait 100ms; image 1; partition 1 2; propose 1; wait 100ms; kill 1 2 3; heal")
		isTold := func() bool { return strings.Contains(c.output.String(), "n2: "+string(notice.FramesForgotten)) }
		if c.run("lenient 2; " + story + "; wait 2s; stand 3; wait 1s"); isTold() {
			t.Errorf("%s\nthe alarm came while replicas without the setting might still have resumed", &c.output)
		}
		if c.run("wait 2s"); isTold() != isDue {
			t.Errorf("%s\nafter %q it should be %t that the alarm is raised", &c.output, story, isDue)
		}
	}
}

// 4 cannot tell these two runs apart. In the second, to resume would lose a frame that 5 is about to bring back.
func TestThreeDamagedLogsWaitForAVoterThatIsDown(t *testing.T) {
	const start = "cluster 5; elect 1; propose 1; wait 100ms; image 1 2; partition 1 2 5; "
	var ends []wire.LogID
	for _, story := range []string{
		"kill 5; damage 1 2 3",
		"propose 1; kill 5; rollback 1 2; damage 1 2 3",
	} {
		c := &cluster{t: t}
		c.run(start + story + "; heal; wait 5s; stand 4; wait 2s")
		if c.machine("4").Role() == wire.Leader {
			t.Fatalf("%s\n4 is elected without 5", &c.output)
		}
		ends = append(ends, c.machine("1").Node.disk.furthestHeld())
		saved := c.committed[len(c.committed)-1]
		c.run("start 5; wait 2s; stand 5; wait 2s")
		leadsAll := func(m *machine) bool { return m.Accepting() && m.log.Passes(saved.LogID()) }
		if !slices.ContainsFunc(c.machines, leadsAll) {
			t.Errorf("%s\nnobody leads the whole log with every voter up", &c.output)
		}
	}
	if ends[0] != ends[1] {
		t.Errorf("the runs can be told apart: 1 remembers %v and %v", ends[0], ends[1])
	}
}

// 4 has voted for 3, and its disk holds the vote response back. A better log comes meanwhile.
func TestAVoterBorrowsNothingWhileItsBallotWaits(t *testing.T) {
	c := &cluster{t: t}
	c.run("cluster 5; elect 1; wait 100ms; partition 1; propose 1; kill 1 2 3 4 5; heal; start 2 3 4; wait 2s; stall 4; stand 3")
	voter := c.machine("4")
	if !voter.elector.voteUnsent() {
		t.Fatalf("%s\nno vote response is waiting", &c.output)
	}
	votedWith := voter.log.Last()
	c.run("lose VoteRequest; start 1; wait 500ms")
	if voter.log.Last() != votedWith {
		t.Errorf("it voted with its log at %v, and the vote response will leave with that at %v", votedWith, voter.log.Last())
	}
}

// A flush that is late on one disk bars that replica. One that is late on every disk must not bar them all.
func TestADiskIsHungOnlyBesideAQuickerOne(t *testing.T) {
	for slow, elects := range map[string]bool{"2": false, "2 3": true} {
		c := &cluster{t: t}
		c.run("cluster 3; elect 1; wait 100ms; kill 1")
		for _, id := range strings.Fields(slow) {
			conditions := &c.machine(id).Conditions
			conditions.DiskHung, conditions.SyncTime = true, 1300*time.Millisecond
		}
		c.run("wait 5s; stand 2; wait 200ms")
		if c.machine("2").Accepting() != elects {
			t.Errorf("%s\nwith late flushes on %s, it should be %t that 2 is elected", &c.output, slow, elects)
		}
	}
}

// 4 takes the place of 2, and saves a frame with 1. 1 is then rolled back whole. The disk of 4 goes back to when it was a
// learner, but its anchor does not.
func TestStrictRecoveryHeedsAHolderThatHasForgottenItsPromotion(t *testing.T) {
	c := &cluster{t: t}
	c.run("cluster 3 strict; elect 1; wait 100ms; add 1 4 2; gap 4; start 4; wait 1s; image 4; fill 4; wait 1s")
	if voters := c.machine("3").log.Membership().Voters(); !slices.Equal(voters, []wire.NodeID{1, 3, 4}) {
		t.Fatalf("%s\nthe voters are %v", &c.output, voters)
	}
	c.run("image 1; partition 1 4; propose 1; wait 100ms; kill 1 4; heal")
	n4 := c.machine("4")
	n4.imagedAnchor = n4.anchor
	c.run("rollback 1 4; wait 2s; stand 3; wait 2s; stand 3; wait 200ms")
	if c.machine("3").Role() == wire.Leader {
		t.Fatalf("%s\na log without a committed frame won an election", &c.output)
	}
	if !strings.Contains(c.output.String(), "n4: "+string(notice.FramesForgotten)) {
		t.Errorf("%s\nthe operator is not told why", &c.output)
	}
}

// 6 is replacing 5, so they share a seat. Their disks hang, as does that of 4, and the first election fails. 1, 2 and 3 are a
// sound majority, and must hold another.
func TestSlowDisksAreCountedBySeat(t *testing.T) {
	c := &cluster{t: t}
	c.run("cluster 5; elect 1; add 1 6 5; gap 6; start 6; wait 100ms; lose Ack; fill 6; wait 100ms")
	for _, id := range []string{"4", "5", "6"} {
		conditions := &c.machine(id).Conditions
		conditions.DiskHung, conditions.SyncTime = true, 5*time.Second
	}
	c.run("stall 4 5 6; wait 2s; stall 3; stand 2; wait 100ms; lose VoteResponse; unstall 3; wait 2s; lose")
	if voter := c.machine("3"); voter.Term() != 2 || voter.Leader() != 0 || len(voter.log.Membership().Voters()) != 6 {
		t.Fatalf("%s\nno election has failed during the replacement", &c.output)
	}
	if c.run("stand 3; wait 200ms"); c.machine("3").Role() != wire.Leader {
		t.Errorf("%s\n3 was not elected", &c.output)
	}
}
