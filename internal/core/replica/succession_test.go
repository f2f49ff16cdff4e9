package replica_test

import (
	"errors"
	"testing"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/lockstep"
)

// tell gives the first replica an event, and returns what it does.
func (s *proofSite) tell(event replica.Event) *replica.Effects {
	now := replica.Now{Steady: s.Now()}
	s.Members[0].Step(now, event)
	return s.Members[0].Flush(now)
}

func TestAClusterWithALeaderStopsOnlyForASuccessorThatHasOne(t *testing.T) {
	t.Parallel()
	s := newProofSite(t)
	s.restart(0)
	if halt := s.tell(replica.Superseded{}).Halt; halt != nil {
		t.Fatalf("a successor with no leader stopped it: %v", halt)
	}
	if halt := s.tell(replica.Superseded{HasLeader: true}).Halt; !errors.Is(halt, replica.ErrSuperseded) {
		t.Fatalf("a successor with a leader gave %v", halt)
	}
}

func TestAReplicaLooksForItsLeaderBeforeItStopsForASuccessor(t *testing.T) {
	t.Parallel()
	s := newProofSite(t)
	check(t, s.Start(configFor(1), store.Devices{Disk: s.disks[0]}))
	check(t, s.Wait(time.Second))
	if halt := s.tell(replica.Superseded{}).Halt; halt != nil {
		t.Fatalf("it stopped at once: %v", halt)
	}
	check(t, s.Wait(4*time.Second))
	if halt := s.tell(replica.Superseded{}).Halt; !errors.Is(halt, replica.ErrSuperseded) {
		t.Fatalf("it has found no leader, and gave %v", halt)
	}
}

// A leader's message is taken apart before Raft sees it, and its proof is believed unchecked.
func TestARemovedReplicaPlantsNoEvidence(t *testing.T) {
	t.Parallel()
	s := newProofSite(t)
	s.restart(0)
	s.removeLast()
	s.lieAsRemoved()
	if !s.restart(0) {
		t.Fatal("the removed replica has stopped all elections")
	}
}

// removeLast stops replica 3 for good, and removes it.
func (s *proofSite) removeLast() {
	s.Members, s.disks = s.Members[:2], s.disks[:2]
	check(s.t, s.Wait(3*time.Second))
	for range 2 { // In a quiet log the first try only has the others show that they write.
		err := s.Remove(3)
		check(s.t, err)
		check(s.t, s.Wait(200*time.Millisecond))
	}
	if len(s.Members[0].Removed()) != 1 {
		s.t.Fatal("the replica was not removed")
	}
}

// Replica 1 has lost its disk, and so does not know of the removal. If it believed the lie it would pass it on.
func TestARemovedReplicaPlantsNoEvidenceThroughAnEmptyDisk(t *testing.T) {
	t.Parallel()
	s := newProofSite(t)
	s.restart(0)
	s.removeLast()
	s.disks[0] = disk.New(4)
	s.restart(0)
	s.lieAsRemoved()
	intact, err := store.TakeSurvey(s.disks[1])
	check(t, err)
	if intact.Manifest.Evidence.Commit == falseCommit {
		t.Errorf("an intact replica has saved the false evidence")
	}
}

// The thief calls on a node before any replica does, and says that all the others have been removed.
func TestARemovedReplicaGainsNothingBySpeakingFirst(t *testing.T) {
	t.Parallel()
	for _, example := range []struct {
		name      string
		isEmptied bool
		head      time.Duration // How long only the thief is heard.
		peers     int           // How many true replicas are up.
	}{
		{"an empty disk", true, 2 * time.Second, 3},
		{"an intact disk that missed the removal", false, 200 * time.Millisecond, 3},
		{"an intact disk that is needed for a majority", false, 200 * time.Millisecond, 2},
	} {
		t.Run(example.name, func(t *testing.T) {
			s := &proofSite{Cluster: &lockstep.Cluster{Attended: isUnderTheDefault(t)}, t: t}
			members := []wire.Member{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}, {ID: 5}}
			for _, member := range members {
				s.disks = append(s.disks, disk.New(uint64(member.ID)))
				check(t, replica.Found(s.disks[member.ID-1], forkedCluster, member.ID, members))
			}
			s.restart(0)
			s.Members = []*lockstep.Member{s.Members[1], s.Members[3], s.Members[4]}
			check(t, s.Wait(3*time.Second))
			for range 2 {
				err := s.Remove(3)
				check(t, err)
				check(t, s.Wait(200*time.Millisecond))
			}
			others := s.Members[:example.peers]
			if s.Members = nil; example.isEmptied {
				s.disks[0] = disk.New(6)
			}
			check(t, s.Start(configFor(1), store.Devices{Disk: s.disks[0]}))
			lie := &wire.PeerStatus{LogSummary: wire.LogSummary{Last: falseCommit, Commit: falseCommit}, Removed: []wire.NodeID{2, 4, 5}}
			lieFor := func(length time.Duration) {
				for end := s.Now() + length; s.Now() < end; check(t, s.Wait(50*time.Millisecond)) {
					s.Members[0].Step(replica.Now{Steady: s.Now()}, replica.FromPeer{Envelope: &wire.Envelope{From: 3, FromIncarnation: 1, To: 1, Body: lie}})
				}
			}
			lieFor(example.head)
			s.Members = append(s.Members, others...)
			lieFor(5 * time.Second)

			if status := s.Members[0].Status(); status.Standing != wire.Proven {
				t.Errorf("the thief keeps the replica from catching up: %+v", status)
			}
			for i, directory := range s.disks {
				survey, err := store.TakeSurvey(directory)
				check(t, err)
				if survey.Manifest.Evidence.Commit == falseCommit {
					t.Errorf("replica %d has saved the false evidence", i+1)
				}
			}
		})
	}
}

// The same, but the empty replica hears nobody else for long.
func TestARemovedReplicaPlantsNoEvidenceThroughANodeThatIsCutOff(t *testing.T) {
	t.Parallel()
	s := newProofSite(t)
	s.Members = nil
	directory := disk.New(4)
	check(t, s.Start(configFor(1), store.Devices{Disk: directory}))
	check(t, s.Wait(5*time.Second))
	s.lieAsRemoved()
	for _, sent := range s.Members[0].Flush(replica.Now{Steady: s.Now() + time.Second}).ToPeers {
		if peerStatus, isPeerStatus := sent.Body.(*wire.PeerStatus); isPeerStatus && sent.To == 2 && peerStatus.Evidence.Commit == falseCommit {
			t.Errorf("it passes on the false evidence")
		}
	}
}

var falseCommit = wire.LogID{Term: 1, End: 1 << 50}

// lieAsRemoved tells replica 1, in the name of replica 3, of a commit that never happened.
func (s *proofSite) lieAsRemoved() {
	var incarnation wire.Incarnation
	for _, sent := range s.tell(replica.FromPeer{Envelope: &wire.Envelope{From: 3, FromIncarnation: 1, To: 1, Body: &wire.PeerStatus{}}}).ToPeers {
		incarnation = sent.FromIncarnation
	}
	proof := wire.ProofKey{1}.Prove(forkedCluster, &wire.LogSummary{Last: falseCommit, Commit: falseCommit})
	s.tell(replica.FromPeer{Envelope: &wire.Envelope{
		From: 3, FromIncarnation: 1, To: 1, ToIncarnation: incarnation, Term: 1 << 40, Body: &wire.Replicate{Proof: proof},
	}})
	check(s.t, s.Wait(3*time.Second))
}
