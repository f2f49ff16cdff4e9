package state

import "tideline/internal/core/wire"

// checkRider returns the refusal of an append whose rider cannot take effect, or nil.
func (p *Planner) checkRider(request *wire.AppendRequest) *wire.Result {
	return p.checkMoves(request.Rider.Moves)
}

// planRider follows the acceptance of an append that has one.
func (p *Planner) planRider(saving *wire.Append) { p.planMoves(saving.Rider.Moves) }

func (s *State) applyRider(saving *wire.Append) {
	for _, move := range saving.Rider.Moves {
		s.cursors.edit(move.Cursor).Position = move.To
		s.cursorChanges++
	}
}
