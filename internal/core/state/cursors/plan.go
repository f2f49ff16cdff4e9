package cursors

import (
	"cmp"
	"slices"
	"time"

	"tideline/internal/core/state/parts"
	"tideline/internal/core/state/quota"
	"tideline/internal/core/state/table"
	"tideline/internal/core/wire"
)

// Log is what a plan needs to know of the rest of the state.
type Log interface {
	// Entries is the index of the next entry, after all that are planned.
	Entries() wire.Index
	// Outset describes the applied log, for a cursor that begins now.
	Outset() wire.Outset
}

// Plan decides requests about cursors.
type Plan struct {
	parts.Leader
	table      *Table
	log        Log
	planned    table.Overlay[wire.Cursor]
	heard      map[string]time.Duration // When the holder of each shard was last heard from. See shards.go.
	datedSlots uint64                   // See DateOld.
}

// NewPlan makes the plan for a term.
func NewPlan(applied *Table, leader parts.Leader, log Log) Plan {
	return Plan{
		Leader: leader, table: applied, log: log,
		planned: table.NewOverlay[wire.Cursor](applied.changes), heard: make(map[string]time.Duration),
	}
}

// Decide takes wire.CursorRequest. The time serves only for leases.
func (p *Plan) Decide(write wire.Write, now time.Duration, hasRoom bool) (decision parts.Decision, isOwn bool) {
	if request, isOwn := write.(*wire.CursorRequest); isOwn {
		return p.decide(request, now, hasRoom), true
	}
	return decision, false
}

// Settle has nothing to do, since the overlay can tell what has been applied.
func (p *Plan) Settle(wire.Command) {}

// TopicDeleted changes no cursor.
func (p *Plan) TopicDeleted(string) {}

// nextGeneration is higher than any that the log has given out, since each of those came with a change.
func (p *Plan) nextGeneration() wire.Generation { return wire.Generation(p.planned.Planned + 1) }

// Cursor is one as it will be once all that is planned has been applied.
func (p *Plan) Cursor(name string) wire.Cursor {
	if planned, isPlanned := p.planned.Get(name); isPlanned {
		return planned
	}
	return p.table.Get(name)
}

func (p *Plan) decide(request *wire.CursorRequest, now time.Duration, hasRoom bool) parts.Decision {
	if err := request.Check(); err != nil {
		return parts.Decision{Result: wire.Refusal(wire.Invalid, "%v", err)}
	}
	var changed []wire.Cursor
	var refused *wire.Result
	switch request.Action {
	case wire.MoveCursors:
		refused = p.CheckMoves(request.Moves)
		for _, move := range request.Moves {
			changed = append(changed, p.moved(move))
		}
	case wire.SetCursor, wire.DeleteCursor:
		changed, refused = p.replace(request)
	case wire.BindCursor:
		changed, refused = p.bind(request)
	default:
		changed, refused = p.shareShards(request, now)
	}
	switch {
	case refused != nil:
		return parts.Decision{Result: *refused}
	case len(changed) == 0:
		return parts.Decision{}
	case !hasRoom:
		return parts.RefuseFull()
	}
	return p.plan(&wire.ChangeCursors{Cursors: changed, Owner: request.Owner, Outset: p.outsetOf(changed)}, now)
}

func (p *Plan) plan(command *wire.ChangeCursors, now time.Duration) parts.Decision {
	var cost quota.Usage
	for _, changed := range command.Cursors {
		if p.Cursor(changed.Name).Generation == 0 {
			cost.Add(charge(changed.Name))
		}
	}
	if refusal := p.Budget.Admit(quota.Reservation{Command: command, User: command.Owner, Charge: cost}); refusal != nil {
		return parts.Decision{Result: *refusal}
	}
	for _, changed := range command.Cursors {
		if changed.Worker == "" {
			delete(p.heard, changed.Name)
		} else if changed.Worker != p.Cursor(changed.Name).Worker {
			p.heard[changed.Name] = now
		}
		p.planned.Put(changed.Name, changed)
	}
	return parts.Decision{Command: command, Result: wire.Result{Sequence: wire.Sequence(command.Cursors[0].Generation)}}
}

func (p *Plan) replace(request *wire.CursorRequest) ([]wire.Cursor, *wire.Result) {
	current := p.Cursor(request.Name)
	deletes := request.Action == wire.DeleteCursor
	hasMoved := request.IfPosition != nil && *request.IfPosition != current.Position
	if current.Generation != request.Generation || hasMoved || deletes && current.Generation == 0 {
		return nil, refuseStaleCursor(current)
	}
	if deletes {
		return []wire.Cursor{{Name: request.Name}}, nil
	}
	current.Generation, current.Selection = p.nextGeneration(), 0
	p.place(&current, request.Position)
	return []wire.Cursor{current}, p.checkPosition(request.Name, request.Position)
}

// place takes 0 for the oldest entry that is left. To be put back anywhere else asks for every entry from there on.
func (p *Plan) place(cursor *wire.Cursor, position wire.Index) {
	if position == 0 {
		cursor.Since = p.log.Outset().At
	} else if position < cursor.Position {
		cursor.Since = 0
	}
	cursor.Position = position
}

// DateOld is the command that gives a Since to some of the cursors which an earlier release left at 0, or nil.
// Each call looks at the next few, and a term at each once.
func (p *Plan) DateOld() wire.Command {
	const mostSlots = 1 << 10
	var dated []wire.Cursor
	for looked := 0; looked < mostSlots && len(dated) < wire.MaxShards; looked++ {
		stored, exists := p.table.At(p.datedSlots)
		if !exists {
			break
		}
		p.datedSlots++
		if old := p.Cursor(stored.Name); old.Generation != 0 && old.Position == 0 && old.Since == 0 {
			p.place(&old, 0)
			p.planned.Put(old.Name, old)
			dated = append(dated, old)
		}
	}
	if dated == nil {
		return nil
	}
	return &wire.ChangeCursors{Cursors: dated, Outset: p.outsetOf(dated)}
}

func (p *Plan) bind(request *wire.CursorRequest) ([]wire.Cursor, *wire.Result) {
	current := p.Cursor(request.Name)
	if current.Generation != request.Generation || current.Generation == 0 {
		return nil, refuseStaleCursor(current)
	}
	if current.Selection == request.Selection || request.Selection == 0 {
		return nil, nil
	}
	refused := p.checkBinding(current, request.Selection)
	current.Selection = request.Selection
	return []wire.Cursor{current}, refused
}

// checkBinding takes the earlier moves of the same append as made.
func (p *Plan) checkBinding(current wire.Cursor, selection wire.Selection, earlier ...wire.Move) *wire.Result {
	if selection == 0 && current.Selection == 0 {
		return new(wire.Refusal(wire.Invalid, "cursor %q is not yet bound to the streams that it keeps the place in, so its move needs a selection: "+
			"send the move as the read gave it, or give the selection \"any\"", current.Name))
	}
	if selection == 0 || selection == wire.AnySelection {
		return nil
	}
	for _, name := range append(wire.ShardCursors(wire.GroupOfCursor(current.Name), int(current.Shards)), current.Name) {
		other := p.Cursor(name)
		for _, move := range earlier {
			if move.Selection != selection && move.Cursor == name {
				other.Make(move)
			}
		}
		if err := other.CheckSelection(selection); err != nil {
			return new(wire.Refusal(wire.Invalid, "%v", err))
		}
	}
	return nil
}

// CheckMoves returns the refusal of moves that cannot all be made, or nil.
func (p *Plan) CheckMoves(moves []wire.Move) *wire.Result {
	for i, move := range moves {
		if current := p.Cursor(move.Cursor); current.Generation != move.Generation || current.Position != move.From {
			return refuseStaleCursor(current)
		}
		if refusal := cmp.Or(p.checkPosition(move.Cursor, move.To), p.checkBinding(p.Cursor(move.Cursor), move.Selection, moves[:i]...)); refusal != nil {
			return refusal
		}
	}
	return nil
}

// checkPosition keeps a cursor within the log. One beyond the end would skip entries that nobody has seen.
func (p *Plan) checkPosition(name string, position wire.Index) *wire.Result {
	if position <= p.log.Entries() {
		return nil
	}
	result := wire.Refusal(wire.BeyondEnd, "cursor %q cannot go to %d: the log has %d entries", name, position, p.log.Entries())
	result.Index = p.log.Entries()
	return &result
}

func (p *Plan) moved(move wire.Move) wire.Cursor {
	moved := p.Cursor(move.Cursor)
	moved.Make(move)
	return moved
}

// PlanMoves follows the acceptance of the append that they ride on.
func (p *Plan) PlanMoves(moves []wire.Move) {
	for _, move := range moves {
		p.planned.Put(move.Cursor, p.moved(move))
	}
}

func refuseStaleCursor(current wire.Cursor) *wire.Result {
	result := wire.Refusal(wire.CursorChanged, "cursor %q is at %d, in generation %d", current.Name, current.Position, current.Generation)
	if current.Generation == 0 {
		result = wire.Refusal(wire.CursorChanged, "there is no cursor %q", current.Name)
	}
	result.Stream, result.Index, result.Sequence = current.Name, current.Position, wire.Sequence(current.Generation)
	return &result
}

// outsetOf is the present one if any of the cursors begins now, and otherwise zero.
func (p *Plan) outsetOf(cursors []wire.Cursor) wire.Outset {
	present := p.log.Outset()
	if !slices.ContainsFunc(cursors, func(cursor wire.Cursor) bool { return cursor.Since == present.At }) {
		return wire.Outset{}
	}
	return present
}
