package raft

import (
	"testing"

	"tideline/internal/knownbug"
	"tideline/internal/wire"
)

// 1, 2 and 3 save a frame, and crash before 2 hears that it is committed. 3 is rolled back with no witness, and 2 is too slow to stand.
func TestAHolderThatMissedTheCommitIsWaitedFor(t *testing.T) {
	bug := knownbug.Expect(t, "L12")
	c := &cluster{t: t, forked: true}
	c.run("cluster 5; elect 1; wait 100ms; image 3; partition 1 2 3; lose Pulse Heartbeat; propose 1; kill 1 2 3; lose; heal")
	saved := c.committed[1]
	c.run("start 2; rollback 3; wait 2s; stand 3; wait 5s; stand 3; wait 200ms")
	if n3 := c.machine("3"); n3.Accepting() && !n3.log.Passes(saved.Mark()) {
		bug.Errorf("the others resumed without a committed frame while its holder was in touch")
	}
}

// 4 has every frame, and the three damaged replicas remember that they had no more. 5 is down.
func TestThreeDamagedLogsResumeWithAVoterDown(t *testing.T) {
	bug := knownbug.Expect(t, "H15")
	c := &cluster{t: t}
	c.run("cluster 5; elect 1; propose 1; wait 100ms; kill 5; damage 1 2 3; wait 5s; stand 4; wait 2s")
	if c.machine("4").Role() != wire.Leader {
		bug.Errorf("nobody is elected")
	}
	c.run("start 5; wait 2s; stand 4; wait 2s")
	if !c.machine("4").Accepting() {
		t.Errorf("%s\nnobody is elected with every voter up", &c.output)
	}
}

// 1 and 2 commit a frame. Then 1 is rolled back with no witness, and 2 is damaged, though it remembers where its log ended.
func TestStrictRecoveryHeedsADamagedHolder(t *testing.T) {
	bug := knownbug.Expect(t, "L21")
	c := &cluster{t: t, forked: true}
	c.run("cluster 3 strict; elect 1; wait 100ms; image 1; partition 1 2; propose 1; wait 100ms; kill 1 2 3; heal")
	saved := c.committed[1]
	c.run("damage 2; rollback 1; start 3; wait 2s; stand 3; wait 2s; stand 3; wait 200ms")
	if n3 := c.machine("3"); n3.Accepting() && !n3.log.Passes(saved.Mark()) {
		bug.Errorf("a log without a committed frame won an election by all")
	}
}
