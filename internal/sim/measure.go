package sim

import (
	"fmt"
	"time"

	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/failure"
	"tideline/internal/sim/plan"
	"tideline/internal/sim/trace"
	"tideline/internal/sim/traffic"
)

// The expectations in this file show that a scenario's situation really arose. Each looks at the clients, the disks or
// the wire, and leaves in the trace what it found.

// atLeast waits up to the step's time for a quantity to reach the step's number.
func (ex *expectations) atLeast(a action, measure func() int) {
	met := ex.runUntil(ex.now()+a.Time, func() bool { return measure() >= a.N })
	ex.judgeFound(a, measure(), met)
}

func (ex *expectations) judgeFound(a action, quantity int, met bool) {
	found := fmt.Sprintf("%v: found %d", a.Step, quantity)
	ex.recorder.Say(trace.Step, 0, found)
	if !met {
		failure.Raise(failure.Expected, "%s\n%s", found, ex.describe())
	}
}

// rate waits a little beyond its time if need be, since one slow sync at the very end says nothing of the rate.
func (ex *expectations) rate(a action) {
	began, before := ex.now(), ex.traffic.SavedEntries
	ex.runFor(max(a.Time, time.Millisecond))
	a.Time = min(a.Time, patience)
	ex.atLeast(a, func() int { return (ex.traffic.SavedEntries - before) * int(time.Second) / int(ex.now()-began) })
}

// prompt counts an append as slow if it fails, or has not ended.
func (ex *expectations) prompt(a action) {
	timing := &traffic.Timing{Limit: a.Time}
	ex.traffic.Timing = timing
	ex.runFor(time.Second)
	ex.traffic.Timing = nil
	ex.runFor(a.Time)
	percent := 100 * timing.Prompt / max(timing.Begun, 1)
	ex.judgeFound(a, percent, percent >= a.N)
}

func (ex *expectations) settled(a action) {
	before := ex.traffic.Moves
	ex.runFor(a.Time)
	moves := ex.traffic.Moves - before
	ex.judgeFound(a, moves, moves <= a.N)
}

func (ex *expectations) measure(a action) (quantity func() int) {
	var n *node
	ex.each(a.who.Nth(0), func(first *node) { n = first })
	if n == nil && a.Who != "" {
		return func() int { return 0 }
	}
	switch a.Verb {
	case plan.ExpectUncommitted:
		return func() int { return int(ex.ledger.Proposed()) - int(ex.ledger.Count()) }
	case plan.ExpectUnacknowledged:
		return func() int { return int(ex.ledger.Proposed()) - ex.traffic.SavedEntries }
	case plan.ExpectUnsynced:
		return func() int { return int(n.Disk.Unsynced(store.SegmentName(n.batchEnd.Segment()))) }
	case plan.ExpectBehind:
		return func() int { return ex.ledger.Missing(n.Place) }
	case plan.ExpectConflict:
		return func() int { return ex.ledger.Conflicting(n.Place) }
	}
	return nil
}

// late waits for a former leader's message to arrive while a later one leads.
func (ex *expectations) late(a action) {
	arrived := 0
	ex.recorder.Tripwire = func(event trace.Event) {
		if event.Kind != trace.Delivered || !a.who.Has(event.Peer) || trace.KindOf(event.Message) != a.What {
			return
		}
		ex.each(ex.leader()&^a.who, func(successor *node) {
			envelope, fromPeer := event.Message.(*wire.Envelope)
			result, isResult := event.Message.(*wire.Result)
			if fromPeer && envelope.Term < successor.Status.Term || isResult && result.Code.Saved() {
				arrived++
			}
		})
	}
	ex.atLeast(a, func() int { return arrived })
	ex.recorder.Tripwire = nil
}
