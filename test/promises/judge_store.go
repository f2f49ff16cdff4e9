package main

// The part of the judge that holds a Store to the promises. Every absence needs a cause, and no erased item may show.

import (
	"cmp"
	"slices"
	"strings"
)

// fate is what the whole record says of one item.
type fate struct {
	*Item
	offset int64 // -1 if no receipt or read has given it.
	// From these times on it may be missing for an erasure, must be, and may be missing for a later item with its key.
	erasable, erased, superseded Time
}

type storeJudge struct {
	*judge
	fates  []*fate
	at     map[position]int
	placed map[string][]*fate // By offset.
}

func (j *judge) store() {
	if j.Store == nil {
		return
	}
	s := &storeJudge{judge: j, at: map[position]int{}, placed: map[string][]*fate{}}
	for _, i := range j.Store.Items {
		if s.fates = append(s.fates, &fate{i, -1, forever, forever, forever}); i.Outcome == Saved {
			if j.Counts["items saved at "+i.Door]++; i.Offset >= 0 {
				s.place(Got{i.Stream, i.Offset, i.ID}, "its receipt")
			}
		}
	}
	for _, l := range j.Store.Looks {
		for _, g := range l.Got {
			s.place(g, l)
		}
	}
	for _, list := range s.placed {
		slices.SortFunc(list, func(a, b *fate) int { return cmp.Compare(a.offset, b.offset) })
	}
	s.erasures()
	s.supersessions()
	for _, l := range j.Store.Looks {
		for _, stream := range j.Store.Streams {
			if l.Stream == "" || l.Stream == stream {
				s.look(l, stream)
			}
		}
	}
	for _, l := range j.Store.Looks {
		s.pieces(l)
	}
	for _, search := range j.Store.Searches {
		for id, file := range search.Found {
			j.hold("P168", s.fates[id].erased == forever, "%v was erased, and its bytes are in %s", s.fates[id], file)
		}
	}
	if slices.ContainsFunc(j.Store.Looks, func(l *Look) bool { return l.IsLast }) {
		s.transactions()
	}
}

func (s *storeJudge) place(g Got, by any) {
	if !s.hold("P11", g.Put >= 0 && s.fates[g.Put].Stream == g.Stream, "%v got what nobody sent: %+v", by, g) {
		return
	}
	f, at := s.fates[g.Put], position{g.Stream, g.Offset}
	if f.offset >= 0 {
		s.hold("P4", f.offset == g.Offset, "%v is at offset %d, and by %v at %d", f, f.offset, by, g.Offset)
		return
	}
	other, isTaken := s.at[at]
	s.hold("P2", !isTaken, "%v has item %d, and by %v item %d", at, other, by, f.ID)
	s.hold("P8", f.Outcome != Refused, "%v was refused or aborted, and %v found it", f, by)
	f.offset, s.at[at], s.placed[g.Stream] = g.Offset, f.ID, append(s.placed[g.Stream], f)
}

func (s *storeJudge) erasures() {
	for _, e := range s.Store.Erasures {
		for _, f := range s.placed[e.Stream] {
			inRange := e.From <= f.offset && f.offset < e.Until
			if inRange || f.Key == e.Key && f.Begin < e.End {
				f.erasable = min(f.erasable, e.Begin)
			}
			if e.Confirmed && (inRange || f.Key == e.Key && f.Outcome == Saved && f.End < e.Begin) {
				f.erased = min(f.erased, e.End)
				s.Counts["items erased"]++
			}
		}
	}
}

func (s *storeJudge) supersessions() {
	byKey := map[[2]string][]*fate{}
	for _, f := range s.fates {
		if key := [2]string{f.Stream, f.Key}; strings.HasPrefix(f.Stream, compactedTopic) && f.Outcome != Refused {
			byKey[key] = append(byKey[key], f)
		}
	}
	for _, list := range byKey {
		for _, f := range list {
			if f.IsTombstone {
				f.superseded = f.Begin + tombstoneLife
			}
			for _, later := range list { // One that nobody saw may have been saved, and removed in its turn.
				if later.offset > f.offset || later.offset < 0 {
					f.superseded = min(f.superseded, later.Begin)
				}
			}
		}
	}
}

func (s *storeJudge) look(l *Look, stream string) {
	if l.IsLast {
		s.hold("P18", l.Whole, "%v failed, when all faults had ended", l)
	}
	shown, last := map[int]bool{}, int64(-1)
	for _, g := range l.Got {
		if g.Stream == stream {
			s.hold("P13", g.Offset > last, "%v got offset %d of %s after %d", l, g.Offset, stream, last)
			shown[g.Put], last = true, g.Offset
		}
	}
	isCompacted := strings.HasPrefix(stream, compactedTopic)
	table, revived := map[string]*fate{}, map[string]*fate{}
	for _, f := range s.placed[stream] {
		isDue := f.offset < last || l.Whole && l.Linearizable && f.Outcome == Saved && f.End < l.Begin
		delete(revived, f.Key)
		switch {
		case shown[f.ID]:
			if table[f.Key] = f; l.Linearizable {
				s.hold("P168", f.erased > l.Begin, "%v got %v, which was erased at %s", l, f, seconds(f.erased))
			}
		case !isDue || f.erasable < l.End:
		case isCompacted:
			s.hold("P166", f.superseded < l.End, "%v lacks offset %d, %v, which nothing had superseded", l, f.offset, f)
			if older := table[f.Key]; f.IsTombstone && older != nil && !older.IsTombstone {
				revived[f.Key] = older
			}
		default:
			s.hold("P167", false, "%v lacks offset %d, %v, which nobody had removed", l, f.offset, f)
		}
	}
	for _, f := range revived {
		s.hold("P166", l.End-l.Begin > tombstoneLife, "%v got %v, and not the tombstone that ends its key", l, f)
	}
}

// pieces requires a read that came to its end to have all that a transaction wrote to its streams, or none.
func (s *storeJudge) pieces(l *Look) {
	shown, sent := map[int]int{}, map[int]int{}
	for _, g := range l.Got {
		if l.Whole && g.Put >= 0 && s.fates[g.Put].Transaction != 0 {
			shown[s.fates[g.Put].Transaction]++
		}
	}
	if len(shown) == 0 {
		return
	}
	for _, f := range s.fates {
		if l.Stream == "" || l.Stream == f.Stream {
			sent[f.Transaction]++
		}
	}
	for number, count := range shown {
		s.hold("P174", count == sent[number], "%v has %d of the %d records of transaction %d", l, count, sent[number], number)
	}
}

// transactions requires all of each or none, in the order sent, and all if its commit was confirmed.
func (s *storeJudge) transactions() {
	isIn, last := map[int]bool{}, map[string]int64{}
	for _, f := range s.fates {
		isIn[f.Transaction] = isIn[f.Transaction] || f.offset >= 0 || f.Outcome == Saved
	}
	for _, f := range s.fates {
		if f.Transaction != 0 && isIn[f.Transaction] {
			s.hold("P174", f.offset >= last[f.Stream], "%v of transaction %d is at offset %d, after one at %d", f, f.Transaction, f.offset, last[f.Stream])
			last[f.Stream] = max(last[f.Stream], f.offset)
		}
	}
}
