package caller

import "time"

// latency is how long this client's writes have lately taken on its present route.
type latency struct {
	total time.Duration
	// overhead is the part that was not spent at the leader. Only that part could be less through another node.
	overhead time.Duration
	lastTwo  [2]time.Duration // The overhead of the latest two writes.

	// tolerated is an overhead that other nodes were found not to improve on. It fades, since they may improve.
	tolerated   time.Duration
	toleratedAt time.Duration
}

func (l *latency) observe(now, total, atLeader time.Duration) {
	const smoothing = 8
	overhead := max(total-atLeader, 0)
	l.lastTwo = [2]time.Duration{l.lastTwo[1], overhead}
	if l.total == 0 {
		l.total, l.overhead = max(total, 1), overhead
	}
	l.total += (total - l.total) / smoothing
	l.overhead += (overhead - l.overhead) / smoothing

	if now-l.toleratedAt > toleranceHalfLife {
		l.tolerated /= 2
		l.toleratedAt = now
	}
}

// suspicious reports whether the route is slow enough to be worth comparing with others. One slow write is not enough.
func (l *latency) suspicious(roundTrip time.Duration) bool {
	atLeader := l.total - l.overhead
	overhead := min(l.overhead, l.lastTwo[0], l.lastTwo[1])
	// A write through a proxy takes two more round trips than at the leader, and they vary by about as much again.
	usual := min(4*roundTrip+2*leastGain, mostUsualOverhead)
	return overhead > max(usual, atLeader/2, l.tolerated)
}

// tolerate is for when the best other node, with this latency, was not fast enough to move to. It may be soon, if this
// route is still becoming slower.
func (l *latency) tolerate(now, best time.Duration) {
	bestOverhead := min(best-(l.total-l.overhead), l.overhead)
	l.tolerated = max(2*bestOverhead, l.overhead*5/4)
	l.toleratedAt = now
}

// stallAfter is how long writes may make no progress before the client looks at other nodes.
//
// Until a write has been timed, it goes by the round trip to the node. A write may take three: to the node, from there to the
// leader, and from the leader to its followers.
func (r *route) stallAfter() time.Duration {
	usual := r.latency.total
	if usual == 0 && r.peer != nil {
		usual = 3 * r.peer.roundTrip
	}
	return min(max(2*usual, shortestStall, r.window.sluggishness()), longestStall)
}
