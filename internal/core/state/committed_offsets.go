package state

import (
	"slices"
	"sort"

	"tideline/internal/core/state/quota"
	"tideline/internal/core/wire"
)

// committedOffsetSet is a group's committed offsets, in order. They are kept in chunks, so that a commit copies only the chunks
// that it touches, and the short list of them. Nothing is changed in place, so a copy of the set is a snapshot.
type committedOffsetSet [][]wire.CommittedOffset

// Every chunk but the last has at least half of this many committed offsets, and none has twice as many.
const chunkCommittedOffsets = 64

// chunkOf is the chunk in which a partition's committed offset is, or would be put. The set must not be empty.
func (s committedOffsetSet) chunkOf(partition wire.CommittedOffset) int {
	return sort.Search(len(s)-1, func(i int) bool { return s[i+1][0].Compare(partition) > 0 })
}

func (s committedOffsetSet) find(partition wire.CommittedOffset) (_ wire.CommittedOffset, found bool) {
	if len(s) > 0 {
		chunk := s[s.chunkOf(partition)]
		if at, found := slices.BinarySearchFunc(chunk, partition, wire.CommittedOffset.Compare); found {
			return chunk[at], true
		}
	}
	return wire.CommittedOffset{}, false
}

// in lists those of one topic.
func (s committedOffsetSet) in(topic string) (found []wire.CommittedOffset) {
	if len(s) == 0 {
		return nil
	}
	for _, chunk := range s[s.chunkOf(wire.CommittedOffset{Topic: topic}):] {
		for _, offset := range chunk {
			if offset.Topic > topic {
				return found
			} else if offset.Topic == topic {
				found = append(found, offset)
			}
		}
	}
	return found
}

// growth is what the changes would add to the set's charge. They must be in order, with one for each partition.
func (s committedOffsetSet) growth(changes []wire.CommittedOffset) (growth quota.Usage) {
	for _, change := range changes {
		growth.Add(committedOffsetCharge(change))
		if old, found := s.find(change); found {
			growth = growth.Minus(committedOffsetCharge(old))
		}
	}
	return growth
}

// with is the set after the changes, which must be in order, with one for each partition.
func (s committedOffsetSet) with(changes []wire.CommittedOffset) committedOffsetSet {
	if len(s) == 0 {
		return appendChunks(nil, mergeCommittedOffsets(nil, changes))
	}
	changed := make(committedOffsetSet, 0, len(s)+1)
	next := 0 // The first chunk of s that has not been dealt with.
	for len(changes) > 0 {
		touched := s.chunkOf(changes[0])
		changed = append(changed, s[next:touched]...)
		next = touched

		// A chunk that has become small takes in those after it.
		var merged []wire.CommittedOffset
		for next < len(s) && len(merged) < chunkCommittedOffsets/2 {
			count := sort.Search(len(changes), func(i int) bool { return s.chunkOf(changes[i]) > next })
			merged = append(merged, mergeCommittedOffsets(s[next], changes[:count])...)
			changes = changes[count:]
			next++
		}
		changed = appendChunks(changed, merged)
	}
	return append(changed, s[next:]...)
}

// appendChunks gives each chunk memory of its own, so that none keeps alive the committed offsets of another that has been replaced.
func appendChunks(s committedOffsetSet, committedOffsets []wire.CommittedOffset) committedOffsetSet {
	for len(committedOffsets) >= 2*chunkCommittedOffsets {
		s = append(s, slices.Clone(committedOffsets[:chunkCommittedOffsets]))
		committedOffsets = committedOffsets[chunkCommittedOffsets:]
	}
	if len(committedOffsets) > 0 {
		s = append(s, slices.Clone(committedOffsets))
	}
	return s
}

func mergeCommittedOffsets(old, changes []wire.CommittedOffset) []wire.CommittedOffset {
	merged := make([]wire.CommittedOffset, 0, len(old)+len(changes))
	for _, change := range changes {
		before, replaces := slices.BinarySearchFunc(old, change, wire.CommittedOffset.Compare)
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

// latestInOrder sorts a commit's committed offsets, and keeps only the last that it gives for each partition.
func latestInOrder(committedOffsets []wire.CommittedOffset) []wire.CommittedOffset {
	places := make([]int, len(committedOffsets))
	for i := range places {
		places[i] = i
	}
	slices.SortFunc(places, func(a, b int) int {
		if order := committedOffsets[a].Compare(committedOffsets[b]); order != 0 {
			return order
		}
		return b - a
	})
	sorted := make([]wire.CommittedOffset, len(places))
	for i, place := range places {
		sorted[i] = committedOffsets[place]
	}
	return slices.CompactFunc(sorted, func(a, b wire.CommittedOffset) bool { return a.Compare(b) == 0 })
}

func (s committedOffsetSet) all() []wire.CommittedOffset { return slices.Concat(s...) }
