package audit_test

import (
	"bytes"
	"compress/flate"
	"testing"
	"time"

	"tideline/internal/audit"
	"tideline/internal/wire"
)

func TestEntriesOfAnySizeNameThemselvesAndDoNotCompress(t *testing.T) {
	for _, size := range []int{0, 1, 15, 16, 24, 1021} {
		history := audit.NewHistory(7, 2)
		history.Writer("first")
		writer := history.Writer("second")
		var all, packed bytes.Buffer
		for range 20 {
			id := writer.Begin(0)
			for part := range uint32(200) {
				record := wire.Record{Value: make([]byte, size)}
				writer.Add("s", &record, time.Hour)
				want := audit.Stamp{Machine: 2, Writer: 1, Append: id, Part: part, Due: time.Hour}
				if got, ok := audit.ReadStamp(7, &record); !ok || got != want {
					t.Fatalf("size %d: the stamp is %+v, want %+v", size, got, want)
				}
				all.Write(append(record.Value, record.Key...))
			}
		}
		packer, _ := flate.NewWriter(&packed, flate.BestCompression)
		packer.Write(all.Bytes())
		packer.Close()
		if packed.Len() < all.Len() {
			t.Errorf("size %d: %d bytes compress to %d", size, all.Len(), packed.Len())
		}
	}
}

// BenchmarkEntry is the audit's whole cost for one entry: sent, delivered to one reader, and checked.
func BenchmarkEntry(b *testing.B) {
	history := audit.NewHistory(7, 0)
	writer, read := history.Writer("w"), history.Read("r", nil, 0)
	log := make([]audit.Entry, b.N)
	values := make([]byte, 24*b.N)
	b.ResetTimer()
	for i := range log {
		log[i] = audit.Entry{Index: wire.Index(i), Stream: "s", Offset: wire.Offset(i)}
		log[i].Value = values[24*i:][:24]
		if i%200 == 0 {
			writer.Begin(0)
		}
		writer.Add("s", &log[i].Record, 0)
		_ = read.Deliver(&log[i])
	}
	if verdict := audit.Check(history, log); !verdict.OK() {
		b.Fatal(verdict.Err())
	}
}
