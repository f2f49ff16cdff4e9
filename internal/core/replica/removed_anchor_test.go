package replica_test

import (
	"cmp"
	"errors"
	"slices"
	"testing"
	"time"

	"tideline/internal/check/knownbug"
	"tideline/internal/core/replica"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/lockstep"
)

func forgedWith(anchor store.Anchor) wire.CommitProof {
	lie := wire.LogID{Term: 1, End: 1 << 50}
	return anchor.ProofKeys.Prove(forkedCluster, &wire.LogSummary{Last: lie, Commit: lie}, wire.Digest128{})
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

// startAlone runs the first replica on its disk, out of touch with the others.
func (s *proofSite) startAlone(keys wire.ProofKeys) {
	config := configFor(1)
	config.Anchor, s.Members = new(s.Members[0].Anchor()), nil
	config.Anchor.ProofKeys = keys
	check(s.t, s.Start(config, store.Devices{Disk: s.disks[0]}))
}

// believes reports whether the first replica saves as evidence a proof of a later commit than its own.
func (s *proofSite) believes(keys wire.ProofKeys) bool {
	commit := wire.LogID{Term: s.Members[0].Status().Term + 1, End: 1 << 30}
	proof := keys.Prove(forkedCluster, &wire.LogSummary{Last: commit, Commit: commit}, wire.Digest128{})
	s.show(proof)
	return s.savedTestimony() == proof
}

func (s *proofSite) savedTestimony() wire.CommitProof {
	survey, err := store.TakeSurvey(s.disks[0])
	check(s.t, err)
	return survey.Manifest.Testimony
}

func afterRemovals(keys wire.ProofKeys, removals int) wire.ProofKeys {
	for range removals {
		keys = keys.Replaced(wire.ProofKey{1}, keys.Removals+1)
	}
	return keys
}

func hearsWitnessAcross(t *testing.T, removals int) bool {
	s := newAnchoredSite(t, 1)
	old := s.Members[0].Anchor().ProofKeys
	s.startAlone(old)
	return s.believes(afterRemovals(old, removals))
}

func TestAMachineRolledBackAcrossManyRemovalsHearsAWitness(t *testing.T) {
	t.Parallel()
	for _, removals := range []int{1, 6, 16, 17, wire.MaxFormerKeys, int(wire.FirstRelay)} {
		if !hearsWitnessAcross(t, removals) {
			t.Errorf("it ignored a proof from %d removals later", removals)
		}
	}
}

func TestAnAnchorForgesNoProofHoweverManyWereRemovedBeforeIt(t *testing.T) {
	t.Parallel()
	s := newAnchoredSite(t, 1)
	stolen := afterRemovals(s.Members[0].Anchor().ProofKeys, wire.MaxFormerKeys)
	present := afterRemovals(stolen, 1)
	present.Removals = 0 // As this log has it, so the replica is not one that lags.
	s.startAlone(present)
	if bug := knownbug.Expect(t, "S7b"); s.believes(stolen) {
		bug.Errorf("it believed the key of a removed replica")
	}
}

// The anchor has the new key, but a crash took the evidence that came with it.
func TestALaggingReplicaWithTheNewKeyHearsAWitnessFromBeforeTheRemoval(t *testing.T) {
	t.Parallel()
	s := newAnchoredSite(t, 1)
	stolen := s.retireLast().ProofKeys
	old := s.Members[0].Anchor().ProofKeys
	if s.startAlone(afterRemovals(old, 1)); s.believes(stolen) {
		t.Error("it believed the key of a replica that it knows to be removed")
	}
	if s.startAlone(afterRemovals(old, 1)); !s.believes(old) {
		t.Error("it ignored a true proof")
	}
}

func TestALaggingReplicaWithTheNewKeyForgetsAForgeryOnceItHearsAPeer(t *testing.T) {
	t.Parallel()
	s := newAnchoredSite(t, 2)
	behind, anchor := s.disks[0].Image(), s.Members[0].Anchor()
	stolen := s.retireLast()
	other, config := s.Members[1], configFor(1)
	anchor.ProofKeys = s.Members[0].Anchor().ProofKeys
	config.Anchor, s.Members = &anchor, nil
	s.disks[0].RollBack(behind)
	check(t, s.Start(config, store.Devices{Disk: s.disks[0]}))
	if !s.believes(stolen.ProofKeys) {
		t.Fatal("it did not believe the forgery, so this test shows nothing")
	}
	s.Members = append(s.Members, other)
	if s.restart(0); s.savedTestimony() != "" || s.believes(stolen.ProofKeys) {
		t.Error("it still believes the forgery")
	}
}
