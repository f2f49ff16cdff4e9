package txns

import (
	"tideline/internal/core/state/parts"
	"tideline/internal/core/wire"
)

// replaceProducer gives the row an ID that nobody holds, since any later epoch of the old one may have been given out. An open
// transaction may have lost batches, so only one that has been decided goes on.
func (t *Row) replaceProducer(step txnStep) {
	switch {
	case t.firstLost.ID != 0 && t.Producer.Epoch == 0: // Nobody has had the ID since the rescue before.
	case t.Publishing || t.EndedBy == t.Producer && t.Outcome == wire.TxnCommitted:
		t.firstLost = t.Producer.Next()
	default:
		t.firstLost = t.Producer
	}
	if t.EndedBy == t.Producer {
		t.Outcome = wire.NoOutcome // It could be taken for that of a lost transaction in the same epoch.
	}
	if !t.Publishing {
		if t.IsOpen() {
			t.end(wire.NoOutcome, false)
		}
		t.resting = restingStreams{}
	}
	t.Outcomes = outcomes{IsKept: t.Outcomes.IsKept}
	t.Producer, t.Previous, t.Version = wire.TxnProducer{ID: firstTxnProducer + step.number}, wire.TxnProducer{}, step.number
}

// refuseRescuedCommit is for a producer from before a rescue. A transaction that the rescue aborted or lost is not called fenced,
// since Flink would pass over that, and go on without its records.
func (t *Row) refuseRescuedCommit(asked *wire.TxnRef) *wire.Result {
	was, lost := asked.Producer, t.firstLost
	if !isRescueBetween(was.ID, t.Producer.ID) {
		return nil
	}
	if was.ID < lost.ID || was.ID == lost.ID && was.Epoch < lost.Epoch {
		fenced := t.checkProducer(asked)
		fenced.Offset = wire.MayHaveCommitted
		return fenced
	}
	return new(wire.Refusal(wire.NotIssued, "the transaction of %q did not outlast a rescue", asked.Name))
}

// isRescueBetween reports whether two producers' IDs lie a leap apart. The lost part of the log may have used up a little of it.
func isRescueBetween(earlier, later uint64) bool {
	return earlier >= firstTxnProducer && later > earlier && later-earlier > parts.LeastLeap/2
}
