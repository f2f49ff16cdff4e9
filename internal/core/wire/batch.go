package wire

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"

	"tideline/internal/core/base/compression"
)

// Batch is a Kafka v2 record batch: some entries of one stream. Its numbers are big-endian.
//
//	0        8        12      16      17    21           23            27
//	+--------+--------+-------+-------+-----+------------+-------------+
//	| offset | length | term  | magic | CRC | attributes | count - 1   |
//	+--------+--------+-------+-------+-----+------------+-------------+
//	27           35         43         51      53         57      61
//	+------------+----------+----------+-------+----------+-------+---------
//	| first time | max time | producer | epoch | sequence | count | records
//	+------------+----------+----------+-------+----------+-------+---------
//
// The CRC covers everything after itself, so the leader can fill in the offset and term without touching it.
type Batch []byte

// BatchHeaderBytes is the size of an empty batch.
const BatchHeaderBytes = 61

const (
	batchLengthAt     = 8
	batchTermAt       = 12
	batchMagicAt      = 16
	batchChecksumAt   = 17
	batchAttributesAt = 21
	batchLastDeltaAt  = 23
	batchFirstTimeAt  = 27
	batchMaxTimeAt    = 35
	batchProducerAt   = 43
	batchEpochAt      = 51
	batchSequenceAt   = 53
	batchCountAt      = 57

	batchMagic = 2
	// batchCodecMask is the only attributes that a client may set. The others belong to transactions, compaction and batchStamped.
	batchCodecMask = 7
)

// NewBatch encodes the records, of which there must be at least one.
func NewBatch(records ...Record) Batch { return NewBatchIn(nil, records) }

// BatchBytes is about the size of the records' batch, and seldom less.
func BatchBytes(records []Record) int {
	size := BatchHeaderBytes
	for i := range records {
		size += records[i].Size() + recordFramingEstimate
	}
	return size
}

// NewBatchIn is NewBatch in the given memory, if that has the capacity.
func NewBatchIn(memory []byte, records []Record) Batch {
	batch, maxTime := Batch(slices.Grow(memory[:0], BatchBytes(records))[:BatchHeaderBytes]), records[0].Time
	clear(batch)
	for i := range records {
		batch, maxTime = records[i].appendTo(batch, records[0].Time, i), max(maxTime, records[i].Time)
	}
	batch.finish(len(records), records[0].Time, maxTime)
	return batch
}

// finish fills in the header, which must be zeros but for its codec, once the records follow it.
func (b Batch) finish(count int, firstTime, maxTime int64) {
	binary.BigEndian.PutUint32(b[batchLengthAt:], uint32(len(b)-batchTermAt))
	b[batchMagicAt] = batchMagic
	binary.BigEndian.PutUint32(b[batchLastDeltaAt:], uint32(count-1))
	binary.BigEndian.PutUint64(b[batchFirstTimeAt:], uint64(firstTime))
	for at := batchProducerAt; at < batchCountAt; at++ {
		b[at] = 0xff // Kafka's way to say that there is no idempotent producer.
	}
	binary.BigEndian.PutUint32(b[batchCountAt:], uint32(count))
	b.setMaxTime(maxTime)
}

// BatchBuilder copies records from other batches into a new one, without decoding their headers.
type BatchBuilder struct {
	batch              Batch
	count              int
	firstTime, maxTime int64
	hasFirstTime       bool
}

// NewBatchBuilder makes room for a batch of about this size.
func NewBatchBuilder(bytes int) *BatchBuilder {
	return &BatchBuilder{batch: make(Batch, BatchHeaderBytes, max(bytes, BatchHeaderBytes))}
}

// Grow makes room for this many more bytes, if that is positive.
func (b *BatchBuilder) Grow(bytes int) { b.batch = slices.Grow(b.batch, max(bytes, 0)) }

// Add copies a record, and gives it one more header. Its own headers of that name are dropped, so that none can pass for it.
func (b *BatchBuilder) Add(record *RawRecord, extra Header) {
	kept := record.without(extra.Name)
	b.copy(&kept, &extra)
}

func (b *BatchBuilder) copy(record *RawRecord, extra *Header) {
	if !b.hasFirstTime {
		b.firstTime, b.hasFirstTime = record.Time, true
	}
	if b.count == 0 {
		b.maxTime = record.Time
	}
	b.batch = record.appendTo(b.batch, b.firstTime, b.count, extra)
	b.maxTime = max(b.maxTime, record.Time)
	b.count++
}

// Count is the number of records so far.
func (b *BatchBuilder) Count() int { return b.count }

// Size is the length of the batch so far.
func (b *BatchBuilder) Size() int { return len(b.batch) }

// Finish returns the batch, which must have a record.
func (b *BatchBuilder) Finish() Batch {
	b.batch.finish(b.count, b.firstTime, b.maxTime)
	return b.batch
}

// Offset is the first record's place in its stream, once the batch is in the log.
func (b Batch) Offset() Offset { return Offset(binary.BigEndian.Uint64(b)) }

// Count is the number of records.
func (b Batch) Count() int { return int(binary.BigEndian.Uint32(b[batchCountAt:])) }

// FirstTime is what the records' times are relative to. Clients give it the time of the first.
func (b Batch) FirstTime() int64 { return int64(binary.BigEndian.Uint64(b[batchFirstTimeAt:])) }

// RecordsChecksum covers the records and their times. It stays the same when a producer renumbers the batch.
func (b Batch) RecordsChecksum() uint32 {
	return crc32.Update(Checksum(b[batchFirstTimeAt:batchMaxTimeAt]), castagnoli, b[BatchHeaderBytes:])
}

// MaxTime is the latest of the records' times.
func (b Batch) MaxTime() int64 { return int64(binary.BigEndian.Uint64(b[batchMaxTimeAt:])) }

// Epoch is that of the term that saved the batch.
func (b Batch) Epoch() LeaderEpoch { return LeaderEpoch(binary.BigEndian.Uint32(b[batchTermAt:])) }

// Compressed reports whether a batch, which need not be intact, names a codec.
func (b Batch) Compressed() bool {
	return len(b) >= BatchHeaderBytes && binary.BigEndian.Uint16(b[batchAttributesAt:])&batchCodecMask != 0
}

func (b Batch) setMaxTime(maxTime int64) {
	binary.BigEndian.PutUint64(b[batchMaxTimeAt:], uint64(maxTime))
	binary.BigEndian.PutUint32(b[batchChecksumAt:], Checksum(b[batchAttributesAt:]))
}

// Place gives the batch its offset and the epoch of the term that saves it.
func (b Batch) Place(offset Offset, epoch LeaderEpoch) {
	binary.BigEndian.PutUint64(b, uint64(offset))
	binary.BigEndian.PutUint32(b[batchTermAt:], uint32(epoch))
}

// Digest identifies the whole batch cheaply: it covers the fields that the batch's own CRC leaves out, and that CRC.
func (b Batch) Digest() uint32 { return Checksum(b[:batchAttributesAt]) }

// Intact reports whether the batch has a header, the length that it claims, and a matching CRC.
func (b Batch) Intact() bool { return b.shaped() && !b.Damaged() }

// Damaged reports whether the bytes have the shape of a batch, but not its CRC.
func (b Batch) Damaged() bool {
	return b.shaped() && binary.BigEndian.Uint32(b[batchChecksumAt:]) != Checksum(b[batchAttributesAt:])
}

func (b Batch) shaped() bool {
	return len(b) >= BatchHeaderBytes &&
		int64(binary.BigEndian.Uint32(b[batchLengthAt:])) == int64(len(b)-batchTermAt) &&
		b[batchMagicAt] == batchMagic
}

// Records calls visit for each record of an intact batch, in order. The bytes that a record points to belong to the
// batch, or if that is compressed, to nobody. A replica uses Scan instead, whose memory is bounded.
func (b Batch) Records(visit func(Record)) error {
	return b.Scan(func(record RawRecord) { visit(record.Decode()) })
}

// Scan is Records without the decoding of headers. It allocates no more than Expand does.
func (b Batch) Scan(visit func(RawRecord)) error {
	expanded, err := b.Expand()
	if err != nil {
		return err
	}
	return expanded.Scan(visit)
}

// Expanded is the records of a batch, uncompressed.
type Expanded struct {
	records   []byte
	count     int
	firstTime int64
	isStamped bool // Every record has the firstTime.
}

// Expand decompresses an intact batch of the log, within a bound. It copies nothing of one that is not compressed.
func (b Batch) Expand() (Expanded, error) {
	return b.expand(compression.ExpandStored, batchCodecMask|batchStamped)
}

// expandNew is Expand for a batch that is not yet in the log, and so can still be refused.
func (b Batch) expandNew() (Expanded, error) {
	return b.expand(compression.ExpandPortable, batchCodecMask)
}

func (b Batch) expand(decompress func(compression.Codec, []byte) ([]byte, error), allowed uint16) (Expanded, error) {
	attributes := binary.BigEndian.Uint16(b[batchAttributesAt:])
	if attributes&^allowed != 0 {
		return Expanded{}, fmt.Errorf("%w: batch attributes %#x are not supported", ErrMalformed, attributes)
	}
	count := b.Count()
	if count < 1 || int(binary.BigEndian.Uint32(b[batchLastDeltaAt:])) != count-1 {
		return Expanded{}, fmt.Errorf("%w: the batch's record count is wrong", ErrMalformed)
	}
	records, err := decompress(compression.Codec(attributes&batchCodecMask), b[BatchHeaderBytes:])
	if err != nil {
		return Expanded{}, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return Expanded{records, count, b.baseTime(), b.IsStamped()}, nil
}

// Size is the length of the records, with their framing.
func (e Expanded) Size() int { return len(e.records) }

// Scan calls visit for each record, in order.
func (e Expanded) Scan(visit func(RawRecord)) error {
	var record RawRecord
	return e.ScanInto(&record, func() { visit(record) })
}

// ScanInto is Scan without the copies: it reads each record into the same place, and then calls visit.
func (e Expanded) ScanInto(record *RawRecord, visit func()) error {
	c := Codec{data: e.records, decoding: true}
	for delta := range e.count {
		record.readFrom(&c, e.firstTime, delta)
		if c.failed {
			return fmt.Errorf("%w: record %d of the batch does not parse", ErrMalformed, delta)
		}
		if e.isStamped {
			record.Time = e.firstTime
		}
		visit()
	}
	if c.remaining() != 0 {
		return fmt.Errorf("%w: bytes follow the batch's last record", ErrMalformed)
	}
	return nil
}

// NewGapBatch has no records, and takes a Kafka consumer over some offsets from this one on. It is never stored.
func NewGapBatch(from Offset, offsets int32) Batch {
	const noTime, noEpoch = -1, ^uint32(0)
	batch := make(Batch, BatchHeaderBytes)
	batch.finish(int(offsets), noTime, noTime)
	binary.BigEndian.PutUint32(batch[batchCountAt:], 0)
	batch.setMaxTime(noTime) // For the CRC.
	binary.BigEndian.PutUint64(batch, uint64(from))
	binary.BigEndian.PutUint32(batch[batchTermAt:], noEpoch)
	return batch
}
