package replica_test

import (
	"math"
	"testing"

	"tideline/internal/check/knownbug"
	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
)

// A sole voter is a majority by itself, and an empty mount point looks like a new archive. Only the first half is the open bug:
// the rest shows that it drops nothing more, and that the runbook's remedy works.
func TestASoleVoterArchivesOnceItsArchiveIsMounted(t *testing.T) {
	t.Parallel()
	bug := knownbug.Expect(t, "H30")
	beneath, mounted := disk.NewArchive(1), disk.NewArchive(2)
	c := newTrio(t, beneath)
	c.disks[0] = disk.New(0)
	check(t, replica.Found(c.disks[0], c.configs[0].Cluster, 1, []wire.Member{{ID: 1}}))
	c.configs[0].Seeds = nil
	c.retain(2, false, 0)
	c.restart(0)
	c.grow(4)
	before := c.Members[0].Status()

	c.archives[0] = mounted
	c.restart(0)
	c.grow(8)
	if after := c.Members[0].Status(); after.Archived == before.Archived {
		bug.Errorf("segment %d is not archived, though the archive is mounted", after.Archived)
		if after.FirstLocal != before.FirstLocal {
			t.Errorf("it went from keeping segment %d to %d with no archive", before.FirstLocal, after.FirstLocal)
		}
	}

	for _, name := range beneath.Names() {
		check(t, mounted.Put(name, beneath.Stored(name, 0, math.MaxInt)))
	}
	c.grow(9)
	c.expectDroppedAreIn(mounted, 7)
}
