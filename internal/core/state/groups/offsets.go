package groups

import (
	"slices"
	"sort"

	"tideline/internal/core/state/quota"
	"tideline/internal/core/wire"
)

// OffsetSet is a group's committed offsets, in order. They are kept in chunks, so that a commit copies only the chunks
// that it touches, and the short list of them. Nothing is changed in place, so a copy of the set is a snapshot.
type OffsetSet [][]wire.CommittedOffset

// Every chunk but the last has at least half of this many committed offsets, and none has twice as many.
const chunkOffsets = 64

// chunkOf is the chunk in which a partition's committed offset is, or would be put. The set must not be empty.
func (s OffsetSet) chunkOf(partition wire.CommittedOffset) int {
	return sort.Search(len(s)-1, func(i int) bool { return s[i+1][0].Compare(partition) > 0 })
}

func (s OffsetSet) Find(partition wire.CommittedOffset) (_ wire.CommittedOffset, found bool) {
	if len(s) > 0 {
		chunk := s[s.chunkOf(partition)]
		if at, found := slices.BinarySearchFunc(chunk, partition, wire.CommittedOffset.Compare); found {
			return chunk[at], true
		}
	}
	return wire.CommittedOffset{}, false
}

// in lists those of one topic.
func (s OffsetSet) in(topic string) (found []wire.CommittedOffset) {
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
func (s OffsetSet) growth(changes []wire.CommittedOffset) (growth quota.Usage) {
	for _, change := range changes {
		growth.Add(committedOffsetCharge(change))
		if old, found := s.Find(change); found {
			growth = growth.Minus(committedOffsetCharge(old))
		}
	}
	return growth
}

// With is the set after the changes, which must be in order, with one for each partition.
func (s OffsetSet) With(changes []wire.CommittedOffset) OffsetSet {
	if len(s) == 0 {
		return appendChunks(nil, mergeCommittedOffsets(nil, changes))
	}
	changed := make(OffsetSet, 0, len(s)+1)
	next := 0 // The first chunk of s that has not been dealt with.
	for len(changes) > 0 {
		touched := s.chunkOf(changes[0])
		changed = append(changed, s[next:touched]...)
		next = touched

		// A chunk that has become small takes in those after it.
		var merged []wire.CommittedOffset
		for next < len(s) && len(merged) < chunkOffsets/2 {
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
func appendChunks(s OffsetSet, committedOffsets []wire.CommittedOffset) OffsetSet {
	for len(committedOffsets) >= 2*chunkOffsets {
		s = append(s, slices.Clone(committedOffsets[:chunkOffsets]))
		committedOffsets = committedOffsets[chunkOffsets:]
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

// LatestInOrder sorts a commit's committed offsets, and keeps only the last that it gives for each partition.
func LatestInOrder(committedOffsets []wire.CommittedOffset) []wire.CommittedOffset {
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

func (s OffsetSet) All() []wire.CommittedOffset { return slices.Concat(s...) }

// committedOffsetCharge is nothing for a committed offset that only removes another.
func committedOffsetCharge(committedOffset wire.CommittedOffset) quota.Usage {
	if committedOffset.IsEmpty() {
		return quota.Usage{}
	}
	charge := quota.GroupData(quota.OffsetRowBytes + len(committedOffset.Topic) + len(committedOffset.Note))
	charge[quota.OffsetCount] = 1
	return charge
}
