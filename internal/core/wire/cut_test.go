package wire

import (
	"bytes"
	"reflect"
	"testing"
)

func TestEveryCutOfABatchKeepsItsRecordsAtTheirOffsets(t *testing.T) {
	const count, first = 5, 70
	var records []Record
	for i := range count {
		records = append(records, Record{
			Time: int64(9 - i), Key: []byte{byte(i)}, Value: bytes.Repeat([]byte{byte(i)}, 600), Headers: []Header{{Name: "h"}},
		})
	}
	plain := NewBatch(records...)
	for _, batch := range []Batch{plain, inGzip(plain)} {
		batch.Place(first, 3)
		for mask := range 1 << count {
			kept, next := 0, 0
			err := batch.Cut(func(offset Offset, _ *RawRecord) Cause { return Cause(^mask >> (offset - first) & 1) }, func(s Section) {
				if next += s.Count; s.Cause != Live {
					return
				}
				at := s.Skip
				err := s.Batch.Records(func(record Record) {
					if reflect.DeepEqual(record, records[at]) {
						kept |= 1 << at
					}
					at++
				})
				if err != nil || at != next || !s.Batch.Intact() || s.Batch.Offset() != Offset(first+s.Skip) || s.Batch.Epoch() != 3 ||
					s.Batch.Compressed() != batch.Compressed() {
					t.Errorf("keeping %05b gave %+v: %v", mask, s, err)
				}
			})
			if err != nil || kept != mask || next != count {
				t.Errorf("keeping %05b kept %05b of %d: %v", mask, kept, next, err)
			}
		}
	}
}

// withOneOddDate is as many small records as fit one append. All but the second have the same time.
func withOneOddDate() []Record {
	records := make([]Record, 680_000)
	for i := range records {
		records[i].Key = []byte("key")
	}
	records[1].Time = 1 << 60
	return records
}

func inGzip(plain Batch) Batch {
	builder, like := NewBatchBuilder(0), make(Batch, BatchHeaderBytes)
	like[batchAttributesAt+1] = 1
	_ = plain.Scan(func(record RawRecord) { builder.copy(&record, nil) })
	return builder.finishLike(like)
}

func TestWhatIsLeftOfABatchNeverOutgrowsIt(t *testing.T) {
	records := withOneOddDate()
	plain := NewBatch(records...)
	for _, batch := range []Batch{plain, inGzip(plain)} {
		var rest Batch
		err := batch.Cut(func(offset Offset, _ *RawRecord) Cause { return CauseTrimmed - Cause(min(offset, 1)) }, func(s Section) { rest = s.Batch })
		if err != nil {
			t.Fatal(err)
		}
		left, err := rest.Expand()
		if err != nil || left.Size() > len(plain) {
			t.Fatalf("%d bytes became %d: %v", len(plain), left.Size(), err)
		}
		at := 0
		err = left.Scan(func(record RawRecord) {
			if at++; record.Time != records[at].Time {
				t.Fatalf("record %d has the time %d", at, record.Time)
			}
		})
		if err != nil || at != len(records)-1 || rest.MaxTime() != records[1].Time {
			t.Errorf("%d records are left, up to the time %d: %v", at, rest.MaxTime(), err)
		}
	}
}

func TestAPieceThatOutgrewItsBatchIsReadButNotTaken(t *testing.T) {
	records := withOneOddDate()[1:]
	piece, count := inGzip(NewBatch(records...)), 0
	if err := piece.Scan(func(RawRecord) { count++ }); err != nil || count != len(records) {
		t.Errorf("%d records were read: %v", count, err)
	}
	if _, err := piece.expandNew(); err == nil {
		t.Error("a producer may send it")
	}
}
