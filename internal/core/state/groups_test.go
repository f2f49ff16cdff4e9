package state

import (
	"runtime"
	"testing"

	"tideline/internal/core/wire"
)

func allocatedBy(work func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	work()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

// A commit once copied and sorted its whole group, which at this size is 2 MB.
func TestACommitToTheLargestGroupCopiesLittle(t *testing.T) {
	l := newLeader(t, New(wire.Membership{}), roomyLimits())
	committedOffsets := make([]wire.CommittedOffset, wire.MaxGroupOffsets)
	for i := range committedOffsets {
		committedOffsets[i] = wire.CommittedOffset{Topic: "t", Partition: uint32(i)}
	}
	l.expect(wire.OK, commitAs("", "g", committedOffsets...))
	l.expect(wire.TooLarge, commitAs("", "g", wire.CommittedOffset{Topic: "one-more"}))
	l.commit()
	copied := allocatedBy(func() {
		l.expect(wire.OK, commitAs("", "g", wire.CommittedOffset{Topic: "t", Partition: 777, Offset: 1}))
		l.commit()
	})
	if copied > 64<<10 {
		t.Errorf("a commit of one offset allocated %d bytes", copied)
	}
}
