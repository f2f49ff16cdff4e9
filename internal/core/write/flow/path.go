package flow

import "time"

// SetPathTime says how long a flight takes with no queue, and how much of that is a sync. The window would otherwise
// find out that its path had become long only by shrinking until nearly nothing was in flight.
//
// A sync takes longer when the disk has become slow, and also when it has been given too much. Only the first calls for more in
// flight, and only then does the rate fall. To believe the second would feed itself, until all that may be in flight was.
func (w *Window) SetPathTime(pathTime, syncTime time.Duration) {
	if w.standing.size != 0 && w.peak.isKept(w.overloadedAt) && syncTime > w.syncTime {
		pathTime, syncTime = pathTime-syncTime+w.syncTime, w.syncTime
	}
	w.pathTime, w.syncTime = pathTime, syncTime
	switch {
	case syncTime < generousDelay:
		w.coveredSync = 0
	case syncTime > w.coveredSync: // To find the new size by trial would take many of those slow round trips.
		w.coveredSync = syncTime * 5 / 4
		size := int(min(w.peak.bytesIn(2*w.coveredSync), int64(w.most)))
		if w.all.size = max(w.all.size, size); w.standing.size != 0 {
			w.standing.size = max(w.standing.size, size)
		}
	}
}

// peakRate is the most that the path has lately carried, in bytes a millisecond. It halves in about ten seconds.
type peakRate struct {
	latest, highest   int64
	periodAt, movedAt time.Duration
	bytes             int
}

func (p *peakRate) observe(now time.Duration, bytes int) {
	const period, fadeBy = 250 * time.Millisecond, 64
	if p.bytes, p.movedAt = p.bytes+bytes, now; now-p.periodAt >= period {
		p.latest = int64(p.bytes) / (now - p.periodAt).Milliseconds()
		p.highest = max(p.highest-p.highest/fadeBy, p.latest)
		p.periodAt, p.bytes = now, 0
	}
}

// isKept reports whether the path was carrying half of that at a moment.
func (p *peakRate) isKept(at time.Duration) bool {
	return at-p.movedAt < 2*generousDelay && p.latest >= p.highest/2
}

func (p *peakRate) bytesIn(span time.Duration) int64 { return p.highest * span.Microseconds() / 1000 }
