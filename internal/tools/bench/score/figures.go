package score

import (
	"math"
	"slices"
	"time"
)

// Group is several series that were measured over the same time, taken as one. Its times are those of their samples.
type Group []*Series

// Figures sum up the measured time. The rate counts what finished in it, and the waits what was due in it.
type Figures struct {
	PerSecond      float64      `json:"per_s"`
	Count          int64        `json:"count"`
	Never          int64        `json:"never"`
	P50            Milliseconds `json:"p50_ms"`
	P99            Milliseconds `json:"p99_ms"`
	P999           Milliseconds `json:"p999_ms"`
	Worst          Milliseconds `json:"worst_ms"`
	WorstSecondP99 Milliseconds `json:"worst_second_p99_ms"`
}

// Stretch sums up part of the measured time.
type Stretch struct {
	PerSecond float64      `json:"per_s"`
	P50       Milliseconds `json:"p50_ms"`
	P99       Milliseconds `json:"p99_ms"`
	// Pause is the longest that any one client had something due and was given nothing.
	Pause Milliseconds `json:"pause_ms"`
}

// Figures sums up the group.
func (g Group) Figures() Figures {
	var whole waits
	figures := Figures{WorstSecondP99: None}
	for _, s := range g {
		s.mutex.Lock()
		whole.merge(s.whole)
		s.mutex.Unlock()
	}
	for _, second := range g.Timeline(time.Second) {
		figures.WorstSecondP99 = Longest(figures.WorstSecondP99, second.P99)
	}
	figures.PerSecond = g.Whole().PerSecond
	figures.Count, figures.Never = whole.count(), whole.never
	figures.P50, figures.P99 = whole.quantile(0.5), whole.quantile(0.99)
	figures.P999, figures.Worst = whole.quantile(0.999), whole.quantile(1)
	figures.WorstSecondP99 = min(figures.WorstSecondP99, figures.Worst) // Slices round up more coarsely.
	return figures
}

// Whole is the measured time as one stretch.
func (g Group) Whole() Stretch { return g.Between(0, math.MaxInt64/2) }

// Between sums up the slices that a span touches.
func (g Group) Between(from, until time.Duration) Stretch {
	var due waits
	stretch := Stretch{Pause: None}
	for _, s := range g {
		s.mutex.Lock()
		if from, until := max(from, s.from)-s.from, min(until, s.until)-s.from; from < until {
			first, end := from/s.width, (until+s.width-1)/s.width
			length := min(end*s.width, s.until-s.from) - first*s.width
			for _, part := range s.slices[first:end] {
				due.merge(part.due)
				stretch.PerSecond += float64(part.finished) / length.Seconds()
				if part.pause > 0 {
					stretch.Pause = Longest(stretch.Pause, InMilliseconds(part.pause))
				}
			}
		}
		s.mutex.Unlock()
	}
	stretch.P50, stretch.P99 = due.quantile(0.5), due.quantile(0.99)
	return stretch
}

// PauseBetween is the longest pause that ended from one event until the next. The slice in which the next comes is left to that one,
// unless both come in it.
func (g Group) PauseBetween(event, next time.Duration) Milliseconds {
	if len(g) > 0 && next < g[0].until {
		next = max(next-(next-g[0].from)%g[0].width, event+1)
	}
	return g.Between(event, next).Pause
}

// Timeline cuts the measured time into steps, each a whole number of slices.
func (g Group) Timeline(step time.Duration) (steps []Stretch) {
	if len(g) == 0 {
		return nil
	}
	for at := g[0].from; at < g[0].until; at += step {
		steps = append(steps, g.Between(at, at+step))
	}
	return steps
}

// UsualP99 is the median p99 of the seconds before an event, or of all seconds if none of those had work due. It leaves
// out the last second before the event, whose work may still have been in flight.
func (g Group) UsualP99(event time.Duration) Milliseconds {
	var all, early []Milliseconds
	for i, second := range g.Timeline(time.Second) {
		if second.P99.Known() {
			if all = append(all, second.P99); g[0].from+time.Duration(i+2)*time.Second <= event {
				early = all
			}
		}
	}
	if len(early) > 0 {
		all = early
	}
	if len(all) == 0 {
		return None
	}
	slices.Sort(all)
	return all[(len(all)-1)/2]
}

// NormalAfter is how long after an event the first second begins whose p99 is at most twice the usual one.
// It is Infinite if the run ends first.
func (g Group) NormalAfter(event time.Duration, usual Milliseconds) Milliseconds {
	if !usual.Known() {
		return None
	}
	s := g[0]
	for at := event - (event-s.from)%s.width; at < s.until; at += s.width {
		// A slice with nothing due proves nothing: clients that wait for answers send nothing during a pause.
		if g.Between(at, at+s.width).P99.Known() && g.Between(at, at+time.Second).P99 <= 2*usual {
			return InMilliseconds(max(at-event, 0))
		}
	}
	return Infinite
}

// Finished counts all that has succeeded, measured or not.
func (g Group) Finished() (count int64) {
	for _, s := range g {
		s.mutex.Lock()
		count += s.finished
		s.mutex.Unlock()
	}
	return count
}

// RecentP99 is of the work that has ended since the last call. It is for showing progress.
func (g Group) RecentP99() Milliseconds {
	var recent waits
	for _, s := range g {
		s.mutex.Lock()
		recent.merge(s.recent)
		s.recent = waits{}
		s.mutex.Unlock()
	}
	return recent.quantile(0.99)
}
