package check

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"time"

	"tideline/assay/history"
)

const (
	promisedPause = 5 * time.Second
	machines      = 5
	majority      = 3
	shortestPause = 100 * time.Millisecond // Shorter ones are not kept.
	pausesShown   = 8
	warmUp        = 3 * time.Second
)

// Fault is one entry in the schedule of whoever caused the faults. Machines are numbered from 1 to 5.
type Fault struct {
	Kind     string // Empty for a further effect of a fault that is already listed.
	From, To history.Instant
	// Impaired machines are outside promise 5's assumptions meanwhile: down, slow, full, or without an intact disk.
	Impaired []int
	// Cut lists pairs of machines that do not reach each other both ways meanwhile.
	Cut [][2]int
	// Restarts lists the IDs of replicas whose process was surely gone at the instant Stopped.
	Restarts []uint32
	Stopped  history.Instant
}

// Pause is a time in which one majority was connected throughout, and a steady writer had nothing saved.
type Pause struct {
	From    string
	Seconds float64
	Writer  uint32
}

// Calm describes the time from the warm-up to the first fault. The waits are the steady native writers'.
type Calm struct{ Seconds, SavedPerSecond, MedianMs, P99Ms float64 }

type span struct{ from, to history.Instant }

// pace follows each steady writer's successes.
type pace struct {
	writers  map[uint32]*progress
	calmSpan span
	saved    int
	waits    []time.Duration
}

type progress struct {
	door                 history.Door
	lastSaved, lastEnded history.Instant
	gaps                 []span
}

func newPace(faults []Fault) *pace {
	p := &pace{writers: map[uint32]*progress{}, calmSpan: span{to: math.MaxInt64}}
	for _, fault := range faults {
		p.calmSpan.to = min(p.calmSpan.to, fault.From.Add(-time.Second))
	}
	return p
}

func (p *pace) note(a history.Append) {
	if p.calmSpan.from == 0 {
		p.calmSpan.from = a.Began.Add(warmUp)
	}
	if a.Outcome == history.Saved && a.Began >= p.calmSpan.from && a.Began < p.calmSpan.to {
		if p.saved++; a.Kind == history.Steady && a.Door == history.Native {
			p.waits = append(p.waits, a.Ended.Sub(a.Began))
		}
	}
	if a.Kind != history.Steady {
		return
	}
	writer := p.writers[a.Writer]
	if writer == nil {
		writer = &progress{door: a.Door, lastSaved: a.Began}
		p.writers[a.Writer] = writer
	}
	if writer.lastEnded = a.Ended; a.Outcome == history.Saved {
		if a.Ended.Sub(writer.lastSaved) > shortestPause {
			writer.gaps = append(writer.gaps, span{writer.lastSaved, a.Ended})
		}
		writer.lastSaved = a.Ended
	}
}

func (p *pace) calm() Calm {
	if len(p.waits) == 0 {
		return Calm{}
	}
	var last history.Instant
	for _, writer := range p.writers {
		last = max(last, writer.lastEnded)
	}
	slices.Sort(p.waits)
	seconds := min(p.calmSpan.to, last).Sub(p.calmSpan.from).Seconds()
	percentile := func(percent int) float64 { return float64(p.waits[len(p.waits)*percent/100].Microseconds()) / 1000 }
	return Calm{seconds, math.Round(float64(p.saved) / seconds), percentile(50), percentile(99)}
}

// checkPauses holds every steady writer, and not only the luckiest, to promise 5.
func (c *checker) checkPauses(p *pace) {
	connected := connectedSpans(c.faults)
	worst := map[history.Instant]Pause{} // By the second in which it began.
	for number, writer := range p.writers {
		for _, gap := range append(writer.gaps, span{writer.lastSaved, writer.lastEnded}) {
			longest := gap.within(connected)
			if longest.length() > promisedPause {
				c.broke(Paused, "%v writer %d had nothing saved from %v to %v", writer.door, number, longest.from, longest.to)
			}
			pause, second := Pause{longest.from.String(), longest.length().Seconds(), number}, longest.from/1e6
			if pause.Seconds > worst[second].Seconds {
				worst[second] = pause
			}
			if door := &c.traffic[writer.door]; pause.Seconds > door.Pause.Seconds {
				door.Pause = pause
			}
		}
	}
	for _, pause := range worst {
		c.Pauses = append(c.Pauses, pause)
	}
	slices.SortFunc(c.Pauses, func(a, b Pause) int { return cmp.Compare(b.Seconds, a.Seconds) })
	c.Pauses = c.Pauses[:min(len(c.Pauses), pausesShown)]
}

// longestSilence is the longest pause of the cluster as a whole: a time in which no writer at all had a success.
func (c *checker) longestSilence() (longest Pause) {
	var times []history.Instant
	for _, line := range c.acks.machines {
		for i := 1; i < len(line.ends); i++ {
			if line.ends[i] > line.ends[i-1] {
				times = append(times, line.origin+history.Instant(i*grain))
			}
		}
	}
	slices.Sort(times)
	connected := connectedSpans(c.faults)
	for i := 1; i < len(times); i++ {
		if gap := (span{times[i-1], times[i]}); gap.length() > shortestPause {
			if gap = gap.within(connected); gap.length().Seconds() > longest.Seconds {
				longest = Pause{From: gap.from.String(), Seconds: gap.length().Seconds()}
			}
		}
	}
	return longest
}

// within is the longest part of the span that lies in one of the others.
func (s span) within(others []span) (longest span) {
	for _, other := range others {
		if part := (span{max(s.from, other.from), min(s.to, other.to)}); part.to-part.from > longest.to-longest.from {
			longest = part
		}
	}
	return longest
}

func (s span) length() time.Duration { return s.to.Sub(s.from) }

// connectedSpans lists, for every set of three machines, the times in which no fault touched it.
func connectedSpans(faults []Fault) (spans []span) {
	faults = slices.SortedFunc(slices.Values(faults), func(a, b Fault) int { return cmp.Compare(a.From, b.From) })
	for set := range uint(1 << machines) {
		if bits.OnesCount(set) != majority {
			continue
		}
		has := func(machine int) bool { return set>>(machine-1)&1 == 1 }
		splits := func(pair [2]int) bool { return has(pair[0]) && has(pair[1]) }
		var since history.Instant
		for _, fault := range faults {
			if slices.ContainsFunc(fault.Impaired, has) || slices.ContainsFunc(fault.Cut, splits) {
				if fault.From > since {
					spans = append(spans, span{since, fault.From})
				}
				since = max(since, fault.To)
			}
		}
		spans = append(spans, span{since, math.MaxInt64})
	}
	return spans
}
