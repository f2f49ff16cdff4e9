package replica

import (
	"tideline/internal/core/base/notice"
	"tideline/internal/core/state"
	"tideline/internal/core/wire"
)

// In both ways of deciding, a user that is beyond its share of the disk finds it full.

// decideAppends adds ordinary appends to a round.
func (r *router) decideAppends(open *round, appends stretch, hasRoom, beyondShare bool) {
	open.plan.Sieve = r.sieveFor(&appends, hasRoom && !beyondShare)
	before := len(open.plan.Outcomes)
	bundle, next := &appends.bundle.AppendBundle, appends.from
	if hasRoom && !beyondShare {
		next = r.writes.planner.Familiar(bundle, next, appends.to, &open.plan)
	}
	if next < appends.to {
		r.owner.reclaim()
		open.plan.Sieve = r.sieveFor(&appends, hasRoom && !beyondShare) // The state may have moved on.
		r.writes.planner.BundlePart(bundle, next, appends.to, hasRoom && !beyondShare, &open.plan)
	} else if r.state.IsLent() {
		r.board.Trace(notice.DecidedWithoutState)
	}
	for outcomes := open.plan.Outcomes[before:]; appends.len() > 0; {
		saved := 0
		for saved < len(outcomes) && outcomes[saved].Rare == nil {
			saved++
		}
		if saved > 0 {
			open.decided = append(open.decided, decided{stretch: appends.cut(saved), places: outcomes[:saved]})
		} else if w := appends.cut(1); outcomes[0].Rare != state.SetAside && r.mustHold(w, outcomes[0].Rare, beyondShare) {
			open.decided = append(open.decided, decided{stretch: w, rare: outcomes[0].Rare})
			r.noteRetry(open)
		}
		outcomes = outcomes[max(saved, 1):]
	}
}

// decideAlone adds any other write to a round.
func (r *router) decideAlone(open *round, w stretch, hasRoom, beyondShare bool, frameBytes int) {
	// Groups and removals have a share of their own. What else has a claim is not held to any.
	if !hasRoom || beyondShare {
		hasRoom = !(beyondShare && spenderOf(&w).Groups) && reserveAdmits(r, claimOf(r, w.whole(0)), slotFor(r, &w, frameBytes))
	}
	if !r.passes(&w, hasRoom) {
		return
	}
	write := w.request()
	ticket := wire.TicketOf(write)
	if ticket != nil && !useTicket(r, open, w, write, ticket) {
		return
	}
	var decision state.Decision
	switch request := write.(type) {
	case *wire.AppendRequest:
		decision = r.writes.planner.Append(request, hasRoom)
	case *wire.TopicRequest:
		decision = r.writes.planner.Topic(request, hasRoom)
	case *wire.GroupRequest:
		decision = r.writes.planner.Group(request, hasRoom)
	case *wire.UsersRequest:
		decision = decideUsers(r, request, hasRoom)
	case *wire.MemberRequest:
		decision = r.recorder.changeMembersOnRecord(open, &w, request)
	case *wire.AuditRequest:
		decision = r.recorder.decideRejections(request, hasRoom)
	case *wire.FinalizeRequest:
		decision = r.formats.finalize(request.Format)
	case *wire.GiveUpRequest:
		decision = r.giveUp(request.Span)
	case *wire.HandoverRequest:
		if ticket != nil {
			r.writes.planner.Tickets().Conclude(write, ticket, &decision)
		}
		r.handOver(w, request)
		return
	default:
		decision = r.writes.planner.Decide(request, r.now, hasRoom)
	}
	if ticket != nil {
		r.writes.planner.Tickets().Conclude(write, ticket, &decision)
	}
	r.writes.planner.Tickets().Overtaking().Record(write, &decision, r.node.Log().Last(), hasRoom)
	if r.mustHold(w, &decision, beyondShare) {
		open.add(w, &decision)
		r.recorder.recordChange(open, &w, decision.Command)
	}
}

// useTicket reports whether a write's ticket lets it be decided. Otherwise it sees to the answer.
func useTicket(r *router, open *round, w stretch, request wire.Write, ticket *wire.Ticket) bool {
	tickets := r.writes.planner.Tickets()
	if ticket.Term == 0 { // This answer says nothing of the log, so it need not wait for the round.
		r.answer(w, tickets.Issue(request, r.now))
		return false
	}
	answer := tickets.Use(request, ticket, w.arrivedAt, r.now)
	if answer != nil {
		open.add(w, &state.Decision{Result: *answer})
	}
	return answer == nil
}

// mustHold reports whether a decision must wait for its round. Otherwise it answers the write.
func (r *router) mustHold(w stretch, decision *state.Decision, beyondShare bool) bool {
	if decision.Result.Code == wire.DiskFull && beyondShare {
		// The log goes on, perhaps under another leader that has saved this very append. So the refusal waits for its round.
		if !r.writes.planner.Txns().NeedsAllRoom() {
			decision.Result.Detail = r.diskShare.refuse(spenderOf(&w).User)
		}
		return true
	}
	if decision.Result.Code == wire.DiskFull { // It rests on nothing in the log, which may be unable to commit.
		r.answer(w, decision.Result)
		return false
	}
	return true
}
