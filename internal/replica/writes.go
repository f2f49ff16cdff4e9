package replica

import (
	"cmp"
	"time"

	"tideline/internal/raft"
	"tideline/internal/state"
	"tideline/internal/wire"
)

// writes is the path of every request that the leader decides. A write waits in the queue, where nothing has happened
// to it and it can still be refused. Then it is decided and joins a round, which is answered when its frame commits.
type writes struct {
	queue queue

	planner   *state.Planner // Nil unless this replica has led and committed in term.
	term      wire.Term
	rounds    []*round
	answered  []*round // Committed, but not yet applied.
	spare     []*round
	spent     []*wire.AppendRequest
	decidedAt time.Duration // When a write was last decided.
	emptyAt   time.Duration // When the queue was last empty.

	choresAt  time.Duration
	readsSeen raft.ReadTicket
}

func (w *writes) idle() bool { return w.queue.empty() && len(w.rounds) == 0 }

func sizeOf(request wire.Write) int {
	const bookkeeping, perCondition = 256, 24
	size := bookkeeping
	switch request := request.(type) {
	case *wire.AppendRequest:
		size += wire.EstimateSize(&request.Append)
		for _, condition := range request.Conditions {
			size += perCondition + len(condition.Stream)
		}
	case *wire.ClientRequest:
		size += len(request.Client)
	case *wire.MemberRequest:
		size += len(request.Add.Addr) + len(request.Add.Peer) + len(request.Add.Kafka) + len(request.Add.HTTP)
	case *wire.GroupRequest:
		size += wire.EstimateSize(&request.ChangeGroup)
	}
	return size
}

func (r *Replica) enqueue(from origin, request wire.Write) {
	if asking, ok := request.(*wire.ReachRequest); ok {
		r.askReach(from, asking)
		return
	}
	w, waiting := write{from, request, sizeOf(request), r.now}, &r.writes.queue
	if appending, ok := request.(*wire.AppendRequest); ok && appending.Check() != nil {
		r.answer(w, *appending.Check())
		return
	}
	// A full queue still has some room for clients that have nothing in it.
	if limit := r.config.Limits.QueueBytes; waiting.bytes >= limit && (waiting.has(from) || waiting.bytes >= limit+limit/4) {
		r.answer(w, wire.Result{Code: wire.Busy, Detail: "too many writes are waiting"})
		return
	}
	r.crowd.count(from)
	waiting.push(w)
}

// answerRetry spares a Kafka producer's retry the queue, if its batch is committed. Such a producer hangs up after a fixed
// time and sends all again. While a busy leader takes longer than that, it would never hear that anything was saved.
// Only young connections pay for the look-up.
func (r *Replica) answerRetry(s *session, from origin, request wire.Write) bool {
	const youth = time.Second
	appending, ok := request.(*wire.AppendRequest)
	if !ok || !appending.ToTopic || r.now-s.openedAt > youth || appending.Check() != nil || r.node.Standing() != wire.Proven {
		return false
	}
	result, held := r.state.Holds(appending)
	if held {
		r.answer(write{origin: from, request: request}, result)
	}
	return held
}

func (r *Replica) answer(w write, result wire.Result) {
	route := w.request.Routing()
	result.ID, result.Advice = route.ID, cmp.Or(result.Advice, r.crowd.advice)
	if result.Code == wire.NotLeader || result.Code == wire.Unknown || w.origin.via != 0 && !route.ByChoice {
		leader := r.leader()
		result.Leader, result.LeaderAddr = leader.ID, leader.Addr
	}
	if w.origin.via == 0 {
		r.send(w.origin.connection, &result)
	} else {
		r.node.SendTo(w.origin.via, w.origin.boot, &wire.Forwarded{Connection: uint64(w.origin.connection), Result: result})
	}
}

func (r *Replica) advanceWrites() {
	w := &r.writes
	r.weighCrowd()
	r.finishRounds()
	if w.planner != nil && (r.node.Role() != wire.Leader || r.node.Term() != w.term) {
		r.abandonRounds()
	}
	if w.planner == nil && r.node.Accepting() {
		r.applyAll()
		limits := r.config.Limits
		w.term, w.planner = r.node.Term(), state.NewPlanner(r.state, r.node.Term(), state.PlanLimits{
			IndexFanout: limits.IndexFanout, LoosePointers: limits.LoosePostings, IssuedClients: limits.IssuedClients,
			ClientIdleMillis: r.config.Timing.ClientIdle.Milliseconds(),
		}, &r.board)
	}
	for r.node.Accepting() && r.maySeal() && r.sealRound() {
	}
	if r.turnAway(); w.queue.empty() {
		w.emptyAt = r.now
	}
}

// turnAway empties the queue when another replica leads. Otherwise it lets writes wait a little, since the end of an
// election or a handover is usually near, and the client then hears at once where to go. A leader that is merely
// overloaded refuses nothing: to refuse one write of a pipeline is to refuse all behind it, and have them sent again.
func (r *Replica) turnAway() {
	leader, timeout := r.node.Leader(), r.config.Timing.ElectionTimeout
	for !r.writes.queue.empty() {
		switch head := r.writes.queue.peek(); {
		case leader == r.config.Node && r.now-max(head.arrivedAt, r.writes.decidedAt) < 6*timeout,
			leader == 0 && r.now-head.arrivedAt < timeout:
			return
		case leader == r.config.Node && r.node.OutOfRoom():
			r.answer(r.writes.queue.pop(), state.RefuseFull().Result)
		case leader == r.config.Node:
			r.answer(r.writes.queue.pop(), wire.Result{Code: wire.Busy, Detail: "the leader is not getting anything saved"})
		case leader != 0 && head.request.Routing().Forward && head.origin.via == 0:
			r.forward(r.writes.queue.pop())
		default:
			r.answer(r.writes.queue.pop(), wire.Result{Code: wire.NotLeader})
		}
	}
}
