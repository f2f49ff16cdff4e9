package state

import (
	"maps"
	"runtime"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"tideline/internal/core/wire"
)

func TestAGroupsBookmarksAreAMapWhoseCopiesNeverChange(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var g group
		model := map[uint32]wire.Bookmark{}
		for range 20 {
			before, beforeAll := g.bookmarks, g.bookmarks.all()
			var change []wire.Bookmark
			for range rapid.IntRange(1, 3).Draw(t, "runs") {
				first := rapid.Uint32Range(0, 8*chunkBookmarks).Draw(t, "first")
				offset := rapid.Int64Range(-1, 1).Draw(t, "offset")
				for partition := range rapid.Uint32Range(1, 3*chunkBookmarks).Draw(t, "count") {
					change = append(change, wire.Bookmark{Topic: "t", Partition: first + partition, Offset: offset})
				}
			}
			for _, bookmark := range change {
				model[bookmark.Partition] = bookmark
			}
			maps.DeleteFunc(model, func(_ uint32, bookmark wire.Bookmark) bool { return bookmark.Offset < 0 })
			g.change(wire.Group{Bookmarks: change})

			want := slices.SortedFunc(maps.Values(model), wire.Bookmark.Compare)
			if !slices.Equal(g.bookmarks.all(), want) || g.contents[offsetCount] != int64(len(want)) {
				t.Fatalf("got %v, counted as %d, want %v", g.bookmarks, g.contents[offsetCount], want)
			}
			if !slices.Equal(before.all(), beforeAll) {
				t.Fatal("a change showed in an earlier copy")
			}
			for i, chunk := range g.bookmarks {
				if len(chunk) >= 2*chunkBookmarks || len(chunk) < chunkBookmarks/2 && i < len(g.bookmarks)-1 {
					t.Fatalf("chunk %d of %d has %d bookmarks", i, len(g.bookmarks), len(chunk))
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
	bookmarks := make([]wire.Bookmark, wire.MaxGroupOffsets)
	for i := range bookmarks {
		bookmarks[i] = wire.Bookmark{Topic: "t", Partition: uint32(i)}
	}
	l.expect(wire.OK, commitAs("", "g", bookmarks...))
	l.expect(wire.TooLarge, commitAs("", "g", wire.Bookmark{Topic: "one-more"}))
	l.commit()
	copied := allocatedBy(func() {
		l.expect(wire.OK, commitAs("", "g", wire.Bookmark{Topic: "t", Partition: 777, Offset: 1}))
		l.commit()
	})
	if copied > 64<<10 {
		t.Errorf("a commit of one offset allocated %d bytes", copied)
	}
}
