package state

import (
	"slices"
	"testing"

	"tideline/internal/core/state/quota"
	"tideline/internal/core/wire"
)

func TestOnlyAnEmptyBookmarkRemovesACommittedOffset(t *testing.T) {
	l := limited(t, quota.Quotas{})
	l.expect(wire.OK, &wire.TopicRequest{Name: "t", Partitions: 3})
	l.expect(wire.OK, commitAs("", "g", wire.CommittedOffset{Topic: "t", Offset: 4}, wire.CommittedOffset{Topic: "t", Partition: 2, Offset: 4}))
	earliest := wire.CommittedOffset{Topic: "t", Offset: -2}
	noted := wire.CommittedOffset{Topic: "t", Partition: 1, Offset: wire.NoOffset, Note: "paused"}
	l.expect(wire.OK, commitAs("", "g", earliest, noted, wire.CommittedOffset{Topic: "t", Partition: 2, Offset: wire.NoOffset}))
	l.commit()
	if got := l.state.CommittedOffsets("g"); !slices.Equal(got, []wire.CommittedOffset{earliest, noted}) {
		t.Errorf("the group has %+v", got)
	}
	if charged := l.state.accounts.Total[quota.OffsetCount]; charged != 2 {
		t.Errorf("%d offsets are charged for", charged)
	}
}
