package rescue

import (
	"errors"
	"slices"
	"testing"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
)

// purgedByASuccessor is a dead cluster whose disks still have the first two segments, and its history.
func purgedByASuccessor(t *testing.T, isRecorded bool) (*site, wire.History) {
	s := newSite(t, disk.NewArchive(1), 2*entriesPerSegment)
	s.die()
	log := s.fromSurvivor(0).State
	if isRecorded {
		s.restoredAs(77)
	}
	history := append(slices.Clone(log.History), wire.TermStart{Cluster: 77, Term: log.LogID.Term + 1, Start: log.LogID.End})
	_, err := store.Purge{History: history, ID: log.ArchiveID, Before: 2}.Run(s.devices(0))
	must(t, err)
	return s, log.History
}

func TestASuccessorsFenceFallsWithItsRecord(t *testing.T) {
	for _, isRecorded := range []bool{true, false} {
		s, history := purgedByASuccessor(t, isRecorded)
		if err := store.CheckNotPurged(s.archive, history, 1); !errors.Is(err, store.ErrPurged) {
			t.Errorf("behind the fence of a successor (with a record: %t) an upload gives %v", isRecorded, err)
		}
		if isRecorded {
			s.archive.Lose(store.SuccessionName(1))
			must(t, store.CheckNotPurged(s.archive, history, 1))
		}
	}
}

func TestAForcedRestartPutsBackNoPurgedSegment(t *testing.T) {
	s, _ := purgedByASuccessor(t, true)
	putBack := func() int {
		salvage, err := FromSurvivors(Wreck{Cluster: s.id, Disks: []store.Disk{s.disks[0]}, Archive: s.archive, RefillArchive: true})
		must(t, err)
		return salvage.PutBack
	}
	if count := putBack(); count > 0 {
		t.Fatalf("%d purged segments were put back", count)
	}
	if s.archive.Lose(store.SuccessionName(1)); putBack() != 2 {
		t.Error("the successor is given up, and the segments were not put back")
	}
}

func TestASuccessorsRetentionSparesItsForebearsLogForATime(t *testing.T) {
	t.Parallel()
	s := newSite(t, disk.NewArchive(1), 5*entriesPerSegment)
	forebear := s.id
	s.adjust = func(config *replica.Config) {
		config.ArchiveBytes = 4 * int64(config.Limits.SegmentBytes)
		config.Timing.PurgeWait, config.Timing.ForebearWait = time.Second, 2*time.Minute
	}
	s.restore()
	s.append(40 * entriesPerSegment)
	must(t, s.Wait(30*time.Second))
	has := func(cluster wire.ClusterID, segment wire.Segment) bool {
		return slices.Contains(s.archive.Names(), cluster.String()+"/"+store.SegmentName(segment))
	}
	if deleted := s.Members[0].Status().Archive.Deleted; deleted < 20 || has(s.id, 15) {
		t.Fatalf("the segments before %d are deleted, and the successor must have purged its own", deleted)
	}
	if !has(forebear, 0) {
		t.Fatal("the forebear's log was purged at once")
	}
	if must(t, s.Wait(3*time.Minute)); has(forebear, 0) {
		t.Error("the forebear's log outlasted the wait")
	}
}
