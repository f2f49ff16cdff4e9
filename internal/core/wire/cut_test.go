package wire

import (
	"bytes"
	"reflect"
	"testing"
)

func TestEveryCutOfABatchKeepsItsRecordsAtTheirOffsets(t *testing.T) {
	const count, first = 5, 70
	var records []Record
	builder := NewBatchBuilder(0)
	for i := range count {
		records = append(records, Record{
			Time: int64(9 - i), Key: []byte{byte(i)}, Value: bytes.Repeat([]byte{byte(i)}, 600), Headers: []Header{{Name: "h"}},
		})
	}
	plain := NewBatch(records...)
	_ = plain.Scan(func(record RawRecord) { builder.copy(&record, nil) })
	inGzip := make(Batch, BatchHeaderBytes)
	inGzip[batchAttributesAt+1] = 1
	for _, batch := range []Batch{plain, builder.finishLike(inGzip)} {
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
