package caller

import (
	"cmp"
	"slices"
	"time"

	"tideline/internal/core/wire"
)

// route is the node that writes are sent to. All tries in flight are on it, so it changes only once they have been
// answered or given up.
type route struct {
	*clock
	config *Config
	caller *Caller

	leaderChange leaderChange
	peer         *peer
	takenAt      time.Duration
	latency      latency
	rethinkAt    time.Duration // When next to look for a node that comes earlier in this client's order.
	compareAt    time.Duration // When next to look for a faster one, while writes are queued.
	next         *peer         // The node that it is moving to, once its tries are answered.
	useProxy     bool          // The leader has asked for that.
	leavingAt    time.Duration // When that was chosen.
	// outlastsProxies says that commits take longer than a proxy waits: see slow_disks.go.
	outlastsProxies bool

	standby standby

	tries   queue[try] // In the order sent. The first is unanswered.
	largest int        // The size of the largest append among them.
	givenUp []try      // Lately, in the order sent.
	window  window
	// slowest is the longest that the last few saved appends took. It outlasts a move, since an overload does.
	slowest time.Duration

	busy       bool          // There were writes to do at the last Flush.
	progressAt time.Duration // When they began, or the oldest try last got a final answer.
	lostWrite  bool          // Since then, some try has been answered as unknown.
	pause      time.Duration // Not zero from a retriable refusal until the next progress.
	// full is the latest answer, if that was a refusal for lack of room. A deposed leader may give one, so it is doubted.
	full     *wire.Result
	resumeAt time.Duration
}

type try struct {
	id     wire.RequestID
	call   *Call // Nil once answered.
	sentAt time.Duration
}

// writeState is what is known of a write's tries.
type writeState struct {
	inFlight  bool
	inDoubt   bool
	firstTerm wire.Term // For a handover.
	number    uint64    // For a change of members. See wire.MemberRequest.Call.
	ticket    *wire.Ticket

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
	c.appends.tidy()
	c.errands = slices.DeleteFunc(c.errands, (*Call).ended)
	if c.appends.queue.len() == 0 && len(c.errands) == 0 {
		r.busy, r.givenUp, c.nextExpiry = false, nil, Never
		return
	}
	if !r.busy {
		r.busy, r.progressAt = true, c.now
		r.lostWrite = false
	}
	c.due(c.nextExpiry)
	if !c.route.steer() || !c.due(r.resumeAt) {
		return
	}
	c.appends.tidy() // Steering may have given up some tries.
	c.sendErrands()
	c.appends.send()
}

func (r *route) send(call *Call, request wire.Write) {
	if !r.peer.watched {
		r.caller.ping(r.peer)
	}
	id := r.caller.newRequestID()
	*request.Routing() = wire.Route{ID: id}
	call.write.inFlight = true
	r.tries.push(try{id, call, r.now})
	r.largest = max(r.largest, call.write.size)
	r.window.inFlight += call.write.size
	r.window.sentAt = r.now
	r.caller.send(r.peer, request)
}

func (r *route) lose() {
	r.giveUpTries()
	r.peer = nil
}

// giveUpTries puts every try in flight in doubt.
func (r *route) giveUpTries() {
	r.noteWaste()
	r.givenUp = slices.DeleteFunc(r.givenUp, func(old try) bool { return old.call.ended() || r.now-old.sentAt > hangUpAfter })
	for _, lost := range r.tries.items() {
		if lost.call != nil {
			r.givenUp = append(r.givenUp, lost)
			lost.call.write.inFlight, lost.call.write.inDoubt = false, true
		}
	}
	r.tries.truncate(0)
	r.largest, r.window.inFlight = 0, 0
	r.caller.appends.inFlight, r.caller.appends.halted = 0, true
}

func findTry(tries []try, id wire.RequestID) (at int, found bool) {
	if len(tries) > 0 && tries[0].id == id {
		return 0, true
	}
	return slices.BinarySearchFunc(tries, id, func(t try, id wire.RequestID) int { return cmp.Compare(t.id, id) })
}

// answeredBy finds the try in flight that a result answers. A late success counts for the try that took its place, or
// else a client that keeps moving between slow nodes might never get one. So does the news that the ID is retired or that
// the number is taken, which holds for every try.
func (r *route) answeredBy(p *peer, result *wire.Result) (at int, found bool) {
	tries := r.tries.items()
	if at, found = findTry(tries, result.ID); found {
		return at, p == r.peer && tries[at].call != nil
	}
	final := result.Code.Saved() || result.Code == wire.ClientRetired || result.Code == wire.SequenceConflict
	if old, late := findTry(r.givenUp, result.ID); late && final {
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
	r.window.inFlight -= call.write.size
	if result.Code.Saved() {
		if result.UseProxy && !r.useProxy {
			c.visit(p) // A node tells of new relays when it is pinged, and they may be the reason.
		}
		r.setUseProxy(result.UseProxy)
		r.tendStandby()
	}
	// A late success from another node says nothing of this one's latency.
	if result.Code.Saved() && result.ID == tries[at].id {
		r.timeSuccess(call.write.size, c.now-tries[at].sentAt, result)
	} else if result.Code.Saved() {
		r.window.adapt(call.write.size, result)
	}
	tries[at].call = nil
	for r.tries.len() > 0 && r.tries.items()[0].call == nil {
		r.tries.pop()
	}
	if r.tries.len() == 0 {
		r.largest = 0
	}

	call.write.inFlight = false
	r.full = nil
	if result.Code == wire.DiskFull {
		r.full = new(*result)
	}
	call.write.inDoubt = call.write.inDoubt || result.Code == wire.Unknown
	if result.Ticket != nil && !call.ended() {
		call.takeTicket(*result.Ticket)
		// An earlier try may have succeeded by changing nothing. That must not end the call while this ticket can still be used.
		r.givenUp = slices.DeleteFunc(r.givenUp, func(old try) bool { return old.call == call })
	}
	_, isAppend := call.Request.(*wire.AppendRequest)
	// Refusing an append in doubt would spend its client ID, so that one waits for the disk to have room.
	again := result.Code.Retriable() || (result.Code == wire.DiskFull && isAppend && call.write.inDoubt)
	if again {
		call.obstacle = result
		c.route.setBack(result)
	} else if at == 0 && result.Code != wire.SequenceGap {
		r.progressAt, r.pause = c.now, 0
		r.lostWrite = false
	}
	if isAppend {
		c.appends.answered(call, result, again)
	} else if !again {
		c.errandAnswered(call, result)
	}
	return true
}

// timeSuccess takes in how long a write of this size took to be saved.
func (r *route) timeSuccess(size int, took time.Duration, result *wire.Result) {
	if inSocket := took - result.LeaderTime; result.Held && inSocket > 0 {
		result.LeaderTime, result.QueueTime = took, result.QueueTime+inSocket // No proxy could have spared it that wait.
	}
	r.slowest = max(took, r.slowest-r.slowest/8)
	r.window.measure(r.now, size, took, result)
	r.window.adapt(size, result)
	r.latency.observe(r.now, took, result.LeaderTime)
}

// setBack reacts to an answer that calls for another try.
func (r *route) setBack(result *wire.Result) {
	if r.now >= r.resumeAt {
		r.pause = r.caller.longerPause(r.pause)
		r.resumeAt = r.now + r.pause
	}
	if result.Code == wire.Unavailable { // The node is shutting down, or is a relay that may not pass the write on.
		r.avoid(r.peer)
		r.rethinkAt = r.now
	}
	if result.Code == wire.Unknown {
		r.lostWrite = true
	}
	r.noteSlowDisks(result)
	if result.Code == wire.NotLeader || result.Code == wire.Unknown {
		view := *r.peer.view
		view.Leader = result.Leader
		view.Forwards = false // Until it says so again.
		r.peer.view = &view
		if result.Leader != 0 {
			r.caller.learn(result.Leader, result.LeaderAddr)
		}
	}
}
