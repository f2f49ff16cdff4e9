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
	pingWhenQuiet, pingWhenStale = 300 * time.Millisecond, 2 * time.Second
	// pingWhenStopped is for one whose steady flow of entries has stopped.
	pingWhenStopped = 100 * time.Millisecond
	// A replica that ignores a ping is first passed over by readers, and then hung up on. A fresh connection also
	// escapes TCP's own back-off, which can outlast a partition by many seconds.
	suspectAfter, hangUpAfter = 300 * time.Millisecond, 2 * time.Second
	// timePerByte adds to hangUpAfter, since a ping cannot overtake a large append.
	timePerByte = 150 * time.Nanosecond
	// lateAfter is how late a Flush must be to show that the client's own machine has stalled.
	lateAfter = 50 * time.Millisecond

	// Writes have stalled when they make no progress for twice their usual latency, within these bounds.
	shortestStall, longestStall = 250 * time.Millisecond, 600 * time.Millisecond
	// A route that adds more than mostUsualOverhead to writes is compared with others, however long its round trip.
	mostUsualOverhead = 20 * time.Millisecond
	// A client that takes longer than slowLeaderLink to reach the leader compares proxies with it. Less may be only a busy machine.
	slowLeaderLink = 50 * time.Millisecond
	// leastGain is the least improvement in latency that is worth moving to another node for.
	leastGain = 3 * time.Millisecond
	// viewLife is how long a node's report of its latency is believed.
	viewLife = 400 * time.Millisecond
	// drainFor is how long the tries on a slow node have to be answered, before they are sent again through another.
	drainFor = 50 * time.Millisecond
	// A node that was slow is avoided for between once and twice avoidSlowFor. One that was down or not ready is tried sooner.
	avoidSlowFor, avoidUnreadyFor = 30 * time.Second, 5 * time.Second
	// rethinkEvery is how often a writer looks for a node that comes earlier in its order.
	rethinkEvery = time.Second
	// learnEvery is how often a busy writer asks its node whether there are new relays.
	learnEvery = 5 * time.Second
	// toleranceHalfLife is how quickly a client forgets that other nodes were no faster.
	toleranceHalfLife = 5 * time.Second
	// The pause after a refusal doubles between these.
	firstPause, longestPause = 4 * time.Millisecond, 100 * time.Millisecond

	// crowdsPatience is how long a reader in a large cluster tries only one other relay when its own has lost the leader. In an
	// election all have, and a hundred thousand readers would call on every node that they know.
	crowdsPatience = 1500 * time.Millisecond
	// favouriteFor is how long a reader waits for the replica that it drew before it takes any other.
	favouriteFor = 100 * time.Millisecond
	// A reader moves to a node that is less late by leastLagGain or more. The chance that it does so in one round rises to
	// certainty at sureLagGain. For urgentLagGain it does not wait for a second round.
	leastLagGain, sureLagGain, urgentLagGain = 15 * time.Millisecond, 50 * time.Millisecond, 200 * time.Millisecond
	// relayAllowance is not counted in a relay's lag. A relay is always a hop later, and readers that left it for that would
	// load the followers, which every append waits for.
	relayAllowance = 12 * time.Millisecond
	// roundEvery is the time between the rounds of a comparison, and longestRound is how long a rival has to answer.
	roundEvery, longestRound = 120 * time.Millisecond, time.Second
	// The rest between comparisons that come to nothing doubles from roundEvery to longestLagBackoff.
	longestLagBackoff = 3 * time.Second
	// routineEvery is how often a reader compares its source with another though nothing has changed.
	routineEvery = time.Minute
	// These are the time constants of a reader's usual lag.
	usualLagRisesIn, usualLagFallsIn = 8 * time.Second, time.Second
	// The least lag is remembered for between once and twice lagPeriod, since clocks drift and are set.
	lagPeriod = 10 * time.Second
	// A node may hold up a striped read for at least shortestStripeTimeout. It is then left out for once to twice avoidLateFor.
	shortestStripeTimeout, avoidLateFor = 40 * time.Millisecond, 5 * time.Second
	// That doubles, up to longestLateFor, while the node is late again as soon as it is tried.
	longestLateFor = 40 * time.Second
	// relaxStripeTimeoutEvery is how often that timeout is halved, while it does not expire.
	relaxStripeTimeoutEvery = 2 * time.Second
	// stripeWithin is how soon some stripe must finish, for a read to go on being striped.
	stripeWithin = time.Second
	// demoteFor is how long readers prefer other replicas to one that has turned them away.
	demoteFor = 5 * time.Second
	// replyWithin is how long a replica has for its first reply to a query. It doubles with each miss, up to a limit.
	replyWithin, longestReplyWithin = 1500 * time.Millisecond, 12 * time.Second

	// expiryGrain bounds how often all writes are scanned for timeouts.
	expiryGrain = 5 * time.Millisecond
)

// clock is the time of the present call, and the alarm that the caller's parts share.
type clock struct{ now, wakeAt time.Duration }

// due reports whether the moment has come, and asks to be woken for it if not. Every timer is a call to due that
// Flush makes again each time, so none can be left running or forgotten.
func (c *clock) due(moment time.Duration) bool {
	if moment > c.now {
		c.wakeAt = min(c.wakeAt, moment)
	}
	return moment <= c.now
}

// longerPause doubles a pause. The jitter keeps clients that were refused together from returning together.
func (c *Caller) longerPause(pause time.Duration) time.Duration {
	pause = min(max(2*pause, firstPause), longestPause)
	return pause - time.Duration(c.random.Int64N(int64(pause/4)))
}
