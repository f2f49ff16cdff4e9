package replica_test

import (
	"bytes"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline/internal/check/knownbug"
	"tideline/internal/core/base/notice"
	"tideline/internal/core/storage/hashtree"
	"tideline/internal/core/storage/rescue"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/lockstep"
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

// Nobody checks or mends a deleted segment, so it may be rotten from the moment of its deletion.
func TestARestoreNeverNeedsADeletedSegment(t *testing.T) {
	t.Parallel()
	t.Run("retention", func(t *testing.T) {
		c, archive := newExpiringTrio(t, 5, 0, 0, 1, 2)
		c.restoreAtEachDeletion(archive, 30, func() { c.Members[0].Submit(lockstep.Append("", 0, "s", nil)) })
	})
	t.Run("collection", func(t *testing.T) {
		c, archive := newExpiringTrio(t, 0, 0)
		c.grow(2)
		c.eraseFirstEntry()
		c.restoreAtEachDeletion(archive, 1, func() {})
	})
}

func (c *trio) eraseFirstEntry() {
	c.mustWrite(func() wire.Write {
		return &wire.TopicRequest{Action: wire.EraseStream, Name: "s", Ranges: wire.OffsetRanges{{Until: 1}}}
	})
}

func (c *trio) restoreAtEachDeletion(archive *disk.Archive, until wire.Segment, meanwhile func()) {
	for tried := wire.Segment(0); tried < until; {
		meanwhile()
		next := c.Now() + 50*time.Millisecond
		check(c.T, c.Until(func() bool { return c.Now() >= next || c.deleted() > tried }))
		if c.Now() > 3*time.Minute {
			c.Fatal("the log is deleted only before segment", tried)
		}
		if c.deleted() == tried {
			continue
		}
		tried = c.deleted()
		rotten, end := disk.NewBareArchive(1), tried
		for _, name := range archive.Names() {
			check(c.T, rotten.Put(name, archive.Stored(name, 0, math.MaxInt)))
		}
		for segment := oldestIn(archive); segment < tried; segment++ {
			rotten.FlipBit(objectOf(segment), wire.StampBytes+40, 0)
		}
		for slices.Contains(archive.Names(), objectOf(end)) {
			end++
		}
		salvage, err := rescue.FromArchive(rotten, configFor(1).Cluster)
		check(c.T, err)
		if salvage.State.LogID.End != end.Start() {
			c.Fatalf("the archive has the live segments %d to %d, and a restore ends at %v: %q", tried, end-1, salvage.State.LogID.End, salvage.Damage)
		}
	}
}

// Such a replica looks in the archive for segments that it does not yet know to be deleted.
func TestAReplicaThatMissedAPurgeReportsNoDamage(t *testing.T) {
	t.Parallel()
	c, archive := newExpiringTrio(t, 4, 0, 0, 1, 2)
	c.retain(1000, false, 2)
	c.restart(0, 1, 2)
	c.grow(4)
	c.restart(0, 1)
	if c.grow(30); oldestIn(archive) < 10 {
		t.Fatal("the archive starts at segment", oldestIn(archive))
	}
	c.retain(1, false, 2)
	c.restart(2)
	check(t, c.Wait(10*time.Second))
	stale := c.Members[0]
	c.restart(0, 1)
	c.Members = append(c.Members, stale)
	if c.grow(32); stale.Posted[notice.ArchiveDamaged] {
		t.Error("it warned of damage")
	}
}

func bytesIn(archive *disk.Archive) (bytes int) {
	for _, name := range archive.Names() {
		bytes += len(archive.Stored(name, 0, math.MaxInt))
	}
	return bytes
}

// trimFullArchive has the operator give it a retention only when it is full, so the leader is new, and there may be no room even for a note.
func trimFullArchive(t *testing.T, sealed wire.Segment) (oldest, archived wire.Segment) {
	t.Parallel()
	c, archive := newExpiringTrio(t, 0, 0)
	c.grow(40)
	capacity := bytesIn(archive)
	archive.HasRoom = func(bytes int) bool { return bytesIn(archive)+bytes <= capacity }
	c.grow(sealed)
	for i := range c.configs {
		c.configs[i].ArchiveBytes = 10 * tinySegment
	}
	c.restart(0, 1, 2)
	check(t, c.Wait(20*time.Second))
	return oldestIn(archive), c.Members[0].Status().Archived
}

func TestAFullArchiveTrimsItself(t *testing.T) {
	if oldest, archived := trimFullArchive(t, 44); archived < 44 || oldest < 16 {
		t.Errorf("the archive has the segments from %d to %d", oldest, archived)
	}
}

func TestAFullArchiveCatchesUpWithABacklogThatIsLargerThanItself(t *testing.T) {
	bug := knownbug.Expect(t, "H90")
	if _, archived := trimFullArchive(t, 100); archived < 100 {
		bug.Errorf("it is full again at segment %d of 100", archived)
	}
}

func TestAnArchiveThatIsTrimmedAndStillFullCanBeRestored(t *testing.T) {
	t.Parallel()
	c, archive := newExpiringTrio(t, 42, 0, 0, 1, 2)
	c.grow(40)
	archive.HasRoom = func(bytes int) bool { return bytes <= len(store.DeletionText) }
	c.grow(90)
	check(t, c.Wait(20*time.Second))
	oldest, archived := oldestIn(archive), c.Members[0].Status().Archived
	salvage, err := rescue.FromArchive(archive, configFor(1).Cluster)
	check(t, err)
	check(t, salvage.ReadArchive(archive, rescue.Reading{}))
	if oldest < 16 || salvage.Damage != nil || salvage.State.Deleted != oldest || salvage.State.Archived != archived {
		t.Fatalf("of the segments from %d to %d, a restore has %d to %d: %q", oldest, archived, salvage.State.Deleted, salvage.State.Archived, salvage.Damage)
	}

	note := store.DeletionName(salvage.State.History, oldest)
	check(t, salvage.CheckSignatures(func(_, _ []byte, _ []wire.ClusterID) error { return nil }))
	if !slices.ContainsFunc(salvage.Unsigned, func(line string) bool { return strings.HasPrefix(line, note) }) {
		t.Errorf("the note needs no signature: %q", salvage.Unsigned)
	}
	archive.Lose(objectOf(oldest))
	if salvage, err := rescue.FromArchive(archive, configFor(1).Cluster); err == nil && salvage.Damage == nil {
		t.Error("the note excuses the loss of a later segment")
	}
}

func TestANoteOfADeletionDeletesNothingByItself(t *testing.T) {
	t.Parallel()
	c, archive := newExpiringTrio(t, 0, 0)
	c.grow(6)
	check(t, archive.Put(store.DeletionName(wire.History{{Cluster: configFor(1).Cluster}}, 3), []byte(store.DeletionText)))
	salvage, err := rescue.FromArchive(archive, configFor(1).Cluster)
	if check(t, err); salvage.State.Deleted != 0 {
		t.Errorf("a restore leaves out the segments before %d", salvage.State.Deleted)
	}
}

func TestAnErasureWritesAboutAsMuchAsItErases(t *testing.T) {
	t.Parallel()
	const entries = 40
	value := []byte("a value that is kept")
	c, archive := newExpiringTrio(t, 0, 0)
	c.restartWithBlanking()
	for range entries {
		c.mustWrite(func() wire.Write { return lockstep.Append("", 0, "s", value) })
	}
	end, copies := c.Members[0].Status().Commit.Segment(), 0
	for c.eraseFirstEntry(); c.Members[0].Status().Erasures.Erased == 0 && c.Now() < 5*time.Minute; {
		check(t, c.Wait(time.Second))
	}
	for _, name := range archive.Names() {
		if segment, _ := store.NumberOf(name); segment > end {
			copies += bytes.Count(archive.Stored(name, 0, math.MaxInt), value)
		}
	}
	if copies > entries/2 {
		t.Errorf("to erase one entry, it wrote %d again", copies)
	}
}

func TestAFullArchiveThatIsTrimmedOutlastsOneBadState(t *testing.T) {
	t.Parallel()
	c, archive := newExpiringTrio(t, 42, 0, 0, 1, 2)
	c.grow(40)
	archive.HasRoom = func(bytes int) bool { return bytes <= len(store.DeletionText) }
	c.grow(90)
	check(t, c.Wait(20*time.Second))
	if oldestIn(archive) == 0 {
		t.Fatal("the archive was not trimmed")
	}
	whole, err := rescue.FromArchive(archive, configFor(1).Cluster)
	check(t, err)
	for _, name := range archive.Names() {
		if !strings.HasSuffix(name, store.StateSuffix) {
			continue
		}
		archive.FlipBit(name, 20, 0)
		if salvage, err := rescue.FromArchive(archive, configFor(1).Cluster); err != nil || salvage.State.Entries() < whole.State.Entries() {
			t.Errorf("one bad bit in %s spoils the restore: %.60v", name, err)
		}
		archive.FlipBit(name, 20, 0)
	}
}
