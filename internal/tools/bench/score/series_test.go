package score

import (
	"math"
	"testing"
	"time"
)

const ms = time.Millisecond

// play has one append due in each millisecond of a 1 s warm-up and 10 s of measured time.
func play(finish func(due time.Duration) Sample) Group {
	series := new(Series)
	series.Measure(time.Second, 11*time.Second)
	batch, idle := Batch{Series: series}, time.Duration(0)
	for due := time.Duration(0); due < 11*time.Second; due += ms {
		sample := finish(due)
		sample.Due, sample.Count, sample.Idle, idle = due, 1, idle, sample.Done
		batch.Add(sample)
	}
	batch.Flush()
	return Group{series}
}

func expect[T ~float64](t *testing.T, what string, got, want T) {
	t.Helper()
	if got != want && !(math.Abs(float64(got/want)-1) < 0.011) {
		t.Errorf("%s is %v, want %v", what, got, want)
	}
}

func TestAPauseCountsAgainstAllThatWasDueInIt(t *testing.T) {
	g := play(func(due time.Duration) Sample {
		switch {
		case due < 500*ms: // The warm-up's troubles do not count.
			return Sample{Done: 900 * ms}
		case due >= 5000*ms && due < 5500*ms:
			return Sample{Done: 5500 * ms}
		}
		return Sample{Done: due + 2*ms}
	})
	f := g.Figures()
	expect(t, "the rate", f.PerSecond, 1000)
	expect(t, "p50", f.P50, 2)
	expect(t, "p99", f.P99, 400)
	expect(t, "p99.9", f.P999, 490)
	expect(t, "the worst", f.Worst, 500)
	expect(t, "the worst second's p99", f.WorstSecondP99, 490)
	expect(t, "the pause", g.Whole().Pause, 499)
	expect(t, "the pause before it", g.Between(0, 5000*ms).Pause, 1)
	expect(t, "the usual p99", g.UsualP99(5000*ms), 2)
	expect(t, "the time to normal", g.NormalAfter(5000*ms, 2), 500)
	expect(t, "the time to better than ever", g.NormalAfter(5000*ms, 0.5), Infinite)
}

func TestWhatNeverSucceedsIsInfinitelySlow(t *testing.T) {
	f := play(func(due time.Duration) Sample { return Sample{Done: due + ms, Failed: due%(200*ms) == 0} }).Figures()
	expect(t, "the rate", f.PerSecond, 995)
	expect(t, "p99", f.P99, 1)
	expect(t, "p99.9", f.P999, Infinite)
	expect(t, "the worst", f.Worst, Infinite)
}

func TestNothingMeasuredIsNotZero(t *testing.T) {
	if f := (Group{}).Figures(); f.P99.Known() || f.WorstSecondP99.Known() {
		t.Errorf("got %+v", f)
	}
}

func TestAShortPauseIsNotBlamedOnTheFaultBefore(t *testing.T) {
	const first, second = 3*time.Second + ms, 6*time.Second + ms
	g := play(func(due time.Duration) Sample {
		if second <= due && due < second+60*ms {
			return Sample{Done: second + 60*ms}
		}
		return Sample{Done: due + ms}
	})
	expect(t, "the first fault's pause", g.PauseBetween(first, second), 1)
	expect(t, "the second's", g.PauseBetween(second, 11*time.Second), 60)
}
