package replica_test

import (
	"slices"
	"testing"
	"time"

	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/lockstep"
)

const rebuiltSegments = 100

// emptyThird has the third replica start on an empty disk, with a rate that fills two segments a second, and waits for its vote.
func emptyThird(t *testing.T, archive *disk.Archive) (c *trio, took time.Duration) {
	c = newTrio(t, archive)
	c.restart(0, 1, 2)
	c.grow(rebuiltSegments)
	c.disks[2].Wipe()
	c.configs[2].FillRate, c.configs[2].Limits.ChunkBytes = 2*tinySegment, wire.BlockBytes
	c.restart(0, 1, 2)
	began := c.Now()
	for c.Members[2].Status().Standing != wire.Proven && c.Now()-began < 2*time.Minute {
		check(t, c.Wait(100*time.Millisecond))
	}
	return c, c.Now() - began
}

func TestAnEmptiedReplicaVotesOnceItHasWhatIsNotArchived(t *testing.T) {
	t.Parallel()
	c, took := emptyThird(t, disk.NewArchive(1))
	held, err := store.ListSegments(c.disks[2])
	check(t, err)
	if took > 5*time.Second || !slices.Contains(held, rebuiltSegments) || slices.Contains(held, rebuiltSegments/2) {
		t.Fatalf("it votes after %v, with the segments %v", took, held)
	}

	check(t, c.Wait(20*time.Second))
	if missing := c.Members[2].Status().MissingBytes / tinySegment; missing < 35 || missing > 65 {
		t.Errorf("20 s later it lacks %d segments, where its rate would leave about 50", missing)
	}
	c.Members = c.Members[1:] // The third is needed for a majority.
	_, err = c.Write(lockstep.Append("", 0, "s", nil))
	check(t, err)
	check(t, c.Wait(time.Minute))
	if missing := c.Members[1].Status().MissingBytes; missing > 0 {
		t.Errorf("it still lacks %d bytes", missing)
	}
}

func TestWithNoArchiveAnEmptiedReplicaNeedsEverything(t *testing.T) {
	t.Parallel()
	c, took := emptyThird(t, nil)
	if status := c.Members[2].Status(); status.Standing != wire.Proven || status.MissingBytes > 0 || took < 30*time.Second {
		t.Errorf("after %v it is %v, and lacks %d bytes", took, status.Standing, status.MissingBytes)
	}
}
