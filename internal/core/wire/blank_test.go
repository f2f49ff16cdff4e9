package wire

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"tideline/internal/core/base/compression"
)

const firstBlanked = 10

func secrets(count int) Batch {
	var records []Record
	for i := range count {
		mark := fmt.Appendf(nil, "secret%d", i)
		records = append(records, Record{Key: mark, Value: mark, Headers: []Header{{Name: string(mark), Value: mark}}, Time: int64(i)})
	}
	batch := NewBatch(records...)
	batch.Place(firstBlanked, 1)
	return batch
}

func keysLeftIn(t *testing.T, batch Batch) (keys []string) {
	t.Helper()
	if err := batch.Cut(func(Offset, *RawRecord) Cause { return Live }, func(section Section) {
		if section.Cause == Live {
			if err := section.Batch.Records(func(record Record) { keys = append(keys, string(record.Key)) }); err != nil {
				t.Fatal(err)
			}
		}
	}); err != nil {
		t.Fatal(err)
	}
	return keys
}

func TestBlankingTakesOnlyItsRecordsAndKeepsEveryChecksum(t *testing.T) {
	const count = 4
	for chosen := 1; chosen < 1<<count; chosen++ {
		original, atOnce, inTurn := secrets(count), secrets(count), secrets(count)
		var erased OffsetRanges
		var kept []string
		for i := range Offset(count) {
			if chosen>>i&1 == 0 {
				kept = append(kept, fmt.Sprint("secret", i))
			} else if erased = append(erased, OffsetRange{firstBlanked + i, firstBlanked + i + 1}).Union(); inTurn.Blank(erased) != nil {
				t.Fatalf("%v was refused", erased)
			}
		}
		if err := atOnce.Blank(erased); err != nil || !bytes.Equal(atOnce, inTurn) || !atOnce.Intact() || atOnce.Digest() != original.Digest() {
			t.Fatalf("blanking %v gives %x at once, and %x in turn: %v", erased, atOnce, inTurn, err)
		}
		if left := keysLeftIn(t, atOnce); !slices.Equal(left, kept) || bytes.Count(atOnce, []byte("secret")) != 4*len(kept) {
			t.Errorf("blanking %v leaves %q in %q", erased, left, atOnce)
		}
		_, tail, err := atOnce.Halve(firstBlanked + 1)
		if later := slices.DeleteFunc(kept, func(key string) bool { return key == "secret0" }); err != nil || !slices.Equal(keysLeftIn(t, tail), later) {
			t.Errorf("after blanking %v, the second half is %q: %v", erased, tail, err)
		}
		if atOnce.Records(func(Record) {}) == nil {
			t.Errorf("after blanking %v, a client would take the batch", erased)
		}
	}
}

func TestACompressedBatchIsBlankedWholeOrNotAtAll(t *testing.T) {
	builder := NewBatchBuilder(0)
	if err := secrets(2).Scan(func(record RawRecord) { builder.copy(&record, nil) }); err != nil {
		t.Fatal(err)
	}
	batch := builder.finishWith(compression.Gzip, compression.AppendGzip)
	if err := batch.Blank(OffsetRanges{{0, 1}}); !errors.Is(err, ErrUnblankable) || len(keysLeftIn(t, batch)) != 2 {
		t.Errorf("blanking a part gives %v", err)
	}
	if err := batch.Blank(OffsetRanges{{0, 2}}); err != nil || !batch.Intact() || keysLeftIn(t, batch) != nil || slices.Max(batch[BatchHeaderBytes:]) > 0 {
		t.Errorf("blanking it all gives %x: %v", batch, err)
	}
}

func TestABlankedFrameKeepsItsDigestAndShowsAnyFlippedBit(t *testing.T) {
	frame := SealFrame(FrameHeader{Term: 1, Entries: 2}, []Command{&Append{Batches: []StreamBatch{{Stream: "s", Batch: secrets(2)}}}})
	tip, checksum := frame.Tip(), frame.Checksum()
	if err := frame.Batches(func(d Delivery) { _ = d.Batch.Blank(OffsetRanges{{firstBlanked, firstBlanked + 1}}) }); err != nil {
		t.Fatal(err)
	}
	frame.NoteBlanked()
	if _, err := ParseFrame(frame); err != nil || frame.Tip() != tip || frame.Checksum() != checksum || bytes.Contains(frame, []byte("secret0")) {
		t.Fatalf("the frame is %q: %v", frame, err)
	}
	for bit := range 8 * len(frame) {
		flipped := slices.Clone(frame)
		flipped[bit/8] ^= 1 << (bit % 8)
		if _, err := ParseFrame(flipped); err == nil {
			t.Errorf("a flip of bit %d passes", bit)
		}
	}
}
