package replica_test

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/lockstep"
)

const tinySegment = 4 * wire.BlockBytes

// trio is three replicas, each with its own settings and its own idea of where the archive is.
type trio struct {
	*testing.T
	lockstep.Cluster
	configs  [3]replica.Config
	disks    [3]*disk.Disk
	archives [3]*disk.Archive
	// pagesAreOld makes each replica start without its recent pages of hashes, as if thousands of segments had followed them.
	pagesAreOld bool
}

func newTrio(t *testing.T, archive *disk.Archive) *trio {
	c := &trio{T: t}
	c.Attended = isUnderTheDefault(t)
	for i := range c.configs {
		config := configFor(wire.NodeID(i + 1))
		config.Limits.SegmentBytes, config.Limits.CacheBytes = tinySegment, tinySegment
		config.Timing.ScrubPause = time.Hour // So that it does not happen to find the damage first.
		c.configs[i], c.disks[i], c.archives[i] = config, disk.New(uint64(i)), archive
		check(t, replica.Found(c.disks[i], config.Cluster, config.Node, []wire.Member{{ID: 1}, {ID: 2}, {ID: 3}}))
	}
	return c
}

// restart stops every replica, and starts these.
func (c *trio) restart(which ...int) {
	c.Members = nil
	for _, i := range which {
		devices := store.Devices{Disk: c.disks[i]}
		if c.configs[i].HasArchive = c.archives[i] != nil; c.configs[i].HasArchive {
			devices.Archive = c.archives[i]
		}
		if check(c.T, c.Start(c.configs[i], devices)); c.pagesAreOld {
			c.Members[len(c.Members)-1].ForgetRecentPages()
		}
	}
}

func (c *trio) retain(segments int64, deleteOld bool, which ...int) {
	for _, i := range which {
		c.configs[i].RetainBytes, c.configs[i].DeleteOld = segments*tinySegment, deleteOld
	}
}

// grow appends until the log reaches a segment, and lets the upkeep follow.
func (c *trio) grow(to wire.Segment) {
	for c.Members[0].Status().Commit.Segment() < to {
		_, err := c.Write(lockstep.Append("", 0, "s", nil))
		check(c.T, err)
	}
	check(c.T, c.Wait(15*time.Second))
}

func (c *trio) firstLocal() (firsts []wire.Segment) {
	for _, m := range c.Members {
		firsts = append(firsts, m.Status().FirstLocal)
	}
	return firsts
}

func objectOf(segment wire.Segment) string {
	return fmt.Sprintf("%v/%s", configFor(1).Cluster, store.SegmentName(segment))
}

// expectDroppedAreIn requires that replica 1 has dropped this many segments, and that the archive has all that it dropped.
func (c *trio) expectDroppedAreIn(archive *disk.Archive, least wire.Segment) {
	c.Helper()
	first := c.firstLocal()[0]
	if first < least {
		c.Errorf("only the segments before %d are dropped", first)
	}
	for segment := range first {
		if !slices.Contains(archive.Names(), objectOf(segment)) {
			c.Errorf("segment %d is dropped, and is not in the cluster's archive", segment)
		}
	}
}

func TestAnUnmountedArchiveTakesNoSegments(t *testing.T) {
	t.Parallel()
	for odd := range 3 { // One of them leads.
		shared := disk.NewArchive(1)
		c := newTrio(t, shared)
		c.archives[odd] = disk.NewBareArchive(2)
		c.retain(2, false, 0, 1, 2)
		c.restart((odd+1)%3, (odd+2)%3, odd)
		c.grow(12)
		c.expectDroppedAreIn(shared, 10)
		if stray := c.archives[odd].Names(); len(stray) > 0 || c.firstLocal()[2] != 0 {
			t.Errorf("replica %d dropped the segments before %d, and has %q beneath its mount point", odd+1, c.firstLocal()[2], stray)
		}
	}
}

func TestNothingIsArchivedWhileNoMajoritySharesAnArchive(t *testing.T) {
	t.Parallel()
	c := newTrio(t, nil)
	c.archives = [3]*disk.Archive{disk.NewArchive(1), disk.NewArchive(2), disk.NewArchive(3)}
	c.retain(2, false, 0, 1, 2)
	c.restart(0, 1, 2)
	c.grow(8)
	if archived := c.Members[0].Status().Archived; archived != 0 {
		t.Fatalf("%d segments count as archived", archived)
	}
	c.archives[1], c.archives[2] = c.archives[0], c.archives[0]
	c.restart(0, 1, 2)
	c.grow(9)
	c.expectDroppedAreIn(c.archives[0], 7)
}

// A copy has the marker too, so uploads to it are recorded. The others must notice before they drop those segments.
func TestUploadsToACopyOfTheArchiveAreMadeAgain(t *testing.T) {
	t.Parallel()
	shared := disk.NewArchive(1)
	c := newTrio(t, shared)
	c.retain(2, false, 0, 1, 2)
	c.restart(0, 1, 2)
	c.grow(4)
	for _, odd := range []int{1, 2} { // At least one of them does not lead, and so gets orders.
		c.archives[odd] = disk.NewBareArchive(2)
		for _, name := range shared.Names() {
			check(t, c.archives[odd].Put(name, shared.Stored(name, 0, math.MaxInt)))
		}
	}
	c.restart(0, 1, 2)
	c.grow(16)
	c.expectDroppedAreIn(shared, 14)
}

// The error says to make an empty object of the marker's name.
func TestAnArchiveThatLostItsMarkerIsUsedOnceThatIsMadeAgain(t *testing.T) {
	t.Parallel()
	shared := disk.NewArchive(1)
	c := newTrio(t, shared)
	c.retain(2, false, 0, 1, 2)
	c.restart(0, 1, 2)
	c.grow(4)
	markers, err := shared.List(store.MarkerFolder)
	check(t, err)
	before := c.firstLocal()
	shared.Lose(markers[0])
	c.grow(8)
	if !slices.Equal(c.firstLocal(), before) {
		t.Errorf("without the marker, the replicas went from keeping %v to %v", before, c.firstLocal())
	}
	check(t, shared.Put(markers[0]))
	c.grow(9)
	c.expectDroppedAreIn(shared, 7)
}

func TestDamageInTheArchiveIsMendedBeforeTheReplicasDropTheirCopies(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(*disk.Archive, string){
		"a bad sector":  func(a *disk.Archive, object string) { a.Spoil(object, 2*wire.BlockBytes) },
		"a flipped bit": func(a *disk.Archive, object string) { a.FlipBit(object, 2*wire.BlockBytes+50, 0) },
		"a lost object": (*disk.Archive).Lose,
	} {
		t.Run(name, func(t *testing.T) {
			shared := disk.NewArchive(1)
			c := newTrio(t, shared)
			c.retain(8, false, 0, 1, 2)
			c.restart(0, 1, 2)
			c.grow(7)
			var good [][]byte
			for segment := range wire.Segment(6) {
				good = append(good, bytes.Clone(shared.Stored(objectOf(segment), 0, math.MaxInt)))
				harm(shared, objectOf(segment))
			}
			c.grow(15)
			c.expectDroppedAreIn(shared, 6)
			for segment := range wire.Segment(6) {
				if got, err := shared.Get(objectOf(segment), 0, math.MaxInt); err != nil || !bytes.Equal(got, good[segment]) {
					t.Errorf("segment %d is dropped, and is damaged in the archive: %v", segment, err)
				}
			}
		})
	}
}

func TestDeletionNeedsTheSettingsOfEveryVoter(t *testing.T) {
	t.Parallel()
	for odd := range 3 { // One of them leads.
		c := newTrio(t, nil)
		expect := func(when string, want wire.Segment) {
			t.Helper()
			if got := c.firstLocal(); slices.Min(got) != want || slices.Max(got) != want {
				t.Errorf("with replica %d as the odd one, %s, the replicas keep from %v and not %d", odd+1, when, got, want)
			}
		}
		others := []int{(odd + 1) % 3, (odd + 2) % 3}
		c.retain(2, true, others...)
		c.restart(0, 1, 2)
		c.grow(10)
		expect("while it keeps everything", 0)

		c.retain(6, true, odd)
		c.restart(0, 1, 2)
		c.grow(12)
		expect("while it keeps more", 6)

		c.restart(others...)
		c.grow(16)
		expect("while it is down", 10)

		c.retain(0, false, odd)
		c.restart(0, 1, 2)
		c.grow(16)
		c.restart(others...)
		c.grow(20)
		expect("after it has withdrawn", 10)
	}
}

// A disk that is sized for the retention has no room for the old log beside as much again of the new.
func TestDeletionKeepsPaceAfterAnUpgrade(t *testing.T) {
	t.Parallel()
	c := newTrio(t, nil)
	const larger, kept = 4, 6
	resize := func(bytes int) {
		for i := range c.configs {
			c.configs[i].Limits.SegmentBytes = bytes
		}
	}
	resize(larger * tinySegment)
	c.retain(kept*larger, true, 0, 1, 2)
	c.restart(0, 1, 2)
	c.grow(10)
	check(t, c.Wait(time.Minute)) // For checkpoints.
	resize(tinySegment)           // An old segment is sure to hold no more than this.
	c.restart(0, 1, 2)
	c.grow(10)
	for _, m := range c.Members {
		m.ForgetSizes()
	}
	for more := range wire.Segment(4) {
		c.grow(10 + more*larger)
		check(t, c.Wait(time.Minute))
		if got, want := c.firstLocal(), 10-kept+more; slices.Min(got) != want || slices.Max(got) != want {
			t.Errorf("after %d new segments the replicas keep from %v, and not %d", more*larger, got, want)
		}
	}
}

// A copied directory lists all of its log as missing until it is verified. It may still have the only good copy.
func TestCopiedDirectoriesDropNothingThatTheArchiveLacks(t *testing.T) {
	t.Parallel()
	shared := disk.NewArchive(1)
	c := newTrio(t, shared)
	c.restart(0, 1, 2)
	c.grow(8)
	check(t, c.Wait(time.Minute)) // For checkpoints.
	shared.Lose(objectOf(2))
	for _, d := range c.disks {
		d.CopyFrom(d.Image())
	}
	c.retain(2, false, 0, 1, 2)
	c.restart(0, 1, 2)
	check(t, c.Wait(time.Minute))
	c.expectDroppedAreIn(shared, 5)
}

// An old segment that is damaged on every disk may count for less than it holds, but never for more.
func TestDamageInAnOldSegmentNeitherHastensNorStopsDeletion(t *testing.T) {
	t.Parallel()
	t.Run("unnoticed", func(t *testing.T) { deleteBeyondDamage(t, time.Hour) })
	t.Run("found by the scrub", func(t *testing.T) { deleteBeyondDamage(t, 10*time.Millisecond) })
}

func deleteBeyondDamage(t *testing.T, scrubPause time.Duration) {
	c := newTrio(t, nil)
	const larger, kept = 4, 6
	for i := range c.configs {
		c.configs[i].Limits.SegmentBytes = larger * tinySegment
	}
	c.retain(kept*larger, true, 0, 1, 2)
	c.restart(0, 1, 2)
	c.grow(10)
	check(t, c.Wait(time.Minute)) // For checkpoints.
	for i, directory := range c.disks {
		c.configs[i].Limits.SegmentBytes, c.configs[i].Timing.ScrubPause = tinySegment, scrubPause
		directory.FlipBit(store.SegmentName(8), 2*tinySegment+50, 0)
	}
	c.restart(0, 1, 2)
	c.grow(10)
	for _, m := range c.Members {
		m.ForgetSizes()
	}
	for more := range wire.Segment(4) {
		c.grow(10 + more*larger)
		if got, most := c.firstLocal(), 10-kept+more; slices.Max(got) > most || slices.Min(got) < most-1 {
			t.Errorf("after %d new segments the replicas keep from %v, and not %d or the one before", more*larger, got, most)
		}
	}
}

// The leader measures an old segment as far as its damage, and must read on once that is repaired.
func TestARepairedOldSegmentCountsInFull(t *testing.T) {
	t.Parallel()
	if sound := keptAfterARepair(t, false); sound != 7 {
		t.Fatalf("with no damage the replicas keep from segment %d, and not 7", sound)
	}
	if first := keptAfterARepair(t, true); first != 7 {
		t.Errorf("the replicas keep from segment %d, and not 7", first)
	}
}

// keptAfterARepair gives the first segment that is left once the log has grown by three old segments' worth since an upgrade.
func keptAfterARepair(t *testing.T, damaged bool) wire.Segment {
	c := newTrio(t, nil)
	const larger, kept = 4, 6
	for i := range c.configs {
		c.configs[i].Limits.SegmentBytes = larger * tinySegment
	}
	c.retain(kept*larger, true, 0, 1, 2)
	c.restart(0, 1, 2)
	c.grow(10)
	check(t, c.Wait(time.Minute)) // For checkpoints.
	for i := range c.configs {
		c.configs[i].Limits.SegmentBytes = tinySegment
	}
	c.restart(0, 1, 2)
	c.grow(10)
	flip := func() {
		for _, directory := range c.disks {
			if damaged {
				directory.FlipBit(store.SegmentName(8), 2*tinySegment+50, 0)
			}
		}
	}
	flip()
	for _, m := range c.Members {
		m.ForgetSizes()
	}
	c.grow(10)
	flip() // Back again, so every copy is sound from here on.
	c.grow(10 + 3*larger)
	check(t, c.Wait(time.Minute))
	return slices.Min(c.firstLocal())
}
