package rescue

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/replica"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/lockstep"
)

func TestNoErrorAdvisesEmptyingASurvivor(t *testing.T) {
	s := newSite(t, nil, 5)
	s.die(1, 2, 3, 4)
	_, err := store.Recover(s.disks[0], store.Owner{Cluster: 99, Node: 1}, 1, new(notice.Board))
	if err == nil || strings.Contains(err.Error(), "an empty directory") || !strings.Contains(err.Error(), "found --seed") {
		t.Errorf("a survivor that was started before it was founded says: %v", err)
	}
}

func TestTheOnlyCopyCannotBeLeftOutOfTheNewCluster(t *testing.T) {
	s := newSite(t, nil, 5)
	older := s.disks[0].Image()
	s.append(5)
	s.die(1, 2, 3, 4)
	salvage := s.fromSurvivor(0)
	if salvage.CheckHoldersStay(members[1:]) == nil {
		t.Error("the only survivor need not be a member")
	}
	seed := s.seed(salvage)
	for name, mistake := range map[string]func(){
		"an empty directory": s.disks[0].Wipe,
		"an older backup":    func() { s.disks[0].RollBack(older) },
	} {
		mistake()
		if err := s.plant(seed, 0); !errors.Is(err, ErrNotTheSurvivor) {
			t.Errorf("founding the survivor on %s gave %v", name, err)
		}
	}
}

func TestADamagedSealCostsNoEntry(t *testing.T) {
	const sealAt = 20
	for _, fromEnd := range []int{1, 3, 20, 45} {
		s := newSite(t, nil, 50)
		s.die(1, 2, 3, 4)
		frames := s.framesOf(0)
		start := frames[len(frames)-fromEnd].Start()
		s.disks[0].FlipBit(store.SegmentName(start.Segment()), start.Within()+sealAt, 0)
		salvage := s.fromSurvivor(0)
		if salvage.State.Entries() != 50 || salvage.Damage != nil {
			t.Fatalf("%d from the end: %d entries are kept: %q", fromEnd, salvage.State.Entries(), salvage.Damage)
		}
		s.carryOn(salvage)
	}
}

// without copies the archive but for some segments and their hashes.
func (s *site) without(from, before wire.Segment) *disk.Archive {
	return s.copyArchive(1, func(name string) bool {
		return name < fmt.Sprintf("%v/%010d", s.id, from) || name >= fmt.Sprintf("%v/%010d", s.id, before)
	})
}

func TestAnArchiveThatEndsEarlyIsRefilledOrReported(t *testing.T) {
	s := newSite(t, disk.NewArchive(1), 100)
	status := s.Members[0].Status()
	s.die(1, 2, 3, 4)
	s.archive = s.without(10, math.MaxUint32)
	salvage := s.fromSurvivor(0)
	for segment := status.FirstLocal; segment < status.Archived; segment++ {
		if !slices.Contains(s.archive.Names(), s.objectOf(segment)) {
			t.Errorf("segment %d is on the survivor, which will drop it, and was not put back", segment)
		}
	}
	want := fmt.Sprintf("segments 10 to %d are not in the archive", status.FirstLocal-1)
	if !slices.ContainsFunc(salvage.Damage, func(damage string) bool { return strings.Contains(damage, want) }) {
		t.Errorf("the damage is %q, and not that %s", salvage.Damage, want)
	}
}

func TestASurvivorBridgesAHoleInTheArchive(t *testing.T) {
	s := newSite(t, disk.NewArchive(1), 30)
	hole := s.Members[1].Status().Commit.Segment()
	s.archive.Before = func(disk.Operation) error { return disk.ErrDevice }
	s.append(2 * entriesPerSegment)
	s.Members = slices.Delete(s.Members, 1, 2) // It has the segment, and has not heard that it is archived.
	s.archive.Before = nil
	must(t, s.Wait(3*time.Second))
	s.append(2 * entriesPerSegment)
	s.die(0, 2, 3, 4)
	want := s.fromArchive().State.Entries()
	s.archive = s.copyArchive(1, func(name string) bool { return name != s.objectOf(hole) && !isState(name) })
	salvage := s.fromSurvivor(1)
	if salvage.State.Entries() != want || salvage.Damage != nil {
		t.Fatalf("%d of %d entries are kept: %q", salvage.State.Entries(), want, salvage.Damage)
	}
	s.carryOn(salvage)
}

func TestAGapIsReportedByItsEntries(t *testing.T) {
	s := newSite(t, nil, 50)
	s.die(1, 2, 3, 4)
	s.harm(0, s.framesOf(0)[8])
	if damage := s.fromSurvivor(0).Damage; len(damage) != 1 || !strings.Contains(damage[0], "from index 8 before index 9") {
		t.Errorf("entry 8 is damaged: %q", damage)
	}
}

func TestReadingTheArchiveFindsDamageInAnOldSegment(t *testing.T) {
	s := newSite(t, disk.NewArchive(1), 100)
	s.archive.FlipBit(s.objectOf(2), wire.BlockBytes+50, 0)
	salvage := s.fromArchive()
	must(t, salvage.ReadArchive(s.archive, Reading{}))
	if len(salvage.Damage) != 1 || !strings.Contains(salvage.Damage[0], "damaged or absent in the archive") {
		t.Errorf("the damage is %q", salvage.Damage)
	}
}

// The dead cluster sealed and archived a segment under a leader that the survivor never heard from. The survivor has its own
// ending of that segment, and is restarted while the archive is out of reach.
func TestASuccessorNeverOverwritesTheDeadClustersSegment(t *testing.T) {
	s := newSite(t, disk.NewArchive(1), 20)
	shared := s.archive
	shared.Before = func(disk.Operation) error { return disk.ErrDevice }
	next := s.Members[0].Status().Archived
	s.append(3 * entriesPerSegment)
	s.die(1, 2, 3, 4)
	salvage, name := s.fromSurvivor(0), s.objectOf(next)
	shared.Before = nil
	header := wire.FrameHeader{Cluster: s.id, Term: 77, After: wire.LogID{Term: 1, End: next.Start()}, EndsSegment: true}
	theirs := make([]byte, wire.BlockBytes)
	copy(theirs[wire.StampBytes:], wire.SealFrame(header, nil))
	must(t, shared.Put(name, theirs))
	s.carryOn(salvage)
	if !bytes.Equal(shared.Stored(name, 0, math.MaxInt), theirs) {
		t.Errorf("%s was overwritten", name)
	}
}

// The second cluster's first state goes up with its first segment. Without it, the replay must cross from one cluster to the next.
func TestAClusterThatWasRescuedCanBeRescuedAgain(t *testing.T) {
	for _, idle := range []bool{false, true} {
		s := newSite(t, disk.NewArchive(1), 20)
		s.die(0, 1, 2, 3, 4)
		if idle { // A cluster in between never writes a frame.
			seed := s.seed(s.fromArchive())
			must(t, s.plant(seed, 0))
			s.carryOn(s.fromSurvivor(0))
		} else {
			s.carryOn(s.fromArchive())
		}
		id := s.write(&wire.ClientRequest{Action: wire.OpenID}).Client
		s.write(lockstep.Append(id, 1, "s", []byte("issued")))
		s.write(&wire.ClientRequest{Action: wire.RetireID, Client: id})
		id = s.write(&wire.ClientRequest{Action: wire.OpenID}).Client
		s.write(&wire.ClientRequest{Action: wire.RetireID, Client: id})
		for range 2 * entriesPerSegment {
			s.write(lockstep.Append("", 0, "s", nil))
		}
		must(t, s.Wait(2*time.Second))
		want := s.fromArchive().State
		s.die(1, 2, 3, 4)
		survivor := s.fromSurvivor(0).State
		s.archive = s.copyArchive(1, func(name string) bool { return !isState(name) || !strings.HasPrefix(name, s.id.String()) })
		_, replayed, err := s.wreck(s.id).fromArchive(survivor, nil)
		must(t, err)
		if got := replayed.State; got.LogID != want.LogID || got.Issued != want.Issued || replayed.Damage != nil {
			t.Errorf("the replay ends at %v with %d IDs issued, and not at %v with %d: %q",
				got.LogID, got.Issued, want.LogID, want.Issued, replayed.Damage)
		}
	}
}

func TestAnArchiveThatWasAddedAfterADeletionCanBeRestored(t *testing.T) {
	s := newSite(t, nil, 0)
	s.die()
	s.adjust = func(config *replica.Config) {
		config.DeleteOld = s.archive == nil
		config.RetainBytes = 4 * int64(config.Limits.SegmentBytes)
	}
	s.start(0, 1, 2, 3, 4)
	s.append(30)
	if s.Members[0].Status().FirstLocal == 0 {
		t.Fatal("nothing was deleted")
	}
	s.die()
	s.archive = disk.NewArchive(1)
	s.start(0, 1, 2, 3, 4)
	s.append(2 * entriesPerSegment)
	if salvage := s.fromArchive(); salvage.State.Entries() < 30 || salvage.Damage != nil {
		t.Errorf("%d entries are kept: %q", salvage.State.Entries(), salvage.Damage)
	}
}

// A survivor starts with all of its log listed as missing. What is beyond retention must not be dropped unseen for that.
func TestASurvivorMendsTheArchiveBeforeItDropsItsCopy(t *testing.T) {
	s := newSite(t, disk.NewArchive(1), 0)
	s.die()
	s.adjust = func(config *replica.Config) { config.RetainBytes, config.Timing.ScrubPause = 0, time.Hour }
	s.start(0, 1, 2, 3, 4)
	s.append(100)
	s.die(1, 2, 3, 4)
	s.archive.FlipBit(s.objectOf(2), wire.BlockBytes+50, 0)
	s.adjust = func(config *replica.Config) { config.Timing.ScrubPause = time.Hour }
	s.startDespiteDamage(s.fromSurvivor(0))
	must(t, s.Wait(time.Minute))
	batches, err := s.Read(s.Members[1])
	if got := len(valuesOf(batches)); err != nil || got != len(s.values) || s.Members[0].Status().FirstLocal <= 2 {
		t.Errorf("%d of %d entries are read, and the survivor keeps the segments from %d: %v",
			got, len(s.values), s.Members[0].Status().FirstLocal, err)
	}
}

// Verifying a directory stops at a damaged frame. Those behind it may be the very ones that the archive has lost.
func TestWhatLiesBehindDamageIsNotDroppedUnseen(t *testing.T) {
	s := newSite(t, disk.NewArchive(1), 0)
	s.die()
	s.adjust = func(config *replica.Config) { config.RetainBytes, config.Timing.ScrubPause = 0, time.Hour }
	s.start(0, 1, 2, 3, 4)
	s.append(100)
	s.die(1, 2, 3, 4)
	s.disks[0].FlipBit(store.SegmentName(0), 50, 0)
	s.archive.FlipBit(s.objectOf(0), 3*wire.BlockBytes+50, 0)
	s.adjust = func(config *replica.Config) { config.Timing.ScrubPause = time.Hour }
	s.startDespiteDamage(s.fromSurvivor(0))
	must(t, s.Wait(time.Minute))
	batches, err := s.Read(s.Members[1])
	if got := len(valuesOf(batches)); err != nil || got != len(s.values) || s.Members[0].Status().FirstLocal == 0 {
		t.Errorf("%d of %d entries are read, and the survivor keeps the segments from %d: %v",
			got, len(s.values), s.Members[0].Status().FirstLocal, err)
	}
}
