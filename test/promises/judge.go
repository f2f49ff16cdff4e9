package main

// The judge holds a History to the promises. It uses nothing but the History.

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"
	"strings"
	"time"
)

// Breach is all the breaks of one promise in one round, that one narrowing (or none) admits.
type Breach struct {
	Promise, Narrowing string
	Count              int
	Examples           []string
}

type Verdict struct {
	Round    string
	Seed     uint64
	Checks   map[string]int
	Breaches []*Breach
	Counts   map[string]int
	Faults   map[string]int
	Pauses   map[string]float64 // The longest while a sound majority was connected, by kind of writer.
	Unstaged string
}

type judge struct {
	*History
	*Verdict
	log      []Seen
	place    []int            // Of each append's first entry, or -1.
	byStream map[string][]int // Indexes.
	times    map[string][]int64

	confirmed, revealed frontier
}

// frontier says how long the log was known to be, before a moment.
type frontier []mark

type mark struct {
	at     Time
	length int
}

func (f frontier) sorted() frontier {
	slices.SortFunc(f, func(a, b mark) int { return cmp.Compare(a.at, b.at) })
	for i := 1; i < len(f); i++ {
		f[i].length = max(f[i].length, f[i-1].length)
	}
	return f
}

func (f frontier) before(t Time) int {
	if i := sort.Search(len(f), func(i int) bool { return f[i].at >= t }); i > 0 {
		return f[i-1].length
	}
	return 0
}

func seconds(t Time) string { return fmt.Sprintf("%.3f s", t.Seconds()) }

func (a *Append) String() string {
	text := fmt.Sprintf("append %d of %s", a.ID, a.Writer)
	if a.Seq != 0 {
		text += fmt.Sprintf(" (%s number %d)", a.Client, a.Seq)
	}
	return text
}

func (c *Call) String() string {
	return fmt.Sprintf("[%s, node %d, %s to %s: %s %s index %d offset %d %s]", c.Door, c.Node, seconds(c.Begin), seconds(c.End),
		[]string{"unknown", "saved", "refused", "muddled"}[c.Outcome], c.Reason, c.Index, c.Offset, c.Detail)
}

func (r *Read) String() string {
	return fmt.Sprintf("the read of %v by %s [%s, node %d, %s to %s, from %s %d, until %d, limit %d, %d entries]",
		r.Streams, r.Who, r.Door, r.Node, seconds(r.Begin), seconds(r.End), r.Start, r.From, r.Until, r.Limit, len(r.Entries))
}

func (a *Ask) String() string {
	return fmt.Sprintf("%s %s [%s, node %d, %s to %s] was given as %d", a.Kind, a.Name, a.Door, a.Node, seconds(a.Begin), seconds(a.End), a.Value)
}

// hold counts one check of a promise, which may be written "P5/N9" if a narrowing admits the break.
func (j *judge) hold(promise string, held bool, format string, args ...any) bool {
	promise, narrowing, _ := strings.Cut(promise, "/")
	if j.Checks[promise]++; held {
		return true
	}
	i := slices.IndexFunc(j.Breaches, func(b *Breach) bool { return b.Promise == promise && b.Narrowing == narrowing })
	if i < 0 {
		i, j.Breaches = len(j.Breaches), append(j.Breaches, &Breach{Promise: promise, Narrowing: narrowing})
	}
	if b := j.Breaches[i]; len(b.Examples) < 3 {
		example := fmt.Sprintf(format, args...)
		b.Examples = append(b.Examples, example[:min(len(example), 700)])
	}
	j.Breaches[i].Count++
	return false
}

func judgeOf(h *History) *Verdict {
	j := &judge{History: h, log: withTrail(h), Verdict: &Verdict{
		Round: h.Round, Seed: h.Seed, Faults: h.Faults, Checks: map[string]int{}, Counts: map[string]int{}, Pauses: map[string]float64{},
	}}
	j.tally()
	defer j.specialCases()
	if j.hold("P18", !h.NoFinal, "in the end no node gave the whole log, so most promises could not be checked") {
		j.finalLog()
		if h.Fork != "" && j.forked() {
			return j.Verdict
		}
		j.appends()
		j.numbers()
		j.reads()
		j.asks()
		j.group()
	}
	j.topics()
	j.bank()
	j.store()
	j.parcels()
	j.grants()
	j.timing()
	j.handshakes()
	for _, peak := range h.Peaks {
		j.hold("P75", peak.MiB < 1536, "node %d took %d MiB", peak.Node, peak.MiB)
	}
	for _, run := range h.Replays {
		j.hold("P84", run.Digests[0] == run.Digests[1], "two runs of %q differ: %v", run.Command, run.Digests)
	}
	for _, p := range h.Probes {
		j.hold(p.Promise, p.Held, "%s", p.What)
	}
	// These say that the first promises hold through some fault.
	safe := !slices.ContainsFunc(j.Breaches, func(b *Breach) bool {
		return b.Narrowing == "" && slices.Contains([]string{"P1", "P2", "P18"}, b.Promise)
	})
	for promise, fault := range map[string]string{"P19": "damage", "P26": "member changed", "P28": "full disk"} {
		if h.Faults[fault] > 0 {
			j.hold(promise, safe, "P1, P2 or P18 broke in a round with this fault: %s", fault)
		}
	}
	return j.Verdict
}

// trailStream marks an event's place in the judge's log. No read that is judged may be given one.
const trailStream = -2

// withTrail is the final log, with the audit trail's events in their places. Each has its number as its offset.
func withTrail(h *History) []Seen {
	log := slices.Clone(h.Final)
	for i, event := range h.Trail {
		log = slices.Insert(log, min(int(event.Index), len(log)), Seen{Index: int32(event.Index), Offset: int32(i), Append: -1, Stream: trailStream, Bad: true})
	}
	return log
}

func (j *judge) tally() {
	for _, a := range j.Appends {
		for _, c := range a.Calls {
			j.Counts[[]string{"unknown", "saved", "refused", "unknown"}[c.Outcome]]++
			if c.Outcome == Saved {
				j.Counts["saved at "+c.Door]++
			}
		}
	}
	for _, r := range j.Reads {
		if j.Counts["entries read"] += len(r.Entries); r.Whole {
			j.Counts["reads"]++
		}
	}
	j.Counts["entries"], j.Counts["leaders"] = len(j.log), len(j.Terms)
}

func (j *judge) lengthBefore(stream string, index int) int64 {
	return int64(sort.SearchInts(j.byStream[stream], index))
}

// finalLog checks the log against what was sent, and finds each append in it.
func (j *judge) finalLog() {
	j.place, j.byStream, j.times = slices.Repeat([]int{-1}, len(j.Appends)), map[string][]int{}, map[string][]int64{}
	for i, s := range j.log {
		if s.Stream == trailStream {
			j.hold("P11", int(s.Index) == i, "entry %d is an event with index %d", i, s.Index)
			latest := j.Trail[s.Offset].Time
			if n := len(j.times[""]); n > 0 {
				latest = max(latest, j.times[""][n-1])
			}
			j.times[""] = append(j.times[""], latest)
			continue
		}
		sent := !s.Bad && int(s.Append) < len(j.Appends) && int(s.Part) < len(j.Appends[s.Append].Streams) &&
			j.Appends[s.Append].Streams[s.Part] == allStreams[s.Stream]
		if !j.hold("P11", sent, "nobody sent entry %d: %+v", i, s) {
			j.times[""] = append(j.times[""], 0)
			continue
		}
		a, stream := j.Appends[s.Append], allStreams[s.Stream]
		j.hold("P11", int(s.Index) == i && int(s.Offset) == len(j.byStream[stream]), "entry %d has index %d, and offset %d in %s, which had %d entries",
			i, s.Index, s.Offset, stream, len(j.byStream[stream]))
		j.byStream[stream] = append(j.byStream[stream], i)
		for _, name := range []string{"", stream} { // The latest time so far, which is what a read from a time goes by.
			latest := a.Stamp
			if n := len(j.times[name]); n > 0 {
				latest = max(latest, j.times[name][n-1])
			}
			j.times[name] = append(j.times[name], latest)
		}
		follows := s.Part == 0 || i > 0 && j.log[i-1].Append == s.Append && j.log[i-1].Part == s.Part-1
		leads := int(s.Part) == len(a.Streams)-1 || i+1 < len(j.log) && j.log[i+1].Append == s.Append && j.log[i+1].Part == s.Part+1
		if len(a.Streams) > 1 {
			j.hold("P9", follows && leads, "index %d has entry %d of %d of %v, without its neighbours", i, s.Part+1, len(a.Streams), a)
		}
		if s.Part == 0 && j.hold("P4", j.place[a.ID] < 0, "%v is at both %d and %d: %v", a, j.place[a.ID], i, a.Calls) {
			j.place[a.ID] = i
		}
	}
	for _, a := range j.Appends {
		for _, c := range a.Calls {
			if at := j.place[a.ID]; c.Outcome == Saved && at >= 0 {
				j.confirmed = append(j.confirmed, mark{c.End, at + len(a.Streams)})
			}
		}
	}
	j.revealed = slices.Clone(j.confirmed)
	for _, r := range j.Reads {
		for k, s := range r.Entries {
			if k+1 == len(r.Entries) || r.Entries[k+1].At != s.At {
				j.revealed = append(j.revealed, mark{Time(s.At) * time.Millisecond, min(j.indexOf(s)+1, len(j.log))})
			}
		}
	}
	for _, ask := range j.Asks { // An answer about the end reveals all that is before it.
		if list := j.byStream[ask.Name]; ask.Kind == "stream-end" && ask.Value > 0 && ask.Value <= int64(len(list)) {
			j.revealed = append(j.revealed, mark{ask.End, list[ask.Value-1] + 1})
		} else if ask.Kind == "end" && ask.Value <= int64(len(j.log)) {
			j.revealed = append(j.revealed, mark{ask.End, int(ask.Value)})
		}
	}
	j.confirmed.sorted()
	j.revealed.sorted()
}

// forked judges a round in which a disk was rolled back behind everyone's back. After a loss there are two histories,
// and the other promises would only report the same thing again.
func (j *judge) forked() bool {
	lost := 0
	example := ""
	for _, a := range j.Appends {
		k := slices.IndexFunc(a.Calls, func(c *Call) bool { return c.Outcome == Saved })
		if a.Twin == "" && j.place[a.ID] < 0 && k >= 0 {
			lost, example = lost+1, cmp.Or(example, fmt.Sprint(a, " ", a.Calls[k]))
		}
	}
	if j.Noticed && j.Fork != "mark" {
		j.Counts["rollbacks that were noticed"]++
	}
	what := fmt.Sprintf("%d confirmed appends are not in the log, such as %s", lost, example)
	for _, promise := range map[string][]string{"holder": {"P1", "P20"}, "strict": {"P1", "P21"}, "unwinnable": {"P1/N1"}, "mark": {"P1", "P6"}}[j.Fork] {
		if lost > 0 || !j.Noticed || j.Fork == "mark" {
			j.hold(promise, lost == 0, "%s", what)
		}
	}
	for _, p := range j.Probes {
		if lost > 0 && p.Promise == "P21/if lost" {
			j.hold("P21", p.Held, "%s", p.What)
		}
	}
	j.Probes = slices.DeleteFunc(slices.Clone(j.Probes), func(p Probe) bool { return p.Promise == "P21/if lost" })
	return lost > 0
}

func (j *judge) appends() {
	lanes := map[string]*Append{}
	for _, a := range j.Appends {
		at, saved, refused := j.place[a.ID], false, true
		for k, c := range a.Calls {
			j.hold("P8", c.Outcome != Muddled, "%v: %v", a, c)
			refused = refused && c.Outcome == Refused
			if c.Outcome == Saved {
				j.receipt(a, c, saved, k)
				saved = true
			} else if c.Reason == "unchecked" {
				j.hold("P14", a.Forbid != "" || !isLatest(a, saved), "%v was its client's latest, and the log could not check it: %v", a, c)
			} else if c.Reason == "condition_failed" {
				j.failedCondition(a, c)
			} else if a.Seq != 0 && a.Forbid == "" && a.Twin == "" && c.Outcome == Refused {
				j.hold("P14", c.Reason != "client_retired", "%v was refused, though its ID was in use: %v", a, c)
				j.hold("P14", !saved || c.Status != 400 && c.Status != 409, "%v had been confirmed, and its repeat was refused: %v", a, c)
				if c.Reason == "sequence_gap" && strings.HasPrefix(a.Writer, "named") {
					j.hold("P14", false, "%v came after the number before it was confirmed, and was refused: %v", a, c)
				}
			}
		}
		if refused && len(a.Calls) > 0 {
			j.hold("P8", at < 0, "%v was refused, and is at index %d: %v", a, at, a.Calls)
		}
		if a.Forbid != "" {
			j.hold(a.Forbid, at < 0 && !saved, "%v had to be refused, and was not (index %d): %v", a, at, a.Calls)
		}
		if at < 0 {
			continue
		}
		for _, condition := range a.If {
			length := j.lengthBefore(condition.Stream, at)
			j.hold("P10", length == condition.Next, "%v wanted %v, and was saved at %d, where the stream had %d", a, condition, at, length)
		}
		earlier := j.confirmed.before(a.Calls[0].Begin)
		j.hold("P12", at >= earlier, "%v is at %d, but index %d was confirmed before it was sent: %v", a, at, earlier-1, a.Calls)
		if before := lanes[a.Lane]; a.Lane != "" && saved {
			if lanes[a.Lane] = a; before != nil {
				j.hold("P12", j.place[before.ID] < at, "%v is at %d, before %v at %d", a, at, before, j.place[before.ID])
			}
		}
	}
}

// isLatest says whether the log has to remember an append: its client has not gone on beyond what it may still ask.
func isLatest(a *Append, repeat bool) bool {
	return a.Twin == "" && (a.Seq == 0 || !repeat && !strings.HasPrefix(a.Writer, "restarting"))
}

func (j *judge) receipt(a *Append, c *Call, repeat bool, tries int) {
	at, promise := j.place[a.ID], map[string]string{"": "P1", "numbered": "P15", "unnumbered": "P15"}[a.Twin]
	if a.Forbid != "" || !j.hold(promise, at >= 0, "%v was confirmed, and is not in the log: %v", a, c) {
		return
	}
	if repeat {
		promise = "P14"
	}
	j.hold(promise, (c.Index < 0 || c.Index == int64(at)) && (c.Offset < 0 || c.Offset == int64(j.log[at].Offset)),
		"%v is at index %d and offset %d, but its receipt was %v", a, at, j.log[at].Offset, c)
	if c.Door != "kafka" && isLatest(a, repeat) {
		j.hold("P14", c.Index >= 0, "%v was its client's latest, and was confirmed with no index after %d tries: %v", a, tries, c)
	}
}

func (j *judge) failedCondition(a *Append, c *Call) {
	stream, said := c.Failed.Stream, c.Failed.Next
	i := slices.IndexFunc(a.If, func(condition Condition) bool { return condition.Stream == stream })
	if !j.hold("P10", i >= 0 && a.If[i].Next != said, "%v wanted %v, and was refused because of %v", a, a.If, c.Failed) {
		return
	}
	least := j.lengthBefore(stream, j.confirmed.before(c.Begin))
	possible := said >= least && said <= int64(len(j.byStream[stream])) &&
		(said == 0 || j.Appends[j.log[j.byStream[stream][said-1]].Append].Calls[0].Begin < c.End)
	j.hold("P10", possible, "%v was told %v, which was not so during the call (%d were confirmed before it): %v", a, c.Failed, least, c)
	if a.Seq != 0 {
		j.hold("P14", j.place[a.ID] < 0, "%v is at index %d, and yet a repeat was refused: %v", a, j.place[a.ID], a.Calls)
	}
}

// numbers checks that each client ID's numbers are in the log once each, in order, and that its last number is true.
func (j *judge) numbers() {
	last, confirmed := map[string]uint64{}, map[string]frontier{}
	for i, s := range j.log {
		if s.Bad || int(s.Append) >= len(j.Appends) || j.place[s.Append] != i || j.Appends[s.Append].Seq == 0 {
			continue
		}
		a := j.Appends[s.Append]
		if j.hold("P4", a.Seq > last[a.Client], "%v is at %d, after number %d", a, i, last[a.Client]) {
			j.hold("P14", a.Seq == last[a.Client]+1, "%v is at %d, straight after number %d", a, i, last[a.Client])
			last[a.Client] = a.Seq
		}
		for _, c := range a.Calls {
			if c.Outcome == Saved {
				confirmed[a.Client] = append(confirmed[a.Client], mark{c.End, int(a.Seq)})
			}
		}
	}
	for _, f := range confirmed {
		f.sorted()
	}
	for _, ask := range j.Asks {
		if least := int64(confirmed[ask.Name].before(ask.Begin)); ask.Kind == "last-sequence" {
			j.hold("P14", ask.Value >= least && ask.Value <= int64(last[ask.Name]), "%v; %d was confirmed before, and the log ends with %d", ask, least, last[ask.Name])
		}
	}
}

// indexOf is the log's length for an entry that it has no place for.
func (j *judge) indexOf(s Seen) int {
	if s.Index >= 0 {
		return int(s.Index)
	}
	if s.Stream >= 0 && s.Offset >= 0 && int(s.Offset) < len(j.byStream[allStreams[s.Stream]]) {
		return j.byStream[allStreams[s.Stream]][s.Offset]
	}
	return len(j.log)
}

// next is the first index from i on that is in one of the streams, or the log's length.
func (j *judge) next(streams []string, i int) int {
	if streams == nil {
		for i < len(j.log) && j.log[i].Stream == trailStream {
			i++
		}
		return min(i, len(j.log))
	}
	first := len(j.log)
	for _, stream := range streams {
		if k := j.lengthBefore(stream, i); int(k) < len(j.byStream[stream]) {
			first = min(first, j.byStream[stream][k])
		}
	}
	return first
}

// started is when the earliest run of the node began that could have answered a request.
func (j *judge) started(node int, request Time) Time {
	for _, s := range j.Spans {
		if s.Kind == "life" && s.Node == node && s.To > request {
			return s.From
		}
	}
	return 0
}

func (j *judge) reads() {
	for _, r := range j.Reads {
		at, sound := j.start(r), true
		for _, s := range r.Entries {
			i := j.indexOf(s)
			if j.Checks["P2"]++; !s.Bad && i < len(j.log) && j.log[i].Append == s.Append && j.log[i].Part == s.Part &&
				(s.Offset < 0 || s.Offset == j.log[i].Offset) && s.Stream == j.log[i].Stream && i == j.next(r.Streams, at) {
				at = i + 1
				continue
			}
			sound = j.hold("P11", !s.Bad, "%v got bytes that nobody sent: %+v", r, s) &&
				j.hold("P2", i < len(j.log), "%v got %+v, beyond the end of the final log", r, s) &&
				j.hold("P2", j.log[i].Append == s.Append && j.log[i].Part == s.Part && s.Stream == j.log[i].Stream && (s.Offset < 0 || s.Offset == j.log[i].Offset),
					"%v got %+v, where the final log has %+v", r, s, j.log[i]) &&
				j.hold("P13", false, "%v got index %d, when %d was next", r, i, j.next(r.Streams, at))
			break
		}
		known, lacking := j.confirmed.before(r.Begin), j.next(r.Streams, at)
		if r.Reason == "beyond_the_end" || r.Reason == "gone" {
			j.hold("P17", r.Reason != "gone" && (r.Start == "index" && r.From > int64(known) || r.Start == "offset" && r.From > j.lengthBefore(r.Streams[0], known)),
				"%v was told %s, when %d entries had been confirmed", r, r.Reason, known)
		}
		if r.Follow && r.Door == "native" {
			j.hold("P29", !strings.HasPrefix(r.Reason, "ended") && !r.Whole, "%v %s", r, r.Reason)
		}
		if !sound || !r.Whole {
			continue
		}
		j.Checks["P17"]++
		j.hold("P13", r.Until == 0 || len(r.Entries) == 0 || int64(at) <= r.Until, "%v went on to %d", r, at)
		// What such a place stands for is judged by the read that goes on from it.
		isDated := r.awaitsItsTime() && r.Next >= firstDatedPlace
		j.hold("P13", isDated || int64(lacking) >= r.Next, "%v says to go on from %d, and left out %d", r, r.Next, lacking)
		j.hold("P2", r.LogEnd <= int64(len(j.log)), "%v says that the log ends at %d, beyond the final log", r, r.LogEnd)
		end := lacking // The answer says that the log goes no further than this.
		if cutShort := r.Limit != 0 && len(r.Entries) == r.Limit || r.Until != 0 && int64(lacking) >= r.Until; r.LogEnd >= 0 {
			j.hold("P13", cutShort || int64(lacking) >= r.LogEnd, "%v stopped before %d, though its log ended at %d", r, lacking, r.LogEnd)
			end = int(r.LogEnd)
		} else if cutShort || !j.hold("P13", r.Until == 0, "%v ended in good order without index %d", r, lacking) {
			continue
		}
		if least := j.revealed.before(r.Begin); r.Linearizable {
			j.hold("P3", end >= least, "%v ended at %d, but %d entries had been confirmed and %d seen before it began", r, end, known, least)
		}
		if least := j.confirmed.before(j.started(r.Node, r.Begin)); r.Node != 0 && least > 0 {
			j.hold("P6", end >= least, "%v ended at %d, but %d entries were confirmed before that node started", r, end, least)
		}
	}
}

// start is the index at which a read has to begin.
func (j *judge) start(r *Read) int {
	switch r.Start {
	case "any":
		return j.indexOf(r.Entries[0])
	case "offset":
		if list := j.byStream[r.Streams[0]]; r.From < int64(len(list)) {
			return list[r.From]
		}
		return len(j.log)
	case "time":
		name := strings.Join(r.Streams, "")
		k, _ := slices.BinarySearch(j.times[name], r.From)
		at := len(j.log)
		if k < len(j.times[name]) && name != "" {
			at = j.byStream[name][k]
		} else if name == "" {
			at = k
		}
		// A read that waits for its time is not sent the event that reaches it, and so still holds back the earlier entries that follow.
		if name == "" && at < len(j.log) && j.log[at].Stream == trailStream {
			isEarly := func(s Seen) bool { return s.Stream == trailStream || !s.Bad && j.Appends[s.Append].Stamp < r.From }
			for at < len(j.log) && isEarly(j.log[at]) && (len(r.Entries) == 0 || at < j.indexOf(r.Entries[0])) {
				at++
			}
		}
		// It may begin a little sooner: with that entry's Kafka batch, or with an entry whose time the record lacks.
		if len(r.Entries) > 0 {
			if first := j.indexOf(r.Entries[0]); first < at {
				a := j.Appends[max(0, min(int(r.Entries[0].Append), len(j.Appends)-1))]
				if a.Stamp == 0 || strings.HasPrefix(a.Writer, "kafka") {
					return first
				}
			}
		}
		return at
	}
	return int(r.From)
}

func (j *judge) asks() {
	for _, ask := range j.Asks {
		least := j.revealed.before(ask.Begin)
		switch ask.Kind {
		case "end":
			j.hold("P3", ask.Value >= int64(least) && ask.Value <= int64(len(j.log)), "%v; %d were known before, and the final log has %d", ask, least, len(j.log))
			for _, end := range ask.Ends {
				length := j.lengthBefore(end.Stream, int(ask.Value))
				j.hold("P3", end.Next == length, "%v with %v, but at that index the stream had %d", ask, end, length)
			}
		case "stream-end":
			length := j.lengthBefore(ask.Name, least)
			j.hold("P3", ask.Value >= length && ask.Value <= int64(len(j.byStream[ask.Name])), "%v; %d were known before", ask, length)
		}
	}
}

// group checks that a fetched offset is from a commit that no confirmed one had replaced, and that the group passed
// over no record.
func (j *judge) group() {
	type key struct {
		name  string
		value int64
	}
	byValue, replaced := map[key][]*Commit{}, map[string]frontier{}
	for _, c := range j.Commits {
		if byValue[key{c.Name, c.Value}] = append(byValue[key{c.Name, c.Value}], c); c.Confirmed {
			replaced[c.Name] = append(replaced[c.Name], mark{c.End, int(c.Begin)})
		}
	}
	for _, f := range replaced {
		f.sorted()
	}
	for _, ask := range j.Asks {
		if ask.Kind != "group-offset" {
			continue
		}
		newest := Time(replaced[ask.Name].before(ask.Begin))
		j.hold("P16", ask.Value == -1 && newest == 0 || slices.ContainsFunc(byValue[key{ask.Name, ask.Value}], func(c *Commit) bool {
			stray := !c.Confirmed || c.End-c.Begin > 100*time.Millisecond // A try of it may land at any time.
			return c.Begin < ask.End && (stray || c.End > newest)
		}), "%v, but a later commit, sent at %s, had been confirmed", ask, seconds(newest))
	}
	for _, stream := range kafkaStreams {
		had := map[int32]bool{}
		for _, r := range j.Reads {
			if r.Who == "billing" && r.Streams[0] == stream {
				for _, s := range r.Entries {
					had[s.Offset] = true
				}
			}
		}
		if offsets := slices.Sorted(maps.Keys(had)); len(had) > 0 {
			gap := sort.Search(len(offsets), func(i int) bool { return int(offsets[i]) > i })
			j.hold("P16", gap == len(offsets), "the group came to offset %d of %s, and read only %d records; it never had offset %d",
				offsets[len(offsets)-1], stream, len(had), gap)
		}
	}
}
