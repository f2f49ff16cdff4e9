package wire

import "testing"

func TestTheLeaderEpochNeverFalls(t *testing.T) {
	var before LeaderEpoch
	for _, term := range []Term{1, 1<<31 - 1, 1 << 31, 1<<32 + 5, 1 << 60} {
		batch := NewBatch(Record{})
		batch.Place(0, term.Epoch())
		if term.Epoch() < before || batch.Epoch() != term.Epoch() {
			t.Errorf("term %d has epoch %d, and its batches %d, after %d", term, term.Epoch(), batch.Epoch(), before)
		}
		before = term.Epoch()
	}
}
