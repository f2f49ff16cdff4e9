package caller

import (
	"cmp"
	"slices"
	"time"

	"tideline/internal/wire"
)

// route is the way that writes take to the leader. All tries in flight are on it, so it changes only once they have
// been answered or given up.
type route struct {
	peer    *peer
	forward bool
	deputed bool        // It forwards by choice: see deputy.go.
	advice  wire.Advice // The latest that came with a result.
	term    wire.Term   // The peer's, when the latest try was sent.

	tries   queue[try] // In the order sent. The first is unanswered.
	largest int        // The size of the largest append among them.
	givenUp []try      // Lately, in the order sent.
	window  window

	busy       bool          // There were writes to do at the last Flush.
	progressAt time.Duration // When they began, or the oldest try last got a final answer.
	pause      time.Duration // Not zero from a passing refusal or a lost forward until the next progress.
	// full is the latest answer, if that was a refusal for lack of room. A deposed leader may give one, so it is doubted.
	full     *wire.Result
	resumeAt time.Duration
	// outdated is set by news of a later leader, until the route has been weighed against it.
	outdated bool
}

type try struct {
	id     wire.RequestID
	call   *Call // Nil once answered.
	sentAt time.Duration
}

// writeState is what is known of a write's tries.
type writeState struct {
	inFlight bool
	inDoubt  bool

	// The rest is for appends.
	size     int
	sequence wire.Sequence // Zero while it holds no number.
	first    bool          // When it was last sent, no earlier append was unsettled.
	settled  bool          // It will not be sent again.
	left     bool          // It is out of the pipeline's queue.
	firstTry wire.AppendRequest
}

func (c *Caller) flushWrites() {
	r := &c.route
	c.tidyAppends()
	c.errands = slices.DeleteFunc(c.errands, (*Call).ended)
	if c.appends.queue.len() == 0 && len(c.errands) == 0 {
		r.busy, r.givenUp, c.nextExpiry = false, nil, Never
		return
	}
	if !r.busy {
		r.busy, r.progressAt = true, c.now
	}
	c.due(c.nextExpiry)
	if !c.steer() || !c.due(r.resumeAt) {
		return
	}
	c.tidyAppends() // Steering may have given up some tries.
	c.sendErrands()
	c.sendAppends()
	c.forwardLost()
}

// forwardLost reports whether to give up on a forwarded try. That gains nothing if it cannot be sent again.
func (c *Caller) forwardLost() bool {
	return c.route.forward && !c.route.deputed && !c.config.Unnumbered && c.overdue(forwardAfter)
}

// steer keeps the route pointed at the leader, and reports whether tries may be sent on it.
func (c *Caller) steer() bool {
	r := &c.route
	if open, inCharge := c.steerByDeputy(); inCharge {
		return open
	}
	stalled := c.due(r.progressAt+stallAfter) || r.full != nil
	if r.peer != nil && r.peer.leads() && !r.forward && !stalled && !r.outdated {
		return true
	}
	if c.forwardLost() {
		c.passOver(r.peer)
		c.loseRoute()
		r.pause = firstPause
	}
	best, forward := c.bestRoute()
	superseded := best != nil && (forward != r.forward || best.view.Term != r.term || (!forward && best != r.peer))
	if superseded && c.overdue(stallAfter) {
		if c.loseRoute(); forward {
			r.pause = firstPause // One append shows whether the way round works, without doubling a slow leader's load.
		}
	}
	if (best != r.peer || forward != r.forward) && r.tries.len() == 0 {
		if r.peer, r.forward, r.window = best, forward, (window{}); best != nil && !forward {
			r.pause, r.resumeAt = 0, 0
		}
	}
	r.outdated = r.outdated && best != r.peer
	if r.peer != nil && stalled {
		c.watch(r.peer)
	}
	if forward {
		c.reach(best.view.Leader)
	}
	switch {
	case best == nil && !c.followHints():
		c.search(c.stepSince(r.progressAt))
	case best != nil && (stalled || forward):
		best.usedAt = c.now
		c.search(slowStep)
	}
	return best != nil && best == r.peer && forward == r.forward
}

// overdue reports whether the oldest try has waited this long with no progress ahead of it.
func (c *Caller) overdue(wait time.Duration) bool {
	r := &c.route
	return r.tries.len() > 0 && c.due(max(r.progressAt, r.tries.items()[0].sentAt)+wait)
}

// latestTerm is the highest term for which some connected replica names a leader. It is not remembered beyond the
// links that vouch for it, so that no single answer can mislead a client for long.
func (c *Caller) latestTerm() (term wire.Term) {
	for _, p := range c.peers {
		if p.view != nil && p.view.Leader != 0 {
			term = max(term, p.view.Term)
		}
	}
	return term
}

func (p *peer) namesLeaderOf(term wire.Term) bool {
	return p.view != nil && p.view.Leader != 0 && p.view.Term == term
}

// bestRoute is the latest leader, or a follower of it if it has long been out of this client's reach.
func (c *Caller) bestRoute() (best *peer, forward bool) {
	r, term := &c.route, c.latestTerm()
	if r.peer != nil && r.peer.leads() && r.peer.view.Term == term && !c.deaf(r.peer) {
		return r.peer, false
	}
	var leader *peer
	for _, p := range c.peers {
		switch {
		case !p.namesLeaderOf(term):
		case p.leads() && !c.deaf(p):
			return p, false
		case p.leads():
			leader = p
		case p.node.IsRelay() && !c.config.Tethered: // Only a follower holds it against a leader that ignores forwards.
		case best == nil && c.responsive(p) && !c.responsive(c.connectedTo(p.view.Leader)):
			best = p
		}
	}
	if best != nil && (r.forward || c.config.Tethered || c.due(r.progressAt+forwardAfter) && c.tried(best.view.Leader)) {
		return best, true
	}
	return leader, false
}

// tried reports whether a replica has just failed to answer, or has no known address. That writes have waited through
// an election says nothing about the way to its winner.
func (c *Caller) tried(node wire.NodeID) bool {
	known := false
	for _, p := range c.peers {
		if p.node != node {
			continue
		}
		known = true
		if p.asking && c.due(p.silentSince()+suspectAfter) || !p.asking && p.failure != "" && c.now < p.restsUntil() {
			return true
		}
	}
	return !known
}

// deaf reports whether a leader has been silent for so long that a way round it is worth trying before hanging up.
func (c *Caller) deaf(p *peer) bool {
	return p.asking && !c.config.Unnumbered && c.due(c.hangUpAt(p)-hangUpAfter+forwardAfter)
}

// followHints calls on whoever is said to lead, and reports whether an answer is worth a short wait.
func (c *Caller) followHints() (hopeful bool) {
	term := c.latestTerm()
	for _, witness := range c.peers {
		if !witness.namesLeaderOf(term) {
			continue
		}
		for _, p := range c.peers {
			if p.node == witness.view.Leader {
				c.visit(p)
				hopeful = hopeful || (p.asking && p.failure == "" && !c.due(p.askedAt+quickStep))
			}
		}
	}
	return hopeful
}

func (c *Caller) sendTry(call *Call, request wire.Write) {
	r := &c.route
	if !r.peer.watched {
		c.ping(r.peer)
	}
	id := c.newRequestID()
	*request.Routing() = wire.Route{ID: id, Forward: r.forward, ByChoice: r.deputed}
	call.write.inFlight, r.term = true, r.peer.view.Term
	r.tries.push(try{id, call, c.now})
	r.largest = max(r.largest, call.write.size)
	r.window.inFlight += call.write.size
	c.send(r.peer, request)
}

func (c *Caller) loseRoute() {
	r := &c.route
	c.giveUpTries()
	r.peer, r.forward, r.deputed, r.advice, r.window = nil, false, false, wire.NoAdvice, window{}
}

// giveUpTries puts every try in flight in doubt.
func (c *Caller) giveUpTries() {
	r := &c.route
	r.givenUp = slices.DeleteFunc(r.givenUp, func(old try) bool { return old.call.ended() || c.now-old.sentAt > hangUpAfter })
	for _, lost := range r.tries.items() {
		if lost.call != nil {
			r.givenUp = append(r.givenUp, lost)
			lost.call.write.inFlight, lost.call.write.inDoubt = false, true
		}
	}
	r.tries.truncate(0)
	r.largest, r.window.inFlight = 0, 0
	c.appends.inFlight, c.appends.halted = 0, true
}

func findTry(tries []try, id wire.RequestID) (at int, found bool) {
	if len(tries) > 0 && tries[0].id == id {
		return 0, true
	}
	return slices.BinarySearchFunc(tries, id, func(t try, id wire.RequestID) int { return cmp.Compare(t.id, id) })
}

// answeredBy finds the try in flight that a result answers. A late success counts for the try that took its place, or
// else a way to the leader that is slower than forwardAfter would never yield one. So does the news that the ID is
// retired, which holds for every try.
func (r *route) answeredBy(p *peer, result *wire.Result) (at int, found bool) {
	tries := r.tries.items()
	if at, found = findTry(tries, result.ID); found {
		return at, p == r.peer && tries[at].call != nil
	}
	if old, late := findTry(r.givenUp, result.ID); late && (result.Code.Saved() || result.Code == wire.ClientRetired) {
		at = slices.IndexFunc(tries, func(t try) bool { return t.call == r.givenUp[old].call })
		return at, at >= 0
	}
	return 0, false
}

// writeAnswered reports whether the result belongs to a try in flight, and handles it if so.
func (c *Caller) writeAnswered(p *peer, result *wire.Result) bool {
	r := &c.route
	at, found := r.answeredBy(p, result)
	if !found {
		return false
	}
	tries := r.tries.items()
	call := tries[at].call
	if r.window.inFlight -= call.write.size; result.Code.Saved() {
		r.window.saved(call.write.size, c.now-tries[at].sentAt)
		r.advice = cmp.Or(result.Advice, r.advice)
	}
	tries[at].call = nil
	for r.tries.len() > 0 && r.tries.items()[0].call == nil {
		r.tries.pop()
	}
	if r.tries.len() == 0 {
		r.largest = 0
	}

	if call.write.inFlight, r.full = false, nil; result.Code == wire.DiskFull {
		r.full = new(*result)
	}
	call.write.inDoubt = call.write.inDoubt || result.Code == wire.Unknown
	_, isAppend := call.Request.(*wire.AppendRequest)
	// Refusing an append in doubt would spend its client ID, so that one waits for the disk to have room.
	again := passing(result.Code) || (result.Code == wire.DiskFull && isAppend && call.write.inDoubt)
	if again {
		call.obstacle = result
		c.setBack(result)
	} else if at == 0 && result.Code != wire.SequenceGap {
		r.progressAt, r.pause = c.now, 0
	}
	if isAppend {
		c.appendAnswered(call, result, again)
	} else if !again {
		c.errandAnswered(call, result)
	}
	return true
}

// setBack reacts to an answer that calls for another try.
func (c *Caller) setBack(result *wire.Result) {
	r := &c.route
	if c.now >= r.resumeAt {
		r.pause = c.longerPause(r.pause)
		r.resumeAt = c.now + r.pause
	}
	if r.forward && !r.deputed && result.Code != wire.Busy {
		c.passOver(r.peer)
	}
	if result.Code == wire.NotLeader || result.Code == wire.Unknown {
		view := *r.peer.view
		view.Leader = result.Leader
		r.peer.view = &view
		if result.Leader != 0 {
			c.learn(result.Leader, result.LeaderAddr)
		}
	}
}
