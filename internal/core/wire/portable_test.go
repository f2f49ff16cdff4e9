package wire

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"io"
	"slices"
	"testing"

	"github.com/golang/snappy"
	"github.com/pierrec/lz4/v4"

	"tideline/internal/core/base/compression"
)

// emptyRecord has no key, value or headers.
var emptyRecord = []byte{12, 0, 0, 0, 1, 1, 0}

func batchOf(codec compression.Codec, records []byte) Batch {
	batch := NewBatch(Record{}).withRecords(compression.None, records)
	binary.BigEndian.PutUint16(batch[batchAttributesAt:], uint16(codec))
	batch.setMaxTime(0)
	return batch
}

func check(batch Batch) *Result {
	return (&AppendRequest{Append: Append{Batches: []StreamBatch{{Stream: "s", Batch: batch}}}}).Check()
}

// packed compresses each part by itself.
func packed(newWriter func(io.Writer) io.WriteCloser, parts ...[]byte) []byte {
	var all bytes.Buffer
	for _, part := range parts {
		writer := newWriter(&all)
		writer.Write(part)
		writer.Close()
	}
	return all.Bytes()
}

func lz4With(options ...lz4.Option) func(io.Writer) io.WriteCloser {
	return func(w io.Writer) io.WriteCloser {
		writer := lz4.NewWriter(w)
		writer.Apply(options...)
		return writer
	}
}

func newGzip(w io.Writer) io.WriteCloser { return gzip.NewWriter(w) }

func framedSnappy(version byte) []byte {
	block := snappy.Encode(nil, emptyRecord)
	return slices.Concat([]byte("\x82SNAPPY\x00"), []byte{0, 0, 0, version, 0, 0, 0, 1, 0, 0, 0, byte(len(block))}, block)
}

func zstdWithWindow(log byte) []byte {
	return append([]byte{0x28, 0xb5, 0x2f, 0xfd, 0, (log - 10) << 3, 7<<3 | 1, 0, 0}, emptyRecord...)
}

func TestABatchThatStockConsumersCannotReadIsRefused(t *testing.T) {
	linked := slices.Concat([]byte{4, 0x22, 0x4d, 0x18, 0x40, 0x40, 0xc0, 7, 0, 0, 0x80}, emptyRecord, make([]byte, 4))
	// A record whose value is nine zeros. Its last nine bytes are a match.
	endsInMatch := []byte{4, 0x22, 0x4d, 0x18, 0x60, 0x40, 0x82, 10, 0, 0, 0, 0x75, 30, 0, 0, 0, 1, 18, 0, 1, 0, 0, 0, 0, 0}
	for name, batch := range map[string]Batch{
		"a length of six bytes":        batchOf(compression.None, append([]byte{0x8c, 0x80, 0x80, 0x80, 0x80, 0}, emptyRecord[1:]...)),
		"a key's length of six bytes":  batchOf(compression.None, []byte{22, 0, 0, 0, 0x81, 0x80, 0x80, 0x80, 0x80, 0, 1, 0}),
		"a header's name that is junk": NewBatch(Record{Headers: []Header{{Name: "\xff"}}}),
		"two gzip members":             batchOf(compression.Gzip, packed(newGzip, emptyRecord[:3], emptyRecord[3:])),
		"two lz4 frames":               batchOf(compression.LZ4, packed(lz4With(), emptyRecord[:3], emptyRecord[3:])),
		"lz4's legacy frame":           batchOf(compression.LZ4, packed(lz4With(lz4.LegacyOption(true)), emptyRecord)),
		"linked lz4 blocks":            batchOf(compression.LZ4, linked),
		"lz4 that ends in a match":     batchOf(compression.LZ4, endsInMatch),
		"snappy's version 2":           batchOf(compression.Snappy, framedSnappy(2)),
		"snappy's version 0":           batchOf(compression.Snappy, framedSnappy(0)),
	} {
		if refusal := check(batch); refusal == nil || refusal.Code != Invalid {
			t.Errorf("%s: got %+v", name, refusal)
		}
		if err := batch.Scan(func(RawRecord) {}); err != nil {
			t.Errorf("%s: a log that holds one already cannot be read: %v", name, err)
		}
	}
}

func TestWhatStockProducersSendIsTaken(t *testing.T) {
	everyOption := lz4With(lz4.BlockChecksumOption(true), lz4.ChecksumOption(true), lz4.SizeOption(uint64(len(emptyRecord))))
	for name, batch := range map[string]Batch{
		"times far apart":       NewBatch(Record{}, Record{Time: 1 << 60, Headers: []Header{{Name: "größe"}}}),
		"gzip":                  batchOf(compression.Gzip, packed(newGzip, emptyRecord)),
		"lz4":                   batchOf(compression.LZ4, packed(lz4With(lz4.ChecksumOption(false)), emptyRecord)),
		"lz4 with every option": batchOf(compression.LZ4, packed(everyOption, emptyRecord)),
		"framed snappy":         batchOf(compression.Snappy, framedSnappy(1)),
		"zstd at level 20":      batchOf(compression.Zstd, zstdWithWindow(25)),
		"zstd at level 22":      batchOf(compression.Zstd, zstdWithWindow(27)),
	} {
		if refusal := check(batch); refusal != nil {
			t.Errorf("%s: got %+v", name, refusal)
		}
	}
	if check(batchOf(compression.Zstd, zstdWithWindow(28))) == nil {
		t.Error("a window that zstd's own decoder refuses was taken")
	}
}

func TestABuildersHeaderReplacesThoseOfItsName(t *testing.T) {
	label, other := Header{Name: "stream", Value: []byte("true")}, Header{Name: "other", Value: []byte("kept")}
	forged := Header{Name: "stream", Value: []byte("forged")}
	forgedForC := Header{Name: "stream\x00x", Value: []byte("forged")}
	builder := NewBatchBuilder(0)
	NewBatch(Record{Headers: []Header{forged, other, forgedForC, forged}}).Scan(func(record RawRecord) { builder.Add(&record, label) })
	if got, want := builder.Finish(), NewBatch(Record{Headers: []Header{other, label}}); !bytes.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}
