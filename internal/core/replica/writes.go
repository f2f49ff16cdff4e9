package replica

import (
	"time"

	"tideline/internal/core/access"
	"tideline/internal/core/raft"
	"tideline/internal/core/state"
	"tideline/internal/core/wire"
	"tideline/internal/core/write/flow"
	"tideline/internal/core/write/proxy"
)

// writes is the path of every request that the leader decides. A write waits in the queue, where nothing has happened
// to it and it can still be refused. On the leader it is then decided and joins a round, which is answered when its frame
// commits. Any other node forwards it (proxy.go).
type writes struct {
	followsPack bool // The last round was the cleaner's.

	queue     queue
	sidings   sidings
	bundles   proxy.Dedup
	latency   latency
	retries   retries
	leftovers leftovers
	offload   proxy.Offload
	users     userChanges

	planner    *state.Planner // Nil unless this replica has led and committed in term.
	term       wire.Term
	window     flow.Window
	sealAt     time.Duration // When the writes that are gathering should be sealed.
	placing    *placing      // Nil unless a wide append is being decided.
	wideEnd    wire.Position // Where the latest wide append's frame ends.
	rounds     []*round
	arrived    wire.Position // How far some follower has the log of this term, on disk or not.
	answered   []*round      // Committed, but not yet applied.
	retryWaits bool          // The first round has committed, and waits for the state.
	spare      []*round
	spent      []*wire.UserBundle
	decidedAt  time.Duration // When a write was last decided.
	ledUntil   time.Duration // When its last term of leading ended.

	date      int64 // For the next frame, in milliseconds since 1970.
	expireAt  time.Duration
	reofferAt time.Duration // If not 0, when to make a piece again that was refused.
	choresAt  time.Duration
	choredAt  time.Duration // When chores last had the state.
	ageing    ageing
	readsSeen raft.ReadTicket
}

func (w *writes) idle() bool {
	return w.queue.empty() && len(w.sidings.all) == 0 && w.placing == nil && len(w.rounds) == 0 && len(w.retries.waiting) == 0
}

// maxWriteBytes is more than any valid write's weight. A write of that size still fits in a frame, and in a message that
// passes it on to the leader.
const maxWriteBytes = wire.MaxEncodedAppendBytes + 1<<20

// takeWrite is admit for a write of one of this node's own clients.
func (r *router) takeWrite(s *session, w stretch) {
	whole := w.whole(0)
	if refusal := r.formats.refusalOf(whole); refusal != nil {
		r.answer(w, *refusal)
		return
	}
	if request, isAppend := whole.(*wire.AppendRequest); isAppend && request.ToTopic {
		s.date(&request.RetryHints)
		r.fillInSighting(s, request)
	} else if change, isTopic := whole.(*wire.TopicRequest); isTopic && !change.Ticket.Shared {
		r.exposures.add(w.origin().connection, change)
	}
	if whole != nil {
		r.recorder.noteSource(s, whole)
	}
	r.admit(w, r.now-s.openedAt <= youngConnection)
}

// admitsUnseen reports whether admit would only queue a plain append, so that a bundle's can go there together.
func (r *router) admitsUnseen() bool { return !r.writesAreSlow() }

// admit queues one write or answers it, whichever way it came.
func (r *router) admit(w stretch, isYoung bool) {
	// Another replica has looked for a retry itself. A relay is not told how slow the disks are, and as a gateway has no state.
	mayBeRetry := w.isLocal() || w.via.Node.IsRelay() && r.proxying.CommitsOutlastIt()
	switch {
	case w.size+r.recorder.trailBytes(&w) > maxWriteBytes:
		r.answer(w, wire.Result{Code: wire.TooLarge, Detail: "the request is larger than any that can be saved"})
	case w.via.Node.IsRelay() && !r.recorder.vetRelayed(&w):
		r.answer(w, wire.Result{Code: wire.Busy, Detail: "relays are reporting too many rejections"})
	case !mayBeRetry || !r.takeRetry(w, isYoung):
		r.writes.queue.push(w)
	}
}

// wantsProxies reports whether clients should keep their writes off the leader.
func (r *router) wantsProxies() bool {
	return r.writes.offload.On() || r.hasRelaysEnough()
}

func (r *router) hasRelaysEnough() bool {
	return wire.SparesReplicas(len(r.members), len(r.relays))
}

func (r *router) advanceWrites() {
	w := &r.writes
	if w.planner != nil && (r.node.Role() != wire.Leader || r.node.Term() != w.term) {
		r.abandonRounds()
	}
	r.answerRetries()
	releaseAnswers(r)
	if w.planner == nil && r.node.Accepting() {
		r.owner.applyAll()
		limits := r.config.Limits
		w.users.roll = access.NewRoll(r.state.Users, r.config.FirstUsers)
		r.formats.planned = r.state.Format()
		w.arrived = r.node.Log().Commit().End
		w.window = flow.NewWindow(limits.UsualFlightBytes, limits.mostUncommitted())
		w.term, w.planner = r.node.Term(), state.NewPlanner(r.state, r.node.Term(), state.PlanLimits{
			IndexFanout: limits.IndexFanout, LoosePointers: limits.LoosePostings, IssuedClients: limits.IssuedClients,
			ClientIdleMillis: r.config.Timing.ClientIdle.Milliseconds(), Quotas: r.config.Quotas, WideBatches: limits.WideBatches,
			WholeTxnBytes: limits.WholeTxnBytes, GenerationBytes: limits.GenerationBytes, RowFileBytes: limits.RowFileBytes,
			ShelfBytes: limits.ShelfBytes, DeleteOld: r.config.DeleteOld, LeastAgeMillis: r.keeper.LeastAge().Milliseconds(),
			KeepsTrail: r.users.isSecure(),
		}, &r.board)
	}
	w.offload.Advance(r.now, r.node.Log().Commit().End, w.planner != nil)
	r.advanceSidings()
	r.advanceProxy()
	importUsers(r)
	r.queuePiece()
	r.sealRounds()
	r.refuseStuckWrites()
	r.holdBackHeaviest()
}

// longestFrontWait is how long small writes are served in the order that they came. That gives the shortest tail after a brief stall.
const longestFrontWait = 30 * time.Millisecond

// holdBackHeaviest is how writers share an overload. Once its queue has stood for a while, light connections go ahead of
// backlogs. Once it is full or late, the largest backlogs are refused. Go clients send less long before that, since each result says how
// long its write waited.
func (r *router) holdBackHeaviest() {
	w := &r.writes
	w.window.SetOverloaded(r.now, w.queue.watch(r.now-longestFrontWait))
	refuse := func(excess stretch) {
		if w.planner != nil {
			w.planner.Shelf().NoteShedding()
		}
		r.answer(excess, wire.Result{Code: wire.Busy, Detail: "too many writes are waiting"})
	}
	w.queue.shed(r.config.Limits.QueueBytes, refuse)
	if w.planner != nil && w.decidedAt == r.now { // A mere stall is no reason, since all may be served at once when it ends.
		w.queue.shedLate(r.now-r.overloadWait(), refuse)
	}
}

// refuseStuckWrites answers the writes that have waited too long in the queue. Looking at them all takes a while, so it is
// done twice in each heartbeat.
func (r *router) refuseStuckWrites() {
	w := &r.writes
	if w.queue.empty() || r.now < w.expireAt && r.leaving == nil {
		return
	}
	w.expireAt = r.now + r.config.Timing.Heartbeat/2
	longestWait, refusal := r.queueLimit()
	if longestWait == never {
		return
	}
	w.queue.expire(r.now-longestWait, func(stuck stretch) {
		if refusal.Code == wire.Unavailable && !stuck.isLocal() {
			// That code would make the client leave its own node, which is well.
			r.answer(stuck, wire.Result{Code: wire.NotLeader})
		} else {
			r.answer(stuck, refusal)
		}
	})
}

// queueLimit is how long a write may wait now, and what it is told after that.
//
// Without a leader it waits a little, since the end of an election is usually near. Under overload it waits much longer:
// to refuse one write of a pipeline is to refuse all behind it, and have them sent again.
func (r *router) queueLimit() (longestWait time.Duration, refusal wire.Result) {
	electionWait := r.config.Timing.ElectionTimeout
	overloadWait := r.overloadWait()
	leads := r.node.Role() == wire.Leader
	switch {
	case leads && r.now-r.writes.decidedAt < overloadWait:
		return never, refusal // The proxies' windows bound its queue.
	case leads && r.node.Space.IsExhausted():
		return overloadWait, state.RefuseFull().Result
	case leads:
		return overloadWait, wire.Result{Code: wire.Busy, Detail: "the leader is not getting anything saved"}
	case r.leaving != nil:
		return 0, wire.Result{Code: wire.Unavailable, Detail: "this node is shutting down"}
	case r.proxying.hasUpstream:
		return overloadWait, wire.Result{Code: wire.Busy, Detail: "the leader is not taking this node's writes as fast as they come"}
	}
	wait, _ := r.node.Wait()
	return electionWait, wire.Result{Code: wire.NotLeader, Detail: wait.String()}
}

func (r *router) overloadWait() time.Duration {
	return r.config.Timing.ElectionTimeout + 1500*time.Millisecond
}

// latency is how long this node's writes have lately taken. Clients compare nodes by it.
type latency struct {
	smoothed   time.Duration
	observedAt time.Duration
	savedAt    time.Duration
}

// latencyLife is how long a node without writes goes on reporting its last latency.
const latencyLife = time.Second

func (l *latency) observe(now, sample time.Duration) {
	const smoothing, longestWrite = 16, 5 * time.Second
	if sample > longestWrite {
		return // The process was frozen, or its clock has leapt. Clients would shun it long after that.
	}
	if l.current(now) == 0 {
		l.smoothed = sample
	}
	l.smoothed += (sample - l.smoothed) / smoothing
	l.observedAt = now
}

func (l *latency) savedLately(now time.Duration) bool {
	const lately = 200 * time.Millisecond
	return l.savedAt != 0 && now-l.savedAt < lately
}

func (l *latency) current(now time.Duration) time.Duration {
	if now-l.observedAt > latencyLife {
		return 0
	}
	return l.smoothed
}

// writeLatency includes the writes that are still waiting, so that a node whose writes have stalled does not look fast.
// Nor does one that is merely idle: when commits are slow, clients would otherwise go from node to node, and send all again at each.
func (r *router) writeLatency() time.Duration {
	waited := r.proxying.Waited(r.now)
	if len(r.writes.rounds) > 0 {
		waited = r.now - r.writes.rounds[0].flight.SentAt
	}
	if !r.writes.queue.empty() {
		waited += r.now - r.writes.queue.headArrivedAt()
	}
	return max(r.writes.latency.current(r.now), waited, r.node.WriteTime()+r.node.Baseline().Sync)
}
