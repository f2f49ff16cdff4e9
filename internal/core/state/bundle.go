package state

import (
	"tideline/internal/core/state/quota"
	"tideline/internal/core/state/table"
	"tideline/internal/core/storage/index"
	"tideline/internal/core/wire"
)

// Plan gathers what a planner has decided for one frame.
type Plan struct {
	Commands []wire.Command
	Entries  int
	Outcomes []Outcome
	Sieve    Sieve // May be nil, unless ColdPlan.MustSift.
}

// Sieve takes out of a bundle the appends that must wait for rows. Each has the outcome SetAside.
type Sieve interface {
	// IsBehind reports whether an append must wait for an earlier one.
	IsBehind(at int) bool
	// Passes is called for each append that is behind, or is not of the usual kind.
	Passes(at int) bool
}

// SetAside stands for no decision.
var SetAside = new(Decision)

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
	if hasRoom {
		from = p.Familiar(bundle, from, bundle.Len(), plan)
	}
	return p.BundlePart(bundle, from, bundle.Len(), hasRoom, plan)
}

// BundlePart is Bundle, but goes no further than to.
func (p *Planner) BundlePart(bundle *wire.AppendBundle, from, to int, hasRoom bool, plan *Plan) (next int) {
	orderFrom, keys := from, &p.state.scratch.rows
	p.order.user = bundle.Owner()
	var group wire.Rows // Those that have been prefetched,
	var senders []table.Key
	at := 0 // and the next append's place among them.
	for next = from; next < to; next++ {
		if batches := bundle.Batches(next); batches == 0 || p.limits.WideBatches > 0 && batches > p.limits.WideBatches {
			break
		}
		count := bundle.RowsBetween(next, next+1)
		if at+count > group.Len() {
			group, senders = p.prefetchToDecide(keys, bundle, next, to)
			at = 0
		}
		rows, saved := group[at*wire.RowBytes:][:count*wire.RowBytes], false
		mayBeUsual := hasRoom && (plan.Sieve == nil || !plan.Sieve.IsBehind(next))
		if first := rows.At(0); mayBeUsual && first.IsProduce() {
			saved = p.saveUsualProduce(first, bundle.Owner(), senders, keys, at, plan)
		} else if mayBeUsual && first.IsPlain() {
			saved = p.saveUsual(rows, keys, at, plan)
		}
		if at += count; !saved {
			p.addOrder(plan, bundle, orderFrom, next)
			if plan.Sieve == nil || plan.Sieve.Passes(next) {
				plan.add(p.Append(bundle.Write(next).(*wire.AppendRequest), hasRoom))
			} else {
				plan.Outcomes = append(plan.Outcomes, Outcome{Rare: SetAside})
			}
			orderFrom = next + 1
		}
	}
	p.addOrder(plan, bundle, orderFrom, next)
	return next
}

// openOrder is what a planner has of the rows that it is saving.
type openOrder struct {
	user    string
	charge  quota.Usage                    // For the streams that they begin.
	offsets []wire.Offset                  // Of those that are in no command yet.
	streams [wire.MaxPlainBatches]struct { // Of one append.
		planned *wire.Offset
		head    index.Head
	}
}

// saveUsual plans an append if nothing could speak against it: it is a known client's next, its streams have no rules and exist, unless it has
// only one, and its conditions hold. Otherwise it changes nothing, and the append is left to Append, which has all the rules.
// Its rows begin at a place among the keys.
func (p *Planner) saveUsual(rows wire.Rows, keys *rowKeys, at int, plan *Plan) (saved bool) {
	client, streams := keys.client(at), keys.streams.Keys[at:at+rows.Len()]
	var sequence *wire.Sequence
	if row := rows.At(0); client.Name != "" {
		c := keys.clients.Cached(int(keys.clientOf[at]))
		if c == nil {
			c = p.state.Clients.Rows.FindKey(client)
		}
		if c == nil || c.Value.Retired || p.clients.IsRetiring(client.Name) || p.shelf.IsMovingClient(client.Name) {
			return false
		}
		if sequence = p.clients.Sequences.BySlot.At(c.Slot); row.Sequence() != max(*sequence, c.Value.Last)+1 {
			return false
		}
	}
	found := p.order.streams[:len(streams)]
	for i, stream := range streams {
		row := rows.At(i)
		if p.mayBeScreened(stream.Name, row) || row.IsKeyedBareName() && p.topics.HasPartitions(stream.Name) {
			return false
		}
		var planned *wire.Offset
		var head index.Head
		if young := keys.streams.Cached(at + i); young != nil && !p.Cold().mayHaveEnded() {
			planned, head = p.offsets.BySlot.At(young.Slot), young.Value.Head()
		} else {
			planned, head = p.Cold().usualCell(stream)
		}
		if planned == nil && len(streams) == 1 && !row.IsProduce() && (!row.IsConditional() || row.Offset() == 0) {
			planned = p.Cold().beginUsual(stream) // Nothing else can now speak against the append.
		}
		if planned == nil || row.IsConditional() && row.Offset() != max(*planned, head.Offset) {
			return false
		}
		found[i].planned, found[i].head = planned, head
	}
	if sequence != nil {
		*sequence = rows.At(0).Sequence()
	}
	plan.Outcomes = append(plan.Outcomes, Outcome{Index: p.entries, Offset: wire.Lift(p.floor, max(*found[0].planned, found[0].head.Offset))})
	for i := range found {
		*found[i].planned = wire.Lift(p.floor, max(*found[i].planned, found[i].head.Offset))
		p.placeRow(rows.At(i), found[i].planned, plan)
		p.blocks.NoteBatch(streams[i].Name, found[i].head)
	}
	p.befriend(rows, keys, at, sequence)
	return true
}

// placeRow gives a row of the open order its stream's next offset.
func (p *Planner) placeRow(row *wire.Row, next *wire.Offset, plan *Plan) {
	count := row.Count()
	p.order.offsets = append(p.order.offsets, *next)
	*next += wire.Offset(count)
	plan.Entries += count
	p.entries += wire.Index(count)
}

// addOrder adds the command for the appends that saveUsual has saved since the last one, if there are any.
func (p *Planner) addOrder(plan *Plan, bundle *wire.AppendBundle, from, to int) {
	if from == to {
		return
	}
	offsets, order := take(&p.spareOffsets, len(p.order.offsets)), &take(&p.spareOrders, 1)[0]
	copy(offsets, p.order.offsets)
	p.order.offsets = p.order.offsets[:0]
	*order = bundle.Order(from, to, offsets)
	if plan.Commands = append(plan.Commands, order); p.order.charge[quota.StreamCount] > 0 {
		p.budget.ReserveExact(quota.Reservation{Command: order, User: p.order.user, Charge: p.order.charge})
		p.order.charge = quota.Usage{}
	}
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
