package flow

import "time"

const (
	// Large writes that keep their window full let it drain once in drainEvery flights' time, which costs about one.
	drainEvery = 32
	// A path that takes longer than shortPath has jitter to ride out, so it may queue for half of the excess.
	shortPath = 10 * time.Millisecond
)

// largeLimit holds large writes to what fills the path, and half of the usual size more. A sync takes longer the more it writes,
// so any measure of the path that is taken behind them rises with their own queue. As in BBR, they therefore pause now and then,
// and the path is timed by the flight that finds it empty.
type largeLimit struct {
	limit
	draining  bool
	drainedAt time.Duration
	// The latencies of the last two such flights. One alone may have met a stall.
	latest, former time.Duration
}

func (l *largeLimit) emptyTime() time.Duration { return min(l.latest, l.former) }

// noteQueue takes how many bytes of large writes are in flight, the huge ones apart.
func (l *largeLimit) noteQueue(now time.Duration, queued, usual int) {
	if queued == 0 {
		l.draining, l.drainedAt = false, now
	} else if queued >= usual && now-l.drainedAt > drainEvery*l.emptyTime() {
		l.draining = true
	}
}

func (l *largeLimit) measure(s sample, flight Flight, usual, most int) {
	if flight.foundNoLarge && flight.largeBytes > 0 && flight.hugeBytes == 0 {
		l.latest, l.former = s.latency, l.latest
	}
	wanted := l.emptyTime() + max(l.emptyTime()-shortPath, 0)/2
	l.approach(l.target(s, wanted, usual/2), flight.largeBytes, usual, most)
}
