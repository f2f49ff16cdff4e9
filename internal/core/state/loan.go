package state

import (
	"tideline/internal/core/base/assert"
	"tideline/internal/core/state/blocks"
	"tideline/internal/core/wire"
)

// Loan is a leader's state while another thread applies frames to it, and packs the index blocks that are then due.
//
// The state is moved here, and not shared. Its lender keeps the Summary as it was, and empty tables in which any search panics.
// So a use of the lent state fails in the simulator as surely as on two threads. Of the planner only Familiar may decide meanwhile.
type Loan struct {
	lender *Planner
	state  State
	blocks blocks.Plan

	entries wire.Index // The lender's, as the loan began.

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
	assert.That(!s.isLent && !s.IsHalfApplied() && !lender.blocks.IsBehind(), "only a whole state with no backlog is lent")
	l.lender, l.frames, l.wideBatches, l.applied, l.grown = lender, frames, wideBatches, 0, l.grown[:0]
	l.state = *s
	l.state.link()
	*s = State{}
	// The planner is told of new rows on the other thread, and then searches the older generation, which never changes.
	s.Summary, s.Streams.Older, s.isLent = l.state.Summary, l.state.Streams.Older, true
	s.link()
	l.entries = lender.entries
	lender.blocks.Lend(&l.blocks, &l.state.Streams, &l.entries)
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
	l.blocks.PackAhead()
}

// End gives the state back, once Run has returned. Its results are good until the next Begin.
func (l *Loan) End() (applied []wire.Frame, grown []string) {
	*l.lender.state = l.state
	l.lender.state.link()
	l.lender.blocks.TakeBack(&l.blocks)
	l.lender, l.state = nil, State{}
	return l.frames[:l.applied], l.grown
}
