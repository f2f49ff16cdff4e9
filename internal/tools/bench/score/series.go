// Package score turns single waits into figures.
//
// A [Series] holds the waits of one group of clients, as HDR histograms: one for the whole run, and one for each
// slice of time, by when the work was due. Work that never finished is counted beside them as infinitely slow.
// Clients add to a series through a [Batch] of their own, so that they seldom meet at its lock.
package score

import (
	"math"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// Sample is some work that was due at one time and finished at one time.
type Sample struct {
	Due, Done time.Duration
	Count     int64
	// Idle is since when its client had been given nothing. The client's pause runs from then, or from Due if later.
	Idle   time.Duration
	Failed bool // It never succeeded, and was given up at Done.
	// Untimed work was due on another machine's clock. It counts toward the rate, and nothing else.
	Untimed bool
}

// Series is safe for use by many goroutines. Until Measure is called it only counts.
type Series struct {
	mutex       sync.Mutex
	from, until time.Duration
	width       time.Duration
	finished    int64
	whole       waits
	recent      waits // Since RecentP99 was last called, measured or not.
	slices      []slice
}

type slice struct {
	due      waits
	finished int64
	pause    time.Duration // The longest that ended in the slice.
}

// Measure sets the measured time.
func (s *Series) Measure(from, until time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.from, s.until, s.width = from, until, time.Second/10
	if until-from > 10*time.Minute { // Each slice takes about 25 KB.
		s.width = time.Second
	}
	s.slices = make([]slice, (until-from+s.width-1)/s.width)
}

// Add adds samples. A client with many uses a Batch.
func (s *Series) Add(samples ...Sample) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.add(samples)
}

func (s *Series) add(samples []Sample) {
	for _, sample := range samples {
		if sample.Untimed {
			if s.from <= sample.Done && sample.Done < s.until {
				s.slices[(sample.Done-s.from)/s.width].finished += sample.Count
			}
			continue
		}
		if s.recent.add(sample, sliceDigits); !sample.Failed {
			s.finished += sample.Count
		}
		if sample.Done < s.from || sample.Due >= s.until {
			continue
		}
		ending := &s.slices[(min(sample.Done, s.until-1)-s.from)/s.width]
		ending.pause = max(ending.pause, sample.Done-max(sample.Idle, sample.Due))
		if sample.Done < s.until && !sample.Failed {
			ending.finished += sample.Count
		}
		if sample.Due >= s.from {
			s.whole.add(sample, wholeDigits)
			s.slices[(sample.Due-s.from)/s.width].due.add(sample, sliceDigits)
		}
	}
}

// Batch gathers samples for a series. Any goroutine may use it, but it is cheap only if one thread mostly does.
type Batch struct {
	Series  *Series
	mutex   sync.Mutex
	samples []Sample
}

const (
	batchSamples = 4096 // Enough to be worth moving the histograms to this processor's cache.
	batchAge     = 200 * time.Millisecond
)

// Add adds a sample. The entries of one append that arrive together become one sample.
func (b *Batch) Add(sample Sample) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.samples) > 0 {
		last := &b.samples[len(b.samples)-1]
		if last.Due == sample.Due && last.Done == sample.Done && last.Failed == sample.Failed &&
			last.Untimed == sample.Untimed {
			last.Count, last.Idle = last.Count+sample.Count, min(last.Idle, sample.Idle)
			return
		}
	}
	b.samples = append(b.samples, sample)
	// Whoever waited for the lock would hold up other clients' work, so the samples wait instead.
	if (len(b.samples) >= batchSamples || sample.Done-b.samples[0].Done > batchAge) && b.Series.mutex.TryLock() {
		b.Series.add(b.samples)
		b.Series.mutex.Unlock()
		b.samples = b.samples[:0]
	}
}

// Flush hands over what has been gathered.
func (b *Batch) Flush() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.Series.Add(b.samples...)
	b.samples = b.samples[:0]
}

const (
	wholeDigits = 3
	sliceDigits = 2
	longestWait = time.Hour
)

// waits is a histogram in microseconds that also knows infinity. Its zero value is empty.
type waits struct {
	finite *hdrhistogram.Histogram
	never  int64
}

func (w *waits) prepare(digits int) {
	if w.finite == nil {
		w.finite = hdrhistogram.New(1, longestWait.Microseconds(), digits)
	}
}

func (w *waits) add(sample Sample, digits int) {
	if sample.Failed {
		w.never += sample.Count
		return
	}
	w.prepare(digits)
	wait := min(max(sample.Done-sample.Due, 0), longestWait)
	_ = w.finite.RecordValues(wait.Microseconds(), sample.Count) // It fails only out of range.
}

func (w *waits) merge(other waits) {
	if w.never += other.never; other.finite != nil {
		w.prepare(int(other.finite.SignificantFigures()))
		w.finite.Merge(other.finite)
	}
}

func (w *waits) count() int64 {
	if w.finite == nil {
		return w.never
	}
	return w.never + w.finite.TotalCount()
}

// quantile is the least wait that this share of the work did not exceed.
func (w *waits) quantile(share float64) Milliseconds {
	finite := w.count() - w.never
	rank := math.Ceil(share*float64(w.count()) - 1e-6)
	switch {
	case w.count() == 0:
		return None
	case rank > float64(finite):
		return Infinite
	}
	return Milliseconds(w.finite.ValueAtPercentile(100*rank/float64(finite))) / 1000
}
