package caller

import (
	"time"

	"tideline/internal/core/base/assert"
	"tideline/internal/core/wire"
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
	// waitsForCommits says that the last answer was slow only because the leader's commit was. That is so by any route.
	waitsForCommits bool

	// quickest is what an answer takes when nothing is queued, or zero before the first. It outlasts a move. In an overload
	// every route has a queue from its first answer on, and a client that took that for the way's length would add to it.
	quickest   time.Duration
	answeredAt time.Duration
	lately     lately
}

// lately is what the latest answers say of the way's length. It outlasts a move too.
type lately struct {
	// The quickest answers under the leader of this term, in this half of queueMemory and in the one before.
	term              wire.Term
	halfBegan         time.Duration
	current, previous time.Duration
	// unqueued is the quickest since the window last had to be at its least. So it has none of this client's own queue in it.
	unqueued time.Duration

	// These notice a longer way early: see longer_way.go.
	steady   steady
	step     step
	toLeader time.Duration // What the last quick answer spent on the way to the leader and back.
}

func (l *lately) observe(now, took time.Duration, term wire.Term) {
	switch {
	case term > l.term:
		l.term, l.halfBegan, l.current, l.previous = term, now, took, took
	case now-l.halfBegan >= queueMemory/2:
		l.halfBegan, l.current, l.previous = now, took, l.current
	default:
		l.current = min(l.current, took)
	}
	l.unqueued = min(l.unqueued, took)
}

func (l *lately) quickest() time.Duration { return min(l.current, l.previous, l.unqueued) }

// heavyBacklog takes seconds to pass through the least window, on a way that is longer than toleratedQueue.
const heavyBacklog = 256 << 10

// queueMemory is about how long answers must stay slow before that is put down to a longer way.
const queueMemory = 20 * time.Second

// slowestCommits bounds, in units of toleratedQueue, how much of a commit's time enlarges the least window.
const slowestCommits = 10

// windowOpen lets an append of any size go while there is any room. Unnumbered appends are not held back: they are
// never sent twice.
func (c *Caller) windowOpen() bool {
	w := &c.route.window
	w.pressed = !c.config.Unnumbered && w.inFlight >= c.config.FlightBytes+w.earned
	return !w.pressed
}

// adaptWindow takes in how long an append of this size took to be saved, and what the leader says of that time.
// A late success answers an earlier try than the one that was timed, so it may seem to have taken no time at all.
func (c *Caller) adaptWindow(size int, took time.Duration, late bool, result *wire.Result) {
	w := &c.route.window
	c.route.slowest = max(took, c.route.slowest-c.route.slowest/8)
	// A wait for slow disks is no queue. An overloaded leader's queue comes before that, and does count.
	slowCommit := max(min(result.CommitTime, took)-toleratedQueue, 0)
	took -= slowCommit
	atLeader := result.LeaderTime - slowCommit
	if w.quickest == 0 || took < w.quickest {
		w.quickest = max(took, 1)
	}
	// The fading below is slow, and stops where answers are only just tolerated, which leaves the window no room to grow.
	// That is enough for a light writer. A heavy one would fall behind for good, as when the next leader is far away.
	if !late {
		w.lately.observe(c.now, took, c.latestTerm())
		w.noticeLongerWay(c.now, took, atLeader, c.config.FlightBytes+w.earned)
	}
	if c.appends.bytes >= heavyBacklog {
		w.quickest = max(w.quickest, w.lately.quickest())
	}
	queued := took - w.quickest
	elapsed := min(c.now-w.answeredAt, took, queueMemory)
	w.answeredAt = c.now

	// The smallest window is for a congested network. If it is the leader that is slow, so small a window
	// would only make a new append wait many round trips behind this client's backlog.
	leastEarned := 0
	networkIsClear := queued-atLeader <= toleratedQueue
	if networkIsClear {
		leastEarned = 3 * c.config.FlightBytes
	}
	w.waitsForCommits = networkIsClear && slowCommit > 0
	if w.waitsForCommits {
		// There is no time to double it with each of these round trips, so it grows with their length at once.
		leastEarned += 16 * c.config.FlightBytes * int(min(slowCommit/toleratedQueue, slowestCommits))
		w.earned = max(w.earned, leastEarned)
	}
	switch {
	case queued <= toleratedQueue && w.pressed:
		w.earned += size
	case queued <= toleratedQueue:
	case w.earned > leastEarned:
		w.earned = max(w.earned-size/2, leastEarned)
	default:
		w.earned = leastEarned
		w.lately.unqueued = took
		// Sending less has not helped, so perhaps the way itself has become longer.
		w.quickest += time.Duration(min(queued, queueMemory).Microseconds() * elapsed.Nanoseconds() / queueMemory.Microseconds())
	}
}

// shed refuses an append that has too little time left after its wait in the backlog, and reports whether it did. Otherwise, once
// a backlog was as long as its timeout, every append would leave just too late, and be saved but reported unknown.
func (c *Caller) shed(call *Call) bool {
	if call.write.sequence != 0 || call.write.inDoubt || call.deadline-c.now >= c.timeNeededBy(call) {
		return false
	}
	c.abort(call, TimedOut, &wire.Result{Code: wire.Busy, Detail: "it waited too long behind this client's other appends"})
	assert.That(call.write.settled, "an append that is shed leaves the pipeline") // Or it would be shed for ever.
	return true
}

// timeNeededBy is the least time that an append must have left when it is first sent.
//
// Under a standing backlog every append leaves with just that much. If it covered only one try, a single setback would make the
// whole window unknown. Those appends must still be saved before any other, and the next would leave just as late. So an append
// gives up its place unless it has time for a few tries, provided that a later one has. The end of a burst is worth one try.
func (c *Caller) timeNeededBy(call *Call) time.Duration {
	const forOneTry, forSetbacks = 2, 8
	waiting := c.appends.queue.items()
	newest := waiting[len(waiting)-1]
	if ample := min(forSetbacks*c.route.slowest, call.Timeout/2); !newest.ended() && newest.deadline-c.now >= ample {
		return ample
	}
	return min(forOneTry*c.route.slowest, call.Timeout/2)
}
