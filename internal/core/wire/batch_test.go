package wire

import (
	"bytes"
	"encoding/binary"
	"reflect"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func recordsOf(batch Batch) (records []Record, err error) {
	err = batch.Records(func(record Record) { records = append(records, record) })
	return records, err
}

func TestRecordsSurviveABatch(t *testing.T) {
	nullable := rapid.OneOf(rapid.Just([]byte(nil)), rapid.Just([]byte{}), rapid.SliceOfN(rapid.Byte(), 1, 200))
	record := rapid.Custom(func(t *rapid.T) Record {
		r := Record{Time: rapid.Int64().Draw(t, "time"), Key: nullable.Draw(t, "key"), Value: nullable.Draw(t, "value")}
		for _, name := range rapid.SliceOfN(rapid.String(), 0, 3).Draw(t, "headers") {
			r.Headers = append(r.Headers, Header{name, nullable.Draw(t, "header")})
		}
		return r
	})
	rapid.Check(t, func(t *rapid.T) {
		want := rapid.SliceOfN(record, 1, 80).Draw(t, "records")
		batch := NewBatch(want...)
		before := batch.Digest()
		batch.Place(7, 3)
		if got, err := recordsOf(batch); err != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("got %v, %v", got, err)
		}
		if !batch.Intact() || batch.Offset() != 7 || batch.Digest() == before {
			t.Fatal("placing a batch must keep it intact and change its digest")
		}
	})
}

func TestCheckRefusesByFormAlone(t *testing.T) {
	one := func(stream string, sizes ...int) Append {
		var records []Record
		for _, size := range sizes {
			records = append(records, Record{Value: make([]byte, size)})
		}
		return Append{Batches: []StreamBatch{{Stream: stream, Batch: NewBatch(records...)}}}
	}
	const most = MaxEntryBytes
	damaged := one("s", 10)
	damaged.Batches[0].Batch[BatchHeaderBytes+8]++
	for name, example := range map[string]struct {
		Append
		want Code
	}{
		"the largest":        {one("s", most, most, most, most, most, most, most, most), OK},
		"a byte more":        {one("s", most, most, most, most, most, most, most, most, 1), TooLarge},
		"a large entry":      {one("s", MaxAppendBytes), OK},
		"a larger entry":     {one("s", MaxAppendBytes+1), TooLarge},
		"no entries":         {Append{}, Invalid},
		"no stream":          {one("", 1), Invalid},
		"a long stream":      {one(strings.Repeat("s", MaxNameBytes+1), 1), Invalid},
		"a wrong checksum":   {damaged, Invalid},
		"no sequence number": {Append{Client: "c", Batches: one("s", 1).Batches}, Invalid},
		"no client":          {Append{Sequence: 1, Batches: one("s", 1).Batches}, Invalid},
	} {
		got := OK
		if refusal := (&AppendRequest{Append: example.Append}).Check(); refusal != nil {
			got = refusal.Code
		}
		if got != example.want {
			t.Errorf("%s: got %v, want %v", name, got, example.want)
		}
	}
}

func FuzzBatch(f *testing.F) {
	f.Add([]byte(NewBatch(Record{Time: 5, Key: []byte("k"), Headers: []Header{{"h", nil}}}, Record{Value: []byte{}})))
	f.Fuzz(func(t *testing.T, data []byte) {
		batch := Batch(bytes.Clone(data))
		if len(batch) >= BatchHeaderBytes {
			binary.BigEndian.PutUint32(batch[batchLengthAt:], uint32(len(batch)-batchTermAt))
			binary.BigEndian.PutUint32(batch[batchChecksumAt:], Checksum(batch[batchAttributesAt:]))
		}
		if !batch.Intact() {
			return
		}
		if records, err := recordsOf(batch); err == nil {
			if again, err := recordsOf(NewBatch(records...)); len(records) != batch.Count() || !reflect.DeepEqual(again, records) {
				t.Errorf("%v came back as %v, %v", records, again, err)
			}
		}
	})
}

// Kafka's clients ignore metadata whose epoch is lower than one that they have seen, in a batch of an older version too.
func TestTheLeaderEpochOutlastsLeaps(t *testing.T) {
	if epoch := Term(1_000_000_000).Epoch(); epoch != 1_000_000_000 {
		t.Errorf("a term of an older version has the epoch %d", epoch)
	}
	var last LeaderEpoch
	for bit := range 64 {
		for _, term := range []Term{1<<bit - 1, 1 << bit, 1<<bit + 1<<bit/2} {
			if term.Epoch() < last {
				t.Errorf("at term %d the epoch falls from %d to %d", term, last, term.Epoch())
			}
			last = term.Epoch()
		}
	}
}
