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
	orderFrom, keys := from, &p.state.scratch.rows
	var producers []key
	for next = from; next < to; next++ {
		inGroup := (next - from) % PrefetchGroup
		if inGroup == 0 {
			p.prefetchToDecide(keys, bundle, next, min(next+PrefetchGroup, to))
			producers, _ = p.state.prefetchProducers(bundle.Between(next, min(next+PrefetchGroup, to)))
		}
		row := bundle.Row(next)
		if row.IsProduce() {
			if hasRoom && p.saveUsualProduce(row, bundle.Owner(), producers, inGroup, keys.streams.keys[inGroup], plan) {
				continue
			}
		} else if hasRoom && row.IsPlain() && p.saveUsual(row, keys.clients.keys[inGroup], keys.streams.keys[inGroup], plan) {
			continue
		}
		p.addOrder(plan, bundle, orderFrom, next)
		request, isAppend := bundle.Write(next).(*wire.AppendRequest)
		if !isAppend || p.limits.WideBatches > 0 && len(request.Batches) > p.limits.WideBatches {
			return next
		}
		plan.add(p.Append(request, hasRoom))
		orderFrom = next + 1
	}
	p.addOrder(plan, bundle, orderFrom, next)
	return next
}

// saveUsual plans an append if nothing could speak against it and it costs no quota: it is a known client's next, for a stream
// that exists and has no rules. Otherwise it changes nothing, and the append is left to Append, which has all the rules.
func (p *Planner) saveUsual(row *wire.Row, client, stream key, plan *Plan) (saved bool) {
	var sequence *wire.Sequence
	if client.name != "" {
		slot, head, exists := p.state.clientHead(client)
		if !exists || head.retired || len(p.retiring) > 0 && p.retiring[client.name] {
			return false
		}
		if sequence = p.sequences.cell(client.name, slot); row.Sequence() != max(*sequence, head.last)+1 {
			return false
		}
	}
	if p.mayBeScreened(stream.name) || row.IsKeyedBareName() && p.hasPartitions(stream.name) {
		return false
	}
	slot, head, exists := p.state.streamHead(stream)
	if !exists {
		return false
	}
	if sequence != nil {
		*sequence = row.Sequence()
	}
	planned := p.offsets.cell(stream.name, slot)
	offset := max(*planned, head.Offset)
	*planned = offset + wire.Offset(row.Count())
	p.noteBatch(stream.name, head)
	plan.Outcomes = append(plan.Outcomes, Outcome{Index: p.entries, Offset: offset})
	plan.Entries += row.Count()
	p.entries += wire.Index(row.Count())
	return true
}

// addOrder adds the command for the rows whose outcomes are the latest, if there are any.
func (p *Planner) addOrder(plan *Plan, bundle *wire.AppendBundle, from, to int) {
	if from == to {
		return
	}
	offsets, order := take(&p.spareOffsets, to-from), &take(&p.spareOrders, 1)[0]
	for i, outcome := range plan.Outcomes[len(plan.Outcomes)-len(offsets):] {
		offsets[i] = outcome.Offset
	}
	*order = bundle.Order(from, offsets)
	plan.Commands = append(plan.Commands, order)
}

// take cuts some values from memory that is allocated for many at a time. Under a backlog an order may have only one row.
func take[T any](spare *[]T, count int) (taken []T) {
	const atOnce = 32
	if len(*spare) < count {
		*spare = make([]T, max(count, atOnce))
	}
	taken, *spare = (*spare)[:count:count], (*spare)[count:]
	return taken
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
