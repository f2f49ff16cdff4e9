package producers

import (
	"tideline/internal/core/state/quota"
	"tideline/internal/core/state/table"
	"tideline/internal/core/wire"
)

// Usual is what IsUsual has found, for PlanUsual.
type Usual struct {
	sender Row
	batch  Batch
}

// IsUsual reports whether a batch is its producer's next in the same epoch, or the first of one that cannot have been
// forgotten. It changes nothing. Anything else is left to Produce, which has all the rules.
func (p *Plan) IsUsual(row *wire.Row, k table.Key, user, stream string, next *Usual) bool {
	sender, batch := &next.sender, &next.batch
	p.producer(k, sender)
	*batch = BatchOfRow(row, k, 0)
	mark := batch.mark
	switch {
	case mark.ID == 0 || mark.ID > p.log.Issued() || !sender.expects(mark):
		return false
	case p.doubts.displaced.has(displacedBatch{k.Name, batch.digest}):
		return false
	case !sender.known():
		if mark.ID <= max(p.doubts.highestID, p.HighestShelved) || p.Budget.Check(user, Charge(k.Name)) != nil {
			return false
		}
		if len(p.namesakeRows(mark.ID, user, stream)) > 0 {
			return false
		}
	case mark.Epoch != sender.epoch || sender.isEarlyInEpoch(mark) && row.RetryHints().MayReorder:
		return false
	case mark.ID <= p.doubts.highestID:
		if p.table.mayRepeatForgottenRow(k, mark, batch.maxTime) ||
			row.RetryHints().MayStartAgain && p.mayRepeatMissingRow(user, mark.ID, stream, batch.maxTime) {
			return false
		}
	}
	return true
}

// PlanUsual follows the placing of that batch.
func (p *Plan) PlanUsual(k table.Key, user string, next *Usual, index wire.Index, offset wire.Offset) {
	isNew := !next.sender.known()
	next.batch.offset = offset
	next.sender.add(&next.batch)
	change := p.changes.add(k, &next.sender)
	if change.index = index; isNew {
		change.reserves, change.user = true, user
		p.Budget.Count(quota.Reservation{User: user}, Charge(k.Name))
	}
}
