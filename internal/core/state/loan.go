package state

import (
	"tideline/internal/core/base/assert"
	"tideline/internal/core/wire"
)

// Loan is a leader's state while another thread applies frames to it, and packs the index blocks that are then due.
//
// The state is moved here, and not shared. Its lender keeps the Summary as it was, and empty tables in which any search panics.
// So a use of the lent state fails in the simulator as surely as on two threads. Of the planner only Familiar may decide meanwhile.
type Loan struct {
	lender  *Planner
	state   State
	planner Planner // It has only what packing needs.

	frames      []wire.Frame
	wideBatches int
	applied     int      // How many of the frames are wholly applied,
	grown       []string // and the stream of each of their batches.
}

// IsLent reports whether all but the Summary is away.
func (s *State) IsLent() bool { return s.isLent }

// Begin takes a planner's state, for some committed frames that follow it. The index must not be behind. A Loan can be used again.
func (l *Loan) Begin(lender *Planner, frames []wire.Frame, wideBatches int) {
	s := lender.state
	assert.That(!s.isLent && !s.IsHalfApplied() && !lender.IndexIsBehind(), "only a whole state with no backlog is lent")
	l.lender, l.frames, l.wideBatches, l.applied, l.grown = lender, frames, wideBatches, 0, l.grown[:0]
	l.state = *s
	l.state.link()
	*s = State{}
	// The planner is told of new rows on the other thread, and then searches the older generation, which never changes.
	s.Summary, s.older, s.isLent = l.state.Summary, l.state.older, true
	l.planner.state, l.planner.limits, l.planner.entries = &l.state, lender.limits, lender.entries
	l.planner.blocks, lender.blocks = lender.blocks, blocks{}
}

// Run is for any one thread. It stops in the middle of a frame that has a wide append, as BeginApplying does.
func (l *Loan) Run() {
	grew := func(stream string) { l.grown = append(l.grown, stream) }
	for _, frame := range l.frames {
		if l.state.BeginApplying(frame, l.wideBatches, grew); l.state.IsHalfApplied() {
			return
		}
		l.applied++
	}
	l.planner.packAhead()
}

// End gives the state back, once Run has returned. Its results are good until the next Begin.
func (l *Loan) End() (applied []wire.Frame, grown []string) {
	*l.lender.state = l.state
	l.lender.state.link()
	l.planner.grown = append(l.planner.grown, l.lender.grown...)
	const framesBetweenLoans = 32 // At most, under a load that is worth any.
	l.lender.blocks, l.lender.looksLeftToLoan = l.planner.blocks, framesBetweenLoans
	l.lender, l.state, l.planner.blocks = nil, State{}, blocks{}
	return l.frames[:l.applied], l.grown
}
