package replica_test

import (
	"io"
	"path"
	"slices"
	"testing"
	"time"

	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/lockstep"
)

// A read takes several times as long as a replica would wait for a silent peer. Were the others to take over, they would add to
// the load of an archive that is already slow.
func TestOneFollowerReadsEachSegmentBackFromASlowArchive(t *testing.T) {
	t.Parallel()
	const segments, readTime = 40, 6 * time.Second
	// At the second pace the readers fall behind, by more than they are given for any one segment.
	for _, segmentEvery := range []time.Duration{time.Second, 200 * time.Millisecond} {
		archive := disk.NewArchive(1)
		c := newTrio(t, archive)
		readers := map[wire.Segment][]wire.Role{}
		for i := range c.configs {
			c.configs[i].Limits.SegmentBytes, c.configs[i].SealAfter, c.configs[i].RetainBytes = 8<<20, 50*time.Millisecond, 1
			c.archives[i] = archive.Direct()
			c.archives[i].Before = func(operation disk.Operation) error {
				m := c.Members[i]
				segment, isSegment := store.ParseSegmentName(path.Base(operation.Name))
				if isSegment && operation.Length > 1 && segment < m.Status().Archived && m.JobTime == 0 {
					readers[segment], m.JobTime = append(readers[segment], m.Status().Role), readTime
				}
				return nil
			}
		}
		c.restart(0, 1, 2)
		for range segments + 2 {
			_, err := c.Write(lockstep.Append("", 0, "s", nil))
			check(t, err)
			check(t, c.Wait(segmentEvery))
		}
		check(t, c.Wait(4*readTime))
		c.expectDroppedAreIn(archive, segments)
		for segment := wire.Segment(1); segment < segments; segment++ { // The scrubber reads the first too.
			if !slices.Equal(readers[segment], []wire.Role{wire.Follower}) {
				t.Errorf("with a segment every %v, number %d was read by %v", segmentEvery, segment, readers[segment])
			}
		}
	}
}

func TestTheArchiveIsLateOnlyOnceItsLagOrRetentionCannotWait(t *testing.T) {
	t.Parallel()
	archive, isDown := disk.NewArchive(1), false
	archive.Before = func(disk.Operation) (err error) {
		if isDown {
			err = io.ErrNoProgress
		}
		return err
	}
	c := newTrio(t, archive)
	c.retain(10, false, 0)
	c.restart(0, 1, 2)
	expect := func(when string, withRetention, without bool) {
		t.Helper()
		if got := [2]bool{c.Members[0].ArchiveIsLate, c.Members[1].ArchiveIsLate}; got != [2]bool{withRetention, without} {
			t.Errorf("%s, whether it is late with retention and without: %v", when, got)
		}
	}
	c.grow(20)
	expect("while it keeps up", false, false)
	isDown = true
	c.grow(26)
	expect("with over half of what is retained unarchived", true, false)
	check(t, c.Wait(20*time.Second))
	expect("after half a minute", true, true)
	isDown = false
	check(t, c.Wait(10*time.Second))
	expect("once it has caught up", false, false)
}

func TestAReturningReplicaWaitsForNoPeerThatHasDroppedTheSegment(t *testing.T) {
	t.Parallel()
	c := newTrio(t, disk.NewArchive(1))
	for i := range c.configs {
		c.configs[i].Limits.SegmentBytes, c.configs[i].SealAfter, c.configs[i].RetainBytes = 8<<20, 50*time.Millisecond, 40*wire.BlockBytes
	}
	sealSome := func(segments int) {
		for range segments {
			_, err := c.Write(lockstep.Append("", 0, "s", nil))
			check(t, err)
			check(t, c.Wait(200*time.Millisecond))
		}
	}
	c.restart(0, 1, 2)
	sealSome(5)
	all := c.Members
	c.Members = slices.Clone(all)
	away := slices.IndexFunc(all, func(m *lockstep.Member) bool { return m.Status().Role == wire.Follower })
	c.Members = slices.Delete(c.Members, away, away+1)
	sealSome(40)
	c.Members = all
	check(t, c.Wait(2*time.Second))
	if status := all[away].Status(); status.FirstLocal < 10 || status.MissingBytes > 0 {
		t.Errorf("it has dropped %d segments, and lacks %d bytes", status.FirstLocal, status.MissingBytes)
	}
}
