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

// expectAtLeast waits up to the step's time for a quantity to reach the step's number.
func (w *world) expectAtLeast(a action, measure func() int) {
	met := w.runUntil(w.now()+a.Time, func() bool { return measure() >= a.N })
	w.judgeFound(a, measure(), met)
}

func (w *world) judgeFound(a action, quantity int, met bool) {
	found := fmt.Sprintf("%v: found %d", a.Step, quantity)
	w.recorder.Say(trace.Step, 0, found)
	if !met {
		failure.Raise(failure.Expected, "%s\n%s", found, w.describe())
	}
}

// expectRate waits a little beyond its time if need be, since one slow sync at the very end says nothing of the rate.
func (w *world) expectRate(a action) {
	began, before := w.now(), w.traffic.SavedEntries
	w.runFor(max(a.Time, time.Millisecond))
	a.Time = min(a.Time, patience)
	w.expectAtLeast(a, func() int { return (w.traffic.SavedEntries - before) * int(time.Second) / int(w.now()-began) })
}

// expectPrompt counts an append as slow if it fails, or has not ended.
func (w *world) expectPrompt(a action) {
	timing := &traffic.Timing{Limit: a.Time}
	w.traffic.Timing = timing
	w.runFor(time.Second)
	w.traffic.Timing = nil
	w.runFor(a.Time)
	percent := 100 * timing.Prompt / max(timing.Begun, 1)
	w.judgeFound(a, percent, percent >= a.N)
}

func (w *world) expectSettled(a action) {
	before := w.traffic.Moves
	w.runFor(a.Time)
	moves := w.traffic.Moves - before
	w.judgeFound(a, moves, moves <= a.N)
}

func (w *world) measure(a action) (quantity func() int) {
	var n *node
	w.each(a.who.Nth(0), func(first *node) { n = first })
	if n == nil && a.Who != "" {
		return func() int { return 0 }
	}
	switch a.Verb {
	case plan.ExpectUncommitted:
		return func() int { return int(w.ledger.Proposed()) - int(w.ledger.Count()) }
	case plan.ExpectUnacknowledged:
		return func() int { return int(w.ledger.Proposed()) - w.traffic.SavedEntries }
	case plan.ExpectUnsynced:
		return func() int { return int(n.Disk.Unsynced(store.SegmentName(n.batchEnd.Segment()))) }
	case plan.ExpectBehind:
		return func() int { return w.ledger.Missing(n.Place) }
	case plan.ExpectConflict:
		return func() int { return w.ledger.Conflicting(n.Place) }
	}
	return nil
}

// expectLate waits for a former leader's message to arrive while a later one leads.
func (w *world) expectLate(a action) {
	arrived := 0
	w.recorder.Tripwire = func(event trace.Event) {
		if event.Kind != trace.Delivered || !a.who.Has(event.Peer) || trace.KindOf(event.Message) != a.What {
			return
		}
		w.each(w.leader()&^a.who, func(successor *node) {
			envelope, fromPeer := event.Message.(*wire.Envelope)
			result, isResult := event.Message.(*wire.Result)
			if fromPeer && envelope.Term < successor.Status.Term || isResult && result.Code.Saved() {
				arrived++
			}
		})
	}
	w.expectAtLeast(a, func() int { return arrived })
	w.recorder.Tripwire = nil
}
