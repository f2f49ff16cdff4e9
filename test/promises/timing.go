package main

// The part of the judge that holds a History to the promises about time.

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"
	"strings"
	"time"
)

func (j *judge) spans(kind string) (list []*Span) {
	for _, s := range j.Spans {
		if s.Kind == kind {
			list = append(list, s)
		}
	}
	return list
}

// running is the length of a stretch, less the time in which the recorder was stalled.
func (j *judge) running(from, to Time) Time {
	length := to - from
	for _, s := range j.Spans {
		if s.Kind == "stall" {
			length -= max(0, min(to, s.To)-max(from, s.From))
		}
	}
	return length
}

// soundStretches are the times in which some one set of three replicas stayed sound, and the writers were writing.
func (j *judge) soundStretches() (stretches []Span) {
	var ids []int
	for _, s := range j.spans("life") {
		if s.Node < relayID && !slices.Contains(ids, s.Node) {
			ids = append(ids, s.Node)
		}
	}
	for _, load := range j.spans("load") {
		for x := range ids {
			for y := range x {
				for z := range y {
					three := []int{ids[z], ids[y], ids[x]}
					var troubles []*Span
					for _, s := range j.Spans {
						if s.Kind == "void" || s.Kind == "no-majority" || s.Kind == "unsound" && slices.Contains(three, s.Node) {
							troubles = append(troubles, s)
						}
					}
					for _, s := range j.Splits {
						if s.divides(three) {
							troubles = append(troubles, &Span{From: s.From, To: s.To})
						}
					}
					slices.SortFunc(troubles, func(a, b *Span) int { return cmp.Compare(a.From, b.From) })
					from := load.From
					for _, id := range three {
						from = max(from, j.started(id, 0))
					}
					for _, s := range append(troubles, &Span{From: load.To}) {
						if to := min(s.From, load.To); to > from {
							stretches = append(stretches, Span{From: from, To: to, Note: fmt.Sprint(three)})
						}
						from = max(from, s.To)
					}
				}
			}
		}
	}
	return stretches
}

func (j *judge) timing() {
	successes := map[string][]Time{}
	gentle, without := j.spans("gentle"), j.spans("no-majority")
	for _, a := range j.Appends {
		for _, c := range a.Calls {
			if c.Outcome == Saved {
				successes[a.Writer] = append(successes[a.Writer], c.End)
			}
			if c.Timeout > 0 && c.End-c.Begin > c.Timeout {
				j.hold("P7", c.End-c.Begin < c.Timeout+2*time.Second || j.running(c.Begin, c.End) < c.Timeout+2*time.Second, "%v outlasted its timeout of %v: %v", a, c.Timeout, c)
			}
			for _, s := range without {
				if a.Calls[0].Begin > s.From && a.Calls[0].Begin < s.To && a.Twin == "" {
					j.hold(s.Note, c.Outcome != Saved || c.End > s.To, "%v was saved between %s and %s, when no majority could save it: %v", a, seconds(s.From), seconds(s.To), c)
				}
			}
			for _, s := range gentle {
				if _, steady := j.Steady[a.Writer]; steady && c.Door == "native" && c.Begin > s.From && c.Begin < s.To {
					j.hold("P25", c.Outcome == Saved, "%v failed during handovers and orderly restarts: %v", a, c)
				}
			}
		}
	}
	stretches := j.soundStretches()
	for _, writer := range slices.Sorted(maps.Keys(j.Steady)) {
		times := successes[writer]
		slices.Sort(times)
		worst := map[int]Span{} // For each gap between successes, its longest overlap with one stretch.
		for _, s := range stretches {
			k, _ := slices.BinarySearch(times, s.From)
			for from := s.From; from < s.To; k++ {
				to := s.To
				if k < len(times) {
					to = min(to, times[k])
				}
				if to-from > 300*time.Millisecond && to-from > worst[k].To-worst[k].From {
					worst[k] = Span{From: from, To: to, Note: s.Note}
				}
				from = to
			}
			if s.To-s.From > 5*time.Second {
				j.Checks["P5"]++
			}
		}
		kind := writer[:strings.LastIndex(writer, "-")]
		for _, k := range slices.Sorted(maps.Keys(worst)) {
			pause := j.running(worst[k].From, worst[k].To)
			j.Pauses[kind] = max(j.Pauses[kind], pause.Seconds())
			j.hold("P5/"+j.Steady[writer], pause <= 5*time.Second, "%s had nothing saved for %s, from %s, while replicas %s were sound",
				writer, seconds(pause), seconds(worst[k].From), worst[k].Note)
		}
	}
	for _, s := range j.spans("steady") {
		var terms []string
		for _, t := range j.Terms {
			if t.At > s.From && t.At < s.To {
				terms = append(terms, fmt.Sprint(t.Term))
			}
		}
		// One new leader could be the machine's doing.
		j.hold("P23", len(terms) < 2, "%d new leaders between %s and %s, with only %s", len(terms), seconds(s.From), seconds(s.To), s.Note)
	}
	for _, s := range j.spans("slow") {
		j.slow(s)
	}
	j.sluggish(successes)
	j.abuse(successes)
}

// sluggish requires a success of each steady Go and Kafka writer. Those over HTTP give up on a try long before any commit.
func (j *judge) sluggish(successes map[string][]Time) {
	for _, s := range j.spans("sluggish") {
		for _, writer := range slices.Sorted(maps.Keys(j.Steady)) {
			if !strings.HasPrefix(writer, "http") {
				saved := slices.ContainsFunc(successes[writer], func(t Time) bool { return t > s.From && t < s.To })
				j.hold("P81", saved, "with %s, %s had nothing saved from %s to %s", s.Note, writer, seconds(s.From), seconds(s.To))
			}
		}
	}
}

// abuse holds the bystanders of a hostile client to 5 s.
func (j *judge) abuse(successes map[string][]Time) {
	for _, c := range j.Commits {
		if c.Confirmed && c.Name == "register k" {
			successes["the committer of offsets"] = append(successes["the committer of offsets"], c.End)
		}
	}
	for _, s := range j.spans("abuse") {
		for _, victim := range append(slices.Sorted(maps.Keys(j.Steady)), "the committer of offsets") {
			from, pause := s.From, Time(0)
			for _, t := range append(slices.Clone(successes[victim]), s.To) {
				if t > from && t <= s.To {
					from, pause = t, max(pause, j.running(from, t))
				}
			}
			j.hold("P38", pause <= 5*time.Second, "after %s, %s had nothing saved for %s", s.Note, victim, seconds(pause))
		}
	}
}

// slow gives "a second or two" the benefit of a third.
func (j *judge) slow(s *Span) {
	const limit = 3 * time.Second
	for _, a := range j.Appends {
		if _, steady := j.Steady[a.Writer]; steady && a.Calls[0].Door == "native" {
			if c := a.Calls[0]; c.Begin > s.From && c.Begin < s.To {
				j.hold("P24", c.End-c.Begin < limit || j.running(c.Begin, c.End) < limit, "with %s, %v waited too long: %v", s.Note, a, c)
			}
		}
	}
	for _, r := range j.Reads {
		if !r.Follow || r.Door != "native" || r.Node != 0 || j.NoFinal {
			continue
		}
		worst, when := Time(0), Time(0)
		for _, e := range r.Entries {
			k := sort.Search(len(j.confirmed), func(k int) bool { return j.confirmed[k].length > int(e.Index) })
			if k < len(j.confirmed) && j.confirmed[k].at > s.From && j.confirmed[k].at < s.To {
				if at := Time(e.At) * time.Millisecond; at-j.confirmed[k].at > worst {
					worst, when = at-j.confirmed[k].at, at
				}
			}
		}
		j.hold("P24", j.running(when-worst, when) < limit, "with %s, %s got an entry %s after it was confirmed, at %s", s.Note, r.Who, seconds(worst), seconds(when))
	}
}
