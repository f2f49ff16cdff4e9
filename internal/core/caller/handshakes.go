package caller

import "time"

// All the clients of a process share its processors for TLS's handshakes. A dial that waited long for those would pass for a silent
// node, and cause more dials. So a client waits before it dials, where that blames nobody and it can still change its mind.
// See journal/bugs/overload/K42-a-storm-of-dials.md.

// These are how many handshakes may be waiting already: for a client that no node answers, and for one whose nodes have no leader.
// Any other waits until there are none.
const lineForTheLost, lineForTheLeaderless = 64, 8

// After mostPutOffs in a row, or about 3 s, that one counts as leaderless. It may need the very node that it cannot dial.
const mostPutOffs = 20

// handshakeWait is the wait for the next dial.
type handshakeWait struct {
	until   time.Duration
	putOffs int
}

func (wait *handshakeWait) isOver(c *Caller) bool {
	if c.now > wait.until+quickFor {
		wait.putOffs = 0 // It has done without that dial.
	}
	switch {
	case c.config.HandshakesWaiting == nil:
		return true
	case !c.due(wait.until):
		return false
	case c.config.HandshakesWaiting() > wait.longestLine(c):
		wait.until, wait.putOffs = c.now+c.jittered(slowStep), wait.putOffs+1
		return c.due(wait.until)
	}
	wait.putOffs = 0
	return true
}

func (wait *handshakeWait) longestLine(c *Caller) int {
	longest := lineForTheLost
	for _, p := range c.peers {
		switch isAwaited := p.asking && c.now < p.silentSince()+suspectAfter; {
		case c.responsive(p) && p.reachesLeader() && wait.putOffs < mostPutOffs:
			return 0
		case c.responsive(p) || isAwaited:
			longest = lineForTheLeaderless
		}
	}
	return longest
}
