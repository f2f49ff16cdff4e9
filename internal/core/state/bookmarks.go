package state

import (
	"slices"
	"sort"

	"tideline/internal/core/wire"
)

// bookmarkSet is a group's committed offsets, in order. They are kept in chunks, so that a commit copies only the chunks
// that it touches, and the short list of them. Nothing is changed in place, so a copy of the set is a snapshot.
type bookmarkSet [][]wire.Bookmark

// Every chunk but the last has at least half of this many bookmarks, and none has twice as many.
const chunkBookmarks = 64

// chunkOf is the chunk in which a partition's bookmark is, or would be put. The set must not be empty.
func (s bookmarkSet) chunkOf(partition wire.Bookmark) int {
	return sort.Search(len(s)-1, func(i int) bool { return s[i+1][0].Compare(partition) > 0 })
}

// growth is what the changes would add to the set's charge. They must be in order, with one for each partition.
func (s bookmarkSet) growth(changes []wire.Bookmark) (growth usage) {
	for _, change := range changes {
		growth.add(bookmarkCharge(change))
		if len(s) == 0 {
			continue
		}
		chunk := s[s.chunkOf(change)]
		if at, found := slices.BinarySearchFunc(chunk, change, wire.Bookmark.Compare); found {
			growth = growth.minus(bookmarkCharge(chunk[at]))
		}
	}
	return growth
}

// with is the set after the changes, which must be in order, with one for each partition.
func (s bookmarkSet) with(changes []wire.Bookmark) bookmarkSet {
	if len(s) == 0 {
		return appendChunks(nil, mergeBookmarks(nil, changes))
	}
	changed := make(bookmarkSet, 0, len(s)+1)
	next := 0 // The first chunk of s that has not been dealt with.
	for len(changes) > 0 {
		touched := s.chunkOf(changes[0])
		changed = append(changed, s[next:touched]...)
		next = touched

		// A chunk that has become small takes in those after it.
		var merged []wire.Bookmark
		for next < len(s) && len(merged) < chunkBookmarks/2 {
			count := sort.Search(len(changes), func(i int) bool { return s.chunkOf(changes[i]) > next })
			merged = append(merged, mergeBookmarks(s[next], changes[:count])...)
			changes = changes[count:]
			next++
		}
		changed = appendChunks(changed, merged)
	}
	return append(changed, s[next:]...)
}

// appendChunks gives each chunk memory of its own, so that none keeps alive the bookmarks of another that has been replaced.
func appendChunks(s bookmarkSet, bookmarks []wire.Bookmark) bookmarkSet {
	for len(bookmarks) >= 2*chunkBookmarks {
		s = append(s, slices.Clone(bookmarks[:chunkBookmarks]))
		bookmarks = bookmarks[chunkBookmarks:]
	}
	if len(bookmarks) > 0 {
		s = append(s, slices.Clone(bookmarks))
	}
	return s
}

func mergeBookmarks(old, changes []wire.Bookmark) []wire.Bookmark {
	merged := make([]wire.Bookmark, 0, len(old)+len(changes))
	for _, change := range changes {
		before, replaces := slices.BinarySearchFunc(old, change, wire.Bookmark.Compare)
		merged = append(merged, old[:before]...)
		old = old[before:]
		if replaces {
			old = old[1:]
		}
		if !change.IsEmpty() {
			merged = append(merged, change)
		}
	}
	return append(merged, old...)
}

// latestInOrder sorts a commit's bookmarks, and keeps only the last that it gives for each partition.
func latestInOrder(bookmarks []wire.Bookmark) []wire.Bookmark {
	places := make([]int, len(bookmarks))
	for i := range places {
		places[i] = i
	}
	slices.SortFunc(places, func(a, b int) int {
		if order := bookmarks[a].Compare(bookmarks[b]); order != 0 {
			return order
		}
		return b - a
	})
	sorted := make([]wire.Bookmark, len(places))
	for i, place := range places {
		sorted[i] = bookmarks[place]
	}
	return slices.CompactFunc(sorted, func(a, b wire.Bookmark) bool { return a.Compare(b) == 0 })
}

func (s bookmarkSet) all() []wire.Bookmark { return slices.Concat(s...) }
