package rescue

import (
	"testing"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/state"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
)

func TestShortSegmentsWhoseSizesARestoreForgotAreNeitherDeletedNorFilledOut(t *testing.T) {
	const segments, segmentBytes = 40, 256 * wire.BlockBytes
	s := newSite(t, disk.NewArchive(1), 1)
	s.die()
	s.adjust = func(config *replica.Config) {
		config.Limits.SegmentBytes, config.SealAfter, config.RetainBytes = segmentBytes, time.Second, 0
		config.ArchiveBytes, config.Timing.PurgeWait = 4*segmentBytes, time.Second
	}
	s.start(0, 1, 2, 3, 4)
	for range segments {
		s.append(1)
	}
	before := s.disks[0].Used()
	s.die(0, 1, 2, 3, 4)
	salvage := s.fromArchive()
	salvage.State.Sizes = state.Sizes{} // As in the archived states of a log that began without them.
	s.carryOn(salvage)
	must(t, s.Wait(30*time.Second))
	if deleted := s.leadersArchive().Deleted; deleted > 0 {
		t.Errorf("%d segments were deleted from a log that is far within its limit", deleted)
	}
	if used := s.disks[0].Used(); used > before+2*segmentBytes {
		t.Errorf("the log took %d bytes of a disk, and now takes %d", before, used)
	}
}
