package replica

import (
	"tideline/internal/notice"
	"tideline/internal/raft"
	"tideline/internal/state"
	"tideline/internal/wire"
)

// round is the writes that were decided together. Their results may rest on anything in the log before mark, so they
// are held until that has committed. A new frame's commit also shows that the decisions were made by the true leader.
// A round that adds no frame gets that assurance as a linearizable read does.
type round struct {
	mark     wire.Mark
	ticket   raft.ReadTicket
	commands []wire.Command
	decided  []decided
}

type decided struct {
	write
	state.Decision
}

// maySeal paces frames. While few are in flight a write goes out at once, alone if need be. Once several are, writes
// gather until one commits or they fill a frame, so batches grow with the load and no timer is involved.
func (r *Replica) maySeal() bool {
	limits, log := r.config.Limits, r.node.Log()
	frames, bytes := log.Uncommitted()
	return bytes < limits.UncommittedBytes && len(r.writes.rounds) < maxRounds &&
		(r.store.HasRoom(log.Last().End) || r.node.OutOfRoom()) &&
		(frames < limits.FramesInFlight || r.writes.queue.bytes >= limits.FrameBytes)
}

const maxRounds = 1024

// sealRound decides up to a frame's worth of writes. It reports whether there was anything to do.
func (r *Replica) sealRound() bool {
	w, hasRoom := &r.writes, !r.node.OutOfRoom()
	chores, entries, size := r.chores(hasRoom), 0, 0
	if w.queue.empty() && len(chores) == 0 {
		return false
	}
	next := w.newRound()
	next.commands = append(next.commands, chores...)
	for !w.queue.empty() && size < r.config.Limits.FrameBytes && r.node.Accepting() {
		head := w.queue.pop()
		size, w.decidedAt = size+head.size, r.now
		decision, hold := r.decide(head, hasRoom)
		if decision.Command != nil {
			next.commands, entries = append(next.commands, decision.Command), entries+decision.Entries
		}
		if hold {
			next.decided = append(next.decided, decided{head, decision})
		}
	}
	if len(next.commands) > 0 {
		r.node.Propose(next.commands, entries)
	} else {
		next.ticket = r.node.BeginRead()
	}
	next.mark = r.node.Log().Last()
	w.rounds = append(w.rounds, next)
	return true
}

func (w *writes) newRound() (fresh *round) {
	last := len(w.spare) - 1
	if last < 0 {
		return new(round)
	}
	fresh, w.spare = w.spare[last], w.spare[:last]
	return fresh
}

// retire gives up the memory of a round, and of its appends, to be used again.
func (w *writes) retire(done *round) {
	const maxSpareRounds = 64
	for _, d := range done.decided {
		if request, isAppend := d.request.(*wire.AppendRequest); isAppend {
			w.spent = append(w.spent, request)
		}
	}
	clear(done.commands)
	clear(done.decided)
	if len(w.spare) < maxSpareRounds {
		*done = round{commands: done.commands[:0], decided: done.decided[:0]}
		w.spare = append(w.spare, done)
	}
}

// chores is the housekeeping that is due. Without room, only what can free some is done.
func (r *Replica) chores(hasRoom bool) (commands []wire.Command) {
	w := &r.writes
	if !r.store.HasRoom(r.node.Log().Last().End) {
		return nil
	}
	if commands = r.upkeep.Commands(); !hasRoom {
		return commands
	}
	if r.now >= w.choresAt {
		w.choresAt = r.now + 2*r.config.Timing.Heartbeat
		r.applyAll()
		commands = append(commands, w.planner.Expiries()...)
	}
	return append(commands, w.planner.IndexBlocks(r.config.Limits.FrameBytes/4)...)
}

// decide returns a write's decision, and whether it must be held for its round rather than being answered elsewhere.
func (r *Replica) decide(w write, hasRoom bool) (decision state.Decision, hold bool) {
	switch request := w.request.(type) {
	case *wire.AppendRequest:
		decision = r.writes.planner.Append(request, hasRoom)
	case *wire.ClientRequest:
		decision = r.writes.planner.Client(request, hasRoom)
	case *wire.TopicRequest:
		decision = r.writes.planner.Topic(request, hasRoom)
	case *wire.GroupRequest:
		decision = r.writes.planner.Group(request, hasRoom)
	case *wire.MemberRequest:
		decision = r.changeMembers(request)
	case *wire.HandoverRequest:
		r.handOver(w, request.To)
		return decision, false
	}
	if decision.Result.Code == wire.DiskFull { // It rests on nothing in the log, which may be unable to commit.
		r.answer(w, decision.Result)
		return decision, false
	}
	return decision, true
}

// finishRounds answers the rounds that have committed. It goes by marks, never by positions alone: after a change of
// leader, other frames can commit at the same positions.
func (r *Replica) finishRounds() {
	w, log := &r.writes, r.node.Log()
	w.readsSeen = r.node.ReadsReady()
	for len(w.rounds) > 0 {
		done := w.rounds[0]
		if done.mark.End > log.Commit().End || !log.Passes(done.mark) ||
			done.ticket != 0 && (done.ticket > w.readsSeen || r.node.Term() != w.term) {
			return
		}
		w.rounds[0], w.rounds = nil, w.rounds[1:]
		for _, d := range done.decided {
			if d.Retry {
				request := d.request.(*wire.AppendRequest)
				r.applyAll()
				d.Result = r.state.Recall(request.Client, request.Sequence)
			}
			r.answer(d.write, d.Result)
		}
		w.answered = append(w.answered, done)
		r.settleRounds()
	}
}

// settleRounds has the planner forget what the state now knows.
func (r *Replica) settleRounds() {
	for w := &r.writes; len(w.answered) > 0 && w.answered[0].mark.End <= r.state.Mark.End; {
		for _, command := range w.answered[0].commands {
			w.planner.Settle(command)
		}
		w.retire(w.answered[0])
		w.answered[0], w.answered = nil, w.answered[1:]
	}
}

// abandonRounds ends a term of leading. What reached the log may still commit under the next leader.
func (r *Replica) abandonRounds() {
	for _, open := range r.writes.rounds {
		for _, d := range open.decided {
			_, isChange := d.request.(*wire.MemberRequest)
			if d.Command != nil || d.Retry || isChange {
				r.board.Trace(notice.WriteAbandoned)
				r.answer(d.write, wire.Result{Code: wire.Unknown, Detail: "the leader changed while the write was in flight"})
			} else {
				r.answer(d.write, wire.Result{Code: wire.NotLeader})
			}
		}
	}
	r.writes.answered = nil
	r.writes.rounds, r.writes.planner = nil, nil
}
