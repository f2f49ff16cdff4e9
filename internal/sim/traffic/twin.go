package traffic

import (
	"tideline/internal/core/caller"
	"tideline/internal/core/wire"
	"tideline/internal/sim/chance"
)

// repeatAsTwin sends a saved number again, as a second process with the same client ID would. Its entries have new
// times, and half of the time other contents or another stream too. The call is not in the history, since it must add nothing to the log:
// the audit would find any entry that it did add.
func (w *writer) repeatAsTwin() {
	original := w.journal[w.unsaved-min(chance.Scale(w.random, 1, 2*wire.MinKeep), w.unsaved)].request
	differs := w.random.OneIn(2)
	moves := differs && w.random.OneIn(2)
	twin := &wire.AppendRequest{Append: wire.Append{Sequence: original.Sequence}}
	for _, part := range original.Batches {
		var records []wire.Record
		_ = part.Batch.Records(func(record wire.Record) { // This writer encoded it.
			record.Time++
			records = append(records, record)
		})
		if moves {
			part.Stream += ".twin"
		} else if differs {
			records[len(records)-1].Headers = []wire.Header{{Name: "twin"}}
		}
		twin.Batches = append(twin.Batches, wire.StreamBatch{Stream: part.Stream, Batch: wire.NewBatch(records...)})
	}
	w.open++
	w.submit(&caller.Call{Request: twin, Timeout: w.timeout()}, handlers{done: func(outcome *caller.Outcome) {
		w.open--
		result := outcome.Result
		switch {
		case w.Ledger.Forked():
		case result.Code == wire.SequenceConflict && !differs:
			w.wrong("repeated number %d with only its times changed, and was told: %s", twin.Sequence, result.Detail)
		case outcome.Verdict == caller.Succeeded && differs:
			w.wrong("repeated number %d with other contents, and was told that it is at index %d", twin.Sequence, result.Index)
		case outcome.Verdict == caller.Refused && !differs && (result.Code == wire.Unchecked || result.Code == wire.ClientRetired):
			w.wrong("repeated the saved number %d, and was told that it is refused: %s", twin.Sequence, result.Detail)
		case outcome.Verdict == caller.Succeeded && !result.Repeat:
			w.wrong("repeated number %d, and was not told that it is a repeat", twin.Sequence)
		}
	}})
}
