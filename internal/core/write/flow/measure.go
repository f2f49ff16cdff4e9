package flow

import "time"

// Measure adapts the window to a flight that has just succeeded.
func (w *Window) Measure(now time.Duration, flight Flight) {
	s := sample{latency: now - flight.SentAt, inFlight: flight.Ahead + flight.Bytes}
	w.latency = smooth(w.latency, s.latency)
	w.peak.observe(now, flight.Bytes)
	w.reviseBaseline(s.latency, (flight.Ahead+w.all.inFlight)/2)

	// A long path may have half as much again in its queue, as it needs to ride out its own jitter.
	onLongPath := w.baseline * 3 / 2
	// A disk that is slow for others' reasons is no quicker for being sent less, so its time is not counted as a queue.
	// Nor is the wait for the sync before a flight's own.
	wanted := max(onLongPath, w.pathTime*3/2+w.syncTime, w.pathTime+generousDelay)
	w.all.approach(w.all.target(s, wanted, 0), flight.Bytes, w.smallest(), w.most)
	w.large.measure(s, flight, w.usual, w.most)
	w.drainStandingQueue(now, s)
}

// MeasureLate raises the latency at once, for an answer that came after the sender had given up on it.
func (w *Window) MeasureLate(latency time.Duration) { w.latency = max(w.latency, latency) }

// sample is the latency that so many bytes in flight have met.
type sample struct {
	latency  time.Duration
	inFlight int
}

// target is the size at which the latency would be as wanted, and some spare bytes more.
func (l *limit) target(s sample, wanted time.Duration, spare int) int {
	target := spare + int(int64(s.inFlight)*wanted.Microseconds()/max(s.latency.Microseconds(), 1))
	if s.latency <= wanted {
		target = max(target, l.size) // The sender may have had too little to send.
	}
	noQueue := s.latency <= wanted*3/4
	if noQueue && 2*s.inFlight >= l.size {
		target = 3 * l.size // As in TCP's slow start.
	}
	return target
}

// approach moves the size by these bytes' share of the way, so that it gets half way to its target in one round trip.
func (l *limit) approach(target, bytes, least, most int) {
	target = min(max(target, least), 3*l.size, most)
	l.size += (target - l.size) * min(bytes, l.size) / (2 * l.size)
}

// reviseBaseline learns only from flights that had little company. A baseline that included much of this sender's own queue
// would let the window creep up.
func (w *Window) reviseBaseline(latency time.Duration, company int) {
	long := latency >= generousDelay
	switch {
	case w.baseline == 0, long && company <= 2*w.smallest():
		w.baseline = latency
	case !long && company <= w.usual+w.smallest() && w.standing.size <= w.usual: // In an overload, little company may be only a lull.
		w.baseline = smooth(w.baseline, latency)
	default:
		w.baseline = min(w.baseline, max(w.latency, latency))
	}
}

func smooth(mean, sample time.Duration) time.Duration {
	const smoothing = 16
	if mean == 0 {
		return sample
	}
	return mean + (sample-mean)/smoothing
}
