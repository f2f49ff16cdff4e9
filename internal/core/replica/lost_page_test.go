package replica_test

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline/internal/core/storage/hashtree"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/lockstep"
)

// loseSegments deletes every object that is filed with some segments.
func loseSegments(shared *disk.Archive, first, last wire.Segment) {
	for segment := first; segment <= last; segment++ {
		for _, name := range shared.Names() {
			if strings.Contains(name, fmt.Sprintf("/%010d.", segment)) {
				shared.Lose(name)
			}
		}
	}
}

// leaveOnePage leaves the first page of hashes in only one place, as an earlier release did.
func (c *trio) leaveOnePage(shared *disk.Archive) {
	c.pagesAreOld = true
	shared.Lose(hashesOf(0, 1))
}

// withADroppedPage is a trio that has dropped the segments beneath the first page of hashes, and has no other copy of that.
func withADroppedPage(t *testing.T) (*trio, *disk.Archive) {
	t.Parallel()
	shared := disk.NewArchive(1)
	c := newTrio(t, shared)
	c.retain(2, false, 0, 1, 2)
	c.restart(0, 1, 2)
	c.grow(90)
	check(t, c.Wait(time.Minute))
	c.leaveOnePage(shared)
	return c, shared
}

// scrubAfresh lists what a trio with empty caches finds damaged, and of that, what `give-up` would offer.
func (c *trio) scrubAfresh() (damaged, offered []wire.Segment) {
	for i := range c.configs {
		c.configs[i].Timing.ScrubPause = 100 * time.Millisecond
	}
	c.restart(0, 1, 2)
	check(c.T, c.Wait(30*time.Second))
	for _, span := range c.scrub().Damaged {
		if damaged = append(damaged, span.From.Segment()); span.To%wire.BlockBytes == 0 {
			offered = append(offered, span.From.Segment())
		}
	}
	return damaged, offered
}

func TestASegmentThatIsLostWithItsPageCostsOnlyItself(t *testing.T) {
	c, shared := withADroppedPage(t)
	loseSegments(shared, 63, 63)
	if damaged, _ := c.scrubAfresh(); !slices.Equal(damaged, []wire.Segment{63}) {
		t.Errorf("segments %v cannot be read", damaged)
	}
}

func TestASegmentThatRotsWithItsListAndPageCostsOnlyItself(t *testing.T) {
	c, shared := withADroppedPage(t)
	rot(shared, 20)
	shared.FlipBit(hashesOf(20, 0), 20, 0)
	shared.Lose(hashesOf(63, 1))
	if damaged, _ := c.scrubAfresh(); !slices.Equal(damaged, []wire.Segment{20}) {
		t.Errorf("segments %v cannot be read", damaged)
	}
}

func hashesOf(last wire.Segment, level int) string {
	return fmt.Sprintf("%s.%d%s", strings.TrimSuffix(objectOf(last), ".segment"), level, store.HashesSuffix)
}

// The records of the lost segments' hashes are lost with them.
func TestWholeSegmentsWhoseHashesAreLostAreNeitherServedNorOffered(t *testing.T) {
	c, shared := withADroppedPage(t)
	loseSegments(shared, 62, 70)
	damaged, offered := c.scrubAfresh()
	if len(offered) == 0 || offered[0] < 62 || damaged[0] != 0 {
		t.Errorf("segments %v are listed as damaged, and %v as lost", damaged, offered)
	}
	c.disks[2] = disk.New(12)
	c.retain(0, false, 2)
	c.restart(0, 1, 2)
	check(t, c.Wait(time.Minute))
	if unfound := c.Members[2].Status().Unfound; unfound.Overlaps(0, wire.Segment(62).Start()) {
		t.Errorf("a new replica takes %v for lost", unfound)
	}
}

// The editor changes a segment's padding, makes its block list agree, and deletes what would show that up.
func TestAnEditBeneathALostPageIsNoticed(t *testing.T) {
	c, shared := withADroppedPage(t)
	object := bytes.Clone(shared.Stored(objectOf(20), 0, math.MaxInt))
	object[len(object)-1]++
	list := hashtree.NewBlockList(int64(len(object)))
	for block := range slices.Chunk(object, hashtree.BlockBytes(int64(len(object)))) {
		list = list.With(block)
	}
	check(t, errors.Join(shared.Put(objectOf(20), object), shared.Put(hashesOf(20, 0), list)))
	loseSegments(shared, 63, 63)
	if damaged, _ := c.scrubAfresh(); !slices.Equal(damaged, []wire.Segment{20, 63}) {
		t.Errorf("segments %v are refused", damaged)
	}
}

func TestMendPutsBackARunOfSegmentsThatWasLostWithItsPage(t *testing.T) {
	t.Parallel()
	c, shared := withOneKeeper(t, 90)
	check(t, c.Wait(time.Minute))
	c.leaveOnePage(shared)
	loseSegments(shared, 60, 70)
	c.restart(1, 2)
	c.mustWrite(func() wire.Write { return &wire.MemberRequest{Remove: 1} })
	for range 2 { // The cluster lists only 64 at a time.
		c.expectKeeperKept()
		check(t, c.mendFromKeeper())
	}
	c.expectKeeperReleased()
}

func TestMendComparesASegmentThatWasArchivedAfterItsDiskStopped(t *testing.T) {
	t.Parallel()
	c, shared := withOneKeeper(t, 10)
	shared.Before = func(disk.Operation) error { return errors.New("unreachable") }
	for c.Members[0].Status().Commit.Segment() < 25 {
		c.mustWrite(func() wire.Write { return lockstep.Append("", 0, "s", []byte("more")) })
	}
	check(t, c.Wait(time.Minute))
	shared.Before = nil
	c.restart(1, 2)
	check(t, c.Wait(time.Minute))
	shared.FlipBit(objectOf(15), int64(len(shared.Stored(objectOf(15), 0, math.MaxInt))-1), 0) // No frame's CRC covers this.
	c.mustWrite(func() wire.Write { return &wire.MemberRequest{Remove: 1} })
	c.expectKeeperKept()
	check(t, c.mendFromKeeper())
	c.expectKeeperReleased()
}
