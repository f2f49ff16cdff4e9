package wire

import (
	"encoding/binary"

	"tideline/internal/core/base/compression"
)

// Cause is why an entry is no longer served.
type Cause uint8

const (
	// Live entries are.
	Live Cause = iota
	// CauseTrimmed is a Trim. In a collected part of the whole log it also stands for erasures, and see packs.Loss for compaction.
	CauseTrimmed
	// CauseSuperseded is compaction. Every read passes over such entries.
	CauseSuperseded
	// CauseErased is an Erase.
	CauseErased
	// CauseDeleted is the operator's rule for old segments. Only a read with SkipDeleted passes over such entries.
	CauseDeleted
	// CauseLost is a part of the log that was given up. It is no removal: a read fails there, unless it has SkipGivenUp.
	CauseLost
)

// MayLeaveACopy reports whether the whole log may still show entries that their own stream no longer does.
func (c Cause) MayLeaveACopy() bool { return c == CauseSuperseded || c == CauseLost }

// Section is consecutive records of a batch that share a fate.
type Section struct {
	Skip, Count int // How many of the batch's records come before them, and how many they are.
	Cause       Cause
	Batch       Batch // Of those alone, if they are Live.
}

// Cut divides a batch of the log by what judge makes of each record. Kafka would keep one batch with gaps in its offsets. Here every
// batch stays dense, so that an entry's index and offset follow from its place in it.
//
// A blanked record is erased, unless judge has another cause. A batch that loses nothing is given as it is. Any other's sections name no producer, and are compressed if it was.
// Their times stay relative to the batch's, so no record grows, and a section is within every limit that the batch was.
func (b Batch) Cut(judge func(Offset, *RawRecord) Cause, visit func(Section)) error {
	records, areBlanked, err := b.expandStored()
	if err != nil {
		return err
	}
	causes, isWhole := make([]Cause, 0, min(b.Count(), records.Size())), true
	err = records.Scan(func(record RawRecord) {
		cause := judge(b.Offset()+Offset(len(causes)), &record)
		if cause == Live && areBlanked != nil && areBlanked[len(causes)] {
			cause = CauseErased
		}
		causes, isWhole = append(causes, cause), isWhole && cause == Live
	})
	if err != nil {
		return err
	}
	if isWhole {
		visit(Section{Count: len(causes), Batch: b})
		return nil
	}
	var section Section
	var builder *BatchBuilder
	return records.Scan(func(record RawRecord) {
		if section.Cause = causes[section.Skip]; section.Cause == Live {
			if section.Count == 0 {
				builder = NewBatchBuilder(BatchHeaderBytes + record.Size() + recordFramingEstimate)
				builder.firstTime, builder.hasFirstTime = b.baseTime(), true
			}
			builder.copy(&record, nil)
		}
		section.Count++
		if next := section.Skip + section.Count; next == len(causes) || causes[next] != section.Cause {
			if section.Cause == Live {
				section.Batch = builder.finishLike(b).stampedLike(b)
				section.Batch.Place(b.Offset()+Offset(section.Skip), b.Epoch())
			}
			visit(section)
			section = Section{Skip: next}
		}
	})
}

// Halve divides a batch at an offset within it. The head has as many records as lie before that, but they are empty.
func (b Batch) Halve(at Offset) (head, tail Batch, err error) {
	skip := 0
	builder, blanks := NewBatchBuilder(len(b)), NewBatchBuilder(BatchHeaderBytes)
	builder.firstTime, builder.hasFirstTime = b.baseTime(), true
	records, areBlanked, err := b.expandStored()
	if err != nil {
		return nil, nil, err
	}
	var blanked OffsetRanges
	err = records.Scan(func(record RawRecord) {
		if b.Offset()+Offset(skip) < at {
			blanks.copy(&RawRecord{Time: b.baseTime()}, nil)
			skip++
			return
		}
		if offset := at + Offset(builder.Count()); areBlanked != nil && areBlanked[skip+builder.Count()] {
			blanked = append(blanked, OffsetRange{offset, offset + 1})
		}
		builder.copy(&record, nil)
	})
	if err != nil {
		return nil, nil, err
	}
	plain := *builder
	// gzip misses repeats that snappy and lz4 find, and a tail that was many times its batch's size might fit no message.
	if tail = builder.finishLike(b); len(tail) > 2*len(b)+BlockBytes {
		tail = plain.finishWith(compression.Zstd, compression.AppendZstd)
	}
	head = blanks.Finish()
	head.Place(b.Offset(), b.Epoch())
	if tail.stampedLike(b).Place(at, b.Epoch()); len(blanked) > 0 {
		err = tail.Blank(blanked.Union())
	}
	return head, tail, err
}

// finishLike compresses the batch if its original was, unless it is too short for that to pay.
func (b *BatchBuilder) finishLike(original Batch) Batch {
	const leastBytes = 512
	if !original.Compressed() || b.Size() < leastBytes {
		return b.Finish()
	}
	return b.finishWith(original.codecLike())
}

// codecLike is one that whoever can read this compressed batch can read. Only zstd finds repeats far beyond gzip's window.
func (b Batch) codecLike() (_ compression.Codec, compress func(out, data []byte) []byte) {
	if compression.Codec(b.attributes()&batchCodecMask) == compression.Zstd {
		return compression.Zstd, compression.AppendZstd
	}
	return compression.Gzip, compression.AppendGzip
}

// CompressedWith is a copy of a batch that NewBatch has made.
func (b Batch) CompressedWith(codec compression.Codec, compress func(out, data []byte) []byte) Batch {
	return (&BatchBuilder{batch: b, count: b.Count(), firstTime: b.FirstTime(), maxTime: b.MaxTime()}).finishWith(codec, compress)
}

func (b *BatchBuilder) finishWith(codec compression.Codec, compress func(out, data []byte) []byte) Batch {
	b.batch = compress(make([]byte, BatchHeaderBytes), b.batch[BatchHeaderBytes:])
	binary.BigEndian.PutUint16(b.batch[batchAttributesAt:], uint16(codec))
	return b.Finish()
}
