package rescue

import (
	"bytes"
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

// Segment 3 is never uploaded, so the log does not record that 4 is. The survivor has lost a frame of each.
func TestAFrameThatOnlyAnUnrecordedSegmentHasIsKept(t *testing.T) {
	s := newSite(t, disk.NewArchive(1), 0)
	s.adjust = func(config *replica.Config) { config.RetainBytes = 0 }
	s.restartAll()
	s.archive.Before = func(o disk.Operation) error {
		if o.Name == s.objectOf(3) {
			return disk.ErrDevice
		}
		return nil
	}
	s.append(60)
	s.die(1, 2, 3, 4)
	s.archive.Before = nil
	frames, object := s.framesOf(0), s.objectOf(4)
	firstOf := func(segment wire.Segment) wire.Frame {
		return frames[slices.IndexFunc(frames, func(frame wire.Frame) bool { return frame.Start().Segment() == segment })]
	}
	spare := firstOf(4)
	s.harm(0, firstOf(3))
	s.harm(0, spare)
	salvage := s.fromSurvivor(0)
	if !salvage.TakesArchivesWord() {
		t.Error("the frame is taken from the archive, and no signature is asked for")
	}
	s.startDespiteDamage(salvage)
	s.giveUp(s.losses())
	s.rebuilds()
	i := spare.FirstIndex()
	batches, err := s.ReadWith(s.Members[4], wire.ReadRequest{From: uint64(i), Until: i + 1, Credit: 1})
	if got := valuesOf(batches); err != nil || len(got) != 1 || !bytes.Equal(got[0], s.values[i]) {
		t.Errorf("a read of entry %d gave %q and %v", i, got, err)
	}
	if !bytes.Equal(s.archive.Stored(object, spare.Address().Within(), len(spare)), spare) {
		t.Error("the archive's copy was written over")
	}
}

// The same, but the object's first frame is damaged, so it is not used, and its third is given up. The operator follows the runbook.
func TestADamagedObjectWithAFrameThatWasGivenUpStaysUntilItIsMoved(t *testing.T) {
	s := newSite(t, disk.NewArchive(1), 0)
	s.adjust = func(config *replica.Config) { config.RetainBytes = 0 }
	s.restartAll()
	s.archive.Before = func(o disk.Operation) error {
		if o.Name == s.objectOf(3) {
			return disk.ErrDevice
		}
		return nil
	}
	s.append(60)
	s.die(1, 2, 3, 4)
	s.archive.Before = nil
	frames, object := s.framesOf(0), s.objectOf(4)
	lost := frames[slices.IndexFunc(frames, func(frame wire.Frame) bool { return frame.Start() >= wire.Segment(4).Start()+2*wire.BlockBytes })]
	s.harm(0, lost)
	s.archive.FlipBit(object, wire.StampBytes, 0)
	s.startDespiteDamage(s.fromSurvivor(0))
	s.giveUp(s.losses())
	must(t, s.Wait(20*time.Second))
	if !bytes.Equal(s.archive.Stored(object, lost.Address().Within(), len(lost)), lost) {
		t.Fatal("the frame's last copy was written over")
	}
	if !slices.ContainsFunc(s.Members, func(m *lockstep.Member) bool { return m.Posted[notice.ArchiveFailed] }) {
		t.Error("nobody says that archiving has stopped")
	}
	s.archive.Lose(object)
	s.rebuilds()
}

// withUnrecordedPair has segments 3 and 4 in the archive, and neither in the log's record. The survivor has lost a frame of 3.
func withUnrecordedPair(t *testing.T) (s *site, lost wire.Frame) {
	s = newSite(t, disk.NewArchive(1), 0)
	s.adjust = func(config *replica.Config) { config.RetainBytes = 0 }
	s.restartAll()
	s.archive.Before = func(o disk.Operation) error {
		if o.Name == s.objectOf(3) {
			return disk.ErrDevice
		}
		return nil
	}
	s.append(60)
	s.die(1, 2, 3, 4)
	s.archive.Before = nil
	s.fromSurvivor(0) // This puts segment 3 back.
	frames := s.framesOf(0)
	lost = frames[slices.IndexFunc(frames, func(frame wire.Frame) bool { return frame.Start().Segment() == 3 && frame.Entries() > 0 })]
	s.harm(0, lost)
	return s, lost
}

func TestASoundSegmentIsKeptThoughTheNextIsNotLinkedToIt(t *testing.T) {
	s, lost := withUnrecordedPair(t)
	next := bytes.Clone(s.archive.Stored(s.objectOf(4), 0, math.MaxInt))
	link := wire.Frame(next[wire.StampBytes:]).Previous().Digest
	link[len(link)/2] ^= 1
	relink(next, link)
	must(t, s.archive.Put(s.objectOf(4), next))
	s.startDespiteDamage(s.fromSurvivor(0))
	i := lost.FirstIndex()
	batches, err := s.ReadWith(s.Members[4], wire.ReadRequest{From: uint64(i), Until: i + 1, Credit: 1})
	if got := valuesOf(batches); err != nil || len(got) != 1 || !bytes.Equal(got[0], s.values[i]) {
		t.Errorf("a read of entry %d gave %q and %v", i, got, err)
	}
}

func TestAnEditedSegmentGivesNoSpareFrame(t *testing.T) {
	for _, keepHashes := range []bool{true, false} {
		s, lost := withUnrecordedPair(t)
		s.editKeepingCRCs(3)
		s.removeObjects(func(name string) bool { return !keepHashes && isHashes(name) })
		if salvage := s.fromSurvivor(0); slices.ContainsFunc(salvage.unsealed, func(frame wire.Frame) bool { return frame.Start() == lost.Start() }) {
			t.Errorf("with block lists %t, the edited frame is kept: %q", keepHashes, salvage.Damage)
		}
	}
}

// The survivor's first frames are those of the cluster before its own.
func TestALogWithoutItsCheckpointIsReplayedAfterAnEarlierRescue(t *testing.T) {
	s := newSite(t, nil, 20)
	s.die(1, 2, 3, 4)
	s.carryOn(s.fromSurvivor(0))
	s.append(5)
	s.die(1, 2, 3, 4)
	s.disks[0].FlipBit("checkpoint-0", 10, 0)
	s.disks[0].FlipBit("checkpoint-1", 10, 0)
	salvage := s.fromSurvivor(0)
	if countOf(salvage) != len(s.values) || salvage.Damage != nil {
		t.Fatalf("%d of %d entries are kept, and %d stranded: %q", salvage.State.Entries(), len(s.values), salvage.Stranded, salvage.Damage)
	}
	s.carryOn(salvage)
}

// The archive has the log under the first cluster's ID, which an empty replica of the second does not know.
func TestAnEmptyReplicaIsNoSurvivor(t *testing.T) {
	s := newSite(t, disk.NewArchive(1), 20)
	s.die(0, 1, 2, 3, 4)
	s.seed(s.fromArchive())
	s.restart(0)
	if salvage, err := FromSurvivors(Wreck{Cluster: s.id, Disks: []store.Disk{s.disks[0]}, Archive: s.archive}); err == nil && salvage.Damage == nil {
		t.Errorf("%d of %d entries are kept, and nothing is said", salvage.State.Entries(), len(s.values))
	}
}

// The second cluster has archived segments, but no state that says where the first one's end. Only the survivor's frames say that.
func TestTheArchiveOfAYoungClusterIsFoundWithoutACheckpoint(t *testing.T) {
	s := newSite(t, disk.NewArchive(1), 0)
	s.adjust = func(config *replica.Config) { config.RetainBytes = 0 }
	s.restartAll()
	s.append(20)
	s.die(1, 2, 3, 4)
	s.carryOn(s.fromSurvivor(0))
	s.append(5)
	s.Members = s.Members[1:]
	s.append(20)
	s.die(1, 2, 3, 4)
	for _, name := range s.archive.Names() {
		if strings.HasPrefix(name, s.id.String()) && strings.Contains(name, store.StateSuffix) {
			s.archive.Lose(name)
		}
	}
	s.disks[0].FlipBit("checkpoint-0", 10, 0)
	s.disks[0].FlipBit("checkpoint-1", 10, 0)
	salvage := s.fromSurvivor(0)
	if lost := len(s.values) - countOf(salvage); lost >= entriesPerSegment {
		t.Fatalf("%d entries are lost, and the damage is %q", lost, salvage.Damage)
	}
	s.carryOn(salvage)
}
