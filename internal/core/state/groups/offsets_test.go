package groups

import (
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"tideline/internal/core/state/quota"
	"tideline/internal/core/wire"
)

func TestAGroupsBookmarksAreAMapWhoseCopiesNeverChange(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var g Row
		model := map[uint32]wire.CommittedOffset{}
		for range 20 {
			before, beforeAll := g.Offsets, g.Offsets.All()
			var change []wire.CommittedOffset
			for range rapid.IntRange(1, 3).Draw(t, "runs") {
				first := rapid.Uint32Range(0, 8*chunkOffsets).Draw(t, "first")
				offset := rapid.Int64Range(-1, 1).Draw(t, "offset")
				for partition := range rapid.Uint32Range(1, 3*chunkOffsets).Draw(t, "count") {
					change = append(change, wire.CommittedOffset{Topic: "t", Partition: first + partition, Offset: offset})
				}
			}
			for _, committedOffset := range change {
				model[committedOffset.Partition] = committedOffset
			}
			maps.DeleteFunc(model, func(_ uint32, committedOffset wire.CommittedOffset) bool { return committedOffset.Offset < 0 })
			g.change(wire.Group{CommittedOffsets: change})

			want := slices.SortedFunc(maps.Values(model), wire.CommittedOffset.Compare)
			if !slices.Equal(g.Offsets.All(), want) || g.contents[quota.OffsetCount] != int64(len(want)) {
				t.Fatalf("got %v, counted as %d, want %v", g.Offsets, g.contents[quota.OffsetCount], want)
			}
			if !slices.Equal(before.All(), beforeAll) {
				t.Fatal("a change showed in an earlier copy")
			}
			for i, chunk := range g.Offsets {
				if len(chunk) >= 2*chunkOffsets || len(chunk) < chunkOffsets/2 && i < len(g.Offsets)-1 {
					t.Fatalf("chunk %d of %d has %d committed offsets", i, len(g.Offsets), len(chunk))
				}
			}
		}
	})
}
