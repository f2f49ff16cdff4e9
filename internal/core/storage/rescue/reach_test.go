package rescue

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/state"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
)

// lostAfterTheLatestState is a site whose archive has lost a segment that a restore would replay, and that no replica has.
func lostAfterTheLatestState(t *testing.T) *site {
	s := newSite(t, disk.NewArchive(1), 1)
	s.die()
	s.adjust = func(config *replica.Config) {
		config.RetainBytes, config.Timing.ScrubPause, config.SealAfter = 1, 10*time.Millisecond, time.Second
	}
	s.start(0, 1, 2, 3, 4)
	for s.Members[0].Status().Archived < 28 {
		s.append(1)
	}
	const lost = 21
	names, err := s.archive.List("")
	must(t, err)
	for _, name := range names {
		if saved, err := state.Decode(s.archive.Stored(name, 0, math.MaxInt)); err == nil && saved.Archived > lost {
			t.Fatalf("%s is clear of the segment that is to be lost", name)
		}
	}
	for _, m := range s.Members {
		must(t, s.Until(func() bool { return m.Status().FirstLocal > lost }))
	}
	s.archive.Lose(s.objectOf(lost))
	return s
}

func (s *site) leadersArchive() wire.ArchiveStatus {
	for _, m := range s.Members {
		if status := m.Status(); status.Role == wire.Leader {
			return status.Archive
		}
	}
	s.Fatal("there is no leader")
	return wire.ArchiveStatus{}
}

func TestARestoreGetsPastALostSegmentAndTheLagShowsUntilItDoes(t *testing.T) {
	s := lostAfterTheLatestState(t)
	earlier, err := s.archive.List("")
	must(t, err)
	s.archive.Before = func(operation disk.Operation) error {
		if strings.Contains(operation.Name, store.StateSuffix) && !slices.ContainsFunc(earlier, func(name string) bool {
			return strings.HasPrefix(operation.Name, name)
		}) {
			return disk.ErrDevice
		}
		return nil
	}
	must(t, s.Wait(30*time.Second))
	if got := s.leadersArchive(); len(got.Scrub.Damaged) != 1 || got.LagSeconds < 30 {
		t.Errorf("a restore ends at a loss, and the leader says %+v", got)
	}
	s.archive.Before = nil
	must(t, s.Wait(30*time.Second))
	if kept, got := countOf(s.fromArchive()), s.leadersArchive(); kept != len(s.values) || got.LagSeconds != 0 {
		t.Errorf("a restore keeps %d entries of %d, and the lag is %d s", kept, len(s.values), got.LagSeconds)
	}
	end := s.Members[0].Status().Commit
	if must(t, s.Wait(time.Minute)); s.Members[0].Status().Commit.Segment() != end.Segment() {
		t.Errorf("the idle log grew from %v to %v", end, s.Members[0].Status().Commit)
	}
}
