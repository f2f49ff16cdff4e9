package raft

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tideline/internal/check/knownbug"
	"tideline/internal/core/base/notice"
	"tideline/internal/core/wire"
)

// snapshot runs a script, and returns a function that reverts one machine, memory and all, to how that left it.
// The cluster is deterministic, so a second run of the script makes a perfect copy.
func (c *cluster) snapshot(script, name string) (revert func(clockLeaps bool)) {
	twin := &cluster{t: c.t}
	twin.run(script)
	c.run(script)
	return func(clockLeaps bool) {
		old := twin.machine(name)
		if !clockLeaps {
			old.startAt += c.now - twin.now - time.Microsecond // No real timer fires at the same nanosecond twice.
		}
		old.reverted, old.side = true, c.machine(name).side
		c.machines[old.id-1] = old
	}
}

func (c *cluster) requireRebuilt(name string) {
	c.t.Helper()
	if c.machine(name).Node != nil || !strings.Contains(c.output.String(), "n"+name+": "+string(notice.DiskRolledBack)) {
		c.t.Fatalf("%s\nthe reverted replica has not stopped", &c.output)
	}
}

func eachClock(t *testing.T, test func(t *testing.T, leaps bool)) {
	t.Run("its clock goes back", func(t *testing.T) { test(t, false) })
	t.Run("its clock leaps", func(t *testing.T) { test(t, true) })
}

// 1, 2 and 3 commit a frame that 4 and 5 miss. 3 forgets it, and would give 4 the vote of a Proven replica.
func TestARevertedFollowerElectsNobody(t *testing.T) {
	eachClock(t, func(t *testing.T, leaps bool) {
		c := &cluster{t: t}
		revert := c.snapshot("cluster 5 strict; elect 1; wait 100ms", "3")
		c.run("wait 200ms; partition 1 2 3; propose 1; kill 1 2 3; wait 1010ms")
		revert(leaps)
		c.run("wait 710ms; heal; wait 1s; stand 4; wait 2s")
		if c.machine("4").Accepting() {
			t.Fatalf("%s\na log without a committed frame was elected", &c.output)
		}
		c.requireRebuilt("3")
		c.run("start 1 2 3; wait 2s; stand 2; wait 2s")
		if !slices.ContainsFunc(c.machines, (*machine).Accepting) || c.machine("3").Standing() != wire.Proven {
			t.Errorf("%s\nthe reverted replica has not been rebuilt", &c.output)
		}
	})
}

// 2 has restarted since it last heard 1, and has only its saved sighting of 1's disk.
func TestARevertedLeaderIsGivenAwayByASighting(t *testing.T) {
	c := &cluster{t: t}
	revert := c.snapshot("cluster 3; elect 1; wait 100ms", "1")
	c.run("propose 1; wait 200ms; kill 1 3")
	saved := c.machine("2").Sightings()
	c.run("start 2")
	c.machine("2").Node.disk.sightings = saved
	revert(false)
	c.run("propose 1; wait 100ms")
	c.requireRebuilt("1")
}

// 1 is reverted to when it led, and seals another frame where it has sealed one before. 3 has neither.
func TestARevertedLeaderReusesNoMark(t *testing.T) {
	c := &cluster{t: t}
	revert := c.snapshot("cluster 3; elect 1; wait 100ms", "1")
	c.run("wait 200ms; partition 1 2; propose 1; wait 100ms; kill 1; wait 1s; heal")
	revert(false)
	c.machine("1").Conditions.Wall = int64(time.Hour) // So that the frames differ.
	c.run("propose 1; wait 100ms")
	c.requireRebuilt("1")
	if erased := c.machine("1").disk.erased; len(erased) != 1 {
		t.Errorf("%d frames were erased, and one was sealed under a used mark", len(erased))
	}
	c.run("stand 2; wait 1s; start 1; wait 1s; propose 2; wait 1s")
	for _, m := range c.machines {
		if m.checked != len(c.committed) {
			t.Errorf("%s\nn%d has not caught up", &c.output, m.id)
		}
	}
}

// 4 and 5 have heard nothing from 3 since the snapshot, so to all three this is a pause and a partition.
func TestAMachineRevertedWithItsMemoryAndNoWitnessCanLoseAFrame(t *testing.T) {
	limit, bug := knownbug.Limit(t), knownbug.Expect(t, "L22a") // It cannot be ruled out, but could be narrowed.
	c := &cluster{t: t, forked: true}
	revert := c.snapshot("cluster 5 strict; elect 1; wait 100ms; partition 1 2 3", "3")
	c.run("propose 1; wait 200ms; kill 1 2 3; wait 1s")
	saved := c.committed[1]
	revert(false)
	c.run("heal; wait 1s; stand 4; wait 1s")
	if n4 := c.machine("4"); n4.Accepting() && !n4.log.Passes(saved.LogID()) {
		limit.Errorf("the others resumed without a committed frame")
		bug.Errorf("the reverted replica helped to elect a log without a frame that it had acknowledged")
	}
}

// 4 has heard nothing from 1 since the snapshot. 1 reaches it alone, and could leave it a frame under a mark that is committed elsewhere.
func TestARevertedLeaderLeavesNoFrameWithAPeerThatKnowsNothing(t *testing.T) {
	for name, story := range map[string]struct{ before, after string }{
		"cut off before the snapshot": {before: "partition 1 2 3; wait 1s"},
		"cut off at the snapshot":     {before: "partition 1 2 3"},
		"restarted":                   {before: "partition 1 2 3", after: "start 4; "},
	} {
		t.Run(name, func(t *testing.T) {
			c := &cluster{t: t}
			revert := c.snapshot("cluster 5; elect 1; wait 100ms; "+story.before, "1")
			c.run("propose 1; wait 200ms; kill 1; wait 1s; " + story.after + "partition 1 4 | 2 3 5")
			revert(false)
			c.machine("1").Conditions.Wall = int64(time.Hour) // So that the frames differ.
			c.run("propose 1; wait 400ms; heal; wait 1s")
			c.requireRebuilt("1")
			c.run("stand 2; wait 1s; propose 2; wait 1s")
			if c.machine("4").checked != len(c.committed) {
				t.Errorf("%s\n4 has not caught up", &c.output)
			}
		})
	}
}

// 1 forgets a frame that it has committed, and no peer status. So no echo gives it away.
func TestALeaderThatIsRevertedBetweenTwoPulsesCommitsNothing(t *testing.T) {
	for name, sequel := range map[string]string{
		"its frame arrives": "propose 1",
		"its frame is lost": "lose Replicate PeerStatus; propose 1; lose PeerStatus; propose 1",
	} {
		t.Run(name, func(t *testing.T) {
			c := &cluster{t: t}
			revert := c.snapshot("cluster 3; elect 1; wait 100ms", "1")
			c.run("propose 1")
			revert(true)
			c.machine("1").Conditions.Wall = int64(time.Hour)
			c.run(sequel + "; wait 20ms")
			c.requireRebuilt("1")
		})
	}
}

// The acknowledgement of the forgotten frame arrives when another has taken its place.
func TestARevertedLeaderCountsNoAcknowledgementOfAnotherFrame(t *testing.T) {
	c := &cluster{t: t}
	revert := c.snapshot("cluster 3; elect 1; wait 100ms", "1")
	c.run("stall 2 3; propose 1")
	revert(true)
	c.machine("1").Conditions.Wall = int64(time.Hour)
	c.run("lose Replicate PeerStatus; propose 1; unstall 2 3; wait 20ms")
	c.requireRebuilt("1")
}

// 1 is reverted, seals another frame, and restarts before it meets anyone. Nobody can accuse it: it has come as far as before.
func TestAFrameUnderAReusedMarkIsNeverTakenForTheCommittedOne(t *testing.T) {
	c := &cluster{t: t}
	revert := c.snapshot("cluster 3; elect 1; wait 100ms", "1")
	c.run("propose 1; wait 200ms; kill 1; wait 1s; stand 2; partition 2 3")
	revert(false)
	old := c.machine("1")
	old.Conditions.Wall = int64(time.Hour)
	c.forked = true // It is to be expelled.
	c.run("propose 1; start 1; heal; wait 1s")
	if old.checked > 1 && !slices.Equal(old.disk.asked.frames[1], c.committed[1]) {
		t.Errorf("%s\n1 has committed another frame than the others", &c.output)
	}
	if old.Node != nil || !c.machine("2").Accepting() {
		t.Errorf("%s\n1 should have stopped, and the others gone on", &c.output)
	}
}

// withReusedMark leaves 1 restarted, with another frame than 2 and 3 have under one mark. They have not heard that theirs is committed.
func withReusedMark(t *testing.T) *cluster {
	c := &cluster{t: t}
	revert := c.snapshot("cluster 5 strict; elect 1; wait 100ms", "1")
	c.run("partition 1 2 3; lose Heartbeat PeerStatus; propose 1; kill 1; lose; partition 2 3 4 5; wait 1s")
	revert(false)
	c.machine("1").Conditions.Wall = int64(time.Hour)
	c.run("propose 1; start 1")
	return c
}

func TestAVoteByMarksElectsNoLogWithAnotherFrame(t *testing.T) {
	for _, recovery := range []string{"strict", "lenient"} {
		t.Run(recovery, func(t *testing.T) {
			c := withReusedMark(t)
			c.run(recovery + " 1 2 3 4 5; start 1 2 3 4 5; heal; wait 4s; stand 1; wait 1s")
			if n1 := c.machine("1"); n1.Node == nil || n1.log.Last().End > c.committed[1].End() {
				t.Errorf("%s\n1 was elected with another frame than the committed one", &c.output)
			}
			if !strings.Contains(c.output.String(), string(notice.HolderAwaited)) {
				t.Errorf("%s\nthe operator is not told", &c.output)
			}
		})
	}
}

func TestAppendsResumeBesideAFrameUnderAReusedMark(t *testing.T) {
	bug := knownbug.Expect(t, "L22")
	c := withReusedMark(t)
	c.run("lenient 1 2 3 4 5; start 1 2 3 4 5; heal; wait 2s; stand 2; wait 1s; stand 3; wait 1s; stand 4; wait 1s")
	if !slices.ContainsFunc(c.machines, (*machine).Accepting) {
		bug.Errorf("four intact replicas are connected, and nobody leads")
	}
}

func TestALoanExtendsNoLogWithAnotherFrame(t *testing.T) {
	c := &cluster{t: t}
	revert := c.snapshot("cluster 3 strict; elect 1; wait 100ms", "1")
	c.run("lose PeerStatus; propose 1; stall 1; propose 1; kill 1 3; lose; partition 2; start 2")
	revert(false)
	c.machine("1").Conditions.Wall = int64(time.Hour)
	c.run("propose 1; start 1; heal; wait 3s")
	if frames := c.machine("1").disk.asked.frames; len(frames) > 2 && !slices.Equal(frames[1], c.committed[1]) {
		t.Errorf("%s\n1 has put a lent frame on top of another than the lender's", &c.output)
	}
}

func TestAFollowerTakesNoFrameThatLinksToAnotherLog(t *testing.T) {
	c := &cluster{t: t}
	c.run("cluster 3; elect 1; wait 100ms")
	one, two := c.machine("1"), c.machine("2")
	last := two.log.LastTip()
	for _, link := range []wire.Digest128{{15: 1}, last.Digest} {
		frame := wire.SealFrame(wire.FrameHeader{Term: last.Term, After: last.LogID, AfterDigest: link, FirstIndex: two.log.Entries()}, nil)
		two.Receive(one.say(two, &wire.Replicate{After: last.LogID, Frames: []wire.Frame{frame}}))
		if isTaken := two.log.Last() != last.LogID; isTaken != (link == last.Digest) {
			t.Errorf("after %x, a frame with the link %x is taken: %t", last.Digest, link, isTaken)
		}
	}
}

// The frames that the snapshot covers would be committed where they lie.
func TestASnapshotCommitsNoOtherFrameUnderItsMark(t *testing.T) {
	c := withReusedMark(t)
	old, holder := c.machine("1"), c.machine("2").log
	tip := holder.LastTip()
	old.Join(Base{LogID: tip.LogID, Digest: tip.Digest, History: holder.history, Membership: holder.membership}, tip.Term)
	if old.Expelled() == nil {
		t.Error("it takes its own frame for the snapshot's last")
	}
	if rival := old.Rival(); rival == nil || rival.CommitAgrees {
		t.Errorf("it has compared only an uncommitted frame, and concludes %+v", rival)
	}
}

// 1 and 2 commit a frame. 2 comes back from a backup that nothing could notice, and knows that much.
func TestADiskThatMayBeABackupGetsNoBenefitOfTheDoubt(t *testing.T) {
	c := &cluster{t: t}
	c.run("cluster 3; elect 1; wait 100ms; partition 1 2; image 2; propose 1; kill 1; rollback 2; start 3")
	c.machine("2").config.MayBeOld = true
	c.run("heal; wait 4s; stand 2; wait 2s; stand 3; wait 2s")
	if c.machine("2").Accepting() || c.machine("3").Accepting() {
		t.Fatalf("%s\nthey resumed without a committed frame", &c.output)
	}
	c.run("start 1 3")
	for _, m := range c.machines {
		m.config.MayBeOld = true
	}
	c.run("wait 2s; stand 1; wait 2s")
	if !slices.ContainsFunc(c.machines, (*machine).Accepting) {
		t.Errorf("%s\nevery voter is there, and nobody leads", &c.output)
	}
}

func TestAMajorityThatCouldRenameNothingResumes(t *testing.T) {
	bug := knownbug.Expect(t, "L6")
	c := &cluster{t: t}
	c.run("cluster 3; elect 1; propose 1; wait 100ms; kill 1; start 2 3")
	c.machine("2").config.MayBeOld = true
	c.machine("3").config.MayBeOld = true
	c.run("wait 3s; stand 2; wait 2s")
	if !c.machine("2").Accepting() {
		bug.Errorf("two intact replicas of three are connected, and nobody leads")
	}
	c.run("start 2 3")
	c.machine("2").config.MayBeOld = false
	c.machine("3").config.MayBeOld = false
	c.run("wait 3s; stand 2; wait 2s")
	if !c.machine("2").Accepting() {
		t.Errorf("%s\nthe operator has vouched for them, and nobody leads", &c.output)
	}
}

// 1 commits a frame just after its snapshot, and tells no peer. 3 has the frame too, but restarts, and so forgets what it acknowledged.
func TestARestartedFollowerConfirmsNoStaleReadOfARevertedLeader(t *testing.T) {
	c := &cluster{t: t}
	c.run("cluster 3 strict; elect 1; wait 100ms; lose Ack; propose 1; kill 2")
	legacy := c.machine("3").Legacy()
	c.run("lose Replicate; partition 1")
	c.start(c.machine("3"))
	legacy.passTo(c.machine("3").Node)
	if c.run("heal; read 1; wait 200ms"); c.machine("1").ticket == 0 {
		t.Fatal("the read is answered without a frame that a majority has acknowledged")
	}
	if c.run("lose; wait 400ms"); c.machine("1").ticket != 0 {
		t.Errorf("%s\nthe read is never answered", &c.output)
	}
}
