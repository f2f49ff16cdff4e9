package wire

import (
	"bytes"
	"encoding/binary"
	"slices"

	"tideline/internal/core/base/compression"
)

// batchStamped is the attribute that Kafka calls LogAppendTime. Every record of such a batch has the batch's MaxTime, whatever
// its own bytes say. Only a leader sets it, and only from format 9 on.
const batchStamped = 1 << 3

// IsStamped reports whether a leader dated the batch.
func (b Batch) IsStamped() bool {
	return binary.BigEndian.Uint16(b[batchAttributesAt:])&batchStamped != 0
}

// Stamped is a copy that has the leader's date. No consumer reads such a batch's first time, so that keeps SentTime.
func (b Batch) Stamped(date int64) Batch {
	stamped := slices.Clone(b)
	binary.BigEndian.PutUint64(stamped[batchFirstTimeAt:], uint64(b.SentTime()))
	stamped.stamp(date)
	return stamped
}

func (b Batch) stamp(date int64) {
	b[batchAttributesAt+1] |= batchStamped
	b.setMaxTime(date)
}

// SentTime is the MaxTime that the producer gave, by which its retries are recognised.
func (b Batch) SentTime() int64 {
	if b.IsStamped() {
		return b.FirstTime()
	}
	return b.MaxTime()
}

// HasRecordsOf reports whether a saved batch has the very records and times of one that was sent, whatever its producer's mark and its stamp.
func (b Batch) HasRecordsOf(sent Batch) bool {
	isDatedAlike := b.FirstTime() == sent.FirstTime()
	if b.IsStamped() {
		isDatedAlike = b.SentTime() == sent.MaxTime()
	}
	return isDatedAlike && bytes.Equal(b[BatchHeaderBytes:], sent[BatchHeaderBytes:])
}

// baseTime is what the times in a part of the batch are best made relative to, so that no record grows.
func (b Batch) baseTime() int64 {
	if b.IsStamped() {
		return b.MaxTime()
	}
	return b.FirstTime()
}

// stampedLike gives a new batch, which holds some of an original's records, the stamp of that if it has one.
func (b Batch) stampedLike(original Batch) Batch {
	if original.IsStamped() {
		b.stamp(original.MaxTime())
	}
	return b
}

// Misdated is the Offset of an Invalid that refuses a record for a date beyond its topic's limits.
const Misdated Offset = 1

// StampsProtocolVersion is the first whose clients can read a stamped batch. Older ones are sent Entries.Unstamped.
const StampsProtocolVersion = 11

// unstamped has the same records, with the stamp written into each.
func (b Batch) unstamped() Batch {
	builder := NewBatchBuilder(len(b))
	if b.Scan(func(record RawRecord) { builder.copy(&record, nil) }) != nil {
		return b // Its reader will find the fault too.
	}
	var dated Batch
	if b.Compressed() {
		dated = builder.finishWith(compression.Zstd, compression.AppendZstd)
	} else {
		dated = builder.Finish()
	}
	dated.Place(b.Offset(), b.Epoch())
	return dated
}

// HasStamped reports whether any of the message's batches is.
func (e *Entries) HasStamped() bool {
	for c := (Codec{data: e.Data, decoding: true}); c.remaining() > 0 && !c.failed; {
		if _, _, batch := takeDelivery(&c); len(batch) >= BatchHeaderBytes && Batch(batch).IsStamped() {
			return true
		}
	}
	return slices.ContainsFunc(e.lent, func(d Delivery) bool { return d.Batch.IsStamped() })
}

// Unstamped gives messages that tell a reader the same as this one, with no stamped batch. That is one, unless the batches
// compress far worse than they did for their producers.
func (e *Entries) Unstamped(yield func(*Entries) bool) {
	const pieceBytes = MaxMessageBytes - MaxFrameBytes - 1<<20 // Any batch fits behind so many.
	var all, piece []Delivery
	if e.Deliveries(func(d Delivery) { all = append(all, d) }) != nil {
		yield(e)
		return
	}
	rest, size := *e, 0
	rest.Data = nil
	for _, d := range all {
		if size > pieceBytes && rest.From < d.Index && d.Index < rest.Next {
			head := rest
			head.Next, head.Removed = d.Index, rest.Removed.Within(rest.From, d.Index)
			if head.Lend(piece); !yield(&head) {
				return
			}
			rest.From, rest.Removed, rest.Before, piece, size = d.Index, rest.Removed.Within(d.Index, rest.Next), nil, nil, 0
		}
		if d.Batch.IsStamped() {
			d.Batch = d.Batch.unstamped()
		}
		piece, size = append(piece, d), size+len(d.Batch)
	}
	rest.Lend(piece)
	yield(&rest)
}
