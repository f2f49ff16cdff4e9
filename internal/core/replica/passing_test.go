package replica_test

import (
	"bytes"
	"errors"
	"math"
	"strings"
	"testing"
	"time"

	"tideline/internal/check/knownbug"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
)

// rebuild empties a replica, lets it keep only this many segments, and requires that it becomes whole.
func (c *trio) rebuild(which int, segments int64) {
	c.Helper()
	c.disks[which] = disk.New(uint64(10 + which))
	c.retain(segments, false, which)
	c.restart(0, 1, 2)
	check(c.T, c.Wait(30*time.Second))
	if status := c.Members[which].Status(); status.MissingBytes > 0 || status.Commit != c.Members[(which+1)%3].Status().Commit {
		c.Fatalf("replica %d is not whole: %+v", which+1, status)
	}
}

// keepingFrom is a trio whose log has 40 segments, of which all keep about so many.
func keepingFrom(t *testing.T, shared *disk.Archive, kept int64) *trio {
	c := newTrio(t, shared)
	c.retain(kept, false, 0, 1, 2)
	c.restart(0, 1, 2)
	c.grow(40)
	check(t, c.Wait(time.Minute)) // For checkpoints.
	return c
}

func TestNewReplicasThatKeepLessHaveTheArchiveMendedBeforeTheyAreWhole(t *testing.T) {
	t.Parallel()
	for _, kept := range []int64{0, 25} {
		shared := disk.NewArchive(1)
		c := keepingFrom(t, shared, kept)
		good := map[wire.Segment][]byte{}
		for _, segment := range []wire.Segment{c.firstLocal()[0], 20, 33} {
			good[segment] = bytes.Clone(shared.Stored(objectOf(segment), 0, math.MaxInt))
			shared.FlipBit(objectOf(segment), 2*wire.BlockBytes+50, 0)
		}
		for which := range 3 {
			c.rebuild(which, 2)
		}
		c.expectDroppedAreIn(shared, 35)
		for segment, object := range good {
			if !bytes.Equal(shared.Stored(objectOf(segment), 0, math.MaxInt), object) {
				t.Errorf("no replica has segment %d any more, and it is damaged in the archive", segment)
			}
		}
	}
}

// Else every rebuild would read the whole archive, and damage that nobody can mend would keep it from ending.
func TestANewReplicaReadsBackNothingThatItsPeersHaveDropped(t *testing.T) {
	t.Parallel()
	shared := disk.NewArchive(1)
	c := keepingFrom(t, shared, 10)
	dropped, read := c.firstLocal()[0], map[wire.Segment]bool{}
	shared.Remove(objectOf(3))
	shared.Before = func(operation disk.Operation) error {
		for segment := range dropped {
			if strings.HasPrefix(operation.Name, objectOf(segment)) {
				read[segment] = true
			}
		}
		return nil
	}
	c.rebuild(2, 2)
	if len(read) > len(c.Members) { // Each replica's scrub reads one as it starts.
		t.Errorf("%d of the %d dropped segments were read", len(read), dropped)
	}
}

func TestANewReplicaThatKeepsLessBecomesWholeWhileTheArchiveIsDown(t *testing.T) {
	t.Parallel()
	shared := disk.NewArchive(1)
	c := keepingFrom(t, shared, 10)
	shared.Before = func(disk.Operation) error { return errors.New("unreachable") }
	c.rebuild(2, 2)
	if firsts := c.firstLocal(); firsts[2] != firsts[0] {
		t.Errorf("the replicas keep from %v, though nothing could be read back", firsts)
	}
	shared.Before = nil
	check(t, c.Wait(15*time.Second))
	if first := c.firstLocal()[2]; first < 35 {
		t.Errorf("the archive is back, and the new replica still keeps from %d", first)
	}
}

func TestARebuildThatIsInterruptedEndsWhileTheArchiveIsDown(t *testing.T) {
	t.Parallel()
	shared := disk.NewArchive(1)
	c := keepingFrom(t, shared, 0)
	shared.Before = func(disk.Operation) error { return errors.New("unreachable") }
	c.disks[2], c.Transit = disk.New(12), 50*time.Millisecond
	c.retain(2, false, 2)
	c.restart(0, 1, 2)
	check(t, c.Until(func() bool {
		missing := c.Members[2].Status().MissingBytes
		return missing > 0 && missing < 30*tinySegment
	}))
	c.restart(0, 1, 2)
	check(t, c.Wait(time.Minute))
	if missing := c.Members[2].Status().MissingBytes; missing > 0 {
		t.Errorf("%d bytes are still missing", missing)
	}
}

func TestANewReplicaPassesOverDamageThatNoPeerCanMend(t *testing.T) {
	t.Parallel()
	bug := knownbug.Expect(t, "H67")
	shared := disk.NewArchive(1)
	c := keepingFrom(t, shared, 2)
	shared.FlipBit(objectOf(20), 2*wire.BlockBytes+50, 0)
	c.disks[1] = disk.New(11)
	c.retain(0, false, 1)
	c.restart(0, 1, 2)
	check(t, c.Wait(30*time.Second))
	if c.Members[1].Status().MissingBytes == 0 {
		t.Fatal("the replica that keeps everything has found the damaged part")
	}
	c.disks[2] = disk.New(12)
	c.restart(0, 1, 2)
	check(t, c.Wait(time.Minute))
	if status := c.Members[2].Status(); status.MissingBytes > 0 || status.FirstLocal < 35 {
		bug.Errorf("the new replica keeps from %d, and misses %d bytes", status.FirstLocal, status.MissingBytes)
	}
}

func TestANewReplicaPassesOverNoDamageWhileItsPeersAreSilent(t *testing.T) {
	t.Parallel()
	shared := disk.NewArchive(1)
	c := keepingFrom(t, shared, 0)
	good, isRead := bytes.Clone(shared.Stored(objectOf(20), 0, math.MaxInt)), false
	shared.FlipBit(objectOf(20), 2*wire.BlockBytes+50, 0)
	shared.After = func(operation disk.Operation) { isRead = isRead || operation.Name == objectOf(20) }
	c.disks[2] = disk.New(12)
	c.retain(2, false, 2)
	c.restart(0, 1, 2)
	check(t, c.Until(func() bool { return isRead }))
	all := c.Members
	c.Members = all[2:]
	check(t, c.Wait(time.Minute))
	if first := c.firstLocal()[0]; first > 20 {
		t.Errorf("the new replica keeps from %d, though segment 20 is damaged in the archive and its peers have it", first)
	}
	c.Members = all
	check(t, c.Wait(time.Minute))
	if c.firstLocal()[2] < 35 || !bytes.Equal(shared.Stored(objectOf(20), 0, math.MaxInt), good) {
		t.Errorf("the peers are back, and the replicas keep from %v, or the object is still damaged", c.firstLocal())
	}
}

// harmedTwice is a trio whose archive has lost a segment, and whose disks have each lost its first frame. The third is then
// emptied, and keeps little. It reports whether that one has called itself whole, so that the others could be retired.
func harmedTwice(t *testing.T, segment wire.Segment, transit time.Duration) (isWhole bool) {
	shared := disk.NewArchive(1)
	c := keepingFrom(t, shared, 0)
	shared.Remove(objectOf(segment))
	for _, directory := range c.disks {
		directory.FlipBit(store.SegmentName(segment), 50, 0)
	}
	c.disks[2] = disk.New(12)
	c.retain(2, false, 2)
	c.Transit = transit
	c.restart(0, 1, 2)
	check(t, c.Wait(time.Minute))
	return c.Members[2].Status().MissingBytes == 0
}

func TestANewReplicaPassesOverNoSegmentForOneFrameThatNobodyHas(t *testing.T) {
	t.Parallel()
	if harmedTwice(t, 20, 0) {
		t.Error("the new replica is whole, though only its peers have the later frames of segment 20")
	}
}

// The search asks for the oldest segment first, and only for its first frame.
func TestASearchOfPeersIsNotMisledByADamagedFirstFrame(t *testing.T) {
	t.Parallel()
	if harmedTwice(t, 0, 0) {
		t.Error("the new replica is whole, though only its peers have the later frames of segment 0")
	}
}

func TestANewReplicaReadsBackWhatOnlyASilentMemberHas(t *testing.T) {
	t.Parallel()
	bug, shared := knownbug.Expect(t, "L62"), disk.NewArchive(1)
	c := newTrio(t, shared)
	c.retain(2, false, 1, 2)
	c.restart(0, 1, 2)
	c.grow(40)
	check(t, c.Wait(time.Minute)) // For checkpoints.
	good := bytes.Clone(shared.Stored(objectOf(20), 0, math.MaxInt))
	shared.FlipBit(objectOf(20), 2*wire.BlockBytes+50, 0)
	c.disks[2] = disk.New(12)
	c.restart(0, 1, 2)
	check(t, c.Until(func() bool { return c.Members[2].Status().MissingBytes > 0 }))
	c.Members = c.Members[1:]
	check(t, c.Wait(time.Minute))
	if c.Members[1].Status().MissingBytes == 0 && !bytes.Equal(shared.Stored(objectOf(20), 0, math.MaxInt), good) {
		bug.Errorf("the new replica is whole, though the only sound copy of segment 20 is on a member that is down")
	}
}

// The stuck filler and each search ask for the same frame, and over a slow link their questions overlap.
func TestASearchOfPeersTakesNoFillersAnswerForItsOwn(t *testing.T) {
	t.Parallel()
	shared := disk.NewArchive(1)
	c := newTrio(t, shared)
	c.retain(2, false, 1, 2)
	c.restart(0, 1, 2)
	c.grow(40)
	check(t, c.Wait(time.Minute)) // For checkpoints.
	shared.Remove(objectOf(0))
	c.disks[0].FlipBit(store.SegmentName(0), 50, 0)
	c.disks[2], c.Transit = disk.New(12), 60*time.Millisecond
	c.restart(0, 1, 2)
	check(t, c.Wait(2*time.Minute))
	if status := c.Members[2].Status(); status.FirstLocal > 0 || status.MissingBytes == 0 {
		t.Errorf("the new replica keeps from %d, though only a peer has the later frames of segment 0", status.FirstLocal)
	}
}
