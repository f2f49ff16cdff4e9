package rescue

import (
	"slices"
	"testing"
	"time"

	"tideline/internal/knownbug"
	"tideline/internal/sim/lockstep"
	"tideline/internal/store"
	"tideline/internal/wire"
)

// withRevertedLeader leaves a follower that has an acknowledged entry, and a leader that was reverted to before that entry and
// has sealed two others alone. The sites are deterministic, so a second one is a perfect snapshot.
func withRevertedLeader(t *testing.T) (s *site, follower, leader int) {
	s, twin := newSite(t, nil, 4), newSite(t, nil, 4)
	s.write(lockstep.Append("", 0, "s", []byte("acknowledged")))
	must(t, s.Wait(2*time.Second))
	leader = int(twin.Members[0].Status().Leader - 1)
	reverted := twin.Members[leader]
	twin.Members = []*lockstep.Member{reverted}
	for _, value := range []string{"in its place", "its own tail"} {
		end := reverted.Status().Durable
		reverted.Submit(lockstep.Append("", 0, "s", []byte(value)))
		must(t, twin.Until(func() bool { return reverted.Status().Durable > end }))
	}
	s.die()
	s.disks[leader] = twin.disks[leader]
	return s, (leader + 1) % len(s.disks), leader
}

// Damage destroys the one frame in which the leader's disk differs from the follower's, and its next frame fits either.
func TestDamageJoinsNoTailOfARevertedLeaderToTheCommittedLog(t *testing.T) {
	bug := knownbug.Expect(t, "W21")
	s, follower, leader := withRevertedLeader(t)
	committed, own := s.framesOf(follower)[4], s.framesOf(leader)[4]
	if committed.Mark() != own.Mark() || committed.Digest() == own.Digest() {
		t.Fatal("there are not two frames under one mark, so this tests nothing")
	}
	for at := range int64(wire.FrameHeaderBytes) {
		s.disks[leader].FlipBit(store.SegmentName(own.Start().Segment()), own.Address().Within()+at, 0)
	}
	salvage := s.fromSurvivor(follower, leader)
	if salvage.State.Entries() <= committed.EndIndex() {
		return
	}
	bug.Errorf("the log goes on from the committed frame with one that followed another")
	if salvage.Uncertain == 0 || !slices.ContainsFunc(salvage.Damage, isOfAJoin) {
		t.Errorf("the operator is not told: %d entries are uncertain, and the damage is %q", salvage.Uncertain, salvage.Damage)
	}
}
