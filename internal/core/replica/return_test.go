package replica_test

import (
	"strings"
	"testing"
	"time"

	"tideline/internal/check/knownbug"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/lockstep"
)

// One intact disk of two is no majority, so replica 2 cannot show that nothing was committed without it.
func TestAClusterThatShrankToTwoStopsWhenEitherDiskIsLost(t *testing.T) {
	t.Parallel()
	for _, isEmptied := range []bool{false, true} {
		s := newProofSite(t)
		s.anchored = true
		s.restart(0)
		image := s.disks[0].Image()
		s.removeLast()
		if s.disks[0].RollBack(image); isEmptied {
			s.disks[0].Wipe()
		}
		if s.rejoinsWith(1, 2) {
			t.Errorf("emptied %t: it counts again", isEmptied)
		}
	}
}

// The damage would hide the removal from replica 1, but for the checkpoint that follows it.
func TestADamagedVoterOfAClusterThatShrankToTwoRejoins(t *testing.T) {
	t.Parallel()
	for _, listed := range [][]wire.NodeID{{1, 2}, {1, 2, 3}} {
		if !shrinkAndDamage(t, nil).rejoinsWith(listed...) {
			t.Errorf("it does not rejoin while its config lists %v", listed)
		}
	}
}

// The damage hides the removal from replica 1. It waits for 3 to confirm that 2 is a member, since 2 might be the one that was removed.
func TestADamagedVoterRejoinsThoughNoCheckpointSaysThatItsClusterShrankToTwo(t *testing.T) {
	t.Parallel()
	bug := knownbug.Expect(t, "S5")
	refuseCheckpoints := func(o disk.Operation) error {
		if o.Verb == disk.Allocate && strings.HasPrefix(o.Name, "checkpoint") {
			return store.ErrNoSpace
		}
		return nil
	}
	if !shrinkAndDamage(t, refuseCheckpoints).rejoinsWith(1, 2, 3) {
		bug.Errorf("it does not rejoin while its config lists the removed replica")
	}
	if !shrinkAndDamage(t, refuseCheckpoints).rejoinsWith(1, 2) {
		t.Error("it does not rejoin, though its config is up to date")
	}
}

// shrinkAndDamage removes replica 3, and then damages the log of replica 1 before the removal and after it.
func shrinkAndDamage(t *testing.T, meanwhile func(disk.Operation) error) *proofSite {
	s := newProofSite(t)
	s.anchored = true
	s.restart(0)
	before := s.Members[0].Status().Commit
	s.disks[0].Before = meanwhile
	s.removeLast()
	s.disks[0].Before = nil
	after := s.Members[0].Status().Commit
	_, err := s.Write(lockstep.Append("", 0, "s", nil))
	check(t, err)
	for _, at := range []wire.Position{before, after} {
		s.disks[0].FlipBit(store.SegmentName(at.Segment()), at.Within()+wire.StampBytes+20, 0)
	}
	return s
}

// rejoinsWith restarts replica 1 with a config that lists these members, and reports whether it comes to count.
func (s *proofSite) rejoinsWith(listed ...wire.NodeID) bool {
	config := configFor(1)
	config.Seeds, config.Anchor = listed, new(s.Members[0].Anchor())
	s.Members = s.Members[1:]
	check(s.t, s.Start(config, store.Devices{Disk: s.disks[0]}))
	restarted := s.Members[len(s.Members)-1]
	if restarted.Status().Standing != wire.Lost {
		s.t.Fatal("the harm was not noticed")
	}
	check(s.t, s.Wait(15*time.Second))
	return restarted.Status().Standing == wire.Proven
}

func TestARelayIsFoundHoweverLongItWasAway(t *testing.T) {
	t.Parallel()
	for _, days := range []time.Duration{29, 31, 3000} {
		if !isOrphanFound(t, wire.RelaySeen{ID: wire.FirstRelay, Peer: "relay:1", Ago: days * 24 * time.Hour}, 10*time.Second) {
			t.Errorf("after %d days it is not found", days)
		}
	}
}

// Messages here go by ID, so the address that the replicas remember is given to another relay.
func TestARelayIsFoundThoughItMovedWhileItWasAway(t *testing.T) {
	t.Parallel()
	bug := knownbug.Expect(t, "H16")
	if !isOrphanFound(t, wire.RelaySeen{ID: wire.FirstRelay + 1, Peer: "relay:1"}, time.Minute) {
		bug.Errorf("it is not found")
	}
}

// isOrphanFound starts a relay that knows only replica 3, which has been removed. So it depends on the leader's calls.
func isOrphanFound(t *testing.T, remembered wire.RelaySeen, patience time.Duration) bool {
	s := newProofSite(t)
	s.restart(0)
	s.removeLast()
	s.Members = nil
	for i, directory := range s.disks {
		config := configFor(wire.NodeID(i + 1))
		config.Relays = []wire.RelaySeen{remembered}
		check(t, s.Start(config, store.Devices{Disk: directory}))
	}
	check(t, s.Wait(10*time.Second))
	relay := configFor(wire.FirstRelay)
	relay.Seeds = []wire.NodeID{3}
	check(t, s.Start(relay, store.Devices{Disk: disk.New(4)}))
	check(t, s.Wait(patience))
	return s.Members[2].Status().Standing == wire.Proven
}
