package flow

import (
	"math"
	"time"
)

const (
	// standingPeriod, or two flights' time, is how long every flight must have been slow for a queue to count as standing.
	standingPeriod = 20 * time.Millisecond
	// standingDelay is what the quickest flight may take beyond twice the path's time.
	standingDelay = 3 * time.Millisecond
	// overloadMemory outlasts a lull in the backlog. Otherwise that would end the limit, and the queue would move behind the fair one again.
	overloadMemory = 500 * time.Millisecond
)

// standing is the limit that holds in an overload. It moves the part of the queue that never drains out of the shared path, and
// back to where light writers can pass it. As in CoDel it goes by the quickest flight of each period. Stalls and jitter do not
// lengthen that, and while even that one has queued the path is never idle, so to send less costs no rate.
type standing struct {
	size int // 0 if there is no overload.

	periodAt time.Duration
	quickest sample
	fullest  int
}

// SetOverloaded says whether a backlog is waiting, which light writers would pass.
func (w *Window) SetOverloaded(now time.Duration, isOverloaded bool) {
	switch {
	case isOverloaded && w.standing.size == 0:
		w.standing.begin(now, w.most)
		fallthrough
	case isOverloaded:
		w.overloadedAt = now
	case now-w.overloadedAt >= overloadMemory:
		w.standing.size = 0
	}
}

func (l *standing) begin(now time.Duration, size int) {
	*l = standing{size: size, periodAt: now, quickest: sample{latency: math.MaxInt64}}
}

// size is the lower of the two limits on all writes.
func (w *Window) size() int {
	if w.standing.size == 0 {
		return w.all.size
	}
	return min(w.all.size, w.standing.size)
}

// drainStandingQueue never goes below the usual size. There the baseline is measured again, so a delay that is not this sender's
// own queue comes to count as the path's.
func (w *Window) drainStandingQueue(now time.Duration, s sample) {
	l := &w.standing
	if l.fullest = max(l.fullest, s.inFlight); s.latency < l.quickest.latency {
		l.quickest = s
	}
	if l.size == 0 || now-l.periodAt < max(standingPeriod, 2*l.quickest.latency) {
		return
	}
	size := l.size
	switch wanted := 2*max(w.baseline, w.pathTime) + standingDelay; {
	case l.quickest.latency > wanted:
		enough := int64(l.quickest.inFlight) * wanted.Microseconds() / l.quickest.latency.Microseconds()
		size = max(int(enough), min(size, l.fullest)/2)
	case l.fullest >= size:
		size += size / 4
	}
	l.begin(now, min(max(size, w.usual), w.most))
}
