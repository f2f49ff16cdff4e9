package wire

import "testing"

func TestTheLeaderEpochNeverFalls(t *testing.T) {
	var before int32
	for _, term := range []Term{1, 1<<31 - 1, 1 << 31, 1<<32 + 5, 1 << 60} {
		batch := NewBatch(Record{})
		batch.Place(0, term)
		if term.Epoch() < before || int32(batch.Term()) != term.Epoch() {
			t.Errorf("term %d has epoch %d, and its batches %d, after %d", term, term.Epoch(), int32(batch.Term()), before)
		}
		before = term.Epoch()
	}
}
