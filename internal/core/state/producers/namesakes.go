package producers

import (
	"tideline/internal/core/state/table"
	"tideline/internal/core/wire"
)

// A user who is removed and added again is another, but its producers may run on, and retry what they sent before.

// namesakeRows gives those that a producer has for a stream under the other users of its name. Sifting has taken any off the shelf.
func (p *Plan) namesakeRows(id uint64, owner, stream string) (rows []Row) {
	for _, other := range p.table.Accounts.NamesakesOf(owner) {
		var row Row
		if p.producer(table.KeyOf(Key(id, other, stream)), &row); row.known() {
			rows = append(rows, row)
		}
	}
	return rows
}

// judgeByNamesakes answers a batch for which its user has no row, if a namesake's shows that it is saved or may be. Else it returns nil.
func (p *Plan) judgeByNamesakes(request *wire.AppendRequest, mark wire.Producer, start wire.Offset) *wire.Result {
	for _, earlier := range p.namesakeRows(mark.ID, request.Owner, request.Batches[0].Stream) {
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
