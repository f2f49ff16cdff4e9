package producers

import (
	"slices"

	"tideline/internal/core/state/quota"
	"tideline/internal/core/wire"
)

// doubts decides the batches that may be in the log although their numbers cannot show it. There are two kinds: those of
// a producer that may have been forgotten, and those that a client has renumbered after it was answered Unchecked.
//
// To save such a batch could double it in silence, and to refuse all would stop the producer for ever. But most retries keep
// their records' times, so a batch that is dated after all that could be its original is new. And a producer has only a few
// batches in doubt, so once that many different ones have failed, its next one is new too. The door counts those:
// see wire.RetryHints.
type doubts struct {
	highestID   uint64                     // Summary.Forgotten, with what is planned.
	planned     map[string]quota.Forgotten // By user: what this leader has planned to forget.
	owesBound   bool                       // This leader has yet to plan a wire.BoundForgotten.
	provisional Inherited                  // Stands in until that is applied.
	displaced   displacedBatches
}

// addTo widens a bound for a row that is being forgotten.
func (row *Row) addTo(f *quota.Forgotten, id uint64, now int64) {
	if row.newest > now+wire.MaxTimeAhead {
		f.MisdatedID = max(f.MisdatedID, id)
		return
	}
	f.Until = max(f.Until, row.newest, 1)
	if row.digests[0] == 0 {
		f.Until = max(f.Until, now) // The row is from a version that kept no times.
	}
}

// forgottenOf bounds all the forgotten batches that may be those of one of a user's producers.
func (p *Plan) forgottenOf(user string, producerID uint64) quota.Forgotten {
	accounts := p.table.Accounts
	forgotten := p.doubts.planned[user]
	forgotten.Merge(accounts.List[quota.Anonymous].Forgotten)
	if inherited := p.inherited(); producerID <= inherited.HighestID {
		forgotten.Merge(quota.Forgotten{Until: inherited.Until})
	}
	if id, exists := accounts.ByUser[user]; exists {
		forgotten.Merge(accounts.List[id].Forgotten)
	}
	for _, other := range accounts.NamesakesOf(user) {
		forgotten.Merge(p.doubts.planned[other])
		forgotten.Merge(accounts.List[accounts.ByUser[other]].Forgotten)
	}
	return forgotten
}

// mayBeRedated reports whether a batch may be the retry of a producer's very first, dated anew. A client that does that
// never raises its epoch, and has one batch in doubt. So once that has failed, another under its number is new.
func mayBeRedated(mark wire.Producer, shown wire.RetryHints) bool {
	return mark.Epoch == 0 && mark.Sequence == 0 && !shown.KeepsTimes && !shown.KeepsNumbers
}

// VouchMinutes is how long a door's count of failures is believed. No row expires sooner: see PressedIdleDivisor.
const VouchMinutes = 5

// mayHaveExpiredSince reports whether a batch can have been saved and forgotten since the log had this age in minutes.
func (p *Plan) mayHaveExpiredSince(age wire.Sequence) bool {
	return p.table.Clock.Minutes() >= age+VouchMinutes
}

// believed is what the door has shown, less the counts of failures that do not vouch for this batch.
func (p *Plan) believed(request *wire.AppendRequest, sender *Row) wire.RetryHints {
	shown := request.RetryHints
	if shown.Doubted == request.Digest {
		shown.PastDoubts, shown.KeepsNumbers = false, false // To be sent again makes it no less doubtful.
	}
	if sender.known() && sender.epoch > shown.DoubtedSince {
		shown.PastDoubts = false // A batch has been saved since, which may be this one.
	}
	if part := request.Batches[0]; shown.PastDoubts {
		mark, _ := part.Batch.Producer()
		// The same, where that batch has been forgotten too.
		shown.PastDoubts = p.table.latestEpoch(Key(mark.ID, request.Owner, part.Stream)) <= shown.DoubtedSince
	}
	if p.mayHaveExpiredSince(shown.DoubtedAt) {
		shown.PastDoubts = false // The request comes so late that a retry of it may have been saved and forgotten.
	}
	return shown
}

// screen returns the refusal of a batch that is in doubt, or nil if it is to be saved under whatever number it has.
func (p *Plan) screen(request *wire.AppendRequest, sender *Row) *wire.Result {
	batch, user := request.Batches[0].Batch, request.Owner
	mark, _ := batch.Producer()
	shown := p.believed(request, sender)
	time := batch.MaxTime()
	if shown.Rebatches {
		time = batch.FirstTime() // New records may have joined those that are saved.
	}
	mayBeSaved := time <= sender.newest || sender.hasUndatedBatch() && !p.inherited().rulesOut(time, p.table.Clock.Date)
	mayBeRedatedCopy := shown.MayRedate && sender.known() && !sender.wasHeard(shown)
	if mayBeRedatedCopy && slices.Contains(sender.digests[:], request.Digest) {
		mayBeSaved = true // Its date proves nothing.
	}
	mayBeLate := false
	if !sender.known() {
		forgotten := p.forgottenOf(user, mark.ID)
		mayBeSaved = forgotten.MayInclude(mark.ID, time) || forgotten != quota.Forgotten{} && mayBeRedated(mark, shown)
		mayBeLate = forgotten != quota.Forgotten{} && p.mayHaveExpiredSince(shown.ConnectedAt)
	}
	stream := request.Batches[0].Stream
	if !sender.known() || sender.hasUndatedBatch() {
		mayBeSaved = mayBeSaved || p.mayBePostdated(mark.ID, stream, time)
	}
	switch {
	case mayBeSaved && !shown.PastDoubts:
		result := wire.Refusal(wire.Unchecked, "the log no longer knows what producer %d sent to %q before: "+
			"this batch may be in it or not, and nothing was added", mark.ID, stream)
		result.NoRow = !sender.known()
		return &result
	case mayBeRedatedCopy && !shown.PastDoubts:
		return askToReadBack(request, sender) // Its records may have been in other batches, which no digest shows.
	case mark.Sequence != 0 && !shown.KeepsNumbers:
		// Most clients send the batch again as number 0 of a new epoch. Others fail it.
		return new(wire.Refusal(wire.ClientRetired, "what producer %d sent to %q has expired", mark.ID, stream))
	case mayBeLate && !shown.PastDoubts && !shown.KeepsNumbers:
		// This batch is new, but a frozen node may have held it since before its producer raised its epoch and was forgotten. It would
		// bring the old epoch back, and copies of renumbered batches could follow. A live client sends it again on a new connection.
		result := wire.Refusal(wire.Busy, "the log does not know producer %d, and this connection is too old to begin it anew", mark.ID)
		result.NoRow, result.Sequence = true, p.table.Clock.Minutes()
		return &result
	}
	return nil
}

// askToReadBack refuses a batch that would be saved if its date could be believed. The door compares it with what is in the log,
// and sends it again if it is new.
func askToReadBack(request *wire.AppendRequest, sender *Row) *wire.Result {
	result := wire.Refusal(wire.Unchecked, "this producer may have sent these records to %q before, with other times: "+
		"they may be in the log or not, and nothing was added", request.Batches[0].Stream)
	result.Offset = sender.end()
	return &result
}
