package wire

import (
	"encoding/binary"
	"slices"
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
