package replica_test

import (
	"errors"
	"testing"
	"time"

	"tideline/internal/core/storage/rescue"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/lockstep"
)

const roomySegment = 256 * wire.BlockBytes

func sealingByAge(t *testing.T) (*trio, *disk.Archive) {
	shared := disk.NewArchive(1)
	c := newTrio(t, shared)
	for i := range c.configs {
		c.configs[i].Limits.SegmentBytes, c.configs[i].SealAfter = roomySegment, 2*time.Second
	}
	c.restart(0, 1, 2)
	return c, shared
}

// trickle appends one entry every three seconds.
func (c *trio) trickle(entries int) {
	for range entries {
		_, err := c.Write(lockstep.Append("", 0, "s", nil))
		check(c.T, errors.Join(err, c.Wait(3*time.Second)))
	}
}

func (c *trio) archiveLag() (seconds uint64) {
	for _, m := range c.Members {
		seconds = max(seconds, m.Status().Archive.LagSeconds)
	}
	return seconds
}

func TestAQuietLogReachesTheArchiveAndThenRests(t *testing.T) {
	t.Parallel()
	c, shared := sealingByAge(t)
	c.trickle(1)
	_, err := c.Write(lockstep.Append("", 0, "s", nil))
	check(t, err)
	c.restart(0, 1, 2)
	check(t, c.Wait(5*time.Second))
	salvage, err := rescue.FromArchive(shared, c.configs[0].Cluster)
	if check(t, err); salvage.State.Entries() != 2 {
		t.Errorf("a restore keeps %d of 2 entries", salvage.State.Entries())
	}
	end := c.Members[0].Status().Commit
	if check(t, c.Wait(30*time.Second)); c.Members[0].Status().Commit != end || c.archiveLag() != 0 {
		t.Errorf("the idle log grew from %v to %v, and the archive lags by %d s", end, c.Members[0].Status().Commit, c.archiveLag())
	}
}

func TestShortSegmentsTakeLittleRoom(t *testing.T) {
	t.Parallel()
	c, _ := sealingByAge(t)
	c.trickle(1)
	before := c.disks[0].Used()
	c.trickle(10)
	c.rebuild(2, 0)
	for i, directory := range c.disks {
		if grown := directory.Used() - before; grown > roomySegment {
			t.Errorf("ten entries take %d bytes on replica %d", grown, i+1)
		}
	}
}

func TestAnArchiveThatIsDownLagsAndGetsNoMoreShortSegments(t *testing.T) {
	t.Parallel()
	c, shared := sealingByAge(t)
	c.trickle(1)
	shared.Before = func(disk.Operation) error { return errors.New("unreachable") }
	c.trickle(5)
	if lag, end := c.archiveLag(), c.Members[0].Status().Commit; lag != 15 || end.Segment() != 2 {
		t.Errorf("after 15 s the archive lags by %d s, and the log ends at %v", lag, end)
	}
	shared.Before = nil
	if check(t, c.Wait(3*time.Second)); c.archiveLag() != 0 {
		t.Errorf("the archive is back, and lags by %d s", c.archiveLag())
	}
}

func TestAChangeThatIsNoEntryReachesTheArchive(t *testing.T) {
	t.Parallel()
	c, shared := sealingByAge(t)
	for _, name := range []string{"before-any-entry", "after-the-last"} {
		_, err := c.Write(&wire.TopicRequest{Name: name, Partitions: 1})
		check(t, err)
		var owed wire.Position
		for _, m := range c.Members {
			owed = max(owed, m.Status().Commit)
		}
		if check(t, c.Wait(1500*time.Millisecond)); c.archiveLag() != 1 {
			t.Errorf("1.5 s after the topic %s was made, the archive lags by %d s", name, c.archiveLag())
		}
		check(t, c.Wait(2*time.Second))
		salvage, err := rescue.FromArchive(shared, c.configs[0].Cluster)
		if check(t, err); salvage.State.LogID.End < owed {
			t.Errorf("a restore lacks the topic %s", name)
		}
		c.trickle(1)
	}
}

func TestOnlyALeaderKnowsTheLagAndARestartDoesNotShortenIt(t *testing.T) {
	t.Parallel()
	c, shared := sealingByAge(t)
	c.trickle(1)
	shared.Before = func(disk.Operation) error { return errors.New("unreachable") }
	c.trickle(5)
	for _, m := range c.Members {
		if got := m.Status(); got.Archive.LagIsKnown != (got.Role == wire.Leader) {
			t.Errorf("a %v says %+v", got.Role, got.Archive)
		}
	}
	c.restart(0, 1, 2)
	c.trickle(1)
	for _, m := range c.Members {
		if got := m.Status().Archive; got.LagIsKnown && got.LagSeconds < 18 {
			t.Errorf("after 18 s and a restart, the archive lags by %d s", got.LagSeconds)
		}
	}
}
