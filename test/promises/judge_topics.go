package main

// The part of the judge that holds a TopicRecord to the promises.

import (
	"maps"
	"slices"
)

type position struct {
	stream string
	offset int64
}

type topicJudge struct {
	*judge
	at      map[position]int // Each record's ID, by all that any receipt or read has said.
	placeOf map[int]position
	// For each stream: where trims had been asked to make it start, where they had done so, and how far appends were confirmed.
	asked, trimmed, saved map[string]frontier
}

func (j *judge) topics() {
	if j.Topics == nil {
		return
	}
	t := &topicJudge{j, map[position]int{}, map[int]position{}, map[string]frontier{}, map[string]frontier{}, map[string]frontier{}}
	for _, trim := range j.Topics.Trims {
		if t.asked[trim.Stream] = append(t.asked[trim.Stream], mark{trim.Begin, int(trim.Before)}); trim.Confirmed {
			t.trimmed[trim.Stream] = append(t.trimmed[trim.Stream], mark{trim.End, int(trim.Before)})
			j.Counts["trims at "+trim.Door]++
		}
	}
	for _, p := range j.Topics.Puts {
		if p.Outcome != Saved {
			continue
		}
		j.Counts["saved by key at "+p.Door]++
		j.hold("P149", p.ReceiptsPartition == "" || p.ReceiptsPartition == p.Stream, "record %d belongs in %s, and went to %s by %s", p.ID, p.Stream, p.ReceiptsPartition, p.Door)
		if p.Offset >= 0 { // Kafka may give no offset for a repeat.
			t.place(p.ID, position{p.Stream, p.Offset}, "its receipt")
			t.saved[p.Stream] = append(t.saved[p.Stream], mark{p.End, int(p.Offset) + 1})
		}
	}
	for _, frontiers := range []map[string]frontier{t.asked, t.trimmed, t.saved} {
		for _, f := range frontiers {
			f.sorted()
		}
	}
	for _, s := range j.Topics.Scans {
		t.entries(s)
	}
	for _, s := range j.Topics.Scans {
		t.bounds(s)
	}
}

// place requires one place for each record, and one record for each place.
func (t *topicJudge) place(id int, at position, by any) {
	if other, taken := t.at[at]; taken {
		t.hold("P2", other == id, "%v has record %d, and by %v record %d", at, other, by, id)
	}
	if other, placed := t.placeOf[id]; placed {
		t.hold("P4", other == at, "record %d is at %v, and by %v at %v", id, other, by, at)
	}
	t.at[at], t.placeOf[id] = id, at
}

func (t *topicJudge) entries(s *Scan) {
	if len(s.Got) > 0 {
		t.Counts["topic reads at "+s.Door]++
	}
	for _, g := range s.Got {
		if !t.hold("P11", g.Put >= 0 && g.Put < len(t.Topics.Puts), "%v got bytes that nobody sent: %+v", s, g) {
			continue
		}
		p := t.Topics.Puts[g.Put]
		t.hold("P149", p.Stream == g.Stream, "record %d belongs in %s, and %v found it in %s", p.ID, p.Stream, s, g.Stream)
		t.hold("P8", p.Outcome != Refused, "record %d was refused by %s, and %v found it", p.ID, p.Door, s)
		t.place(p.ID, position{g.Stream, g.Offset}, s)
	}
}

// mayBeGone says whether anything could have removed an entry by some time. A record that nobody has seen has no known age.
func (t *topicJudge) mayBeGone(at position, by Time) bool {
	if topic, _ := partitionOf(at.stream); topic == trimmedTopic {
		return at.offset < int64(t.asked[at.stream].before(by))
	}
	id, known := t.at[at]
	return !known || t.Topics.Puts[id].Begin+topicRetention < by
}

// bounds checks where each stream of a read began and ended, and that nothing between was left out.
func (t *topicJudge) bounds(s *Scan) {
	offsets := map[string][]int64{}
	if s.Stream != "" {
		offsets[s.Stream] = nil
	} else {
		for partition := range int32(topicPartitions) {
			offsets[streamOf(s.Topic, partition)] = nil
		}
	}
	for _, g := range s.Got {
		_, wanted := offsets[g.Stream]
		t.hold("P13", wanted, "%v got an entry of %s", s, g.Stream)
		offsets[g.Stream] = append(offsets[g.Stream], g.Offset)
	}
	if s.IsLast {
		t.hold("P18", s.Whole, "%v failed, when all faults had ended", s)
	}
	promise := map[bool]string{false: "P150", true: "P151"}[s.Topic == expiringTopic]
	if s.Gone && s.Stream != "" {
		t.Counts["gone at "+s.Door]++
		next := position{s.Stream, s.From + int64(len(s.Got))}
		t.hold("P17", t.mayBeGone(next, s.End), "%v was told that %v is gone, and nobody had asked for that", s, next)
	}
	for _, stream := range slices.Sorted(maps.Keys(offsets)) {
		next := s.From
		// passes is a read that goes on at a later offset. Only one from the oldest entry may, and only over what is removed.
		passes := func(to int64) {
			t.hold(promise, s.Stream == "" && t.mayBeGone(position{stream, to - 1}, s.End), "%v passed over offsets %d to %d of %s", s, next, to-1, stream)
		}
		for i, offset := range offsets[stream] {
			if t.hold("P13", offset >= next, "%v got offset %d of %s, when %d was next", s, offset, stream, next) && offset > next {
				// HTTP reports what it loses on the way. The others must fail, once they have begun a stream.
				t.hold("P13", i == 0 || s.Door == "http", "%v went from offset %d of %s to %d without a word", s, next-1, stream, offset)
				passes(offset)
			}
			next = offset + 1
		}
		if !s.Linearizable {
			continue
		}
		if start := int64(t.trimmed[stream].before(s.Begin)); len(offsets[stream]) > 0 {
			t.hold("P150", offsets[stream][0] >= start, "%v got offset %d of %s, which had been trimmed to %d", s, offsets[stream][0], stream, start)
		}
		if end := int64(t.saved[stream].before(s.Begin)); s.Whole && next < end {
			passes(end)
		}
		if s.IsLast && s.Topic == expiringTopic {
			t.hold("P151", len(offsets[stream]) == 0, "%v still got %d entries of %s, long after they had expired", s, len(offsets[stream]), stream)
		}
	}
}
