package producers

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tideline/internal/core/state/quota"
	"tideline/internal/core/wire"
)

// The simulator's producers never send enough to wrap their numbers, nor split a batch anew for a retry.
func TestAProducersNumbersWrap(t *testing.T) {
	part := func(count int, offset wire.Offset) wire.StreamBatch {
		batch := wire.NewBatch(slices.Repeat([]wire.Record{{}}, count)...)
		batch.Place(offset, 1)
		return wire.StreamBatch{Stream: "s", Batch: batch}
	}
	mark := func(sequence int) wire.Producer {
		return wire.Producer{ID: 1, Epoch: 3, Sequence: uint32(sequence) & wire.SequenceMask}
	}
	sender := Row{epoch: 3}
	for i := range 7 { // Batches of three, from -14 to 6.
		if next := mark(3*i - 14); i > 0 && !sender.expects(next) {
			t.Fatalf("%+v does not expect %+v", sender, next)
		}
		sender.add(&Batch{mark: mark(3*i - 14), count: 3, offset: wire.Offset(100 + 10*i), digest: 7})
	}
	var restored Row
	if err := wire.Unmarshal(wire.Marshal(nil, &sender), &restored); err != nil || restored != sender {
		t.Fatalf("%+v came back as %+v: %v", sender, restored, err)
	}
	for name, example := range map[string]struct {
		mark   wire.Producer
		count  int
		code   wire.Code
		offset wire.Offset
	}{
		"the latest again":         {mark(4), 3, wire.Duplicate, 160},
		"the one across the wrap":  {mark(-2), 3, wire.Duplicate, 140},
		"the oldest remembered":    {mark(-8), 3, wire.Duplicate, 120},
		"one before that":          {mark(-11), 3, wire.Unchecked, 0},
		"saved, but split anew":    {mark(2), 4, wire.Unchecked, 0},
		"only partly saved":        {mark(4), 4, wire.SequenceGap, 0},
		"skipping ahead":           {mark(8), 1, wire.SequenceGap, 0},
		"an old epoch":             {wire.Producer{Epoch: 2, Sequence: 7}, 1, wire.StaleEpoch, 0},
		"a new epoch, from midway": {wire.Producer{Epoch: 4, Sequence: 7}, 1, wire.SequenceGap, 0},
	} {
		sent := wire.Append{Batches: []wire.StreamBatch{part(example.count, 0)}, Digest: 7}
		got := sender.judge(example.mark, &wire.AppendRequest{Append: sent}, 0)
		if sender.expects(example.mark) || got.Code != example.code || got.Offset != example.offset {
			t.Errorf("%s: got %+v", name, got)
		}
	}
}

func TestOnlyTheLatestExpiredRowsAreKept(t *testing.T) {
	var kept ExpiredRows
	for i := range 2*ExpiredRowsPerGeneration + 1 {
		kept.Add(fmt.Sprint(i), &Row{})
	}
	if count := len(kept.newer) + len(kept.older); count != ExpiredRowsPerGeneration+1 {
		t.Errorf("%d are kept", count)
	}
}

func TestAProducersRowComesBackWhateverItsNumbersWidths(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	number := func(bits int) uint64 { return random.Uint64() >> (64 - random.IntN(bits+1)) }
	for range 10_000 {
		row := Row{
			epoch: uint16(number(15)), Next: uint32(number(31)), UsedAt: int64(number(47)), Account: quota.AccountID(number(32)),
			opening: wire.Digest(number(64)), newest: int64(number(64)), doubted: number(1) == 1,
		}
		for i := range random.IntN(wire.ProducerWindow + 1) {
			row.counts[i], row.offsets[i], row.digests[i] = 1+uint32(number(31)), wire.Offset(number(64)), wire.Digest(number(64))
		}
		var back Row
		data := row.appendTo([]byte("key"))[3:]
		if length := back.decode(append(data, 0xff)); length != len(data) || back != row || back.decode(data[:len(data)-1]) != 0 {
			t.Fatalf("%+v came back as %+v, from %d of %d bytes", row, back, length, len(data))
		}
	}
}

func TestARowWhoseBeginningIsDroppedIsNotTakenForOlder(t *testing.T) {
	var kept beginnings
	const rows = 3*ExpiredRowsPerGeneration + 1
	for i := range wire.Position(rows) {
		kept.add(fmt.Sprint(int64(i)), i)
	}
	for i := range wire.Position(rows) {
		if by := kept.of(fmt.Sprint(int64(i))); by < i || by > i && i >= rows-ExpiredRowsPerGeneration {
			t.Fatalf("the row that began at %d is said to have begun by %d", i, by)
		}
	}
	if count := len(kept.newer) + len(kept.older); count != ExpiredRowsPerGeneration+1 {
		t.Errorf("%d are kept", count)
	}
}
