package state

import (
	"cmp"
	"time"

	"tideline/internal/core/state/quota"
	"tideline/internal/core/state/table"
	"tideline/internal/core/wire"
)

// cursor is a row of the table of cursors. Its Name is left empty.
type cursor struct {
	wire.Cursor
	account quota.AccountID // Of the user who created it.
}

func (row *cursor) Fields(c *wire.Codec) {
	row.FieldsButName(c)
	wire.Uint(c, &row.account)
}

// cursorCharge counts a cursor as a committed offset. It covers a worker's name, so that no claim is refused for that.
func cursorCharge(name string) quota.Usage {
	charge := groupDataCharge(committedOffsetRowBytes + wire.MaxWorkerBytes + len(name))
	charge[quota.OffsetCount] = 1
	return charge
}

// Cursor has generation 0 if there is none of that name.
func (s *State) Cursor(name string) (found wire.Cursor) {
	if row := s.cursors.Get(name); row != nil {
		found = row.Cursor
	}
	found.Name = name
	return found
}

// CursorAt returns the cursor in a slot, or reports that the slot is past the last. A free slot's cursor has no name.
func (s *State) CursorAt(slot uint64) (found wire.Cursor, exists bool) {
	if slot >= uint64(s.cursors.Slots()) {
		return found, false
	}
	row := s.cursors.At(int(slot))
	found = row.Value.Cursor
	found.Name = row.Name
	return found, true
}

func (s *State) changeCursors(command *wire.ChangeCursors) {
	noteOutset(s, command.Outset)
	for _, changed := range command.Cursors {
		name := changed.Name
		row, created := s.cursors.Create(name)
		if created {
			row.account = s.accounts.Open(command.Owner)
			s.accounts.Charge(row.account, cursorCharge(name))
		}
		changed.Name = ""
		if row.Cursor = changed; changed.Generation == 0 {
			s.accounts.Refund(row.account, cursorCharge(name))
			s.cursors.Remove(name)
		}
		s.cursorChanges++
	}
}

// plannedCursors is what a planner knows of cursors beyond the state.
type plannedCursors struct {
	datedSlots uint64 // See DateOldCursors.
	table.Overlay[wire.Cursor]
	heard map[string]time.Duration // When the holder of each shard was last heard from. See shards.go.
}

func newPlannedCursors(state *State) plannedCursors {
	return plannedCursors{0, table.NewOverlay[wire.Cursor](&state.cursorChanges), make(map[string]time.Duration)}
}

// nextGeneration is higher than any that the log has given out, since each of those came with a change.
func (c *plannedCursors) nextGeneration() wire.Generation { return wire.Generation(c.Planned + 1) }

func (p *Planner) cursor(name string) wire.Cursor {
	if planned, isPlanned := p.cursors.Get(name); isPlanned {
		return planned
	}
	return p.state.Cursor(name)
}

// Cursors decides a request about cursors. The time is the leader's own, and serves only for leases.
func (p *Planner) Cursors(request *wire.CursorRequest, now time.Duration, hasRoom bool) Decision {
	if err := request.Check(); err != nil {
		return Decision{Result: wire.Refusal(wire.Invalid, "%v", err)}
	}
	var changed []wire.Cursor
	var refused *wire.Result
	switch request.Action {
	case wire.MoveCursors:
		refused = p.checkMoves(request.Moves)
		for _, move := range request.Moves {
			changed = append(changed, p.moved(move))
		}
	case wire.SetCursor, wire.DeleteCursor:
		changed, refused = p.replaceCursor(request)
	case wire.BindCursor:
		changed, refused = bindCursor(p, request)
	default:
		changed, refused = p.shareShards(request, now)
	}
	switch {
	case refused != nil:
		return Decision{Result: *refused}
	case len(changed) == 0:
		return Decision{}
	case !hasRoom:
		return RefuseFull()
	}
	return p.planCursors(&wire.ChangeCursors{Cursors: changed, Owner: request.Owner, Outset: outsetOf(p.state, changed)}, now)
}

func (p *Planner) planCursors(command *wire.ChangeCursors, now time.Duration) Decision {
	var charge quota.Usage
	for _, changed := range command.Cursors {
		if p.cursor(changed.Name).Generation == 0 {
			charge.Add(cursorCharge(changed.Name))
		}
	}
	if refusal := p.budget.Admit(quota.Reservation{Command: command, User: command.Owner, Charge: charge}); refusal != nil {
		return Decision{Result: *refusal}
	}
	for _, changed := range command.Cursors {
		if changed.Worker == "" {
			delete(p.cursors.heard, changed.Name)
		} else if changed.Worker != p.cursor(changed.Name).Worker {
			p.cursors.heard[changed.Name] = now
		}
		p.cursors.Put(changed.Name, changed)
	}
	return Decision{Command: command, Result: wire.Result{Sequence: wire.Sequence(command.Cursors[0].Generation)}}
}

func (p *Planner) replaceCursor(request *wire.CursorRequest) ([]wire.Cursor, *wire.Result) {
	current := p.cursor(request.Name)
	deletes := request.Action == wire.DeleteCursor
	hasMoved := request.IfPosition != nil && *request.IfPosition != current.Position
	if current.Generation != request.Generation || hasMoved || deletes && current.Generation == 0 {
		return nil, refuseStaleCursor(current)
	}
	if deletes {
		return []wire.Cursor{{Name: request.Name}}, nil
	}
	current.Generation, current.Selection = p.cursors.nextGeneration(), 0
	placeCursor(&current, request.Position, p.state)
	return []wire.Cursor{current}, p.checkPosition(request.Name, request.Position)
}

// placeCursor takes 0 for the oldest entry that is left. To be put back anywhere else asks for every entry from there on.
func placeCursor(cursor *wire.Cursor, position wire.Index, log *State) {
	if position == 0 {
		cursor.Since = max(log.LogID.End, 1)
	} else if position < cursor.Position {
		cursor.Since = 0
	}
	cursor.Position = position
}

// DateOldCursors is the command that gives a Since to some of the cursors which an earlier release left at 0, or nil.
// Each call looks at the next few, and a term at each once.
func DateOldCursors(p *Planner) wire.Command {
	const mostSlots = 1 << 10
	var dated []wire.Cursor
	for looked := 0; looked < mostSlots && len(dated) < wire.MaxShards; looked++ {
		stored, exists := p.state.CursorAt(p.cursors.datedSlots)
		if !exists {
			break
		}
		p.cursors.datedSlots++
		if old := p.cursor(stored.Name); old.Generation != 0 && old.Position == 0 && old.Since == 0 {
			placeCursor(&old, 0, p.state)
			p.cursors.Put(old.Name, old)
			dated = append(dated, old)
		}
	}
	if dated == nil {
		return nil
	}
	return &wire.ChangeCursors{Cursors: dated, Outset: outsetOf(p.state, dated)}
}

func bindCursor(p *Planner, request *wire.CursorRequest) ([]wire.Cursor, *wire.Result) {
	current := p.cursor(request.Name)
	if current.Generation != request.Generation || current.Generation == 0 {
		return nil, refuseStaleCursor(current)
	}
	if current.Selection == request.Selection || request.Selection == 0 {
		return nil, nil
	}
	refused := checkBinding(p, current, request.Selection)
	current.Selection = request.Selection
	return []wire.Cursor{current}, refused
}

// checkBinding takes the earlier moves of the same append as made.
func checkBinding(p *Planner, current wire.Cursor, selection wire.Selection, earlier ...wire.Move) *wire.Result {
	if selection == 0 && current.Selection == 0 {
		return new(wire.Refusal(wire.Invalid, "cursor %q is not yet bound to the streams that it keeps the place in, so its move needs a selection: "+
			"send the move as the read gave it, or give the selection \"any\"", current.Name))
	}
	if selection == 0 || selection == wire.AnySelection {
		return nil
	}
	for _, name := range append(wire.ShardCursors(wire.GroupOfCursor(current.Name), int(current.Shards)), current.Name) {
		other := p.cursor(name)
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

func (p *Planner) checkMoves(moves []wire.Move) *wire.Result {
	for i, move := range moves {
		if current := p.cursor(move.Cursor); current.Generation != move.Generation || current.Position != move.From {
			return refuseStaleCursor(current)
		}
		if refusal := cmp.Or(p.checkPosition(move.Cursor, move.To), checkBinding(p, p.cursor(move.Cursor), move.Selection, moves[:i]...)); refusal != nil {
			return refusal
		}
	}
	return nil
}

// checkPosition keeps a cursor within the log. One beyond the end would skip entries that nobody has seen.
func (p *Planner) checkPosition(name string, position wire.Index) *wire.Result {
	if position <= p.entries {
		return nil
	}
	result := wire.Refusal(wire.BeyondEnd, "cursor %q cannot go to %d: the log has %d entries", name, position, p.entries)
	result.Index = p.entries
	return &result
}

func (p *Planner) moved(move wire.Move) wire.Cursor {
	moved := p.cursor(move.Cursor)
	moved.Make(move)
	return moved
}

func (p *Planner) planMoves(moves []wire.Move) {
	for _, move := range moves {
		p.cursors.Put(move.Cursor, p.moved(move))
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
