package state

import (
	"slices"

	"tideline/internal/core/state/clients"
	"tideline/internal/core/state/quota"
	"tideline/internal/core/state/table"
	"tideline/internal/core/wire"
)

// Placement is Planner.Append for an append with so many batches that it must be decided in slices. Until it has ended, the
// planner must decide and plan nothing else. Frames may be applied meanwhile.
type Placement struct {
	planner *Planner
	request *wire.AppendRequest

	// The first pass over the batches finds their streams, and what the append costs its user.
	uncharged  []wire.StreamBatch
	charge     quota.Usage
	newStreams map[string]bool
	// The second gives them their offsets, if the append was admitted.
	unplaced []wire.StreamBatch

	decision Decision
}

// BeginPlacement takes a request that has passed its Check, and for which the log has room.
func (p *Planner) BeginPlacement(request *wire.AppendRequest) *Placement {
	c, early := p.checkSequenceAndConditions(request, true)
	if early != nil {
		return &Placement{planner: p, decision: *early}
	}
	placement := &Placement{planner: p, request: request, uncharged: request.Batches, newStreams: make(map[string]bool)}
	if c.IsNew {
		placement.charge = clients.Charge(request.Client)
	}
	return placement
}

// Continue looks at up to so many batches. It returns the decision once there is one.
func (w *Placement) Continue(batches int) (decision Decision, isDecided bool) {
	switch {
	case len(w.uncharged) > 0:
		w.chargeSlice(min(batches, len(w.uncharged)))
	case len(w.unplaced) > 0:
		w.placeSlice(min(batches, len(w.unplaced)))
	}
	return w.decision, len(w.uncharged)+len(w.unplaced) == 0
}

func (w *Placement) chargeSlice(batches int) {
	p := w.planner
	if targets := w.request.Targets; len(targets) > 0 {
		if refusal := p.topics.Route(w.uncharged, targets[len(targets)-len(w.uncharged):][:batches]); refusal != nil {
			w.uncharged, w.decision = nil, Decision{Result: *refusal}
			return
		}
	}
	if refusal := p.checkPolicies(w.request, w.uncharged[:batches]); refusal != nil {
		w.uncharged, w.decision = nil, Decision{Result: *refusal}
		return
	}
	for group := range slices.Chunk(w.uncharged[:batches], table.PrefetchGroup) {
		p.prefetchStreams(group)
		p.chargeNewStreams(group, w.newStreams, &w.charge)
	}
	w.uncharged = w.uncharged[batches:]
	if len(w.uncharged) > 0 {
		return
	}
	refusal := p.budget.Admit(quota.Reservation{Command: &w.request.Append, User: w.request.Owner, Charge: w.charge})
	if refusal != nil {
		w.decision = Decision{Result: *refusal}
		return
	}
	p.topics.Stamp(&w.request.Append)
	w.unplaced = w.request.Batches
	w.decision = Decision{Command: &w.request.Append, Result: wire.Result{Index: p.entries}}
}

func (w *Placement) placeSlice(batches int) {
	p, request := w.planner, w.request
	for group := range slices.Chunk(w.unplaced[:batches], table.PrefetchGroup) {
		p.prefetchStreams(group)
		for _, part := range group {
			p.place(part, p.offsets.Find(part.Stream))
			w.decision.Entries += part.Batch.Count()
		}
	}
	w.unplaced = w.unplaced[batches:]
	if len(w.unplaced) == 0 {
		p.finishAppend(request, p.clients.Sequences.Find(request.Client), &w.decision)
	}
}
