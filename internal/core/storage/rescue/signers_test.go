package rescue

import (
	"errors"
	"strings"
	"testing"
	"time"

	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/server/security/securitytest"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/lockstep"
)

// refuse has the archive fail every request for the objects that pass a test.
func (s *site) refuse(isRefused func(name string) bool) {
	s.archive.Before = func(operation disk.Operation) error {
		if isRefused(operation.Name) {
			return disk.ErrDevice
		}
		return nil
	}
}

// succeed starts a cluster from a salvage, with certificates that name this one as their forebear.
func (s *site) succeed(id wire.ClusterID, salvage *Salvage, authority securitytest.Cluster) *site {
	next := &site{T: s.T, id: id, archive: s.archive, disks: s.disks}
	authority.ID, authority.Forebears = id, []wire.ClusterID{s.id}
	next.signer = func(_ wire.ClusterID, node wire.NodeID) store.Signer { return authority.Keyring(node) }
	seed := salvage.Seed(id, members)
	for i := range members {
		must(s.T, next.plant(seed, i))
	}
	next.start(0, 1, 2, 3, 4)
	return next
}

// The successor uploads what the dead cluster had sealed, and is lost before it seals a segment of its own.
func TestARestoreAcceptsWhatASuccessorUploadedForItsForebear(t *testing.T) {
	s, authority := newSecureSite(t, 10)
	s.refuse(func(name string) bool { return strings.HasPrefix(name, s.id.String()) })
	s.append(10)
	s.die(1, 2, 3, 4)
	s.archive.Before = nil
	before, salvage := s.fromArchive().State.Archived, s.fromSurvivor(0)
	next := s.succeed(0x5eed<<48|1, salvage, authority)
	must(t, next.Wait(10*time.Second))
	s.removeObjects(func(name string) bool { return strings.HasPrefix(name, next.id.String()) })
	got := s.fromArchive()
	if unsigned := s.unsigned(got, authority); unsigned != nil || got.State.Archived <= before {
		t.Errorf("%d segments became %d, and the check found %q", before, got.State.Archived, unsigned)
	}
}

// The survivor's disk is a copy from before the live cluster archived its last segments, so the rehearsal uploads those too.
func TestARehearsalWithSecurityGoesOnArchiving(t *testing.T) {
	s, authority := newSecureSite(t, 10)
	s.refuse(func(name string) bool { return strings.HasPrefix(name, s.id.String()) })
	s.append(10)
	s.Members = s.Members[1:]
	s.archive.Before = nil
	salvage := s.fromSurvivor(0)
	s.append(1)
	must(t, s.Wait(10*time.Second))
	s.die(1, 2, 3, 4)
	rehearsal := s.succeed(wire.RehearsalPrefix|1, salvage, authority)
	for range 2 * entriesPerSegment {
		rehearsal.write(lockstep.Append("", 0, "s", nil))
	}
	must(t, rehearsal.Wait(10*time.Second))
	if got := rehearsal.Members[0].Status(); got.Archived != got.Commit.Segment() {
		t.Errorf("it has archived %d of %d segments", got.Archived, got.Commit.Segment())
	}
}

// The dead cluster's machines, and so its keys, may be in anybody's hands.
func TestAForebearsKeyCannotSignForItsSuccessor(t *testing.T) {
	s, authority := newSecureSite(t, 10)
	s.die(0, 1, 2, 3, 4)
	thief := authority.Keyring(1)
	s.carryOn(s.fromArchive())
	s.append(12)
	s.signer = func(wire.ClusterID, wire.NodeID) store.Signer { return thief }
	s.restartAll()
	s.append(12)
	if s.unsigned(s.fromArchive(), authority) == nil {
		t.Error("what the forebear's key signed passes")
	}
}

// A replica uploads a segment again, with a later state of the same name, and dies between the signature and that state.
func TestAnUploadThatIsCutShortUnsignsNothing(t *testing.T) {
	s, authority := newSecureSite(t, 100)
	s.die()
	intact := s.fromArchive().State
	name := store.StateName(s.id, (intact.LogID.End - 1).Segment())
	upload := store.Upload{
		Segment: intact.Archived - 1, History: intact.History, ChunkBytes: chunkBytes,
		State: intact.Freeze().Encode(), StateEnd: intact.LogID.End,
	}
	devices := store.Devices{Disk: s.disks[0], Archive: s.archive, Signer: authority.Keyring(1)}
	_, err := upload.RunUnidentified(devices)
	must(t, err)
	s.refuse(isState)
	intact.Issued++
	upload.State = intact.Freeze().Encode()
	if _, err := upload.RunUnidentified(devices); err == nil {
		t.Fatal("the second upload was not cut short")
	}
	s.archive.Before = nil
	if got := s.fromArchive(); s.unsigned(got, authority) != nil || !strings.Contains(got.Source, name) {
		t.Errorf("in %s the check found %q", got.Source, got.Unsigned)
	}
}

// The survivor's checkpoint is beyond the archive's end, so only the hashes of further segments are taken from there.
func TestAForcedRestartNeedsSignaturesForTheHashesThatItTakes(t *testing.T) {
	s, authority := newSecureSite(t, 10)
	s.refuse(func(name string) bool { return strings.HasPrefix(name, s.id.String()) })
	s.append(60)
	s.Members = s.Members[1:]
	s.archive.Before = nil
	edited := s.fromArchive().State.Archived
	must(t, s.Wait(20*time.Second))
	s.die(1, 2, 3, 4)
	s.removeObjects(func(name string) bool {
		return isHashes(name) || name > s.objectOf(edited) && strings.HasPrefix(name, s.id.String())
	})
	original := s.editKeepingCRCs(edited)
	if got := s.fromSurvivor(0); strings.Contains(got.Source, "archive") || got.State.Archived > edited || got.Damage == nil {
		t.Errorf("from %s, the edit passes: %q", got.Source, got.Damage)
	}

	// If the survivor can neither confirm nor contradict the segment, only a signature counts.
	must(t, errors.Join(s.archive.Put(s.objectOf(edited), original), s.disks[0].Remove(store.SegmentName(edited))))
	s.removeObjects(func(name string) bool { return isSignature(name) && strings.HasPrefix(name, s.objectOf(edited)) })
	if got := s.fromVouchedSurvivor(0); strings.Contains(got.Source, "archive") || s.unsigned(got, authority) == nil {
		t.Errorf("from %s, the unsigned segment passes: %q", got.Source, got.Damage)
	}
}

// Their block lists stay, as under a rule that expires large objects. A crash can leave only a few such lists.
func TestRestoreNoticesThatOnlyTheNewestSegmentsThemselvesWereDeleted(t *testing.T) {
	s := newSite(t, disk.NewArchive(1), 40)
	s.die(0, 1, 2, 3, 4)
	end := s.fromArchive().State.Archived
	for count := wire.Segment(1); count <= store.UploadsAhead+2; count++ {
		s.archive.Lose(s.objectOf(end - count))
		if got := s.fromArchive(); (got.Damage != nil) != (count > store.UploadsAhead) {
			t.Errorf("without the last %d segments the damage is %q", count, got.Damage)
		}
	}
}
