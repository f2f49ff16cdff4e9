package state

import "tideline/internal/core/wire"

// Plan gathers what a planner has decided for one frame.
type Plan struct {
	Commands []wire.Command
	Entries  int
	Outcomes []Outcome
}

// Outcome is what becomes of one of a bundle's appends. Like a Decision, it must be held back until its plan has committed.
type Outcome struct {
	// These are Result's, if Rare is nil. The append is then in the plan.
	Index  wire.Index
	Offset wire.Offset
	// Rare is any other decision: a retry, a refusal, or a success with more to tell.
	Rare *Decision
}

// Bundle decides a bundle's appends from one on, in order, and adds an outcome for each to the plan. It stops before a write that
// is no append or has more than PlanLimits.WideBatches, and returns where. The bundle must last until its commands are settled.
func (p *Planner) Bundle(bundle *wire.AppendBundle, from int, hasRoom bool, plan *Plan) (next int) {
	return p.BundlePart(bundle, from, bundle.Len(), hasRoom, plan)
}

// BundlePart is Bundle, but goes no further than to.
func (p *Planner) BundlePart(bundle *wire.AppendBundle, from, to int, hasRoom bool, plan *Plan) (next int) {
	for next = from; next < to; next++ {
		request, isAppend := bundle.Write(next).(*wire.AppendRequest)
		if !isAppend || p.limits.WideBatches > 0 && len(request.Batches) > p.limits.WideBatches {
			break
		}
		plan.add(p.Append(request, hasRoom))
	}
	return next
}

func (plan *Plan) add(decision Decision) {
	if decision.Command != nil {
		plan.Commands = append(plan.Commands, decision.Command)
		plan.Entries += decision.Entries
	}
	outcome := Outcome{Index: decision.Result.Index, Offset: decision.Result.Offset}
	if decision.Command == nil || decision.Result != (wire.Result{Index: outcome.Index, Offset: outcome.Offset}) {
		outcome.Rare = new(decision)
	}
	plan.Outcomes = append(plan.Outcomes, outcome)
}
