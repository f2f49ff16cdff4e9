package replica_test

import (
	"testing"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
)

// A sole voter is a majority by itself, and an empty mount point looks like a new archive.
func TestASoleVoterArchivesOnceItsArchiveIsMounted(t *testing.T) {
	t.Parallel()
	beneath, mounted := disk.NewBareArchive(1), disk.NewArchive(2)
	c := newTrio(t, beneath)
	c.disks[0] = disk.New(0)
	check(t, replica.Found(c.disks[0], c.configs[0].Cluster, 1, []wire.Member{{ID: 1}}))
	c.configs[0].Seeds = nil
	c.retain(2, false, 0)
	c.restart(0)
	c.grow(4)
	if len(beneath.Names()) > 0 || c.firstLocal()[0] != 0 || !c.Members[0].Posted[notice.ArchiveFailed] {
		t.Errorf("it has %q beneath the mount point, keeps segment %d on, and logged %v", beneath.Names(), c.firstLocal()[0], c.Members[0].Posted)
	}

	c.archives[0] = mounted
	c.restart(0)
	c.grow(9)
	c.expectDroppedAreIn(mounted, 7)
}

// The second was founded without an archive, and seals a segment before the first does.
func TestASecondFoundingArchivesNothingInTheFirstsFolder(t *testing.T) {
	t.Parallel()
	shared := disk.NewArchive(1)
	first, second := newTrio(t, shared), newTrio(t, shared)
	check(t, second.Wait(time.Millisecond)) // It draws from its clock.
	for i, c := range []*trio{first, second} {
		c.retain(2, false, 0, 1, 2)
		c.restart(0, 1, 2)
		c.grow(wire.Segment(6 * i))
	}
	if names, _ := shared.List(first.configs[0].Cluster.String()); len(names) > 0 {
		t.Fatalf("the first has sealed nothing, and its folder has %q", names)
	}
	first.grow(9)
	first.expectDroppedAreIn(shared, 7)
}
