package wire

import "encoding/binary"

// Row is all that the leader and the state need of one batch of a plain append, apart from its two names. Rows have one width, so
// that many can be decided and applied without a look at their batches. Its numbers are little-endian.
//
//	0          8        16         24       32       36             40      43      44     46       47
//	+----------+--------+----------+--------+--------+--------------+-------+-------+------+--------+--------+
//	| sequence | digest | max time | offset | length | batch digest | count | flags | keep | client | stream |
//	+----------+--------+----------+--------+--------+--------------+-------+-------+------+--------+--------+
//
// The last two are the lengths of the names. Until the row is sealed in a frame the batch's digest is zero, and the offset is the
// one that a condition requires, if any. Only an append's first row has its client, sequence, digest and keep.
type Row [RowBytes]byte

// RowBytes is the size of a Row.
const RowBytes = 48

const (
	rowDigestAt      = 8
	rowMaxTimeAt     = 16
	rowOffsetAt      = 24
	rowLengthAt      = 32
	rowBatchDigestAt = 36
	rowCountAt       = 40
	rowFlagsAt       = 43
	rowKeepAt        = 44
	rowClientAt      = 46
	rowStreamAt      = 47

	rowKeyless       = 1 << 0
	rowKeyedBareName = 1 << 1
	rowProduce       = 1 << 2 // See produce_row.go.
	rowContinues     = 1 << 5
	rowConditional   = 1 << 6
)

// MaxPlainBytes is where rows stop paying: larger batches cost more to copy into a bundle than to decide by themselves.
const MaxPlainBytes = 32 << 10

// MaxPlainBatches is the most rows that one append has.
const MaxPlainBatches = 32

// isPlain reports whether a request that has passed its Check says nothing that rows cannot.
func (r *AppendRequest) isPlain() bool {
	if r.Rider != nil || r.HasLarge || len(r.Batches) > MaxPlainBatches || r.ToTopic && (len(r.Conditions) > 0 || !r.RetryHints.fitsRow()) {
		return false
	}
	for _, target := range r.Targets {
		if target.Addressing != AsStream && target.Addressing != AsBareName {
			return false
		}
	}
	bytes, conditions := 0, r.Conditions
	for i := range r.Batches {
		if bytes += len(r.Batches[i].Batch); r.Batches[i].carriesFirstOf(conditions) {
			conditions = conditions[1:]
		}
	}
	return bytes <= MaxPlainBytes && len(conditions) == 0
}

// carriesFirstOf reports whether the batch's row can hold the next condition. They keep their order, since a refusal names the
// first that fails.
func (b *StreamBatch) carriesFirstOf(conditions []Condition) bool {
	return len(conditions) > 0 && conditions[0].Stream == b.Stream
}

// appendRows takes a plain request.
func (r *AppendRequest) appendRows(rows Rows) Rows {
	conditions := r.Conditions
	for i := range r.Batches {
		part := &r.Batches[i]
		rows = append(rows, make([]byte, RowBytes)...)
		row := rows.At(rows.Len() - 1)
		binary.LittleEndian.PutUint64(row[rowMaxTimeAt:], uint64(part.Batch.MaxTime()))
		binary.LittleEndian.PutUint32(row[rowLengthAt:], uint32(len(part.Batch)))
		binary.LittleEndian.PutUint32(row[rowCountAt:], uint32(part.Batch.Count())) // MaxEncodedAppendBytes keeps it out of the flags.
		row[rowStreamAt] = uint8(len(part.Stream))
		if len(r.Targets) > 0 && r.Targets[i].Addressing == AsBareName && r.Targets[i].Keyed {
			row[rowFlagsAt] |= rowKeyedBareName
		}
		if part.carriesFirstOf(conditions) {
			row[rowFlagsAt] |= rowConditional
			binary.LittleEndian.PutUint64(row[rowOffsetAt:], uint64(conditions[0].NextOffset))
			conditions = conditions[1:]
		}
		if i == 0 {
			r.describeSender(row)
		} else {
			row[rowFlagsAt] |= rowContinues
		}
	}
	return rows
}

func (r *AppendRequest) describeSender(row *Row) {
	binary.LittleEndian.PutUint64(row[:], uint64(r.Sequence))
	binary.LittleEndian.PutUint64(row[rowDigestAt:], uint64(r.Digest))
	binary.LittleEndian.PutUint16(row[rowKeepAt:], r.Keep)
	row[rowClientAt] = uint8(len(r.Client))
	if r.Keyless {
		row[rowFlagsAt] |= rowKeyless
	}
	if r.ToTopic {
		r.describeProduce(row)
	}
}

// Continues reports whether the row belongs to the same append as the one before it.
func (r *Row) Continues() bool { return r[rowFlagsAt]&rowContinues != 0 }

// IsConditional reports whether the append requires that this row's stream is at its Offset. That holds until it is sealed.
func (r *Row) IsConditional() bool { return r[rowFlagsAt]&rowConditional != 0 }

// IsPlain is false of a bundle's row that only holds the place of a whole write.
func (r *Row) IsPlain() bool { return r[rowStreamAt] != 0 }

// Sequence is Append.Sequence, unless the row is a produce.
func (r *Row) Sequence() Sequence { return Sequence(binary.LittleEndian.Uint64(r[:])) }

// Digest is Append.Digest.
func (r *Row) Digest() Digest { return Digest(binary.LittleEndian.Uint64(r[rowDigestAt:])) }

// Keep is Append.Keep, unless the row is a produce.
func (r *Row) Keep() uint16 { return binary.LittleEndian.Uint16(r[rowKeepAt:]) }

// MaxTime is Batch.MaxTime.
func (r *Row) MaxTime() int64 { return int64(binary.LittleEndian.Uint64(r[rowMaxTimeAt:])) }

// Offset is Batch.Offset.
func (r *Row) Offset() Offset { return Offset(binary.LittleEndian.Uint64(r[rowOffsetAt:])) }

// BatchDigest is Batch.Digest.
func (r *Row) BatchDigest() uint32 { return binary.LittleEndian.Uint32(r[rowBatchDigestAt:]) }

// Count is Batch.Count.
func (r *Row) Count() int { return int(binary.LittleEndian.Uint32(r[rowCountAt:]) & (1<<24 - 1)) }

// Length is the batch's size.
func (r *Row) Length() int { return int(binary.LittleEndian.Uint32(r[rowLengthAt:])) }

// IsKeyedBareName reports whether the batch has a key, and names a stream that its sender may take for a whole topic.
func (r *Row) IsKeyedBareName() bool { return r[rowFlagsAt]&rowKeyedBareName != 0 }

// NameBytes is the length of both names.
func (r *Row) NameBytes() int { return int(r[rowClientAt]) + int(r[rowStreamAt]) }

// Names cuts the row's names from the start of a list.
func (r *Row) Names(list string) (client, stream string) {
	if !r.IsProduce() {
		client = list[:r[rowClientAt]]
	}
	return client, list[r[rowClientAt]:r.NameBytes()]
}

// Rows lie end to end.
type Rows []byte

// Len is how many there are.
func (r Rows) Len() int { return len(r) / RowBytes }

// At is one of them.
func (r Rows) At(i int) *Row { return (*Row)(r[i*RowBytes:]) }

// Cut splits off up to so many.
func (r Rows) Cut(count int) (first, rest Rows) {
	at := min(count*RowBytes, len(r))
	return r[:at], r[at:]
}
