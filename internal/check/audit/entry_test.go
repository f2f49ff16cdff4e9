package audit_test

import (
	"bytes"
	"compress/flate"
	"testing"
	"time"

	"tideline/internal/check/audit"
	"tideline/internal/core/wire"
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

// BenchmarkEntry is the audit's whole cost for one small entry: made twice, delivered to one reader, and checked.
func BenchmarkEntry(b *testing.B) {
	play := func(history *audit.History, visit func(*audit.Entry)) {
		writer, entry := history.Writer("w"), audit.Entry{Stream: "s", Record: wire.Record{Value: make([]byte, 24)}}
		for i := range b.N {
			if i%200 == 0 {
				writer.Begin(0)
			}
			entry.Index, entry.Offset = wire.Index(i), wire.Offset(i)
			writer.Add("s", &entry.Record, 0)
			visit(&entry)
		}
	}
	history := audit.NewHistory(7, 0)
	read := history.Read("r", nil, 0)
	play(history, func(entry *audit.Entry) { _ = read.Deliver(entry) })
	checker := audit.NewChecker(audit.Scope{}, history)
	play(audit.NewHistory(7, 0), checker.Next)
	if verdict := checker.Finish(); !verdict.OK() {
		b.Fatal(verdict.Err())
	}
}
