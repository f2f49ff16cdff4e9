package replica

import (
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/state"
	"tideline/internal/core/wire"
)

// Applying and packing the index are two fifths of a busy leader's work, and no answer waits for either. So it lends its state to
// another thread for those (state.Loan), and goes on with Raft, answers, familiar appends and sealing. Whatever else needs more than
// the state's summary reclaims it first.

// Helper is another thread, which takes one piece of work at a time.
type Helper interface {
	// Start returns at once. When the work is done, the driver must see to a Flush.
	Start(work func())
	IsDone() bool
	// Finish returns once the work is done, and does it on the calling thread if it has not been begun.
	Finish()
}

// UseHelper lets a busy leader apply frames on another thread.
func (r *Replica) UseHelper(helper Helper) { r.lending.helper = helper }

type lending struct {
	helper Helper // It may be nil.
	loan   state.Loan
	frames []wire.Frame
	endsBy time.Duration // A helper that has not finished by then may be getting no processor.
}

// longestLoan is how long loans may put off chores and upkeep. Their timers are polled no more often than that.
func (p *parts) longestLoan() time.Duration { return p.config.Timing.Heartbeat / 2 }

// wantsToLend is false for less work than it takes to wake a thread.
func (r *Replica) wantsToLend() bool {
	w, least := &r.router.writes, r.config.Limits.LentAppends
	if r.lending.helper == nil || least == 0 || w.planner == nil || !r.lags() || !r.node.Accepting() {
		return false
	}
	if r.state.IsLent() || r.state.IsHalfApplied() || w.planner.Blocks().IsBehind() || w.placing != nil {
		return false
	}
	// Under load there is often a new commit by the time that the state is back. To catch up each time would leave the helper little.
	if a := &r.applying; r.now >= a.dueAt && (r.now >= a.currentAt+r.longestLoan() || r.feed.WakeAt(never) <= r.now) {
		return false
	}
	for _, unapplied := range w.answered {
		least -= len(unapplied.plan.Outcomes)
	}
	for i := 0; i < len(w.rounds) && w.rounds[i].mark.End <= r.node.Log().Commit().End; i++ {
		least -= len(w.rounds[i].plan.Outcomes)
	}
	return least <= 0
}

// reachState reports whether the state is at hand, and whole up to a committed position. It leaves the applying to any loan, since
// retries come in an overload, when the turn has least time for it.
func (r *router) reachState(end wire.Position) bool {
	if r.state.LogID.End >= end {
		r.owner.reclaim()
	} else if !r.state.IsLent() && !r.owner.wantsToLend() {
		r.owner.catchUp()
	}
	return r.state.LogID.End >= end && !r.state.IsHalfApplied()
}

// maybeLend has the helper apply all that is committed, if that is worth while.
func (r *Replica) maybeLend() {
	if !r.wantsToLend() {
		return
	}
	l, log := &r.lending, r.node.Log()
	for at := r.state.LogID.End; at < log.Commit().End; at = l.frames[len(l.frames)-1].End() {
		l.frames = append(l.frames, log.FrameAt(at))
	}
	r.state.Spending.FileBytes = int(r.store.Room().FileBytes)
	l.loan.Begin(r.router.writes.planner, l.frames, r.wideBatches())
	l.endsBy = r.now + r.longestLoan()
	r.board.Trace(notice.StateLent)
	l.helper.Start(l.loan.Run)
}

// reclaimIfDone never waits, unless the loan is overdue.
func (r *Replica) reclaimIfDone() {
	if r.state.IsLent() && (r.lending.helper.IsDone() || r.now >= r.lending.endsBy) {
		r.reclaim()
	}
}

// reclaim ends any loan.
func (r *Replica) reclaim() {
	if !r.state.IsLent() {
		return
	}
	l := &r.lending
	l.helper.Finish()
	applied, grown := l.loan.End()
	for _, stream := range grown {
		r.feed.Grew(stream)
	}
	for _, frame := range applied {
		r.finishFrame(frame)
	}
	r.applying.hasSliced = r.applying.hasSliced || r.state.IsHalfApplied()
	clear(l.frames)
	l.frames = l.frames[:0]
}

// applyAndDecide reports whether the state is up to date. A leader that will lend it decides first, since its chores need it.
func applyAndDecide(r *Replica) (current bool) {
	r.router.finishDraftIfDone()
	r.reclaimIfDone()
	if r.router.finishRounds(); !r.state.IsLent() && !r.wantsToLend() {
		r.applySome()
	}
	r.router.advanceWrites()
	r.maybeLend()
	return r.noteIfCurrent()
}
