package state

import (
	"maps"
	"runtime"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"tideline/internal/core/state/quota"
	"tideline/internal/core/wire"
)

func TestAGroupsBookmarksAreAMapWhoseCopiesNeverChange(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var g group
		model := map[uint32]wire.CommittedOffset{}
		for range 20 {
			before, beforeAll := g.committedOffsets, g.committedOffsets.all()
			var change []wire.CommittedOffset
			for range rapid.IntRange(1, 3).Draw(t, "runs") {
				first := rapid.Uint32Range(0, 8*chunkCommittedOffsets).Draw(t, "first")
				offset := rapid.Int64Range(-1, 1).Draw(t, "offset")
				for partition := range rapid.Uint32Range(1, 3*chunkCommittedOffsets).Draw(t, "count") {
					change = append(change, wire.CommittedOffset{Topic: "t", Partition: first + partition, Offset: offset})
				}
			}
			for _, committedOffset := range change {
				model[committedOffset.Partition] = committedOffset
			}
			maps.DeleteFunc(model, func(_ uint32, committedOffset wire.CommittedOffset) bool { return committedOffset.Offset < 0 })
			g.change(wire.Group{CommittedOffsets: change})

			want := slices.SortedFunc(maps.Values(model), wire.CommittedOffset.Compare)
			if !slices.Equal(g.committedOffsets.all(), want) || g.contents[quota.OffsetCount] != int64(len(want)) {
				t.Fatalf("got %v, counted as %d, want %v", g.committedOffsets, g.contents[quota.OffsetCount], want)
			}
			if !slices.Equal(before.all(), beforeAll) {
				t.Fatal("a change showed in an earlier copy")
			}
			for i, chunk := range g.committedOffsets {
				if len(chunk) >= 2*chunkCommittedOffsets || len(chunk) < chunkCommittedOffsets/2 && i < len(g.committedOffsets)-1 {
					t.Fatalf("chunk %d of %d has %d committed offsets", i, len(g.committedOffsets), len(chunk))
				}
			}
		}
	})
}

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
