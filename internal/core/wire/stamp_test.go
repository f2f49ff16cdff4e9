package wire

import (
	"slices"
	"testing"
)

func TestAStampedBatchIsKnownAsACopyOfWhatWasSent(t *testing.T) {
	sent := NewBatch(Record{Time: 5, Value: []byte("a")}, Record{Time: 9, Value: []byte("b")})
	later := NewBatch(Record{Time: 6, Value: []byte("a")}, Record{Time: 10, Value: []byte("b")})
	for _, saved := range []Batch{sent, sent.Stamped(100)} {
		if !saved.HasRecordsOf(sent) || saved.HasRecordsOf(later) {
			t.Errorf("a batch that is stamped (%t) is mistaken", saved.IsStamped())
		}
	}
}

func TestUnstampedMessagesAccountForTheSameEntries(t *testing.T) {
	whole := &Entries{From: 1, Next: 9, Until: Forever, Removed: Removals{{From: 1, Until: 2}, {From: 8, Until: 9}}}
	batch := NewBatch(Record{Time: 1, Value: make([]byte, 4<<20)}, Record{Time: 2}).Stamped(100)
	whole.Lend([]Delivery{{Index: 2, Batch: batch}, {Index: 4, Batch: batch}, {Index: 6, Batch: batch}})
	next, removals := whole.From, Removals(nil)
	var times []int64
	for piece := range whole.Unstamped {
		if piece.From != next || piece.HasStamped() || piece.Size() > 5<<20 {
			t.Errorf("after %d comes a message from %d, of %d bytes", next, piece.From, piece.Size())
		}
		next, removals = piece.Next, append(removals, piece.Removed...)
		_ = piece.Deliveries(func(d Delivery) { _ = d.Batch.Scan(func(record RawRecord) { times = append(times, record.Time) }) })
	}
	if next != whole.Next || !slices.Equal(removals, whole.Removed) || !slices.Equal(times, slices.Repeat([]int64{100}, 6)) {
		t.Errorf("they end at %d, with %v and the times %v", next, removals, times)
	}
}
