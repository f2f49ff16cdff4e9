package caller

import (
	"slices"
	"time"
)

// A message trickles when its bytes keep coming, but it takes over wire.TrickleTime to cross the link. Whatever was sent after
// it must wait, pings included, so the node looks stalled. The slow link may be the node's, and then the client should leave.
// Or it may be the client's own, and then each move throws away work and none would ever finish.
//
// The client cannot tell which without trying. So it leaves the first such node as it would any other. If the next trickles
// too, it becomes patient: it counts bytes as progress, for as long as they keep coming. Promise 5 allows two
// replicas to be broken, so writes leave the second too, and are patient only at the third.

const (
	// trickleGap is how long a trickle may pause. TCP's own retries leave long gaps on a crowded link.
	trickleGap = 1500 * time.Millisecond
	// patientFor is how soon the next trickle must follow. It is less than any time for which a node that trickled is
	// avoided, so that a client which returns to one slow node leaves it again.
	patientFor = 4 * time.Second
	// slowMinority is how many trickling routes a client leaves before it blames its own link.
	slowMinority = 2
)

// Trickling is Receiving for a message that has been arriving for wire.TrickleTime, or for that long again.
func (c *Caller) Trickling(now time.Duration, link Link) {
	c.Receiving(now, link)
	if p := c.peerOn(link); p != nil {
		c.noteTrickle(p)
	}
}

func (c *Caller) noteTrickle(p *peer) {
	p.trickleUntil = c.now + trickleGap
	if c.now < c.patientUntil {
		c.patientUntil = c.now + patientFor
	}
}

// noteWaste is called when work on a link is given up.
func (c *Caller) noteWaste(p *peer) {
	if p == nil || c.now >= p.trickleUntil {
		return
	}
	if c.now >= c.patientUntil {
		c.wastedRoutes = 0
	}
	c.patientUntil = c.now + patientFor
}

// noteWaste is called when the tries on the route are given up.
func (r *route) noteWaste() {
	r.caller.noteWaste(r.peer)
	if r.tries.len() > 0 && r.peer != nil && r.now < r.peer.trickleUntil {
		r.caller.wastedRoutes++
	}
}

// excusedUntil is Caller.excusedUntil for writes.
func (r *route) excusedUntil() time.Duration {
	if r.caller.wastedRoutes < slowMinority {
		return longAgo
	}
	return r.caller.excusedUntil(r.peer)
}

// excusedUntil is how long a trickle excuses the lateness of a node's answers.
func (c *Caller) excusedUntil(p *peer) time.Duration {
	if p == nil || c.now >= c.patientUntil {
		return longAgo
	}
	return p.trickleUntil
}

// tricklesInVain reports whether a link is busy with work that was given up, which would crowd out its own retry.
func (c *Caller) tricklesInVain(p *peer) bool {
	if c.now >= p.trickleUntil || p == c.route.peer || p == c.reading.source.peer {
		return false
	}
	return !slices.ContainsFunc(c.queries, func(call *Call) bool { return call.query.peer == p })
}
