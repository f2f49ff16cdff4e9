package state

import "tideline/internal/core/wire"

// checkRider returns the refusal of an append whose rider cannot take effect, or nil.
func (p *Planner) checkRider(request *wire.AppendRequest) *wire.Result {
	if request.Rider.Txn != nil {
		return p.Txns().CheckCommit(request)
	}
	return p.cursors.CheckMoves(request.Rider.Moves)
}

// planRider follows the acceptance of an append that has one.
func (p *Planner) planRider(saving *wire.Append) {
	if saving.Rider.Txn != nil {
		p.Txns().PlanCommit(saving)
	}
	p.cursors.PlanMoves(saving.Rider.Moves)
}

func (s *State) applyRider(saving *wire.Append, first wire.Index) {
	if rider := saving.Rider.Txn; rider != nil {
		if isLast := s.Txns.Commit(saving); rider.IsPiece && rider.Withholds {
			s.Withheld.TakePiece(saving, first, isLast)
		}
	}
	s.Cursors.Move(saving.Rider.Moves)
}
