package producers

import (
	"tideline/internal/core/state/table"
	"tideline/internal/core/wire"
)

// ExpiredRowsPerGeneration bounds the memory: between one and two generations are kept.
const ExpiredRowsPerGeneration = 1 << 13

// expiredRow is how far a forgotten row had come. Its producer may start the same epoch again at 0, as some do after a purge.
// The new row then expects numbers that the old one had saved, and a late copy of an old batch would fit.
type expiredRow struct {
	epoch  uint16
	first  uint32 // It covers the numbers from this one, and before next.
	next   uint32
	newest int64
}

// expiredRowOf reaches back over half of all numbers. Any lower one may instead lie ahead, after a wrap.
func expiredRowOf(row *Row) expiredRow {
	return expiredRow{epoch: row.epoch, first: row.Next - min(row.Next, wire.SequenceMask/2), next: row.Next, newest: row.newest}
}

// covers reports whether the row can have saved this batch.
func (t expiredRow) covers(mark wire.Producer, maxTime int64) bool {
	isBehind := t.first <= mark.Sequence && mark.Sequence < t.next
	return mark.Epoch == t.epoch && isBehind && maxTime <= t.newest
}

// ExpiredRows has those of the rows that were forgotten last. They are in no snapshot, so replicas differ in them.
// Only a leader's planning may read them, and never the applying of a frame.
type ExpiredRows struct {
	newer, older map[string]expiredRow
	// The highest producer IDs in each generation, and among the expired rows that were dropped or never seen.
	newerID, olderID, missingID uint64
}

func (t *ExpiredRows) Add(key string, row *Row) {
	if t.newer == nil || len(t.newer) == ExpiredRowsPerGeneration {
		t.newer, t.older = make(map[string]expiredRow), t.newer
		t.newerID, t.olderID, t.missingID = 0, t.newerID, max(t.missingID, t.olderID)
	}
	t.newerID = max(t.newerID, ParseKey(key).ID)
	expired := expiredRowOf(row)
	if earlier, found := t.newer[key]; found && earlier.epoch == expired.epoch {
		// The producer has been forgotten before, perhaps when it had come further.
		expired.first = min(expired.first, earlier.first)
		expired.next, expired.newest = max(expired.next, earlier.next), max(expired.newest, earlier.newest)
	}
	t.newer[key] = expired
}

// mayRepeatForgottenRow is asked of a batch that its producer's present row expects.
func (t *Table) mayRepeatForgottenRow(k table.Key, mark wire.Producer, maxTime int64) bool {
	// The stored row is the old one for as long as its expiry is only planned.
	var row Row
	if t.Read(k, &row); expiredRowOf(&row).covers(mark, maxTime) {
		return true
	}
	return t.Expired.newer[k.Name].covers(mark, maxTime) || t.Expired.older[k.Name].covers(mark, maxTime)
}

// latestEpoch is the highest in which a producer is known to have had a batch saved, in its stored row or an expired one.
func (t *Table) latestEpoch(key string) uint16 {
	var row Row
	t.Read(table.KeyOf(key), &row)
	return max(row.epoch, t.Expired.newer[key].epoch, t.Expired.older[key].epoch)
}

// mayRepeatMissingRow reports whether a batch can have been saved in a forgotten row that is not among the expired ones.
func (p *Plan) mayRepeatMissingRow(user string, id uint64, stream string, maxTime int64) bool {
	return id <= p.table.Expired.missingID && (p.forgottenOf(user, id).MayInclude(id, maxTime) || p.mayBePostdated(id, stream, maxTime))
}

// askForSighting stands in for an expired row that may be missing. It puts off a batch that the producer's present row expects, if a
// forgotten row can have saved it, until the door shows that the client sent it after the present row began. Else it returns nil.
func (p *Plan) askForSighting(request *wire.AppendRequest, sender *Row) *wire.Result {
	part := request.Batches[0]
	mark, _ := part.Batch.Producer()
	shown := &request.RetryHints
	if !shown.MayStartAgain || sender.hasBatchEndingAt(shown.Sighted) {
		return nil
	}
	if !p.mayRepeatMissingRow(request.Owner, mark.ID, part.Stream, part.Batch.MaxTime()) {
		return nil
	}
	result := wire.Refusal(wire.Busy, "this may be a late copy from before producer %d was forgotten: send it again on this connection", mark.ID)
	result.Offset = sender.end()
	return &result
}

// hasBatchEndingAt looks in the window, which reaches back to the last batch that a client with a full pipeline has had answered.
func (p *Row) hasBatchEndingAt(end wire.Offset) bool {
	for i, count := range p.counts {
		if count > 0 && p.offsets[i]+wire.Offset(count) == end {
			return true
		}
	}
	return false
}
