package caller

import "time"

// This file tells a longer way from a queue sooner than queueMemory would. The queues of full links come and go, and a client's
// own shrinks with its window. A delay that has stepped up, and then stands still while the client sends less, is distance.

const (
	steadySpread     = toleratedQueue / 4
	steadyRoundTrips = 3
	// steadyAtLeaderFor applies if only the time at the leader has grown. An overloaded leader's queue can be steady too.
	steadyAtLeaderFor = queueMemory / 3
)

// steady is the latest run of answers that took the same time, to within steadySpread.
type steady struct {
	since, low, high time.Duration
	mostInFlight     int
}

func (s *steady) observe(now, took time.Duration, inFlight int) {
	s.low, s.high, s.mostInFlight = min(s.low, took), max(s.high, took), max(s.mostInFlight, inFlight)
	if s.high-s.low > steadySpread {
		*s = steady{since: now, low: took, high: took, mostInFlight: inFlight}
	}
}

// step is what is known of the last time that the way became longer.
type step struct {
	at time.Duration
	// onTrial says that the delay has yet to stay the same under a larger window. Writers that took a queue for the way have
	// added to that queue, and must not take it for the way again at once.
	onTrial bool
}

// noticeLongerWay forgets the quicker answers, if a steady delay has shown that they are out of date.
func (w *window) noticeLongerWay(now, took, atLeader time.Duration, windowBytes int) {
	l, run := &w.lately, &w.lately.steady
	run.observe(now, took, w.inFlight)
	before, toLeader := min(l.current, l.previous), took-atLeader
	if took <= before+steadySpread {
		l.toLeader = toLeader
	}
	needed := steadyRoundTrips * run.low
	heldUp := run.since <= l.step.at && now-l.step.at >= needed
	if heldUp || now-l.step.at >= queueMemory {
		l.step.onTrial = false
	}
	if toLeader-l.toLeader <= steadySpread {
		needed = max(needed, steadyAtLeaderFor)
	}
	steppedUp := run.low-before > toleratedQueue-steadySpread
	// With a queue of its own, half as much in flight would take half as long. The window has halved again since this append left.
	notOwnQueue := 4*windowBytes <= run.mostInFlight || l.unqueued >= run.low
	if steppedUp && notOwnQueue && now-run.since >= needed && !l.step.onTrial {
		l.halfBegan, l.current, l.previous, l.unqueued = now, run.low, run.low, run.low
		l.step = step{at: now, onTrial: true}
	}
}
