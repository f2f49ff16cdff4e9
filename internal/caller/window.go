package caller

import (
	"time"

	"tideline/internal/assert"
	"tideline/internal/wire"
)

// window bounds the bytes of appends in flight on a route, so that a backlog waits here and not in the network. Here
// it delays no ping, no other client and no message between replicas, it need not be sent twice if the route is lost,
// and it can still be refused when its time runs out.
//
// A new route starts at Config.FlightBytes. The window doubles with each round trip in which it held something back
// and the answers were prompt, and halves with each in which they were not.
type window struct {
	inFlight int
	earned   int  // What may be in flight beyond Config.FlightBytes.
	pressed  bool // An append is waiting for room.

	quickest time.Duration // What an answer takes when nothing is queued. Zero before the first.
	latest   time.Duration // What the last one took.
}

// windowOpen lets an append of any size go while there is any room. Unnumbered appends are not held back: they are
// never sent twice, and one that was lost in forwarding would keep its room for ever.
func (c *Caller) windowOpen() bool {
	w := &c.route.window
	w.pressed = !c.config.Unnumbered && w.inFlight >= c.config.FlightBytes+w.earned
	return !w.pressed
}

// saved adapts the window to how long an append of this size took.
func (w *window) saved(size int, took time.Duration) {
	if w.latest = max(took, 1); w.quickest == 0 || w.latest < w.quickest {
		w.quickest = w.latest
	}
	switch queued := took - w.quickest; {
	case queued <= toleratedQueue && w.pressed:
		w.earned += size
	case queued <= toleratedQueue:
	case w.earned > 0:
		w.earned = max(w.earned-size/2, 0)
	default:
		w.quickest += queued / 64 // Sending less has not helped, so perhaps the way itself has become longer.
	}
}

// shed refuses an append that has spent nearly all its time in the backlog, and reports whether it did. Otherwise, once
// a backlog was as long as its timeout, every append would leave just too late, and be saved but reported unknown.
func (c *Caller) shed(call *Call) bool {
	needed := min(2*c.route.window.latest, call.Timeout/8)
	if call.write.sequence != 0 || call.write.inDoubt || call.deadline-c.now >= needed {
		return false
	}
	c.abort(call, TimedOut, &wire.Result{Code: wire.Busy, Detail: "it waited too long behind this client's other appends"})
	assert.That(call.write.settled, "an append that is shed leaves the pipeline") // Or it would be shed for ever.
	return true
}
