package rescue

import (
	"slices"
	"testing"

	"tideline/internal/core/storage/hashtree"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
)

// newSiteWithOneUploadStuck has many segments in the archive beyond one that never arrives.
func newSiteWithOneUploadStuck(t *testing.T) (s *site, stuck wire.Segment) {
	s = newSite(t, disk.NewArchive(1), 40)
	stuck = s.Members[0].Status().Commit.Segment() + 1
	history := wire.History{{Cluster: s.id}}
	s.archive.Before = func(operation disk.Operation) error {
		if operation.Name == store.HashesName(history, hashtree.Above(stuck, 0)) {
			return disk.ErrDevice
		}
		return nil
	}
	s.append(entriesPerSegment * (store.MostUploadsAhead + 20))
	s.die(0, 1, 2, 3, 4)
	return s, stuck
}

func TestUploadsThatOvertookAnotherAreNoDamage(t *testing.T) {
	s, stuck := newSiteWithOneUploadStuck(t)
	got := s.fromArchive()
	if got.Damage != nil || got.State.Archived != stuck || len(got.OutOfReach) < store.MostUploadsAhead/2 {
		t.Errorf("%d segments are kept, %v are out of reach, and the damage is %q", got.State.Archived, got.OutOfReach, got.Damage)
	}
	if slices.Contains(s.archive.Names(), s.objectOf(stuck+store.MostUploadsAhead)) {
		t.Error("an upload was further ahead than any may be")
	}
}

func TestUploadsThatOvertookAnotherStillProveALossBeforeIt(t *testing.T) {
	s, stuck := newSiteWithOneUploadStuck(t)
	s.archive.Lose(s.objectOf(stuck - 1))
	if got := s.fromArchive(); got.Damage == nil {
		t.Errorf("%d segments are kept of %d, with no damage", got.State.Archived, stuck)
	}
}
