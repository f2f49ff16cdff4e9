package replica

import (
	"time"

	"tideline/internal/raft"
	"tideline/internal/state"
	"tideline/internal/wire"
)

// writes is the path of every request that the leader decides. A write waits in the queue, where nothing has happened
// to it and it can still be refused. Then it is decided and joins a round, which is answered when its frame commits.
type writes struct {
	queue       []write
	queuedBytes int

	planner       *state.Planner // Nil unless this replica has led and committed in term.
	term          wire.Term
	rounds        []*round
	decidingSince time.Duration

	choresAt  time.Duration
	readsSeen raft.ReadTicket
}

type write struct {
	origin    origin
	request   wire.Write
	arrivedAt time.Duration
}

// origin is where a result must go: to a connection of this replica, or if via is set, of that run of a follower.
type origin struct {
	connection Connection
	via        wire.NodeID
	boot       wire.Boot
}

func (w *writes) idle() bool { return len(w.queue) == 0 && len(w.rounds) == 0 }

// queueWait counts only time in this replica's term of deciding, since a write may also have waited for its election.
func (r *Replica) queueWait() time.Duration {
	if w := &r.writes; w.planner != nil && len(w.queue) > 0 {
		return r.now - max(w.queue[0].arrivedAt, w.decidingSince)
	}
	return 0
}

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
	w := write{from, request, r.now}
	if appending, ok := request.(*wire.AppendRequest); ok && appending.Check() != nil {
		r.answer(w, *appending.Check())
		return
	}
	if r.writes.queuedBytes >= r.config.Limits.QueueBytes {
		r.answer(w, wire.Result{Code: wire.Busy, Detail: "too many writes are waiting"})
		return
	}
	r.writes.queue = append(r.writes.queue, w)
	r.writes.queuedBytes += sizeOf(request)
}

func (w *writes) dequeue() write {
	head := w.queue[0]
	w.queue[0], w.queue = write{}, w.queue[1:]
	w.queuedBytes -= sizeOf(head.request)
	return head
}

func (r *Replica) answer(w write, result wire.Result) {
	result.ID = w.request.Routing().ID
	if result.Code == wire.NotLeader || result.Code == wire.Unknown || w.origin.via != 0 {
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
	r.finishRounds()
	if w.planner != nil && (r.node.Role() != wire.Leader || r.node.Term() != w.term) {
		r.abandonRounds()
	}
	if w.planner == nil && r.node.Accepting() {
		limits := r.config.Limits
		w.decidingSince = r.now
		w.term, w.planner = r.node.Term(), state.NewPlanner(r.state, r.node.Term(), state.PlanLimits{
			IndexFanout: limits.IndexFanout, LoosePointers: limits.LoosePostings, IssuedClients: limits.IssuedClients,
			ClientIdleMillis: r.config.Timing.ClientIdle.Milliseconds(),
		}, &r.board)
	}
	for r.node.Accepting() && r.maySeal() && r.sealRound() {
	}
	r.turnAway()
}

// turnAway empties the queue when another replica leads. Otherwise it lets writes wait a little, since the end of an
// election or a handover is usually near, and the client then hears at once where to go.
func (r *Replica) turnAway() {
	leader, timeout := r.node.Leader(), r.config.Timing.ElectionTimeout
	for len(r.writes.queue) > 0 {
		switch head := r.writes.queue[0]; {
		case leader == r.config.Node && r.now-head.arrivedAt < 6*timeout, leader == 0 && r.now-head.arrivedAt < timeout:
			return
		case leader == r.config.Node && r.node.OutOfRoom():
			r.answer(r.writes.dequeue(), state.RefuseFull().Result)
		case leader == r.config.Node:
			r.answer(r.writes.dequeue(), wire.Result{Code: wire.Busy, Detail: "the leader is overloaded"})
		case leader != 0 && head.request.Routing().Forward && head.origin.via == 0:
			r.forward(leader, r.writes.dequeue())
		default:
			r.answer(r.writes.dequeue(), wire.Result{Code: wire.NotLeader})
		}
	}
}
