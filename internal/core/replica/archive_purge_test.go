package replica_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tideline/internal/core/storage/rescue"
	"tideline/internal/core/storage/store"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/lockstep"
)

func (c *trio) isStalledBy(cause string) bool {
	return slices.ContainsFunc(c.Members, func(m *lockstep.Member) bool { return strings.Contains(m.Status().Archive.Stall, cause) })
}

func TestAClusterThatHasASuccessorPurgesNothing(t *testing.T) {
	t.Parallel()
	c, archive := newExpiringTrio(t, 10, 0, 0, 1, 2)
	c.grow(8)
	salvage, err := rescue.FromArchive(archive, configFor(1).Cluster)
	check(t, err)
	check(t, salvage.Record(archive, salvage.Cluster+1, 1))
	c.grow(50)
	if check(t, c.Wait(10*time.Second)); oldestIn(archive) != 0 || !c.isStalledBy(store.SuccessionName(1)) {
		t.Fatalf("the successor needs all from segment 0, and the archive starts at %d", oldestIn(archive))
	}
	archive.Lose(store.SuccessionName(1))
	if check(t, c.Wait(30*time.Second)); oldestIn(archive) < 30 || c.isStalledBy("remove") {
		t.Errorf("the seed is void, and the archive still starts at %d", oldestIn(archive))
	}
}

func TestAnOldDiskPutsBackNoPurgedSegment(t *testing.T) {
	t.Parallel()
	c, archive := newExpiringTrio(t, 10, 0, 0, 1, 2)
	c.grow(8)
	old := c.disks[0].AfterPowerLoss(1)
	c.grow(50)
	check(t, c.Wait(10*time.Second))
	oldest, fence := oldestIn(archive), configFor(1).Cluster.String()+"/purged"
	mend := func(when string) {
		mender, err := rescue.OpenMender(store.Devices{Disk: old, Archive: archive})
		if check(t, err); len(mender.Owed()) == 0 || oldest < 30 {
			t.Fatalf("the disk owes %v, and the archive starts at %d", mender.Owed(), oldest)
		}
		for _, segment := range mender.Owed() {
			if _, err := mender.Mend(segment); oldestIn(archive) != oldest {
				t.Fatalf("a mend that began %s the purge put back segment %d: %v", when, segment, err)
			}
		}
	}
	mend("after")

	raised := slices.Clone(archive.Stored(fence, 0, 64))
	archive.Lose(fence)
	archive.Before = func(operation disk.Operation) error {
		if operation.Verb != disk.Put {
			return nil
		}
		return archive.Direct().Put(fence, raised)
	}
	mend("before")
}

func TestAPurgeTakesWhatInterruptedUploadsLeft(t *testing.T) {
	t.Parallel()
	c, archive := newExpiringTrio(t, 10, 0, 0, 1, 2)
	prefix := configFor(1).Cluster.String() + "/" + store.PartialPrefix
	stays := map[string]bool{"0000000003.segment.ABC": false, "ABC": false, "0000000090.segment.ABC": true}
	for name := range stays {
		check(t, archive.Put(prefix+name, []byte("entries")))
	}
	c.grow(50)
	for name, want := range stays {
		if got := slices.Contains(archive.Names(), prefix+name); got != want {
			t.Errorf("the leftover %s is there: %t", name, got)
		}
	}
}

func TestAPurgeThatIsRefusedShowsInTheStatus(t *testing.T) {
	t.Parallel()
	c, archive := newExpiringTrio(t, 10, 0, 0, 1, 2)
	archive.Before = func(operation disk.Operation) error {
		if operation.Verb == disk.RemoveObject {
			return disk.ErrDevice
		}
		return nil
	}
	if c.grow(50); !c.isStalledBy("could not remove") {
		t.Error("nothing can be removed from the archive, and no status says so")
	}
}
