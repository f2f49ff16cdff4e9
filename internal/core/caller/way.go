package caller

import "time"

// way tells the length of the network between a client and the leader from a queue in it. It outlasts a move. In an overload
// every route has a queue from its first answer on, and a client that took that for the way's length would add to it.
//
// The length is the quickest that an answer has been. It is taken to have grown once answers have stayed slow while the client
// had next to nothing in flight. Queues come and go, so the more those answers vary, the longer that must last.
type way struct {
	known  bool
	length time.Duration
	grewAt time.Duration // 0 if it never has.

	// The present run of slow answers, or all 0.
	since, low, high time.Duration
}

const (
	// toleratedQueue is how much longer than the way's length an answer may take before the window shrinks.
	toleratedQueue = 200 * time.Millisecond
	// queueMemory is the longest that a delay is put down to a queue.
	queueMemory = 20 * time.Second
)

// observe takes the part of an answer's time that was spent on the way, and returns how much of that was a queue.
func (w *way) observe(now, onWay, took time.Duration, littleInFlight bool) (queued time.Duration) {
	if !w.known || onWay < w.length {
		w.known, w.length = true, onWay
	}
	switch {
	case !littleInFlight || onWay-w.length <= toleratedQueue/2:
		w.since, w.low, w.high = 0, 0, 0
	case w.low == 0:
		w.since, w.low, w.high = now, onWay, onWay
	default:
		w.low, w.high = min(w.low, onWay), max(w.high, onWay)
		if now-w.since >= w.patience(took) {
			*w = way{known: true, length: w.low, grewAt: now}
		}
	}
	return onWay - w.length
}

func (w *way) patience(roundTrip time.Duration) time.Duration {
	const roundTrips, perSpread = 3, 50
	if w.grewAt != 0 && w.since-w.grewAt < roundTrips*roundTrip {
		return queueMemory // It grew again as soon as more was sent, so it was a shared queue after all.
	}
	return min(roundTrips*roundTrip+perSpread*(w.high-w.low), queueMemory)
}
