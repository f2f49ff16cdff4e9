package replica_test

import (
	"cmp"
	"errors"
	"slices"
	"testing"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/lockstep"
)

func forgedWith(anchor store.Anchor) wire.CommitProof {
	lie := wire.LogID{Term: 1, End: 1 << 50}
	return anchor.ProofKeys.Prove(forkedCluster, &wire.LogSummary{Last: lie, Commit: lie})
}

func newAnchoredSite(t *testing.T, leader wire.NodeID) *proofSite {
	s := newProofSite(t)
	s.anchored = true
	s.restart(0)
	_, err := s.Write(&wire.HandoverRequest{To: leader})
	check(t, err)
	check(t, s.Until(func() bool { return s.Members[leader-1].Leads() }))
	check(t, s.Wait(time.Second))
	return s
}

// retireLast returns the anchor that the machine leaves with.
func (s *proofSite) retireLast() store.Anchor {
	last := s.Members[2]
	for tries := 0; len(s.Members[0].Removed()) == 0; tries++ {
		if err := cmp.Or(s.Remove(3), s.Wait(200*time.Millisecond)); tries == 10 {
			s.t.Fatalf("the replica was not removed: %v", err)
		}
	}
	if err := s.Wait(3 * time.Second); !errors.Is(err, replica.ErrRemoved) {
		check(s.t, err)
	}
	s.Members, s.disks = s.Members[:2], s.disks[:2]
	check(s.t, s.Wait(3*time.Second))
	return last.Anchor()
}

func TestARemovedReplicasAnchorForgesNoProof(t *testing.T) {
	t.Parallel()
	for _, leader := range []wire.NodeID{1, 3} {
		s := newAnchoredSite(t, leader)
		if s.show(forgedWith(s.retireLast())); !s.restart(0) {
			t.Errorf("removed under leader %d, its anchor has stopped all elections", leader)
		}
	}
}

func TestARemovalUndoesWhatTheAnchorForgedBeforeIt(t *testing.T) {
	t.Parallel()
	s := newAnchoredSite(t, 1)
	s.show(forgedWith(s.Members[2].Anchor()))
	if s.retireLast(); !s.restart(0) {
		t.Error("the false evidence has outlived the removal")
	}
}

// It starts alone, believes the thief and saves that, and starts again before it hears the others.
func TestAReplicaThatMissedTheNewKeyPassesNoForgeryOn(t *testing.T) {
	t.Parallel()
	s := newAnchoredSite(t, 1)
	old := s.Members[0].Anchor()
	stolen := s.retireLast()
	other, config := s.Members[1], configFor(1)
	config.Anchor, s.Members = new(s.Members[0].Anchor()), nil
	config.Anchor.ProofKeys = old.ProofKeys
	check(t, s.Start(config, store.Devices{Disk: s.disks[0]}))
	s.show(forgedWith(stolen))
	if s.Members = slices.Concat(s.Members, []*lockstep.Member{other}); !s.restart(0) {
		t.Error("the forgery has stopped all elections")
	}
}
