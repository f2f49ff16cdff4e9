package state

import (
	"tideline/internal/core/state/table"
	"tideline/internal/core/wire"
)

// A user who is removed and added again is another, but its producers may run on, and retry what they sent before.

// namesakes is the part of a Planner that decides those retries.
type namesakes struct{ *Planner }

// rows gives the rows that a producer has for a stream under those. Sifting has taken any off the shelf.
func (p namesakes) rows(id uint64, owner, stream string) (rows []producer) {
	for _, other := range p.state.accounts.NamesakesOf(owner) {
		var row producer
		if p.producer(table.KeyOf(producerKey(id, other, stream)), &row); row.known() {
			rows = append(rows, row)
		}
	}
	return rows
}

// judge answers a batch for which its user has no row, if a namesake's shows that it is saved or may be. Else it returns nil.
func (p namesakes) judge(request *wire.AppendRequest, mark wire.Producer, start wire.Offset) *wire.Result {
	for _, earlier := range p.rows(mark.ID, request.Owner, request.Batches[0].Stream) {
		if earlier.mayHaveRenumbered(mark, request) {
			if refusal := p.screen(request, &earlier); refusal != nil {
				refusal.Offset = 0 // The door may not read back what another user saved.
				return refusal
			}
		}
		if result := earlier.judge(mark, request, start); result.Code == wire.Duplicate || result.Code == wire.Unchecked {
			return &result
		}
	}
	return nil
}
