package replica_test

import (
	"slices"
	"testing"
	"time"

	"tideline/internal/core/storage/hashtree"
	"tideline/internal/core/storage/rescue"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
)

func newExpiringTrio(t *testing.T, segments int64, age time.Duration, which ...int) (*trio, *disk.Archive) {
	archive := disk.NewArchive(1)
	c := newTrio(t, archive)
	c.retain(2, false, 0, 1, 2)
	for _, i := range which {
		c.configs[i].ArchiveBytes, c.configs[i].ArchiveAge = segments*tinySegment, age
		c.configs[i].Timing.PurgeWait = time.Second
	}
	c.restart(0, 1, 2)
	return c, archive
}

func oldestIn(archive *disk.Archive) wire.Segment {
	for segment := wire.Segment(0); ; segment++ {
		if slices.Contains(archive.Names(), objectOf(segment)) {
			return segment
		}
	}
}

func (c *trio) deleted() wire.Segment { return c.Members[0].Status().Archive.Deleted }

func TestTheArchiveKeepsWhatItWasAskedToAndCanBeRestored(t *testing.T) {
	t.Parallel()
	c, archive := newExpiringTrio(t, 70, 0, 0, 1, 2)
	c.grow(150)
	oldest, end := oldestIn(archive), c.Members[0].Status().Commit.Segment()
	if oldest < 75 || end-c.deleted() < 70 || oldest > c.deleted() {
		t.Fatalf("the archive starts at segment %d, and the log has those from %d to %d", oldest, c.deleted(), end)
	}
	history := wire.History{{Cluster: configFor(1).Cluster}}
	if slices.Contains(archive.Names(), store.HashesName(history, hashtree.Above(63, 0))) {
		t.Error("a block list is kept that no page needs")
	}

	// The page over the oldest segments is computed again, from lists whose segments are gone.
	archive.Lose(store.HashesName(history, hashtree.Above(oldest, 1)))
	salvage, err := rescue.FromArchive(archive, configFor(1).Cluster)
	check(t, err)
	check(t, salvage.ReadArchive(archive, rescue.Reading{}))
	if salvage.Damage != nil || salvage.State.Deleted < oldest || salvage.State.Archived < 149 {
		t.Errorf("a restore has the segments from %d to %d: %q", salvage.State.Deleted, salvage.State.Archived, salvage.Damage)
	}

	check(t, archive.Put(objectOf(3), []byte("a late upload")))
	c.grow(160)
	if oldest := oldestIn(archive); oldest < 85 {
		t.Errorf("segment %d is in the archive", oldest)
	}
}

func TestOneVoterThatKeepsTheArchiveKeepsItForAll(t *testing.T) {
	t.Parallel()
	for keeper := range 3 {
		c, archive := newExpiringTrio(t, 4, 0, (keeper+1)%3, (keeper+2)%3)
		if c.grow(20); oldestIn(archive) != 0 || c.deleted() != 0 {
			t.Errorf("replica %d keeps everything, and the log is deleted before segment %d", keeper+1, c.deleted())
		}
	}
}

func TestNothingLeavesTheArchiveBeforeItsAge(t *testing.T) {
	t.Parallel()
	c, archive := newExpiringTrio(t, 4, 40*time.Second, 0, 1, 2)
	if c.grow(20); c.deleted() != 0 {
		t.Fatalf("after %v the log is deleted before segment %d", c.Now(), c.deleted())
	}
	check(t, c.Wait(45*time.Second))
	if oldest := oldestIn(archive); oldest < 15 {
		t.Errorf("after %v the archive starts at segment %d", c.Now(), oldest)
	}
}
