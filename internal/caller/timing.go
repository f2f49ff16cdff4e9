package caller

import "time"

// Never is the WakeAt of a caller that has nothing to wait for.
const Never = time.Duration(1<<63 - 1)

// Promise 5 gives the cluster up to four seconds and the client one. Whatever below is longer than that second runs
// while the cluster is still recovering, not after it.
const (
	// The search takes quick steps for its first second without a replica to use, slow ones after that or while it
	// has a doubtful one, and idle ones while it only looks for a follower to take a reader off the leader.
	quickStep, slowStep, idleStep = 50 * time.Millisecond, 100 * time.Millisecond, time.Second
	quickFor                      = time.Second

	// dialGap, times the number of open links, is how long the search gives the newest before it opens another.
	// Thousands of clients search at the same moment, and a dial costs far more than a ping.
	dialGap = 200 * time.Millisecond
	// The rest for an address that keeps failing doubles between these.
	firstRedial, longestRedial = 100 * time.Millisecond, 400 * time.Millisecond
	// linger keeps an unused connection, so that trouble that comes and goes does not cause a storm of dials.
	linger = 5 * time.Second

	// A replica that is being waited for is pinged when it has been quiet, and when its view has grown old.
	pingWhenQuiet, pingWhenStale = 400 * time.Millisecond, 2 * time.Second
	// A replica that ignores a ping is first passed over by readers, and then hung up on. A fresh connection also
	// escapes TCP's own back-off, which can outlast a partition by many seconds.
	suspectAfter, hangUpAfter = 300 * time.Millisecond, 2 * time.Second
	// timePerByte adds to hangUpAfter, since a ping cannot overtake a large append.
	timePerByte = 150 * time.Nanosecond
	// lateAfter is how late a Flush must be to show that the client's own machine has stalled.
	lateAfter = 50 * time.Millisecond

	// stallAfter is how long writes may make no progress before other replicas are asked who leads.
	stallAfter = 250 * time.Millisecond
	// forwardAfter is how long before a follower is asked to forward them, and before its silence counts as a loss.
	forwardAfter = 500 * time.Millisecond
	// deputyPatience is how long they stay with a deputy that seems well. It is enough to replace a frozen leader.
	deputyPatience = time.Second
	// toleratedQueue is how much longer than the quickest an answer may take before the window shrinks.
	toleratedQueue = 200 * time.Millisecond
	// The pause after a refusal doubles between these.
	firstPause, longestPause = 4 * time.Millisecond, 100 * time.Millisecond

	// favouriteFor is how long a reader waits for the replica that it drew before it takes any other.
	favouriteFor = 100 * time.Millisecond
	// queuedAfter is how late a relay's Pong must be to show that it cannot send its readers their entries in time.
	queuedAfter = 200 * time.Millisecond
	// demoteFor is how long readers prefer other replicas to one that has turned them away.
	demoteFor = 5 * time.Second
	// replyWithin is how long a replica has for its first reply to a query. It doubles with each miss, up to a limit.
	replyWithin, longestReplyWithin = 1500 * time.Millisecond, 12 * time.Second

	// expiryGrain bounds how often all writes are scanned for timeouts.
	expiryGrain = 5 * time.Millisecond
)

// due reports whether the moment has come, and asks to be woken for it if not. Every timer is a call to due that
// Flush makes again each time, so none can be left running or forgotten.
func (c *Caller) due(moment time.Duration) bool {
	if moment > c.now {
		c.effects.WakeAt = min(c.effects.WakeAt, moment)
	}
	return moment <= c.now
}

// longerPause doubles a pause. The jitter keeps clients that were refused together from returning together.
func (c *Caller) longerPause(pause time.Duration) time.Duration {
	pause = min(max(2*pause, firstPause), longestPause)
	return pause - time.Duration(c.random.Int64N(int64(pause/4)))
}
