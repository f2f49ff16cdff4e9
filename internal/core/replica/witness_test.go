package replica_test

import (
	"slices"
	"testing"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/lockstep"
)

// proofSite is three disks, and the cluster that runs on them.
type proofSite struct {
	*lockstep.Cluster
	t        *testing.T
	disks    []*disk.Disk
	anchored bool // Each replica's anchor is kept for its next run.
}

func newProofSite(t *testing.T) *proofSite {
	s := &proofSite{Cluster: &lockstep.Cluster{Attended: isUnderTheDefault(t)}, t: t}
	members := []wire.Member{{ID: 1}, {ID: 2}, {ID: 3}}
	for _, member := range members {
		directory := disk.New(uint64(member.ID))
		check(t, replica.Found(directory, forkedCluster, member.ID, members))
		s.disks = append(s.disks, directory)
	}
	return s
}

// restart reports whether the replicas elect a leader within a few seconds.
func (s *proofSite) restart(keyGeneration uint32) (elected bool) {
	before := s.Members
	s.Members = nil
	for i, directory := range s.disks {
		config := configFor(wire.NodeID(i + 1))
		config.ProofKeyGeneration = keyGeneration
		if s.anchored {
			config.Anchor = new(store.Anchor)
			if before != nil {
				*config.Anchor = before[i].Anchor()
			}
		}
		check(s.t, s.Start(config, store.Devices{Disk: directory}))
	}
	check(s.t, s.Wait(5*time.Second))
	return s.Members[0].Status().Leader != 0
}

// show has a new client ping the first replica with a proof, and gives the replicas time to save what they make of it.
func (s *proofSite) show(proof wire.CommitProof) {
	const connection = 2
	now := replica.Now{Steady: s.Now()}
	s.Members[0].Step(now, replica.FromClient{Connection: connection, Message: &wire.Hello{Version: wire.ProtocolVersion}})
	s.Members[0].Step(now, replica.FromClient{Connection: connection, Message: &wire.Ping{ID: 1, Proof: proof}})
	check(s.t, s.Wait(3*time.Second))
}

func TestANewKeyGenerationUndoesAForgedProof(t *testing.T) {
	t.Parallel()
	s := newProofSite(t)
	s.anchored = true
	s.restart(0)
	stolen := s.Members[2].Anchor()
	lie := wire.LogID{Term: 1, End: 1 << 50}
	forged := stolen.ProofKeys.Prove(forkedCluster, &wire.LogSummary{Last: lie, Commit: lie}, wire.Digest128{})

	s.show(forged)
	if s.restart(0) {
		t.Fatal("the forged proof stopped nothing, so this test shows nothing")
	}
	if !s.restart(1) {
		t.Fatal("the false evidence has outlived its key")
	}
	s.show(forged)
	if !s.restart(1) {
		t.Fatal("the old key still makes proofs")
	}
}

// The thief has a copy of a data directory, and tries as the key every run of bytes in its manifest.
func TestABackupHoldsNothingThatForgesAProof(t *testing.T) {
	t.Parallel()
	s := newProofSite(t)
	s.anchored = true
	s.restart(0)
	manifest, err := s.disks[2].Read("manifest", 0, 4*wire.BlockBytes)
	check(t, err)
	lie := wire.LogID{Term: s.Members[0].Status().Term, End: 1 << 50}
	tried := map[wire.ProofKey]bool{}
	const connection = 3
	first, now := s.Members[0], replica.Now{Steady: s.Now()}
	first.Step(now, replica.FromClient{Connection: connection, Message: &wire.Hello{Version: wire.ProtocolVersion}})
	for ; len(manifest) >= len(wire.ProofKey{}); manifest = manifest[1:] {
		if key := wire.ProofKey(manifest); !tried[key] {
			tried[key] = true
			forged := key.Prove(forkedCluster, &wire.LogSummary{Last: lie, Commit: lie})
			first.Step(now, replica.FromClient{Connection: connection, Message: &wire.Ping{ID: 1, Proof: forged}})
		}
	}
	check(t, s.Wait(3*time.Second))
	if !s.restart(0) {
		t.Fatal("a forged proof has stopped all elections")
	}
}

func TestAReplicaSaysThatAProofIsFalse(t *testing.T) {
	t.Parallel()
	s := newProofSite(t)
	s.restart(0)
	lie := wire.LogID{Term: 1, End: 1 << 50}
	forged := wire.ProofKey{1}.Prove(forkedCluster, &wire.LogSummary{Last: lie, Commit: lie})
	now, first := replica.Now{Steady: s.Now()}, s.Members[0]
	first.Step(now, replica.FromClient{Connection: 1, Message: &wire.Ping{ID: 1, Proof: forged}})
	replies := first.Flush(now).ToClients
	if pong, isPong := replies[len(replies)-1].Message.(*wire.Pong); !isPong || !pong.FalseProof {
		t.Errorf("it answered %+v", replies[len(replies)-1].Message)
	}
}

func TestABundlesAnswerFollowsAProofWhenOneIsAskedForOrDueOrTheTermIsNew(t *testing.T) {
	t.Parallel()
	s := newProofSite(t)
	s.restart(0)
	door := s.Members[0]
	const sessions, writer = 25_000, 100 // So each may have a proof every five seconds.
	for i := range replica.Connection(sessions) {
		door.Step(replica.Now{Steady: s.Now()}, replica.FromClient{Connection: writer + i, Message: &wire.Hello{Version: wire.ProtocolVersion}})
	}
	expect := func(when string, proofs ...bool) {
		for i, want := range proofs {
			bundle := wire.BundleOf(writer, lockstep.Append("", 0, "s", nil))
			bundle.Door = t
			door.Step(replica.Now{Steady: s.Now()}, replica.FromDoor{Bundle: bundle})
			check(t, s.Wait(200*time.Millisecond))
			isProof := func(reply wire.Message) bool { _, is := reply.(*wire.Committed); return is }
			if got := slices.ContainsFunc(door.Replies(), isProof); got != want {
				t.Errorf("%s, that answer %d has a proof is %v", when, i, got)
			}
		}
	}
	expect("before it asks", false, false)
	door.Step(replica.Now{Steady: s.Now()}, replica.FromClient{Connection: writer, Message: &wire.Ping{ID: 1, Witness: true}})
	expect("once it has asked", true, false, false)
	check(t, s.Wait(5*time.Second))
	expect("after a while", true, false, false)
	_, err := s.Write(new(wire.HandoverRequest))
	check(t, err)
	expect("in a new term", true, false)
}
