package wire

import (
	"slices"
	"strings"

	"tideline/internal/core/base/assert"
)

// AppendBundle is some of one user's writes, in order, laid out so that the leader can decide them quickly. A listener builds it,
// off the replica's turn.
//
// A plain append is a Row for each batch, its names and its batches, each in an array of its kind. Any other write is held whole,
// and has one empty row.
type AppendBundle struct {
	owner   string
	rows    Rows
	names   strings.Builder
	payload []byte
	whole   []Write
	starts  []rowStart // One for each write, and one for the end.

	copy                       *BundleID
	rowsAt, namesAt, payloadAt int // In the bytes that it was decoded from.
}

// rowStart is how much of each array belongs to earlier writes.
type rowStart struct {
	rows, names, payload, whole uint32
	wholeBytes                  uint32 // What those that are appends take in a frame.
}

// Reset empties the bundle for a user's writes. It keeps the memory, so nothing may use what it held.
func (b *AppendBundle) Reset(owner string) {
	nameBytes := b.names.Len()
	clear(b.whole)
	*b = AppendBundle{owner: owner, rows: b.rows[:0], payload: b.payload[:0], whole: b.whole[:0], starts: append(b.starts[:0], rowStart{})}
	b.names.Grow(nameBytes)
}

// Add puts a write last. An append must have passed its Check, and be the bundle's user's. A plain one is copied. Any other write
// is kept, and then belongs to the bundle.
func (b *AppendBundle) Add(write Write) (kept bool) {
	request, isAppend := write.(*AppendRequest)
	assert.That(!isAppend || request.Check() == nil && request.Owner == b.owner, "a bundle has one user's valid appends")
	from := b.rows.Len()
	if kept = !isAppend || !request.isPlain(); kept {
		b.whole = append(b.whole, write)
		b.rows = append(b.rows, make([]byte, RowBytes)...)
	} else {
		b.rows = request.appendRows(b.rows)
		b.names.WriteString(request.Client)
		if b.rows.At(from).HasProducer() {
			b.names.Write(request.producerPrefix(new([maxProducerPrefixBytes]byte)))
		}
		for i := range request.Batches {
			b.names.WriteString(request.Batches[i].Stream)
			b.payload = append(b.payload, request.Batches[i].Batch...)
		}
	}
	for i := from; i < b.rows.Len(); i++ {
		b.noteEnd(b.rows.At(i))
	}
	return kept
}

func (b *AppendBundle) noteEnd(row *Row) {
	if !row.Continues() {
		b.starts = append(b.starts, b.starts[b.Len()])
	}
	end := &b.starts[b.Len()]
	end.rows++
	end.names += uint32(row.NameBytes())
	end.payload += uint32(row.Length())
	if !row.IsPlain() {
		if request, isAppend := b.whole[end.whole].(*AppendRequest); isAppend {
			end.wholeBytes += uint32(EstimateSize(&request.Append))
		}
		end.whole++
	}
}

// Owner is the user whose writes these are.
func (b *AppendBundle) Owner() string { return b.owner }

// Len is the number of writes.
func (b *AppendBundle) Len() int { return max(len(b.starts)-1, 0) }

// Bytes is BytesBetween for all of the bundle.
func (b *AppendBundle) Bytes() int { return b.BytesBetween(0, b.Len()) }

// BytesBetween is the most that the appends among some writes can take in a frame, before the leader has chosen any partitions.
func (b *AppendBundle) BytesBetween(from, to int) int {
	first, end := b.starts[from], b.starts[to]
	// At worst every plain append is a command of its own.
	framing := (to-from)*(orderFramingBytes+len(b.owner)) + int(end.rows-first.rows)*RowBytes
	return framing + int(end.names-first.names) + int(end.payload-first.payload) + int(end.wholeBytes-first.wholeBytes)
}

// RowsBetween counts the rows of some writes.
func (b *AppendBundle) RowsBetween(from, to int) int {
	return int(b.starts[to].rows - b.starts[from].rows)
}

// Between is the rows of some writes, and their names.
func (b *AppendBundle) Between(from, to int) (rows Rows, names string) {
	first, end := &b.starts[from], &b.starts[to]
	return b.rows[first.rows*RowBytes : end.rows*RowBytes], b.names.String()[first.names:end.names]
}

// Batches is how many a write has, which is 0 unless it is an append.
func (b *AppendBundle) Batches(i int) int {
	switch whole := b.WholeAt(i).(type) {
	case nil:
		return b.RowsBetween(i, i+1)
	case *AppendRequest:
		return len(whole.Batches)
	}
	return 0
}

// WholeAt is a write that is no plain append, or else nil.
func (b *AppendBundle) WholeAt(i int) Write {
	if at := b.starts[i].whole; at < b.starts[i+1].whole {
		return b.whole[at]
	}
	return nil
}

// IsUnnumbered reports whether a write is an append with no client ID, which its client will never send again. Kafka's producers do.
func (b *AppendBundle) IsUnnumbered(i int) bool {
	if whole := b.WholeAt(i); whole != nil {
		request, isAppend := whole.(*AppendRequest)
		return isAppend && request.Client == "" && !request.ToTopic
	}
	row := b.rows.At(int(b.starts[i].rows))
	return row[rowClientAt] == 0 && !row.IsProduce()
}

// WholeBetween is those of some writes that are not plain.
func (b *AppendBundle) WholeBetween(from, to int) []Write {
	return b.whole[b.starts[from].whole:b.starts[to].whole]
}

// Write is a write as it was added. A plain append is made anew, without its ID, and its batches lie in the bundle's memory.
func (b *AppendBundle) Write(i int) Write {
	if whole := b.WholeAt(i); whole != nil {
		return whole
	}
	rows, names := b.Between(i, i+1)
	first, at := rows.At(0), int(b.starts[i].payload)
	client, _ := first.Names(names)
	request := &AppendRequest{
		Append:  Append{Client: client, Sequence: first.Sequence(), Keep: first.Keep(), Owner: b.owner, Digest: first.Digest(), Copy: b.copy},
		Keyless: first[rowFlagsAt]&rowKeyless != 0,
		checked: true,
	}
	if first.IsProduce() {
		request.Sequence, request.Keep, request.ToTopic, request.RetryHints = 0, 0, true, first.RetryHints()
	}
	request.Batches = make([]StreamBatch, rows.Len())
	for j := range request.Batches {
		row := rows.At(j)
		_, stream := row.Names(names)
		request.Batches[j] = StreamBatch{Stream: stream, Batch: slices.Clip(b.payload[at:][:row.Length()]), At: b.payloadAt + at}
		names, at = names[row.NameBytes():], at+row.Length()
		if row.IsConditional() {
			request.Conditions = append(request.Conditions, Condition{Stream: stream, NextOffset: row.Offset()})
		}
		if row.IsKeyedBareName() {
			if request.Targets == nil {
				request.Targets = make([]Target, rows.Len())
			}
			request.Targets[j] = Target{Addressing: AsBareName, Keyed: true}
		}
	}
	return request
}

// SetCopy says that other nodes hold the bytes that the bundle was decoded from, under this ID.
func (b *AppendBundle) SetCopy(id *BundleID) {
	b.copy = id
	for _, write := range b.whole {
		if request, isAppend := write.(*AppendRequest); isAppend {
			request.Copy = id
		}
	}
}

// Verify reports whether a decoded bundle's appends are its user's, are valid, and have true rows. It reads every byte, and may
// correct a batch in place as Check does. Decoding alone trusts the sender, which is right only for a replica.
func (b *AppendBundle) Verify(checked func(i int, write Write)) bool {
	for i := range b.Len() {
		write := b.Write(i)
		request, isAppend := write.(*AppendRequest)
		if !isAppend {
			checked(i, write)
			continue
		}
		request.checked = false
		if request.Check() != nil || request.Owner != b.owner {
			return false
		}
		if b.WholeAt(i) == nil && !b.hasRowsOf(i, request) {
			return false
		}
		checked(i, write)
	}
	return true
}

func (b *AppendBundle) hasRowsOf(i int, request *AppendRequest) bool {
	rows, names := b.Between(i, i+1)
	return request.isPlain() && slices.Equal(request.appendRows(make(Rows, 0, RowBytes)), rows) &&
		rows.At(0).hasMarkOf(request.Batches[0].Batch, b.owner, names)
}

// Fields lists the bundle's fields for a codec. A decoded bundle points into the codec's bytes, so it must not be Reset.
func (b *AppendBundle) Fields(c *Codec) {
	if c.decoding {
		*b = AppendBundle{}
	}
	c.Text(&b.owner)
	c.Bytes((*[]byte)(&b.rows))
	c.Require(len(b.owner) <= maxOwnerBytes && len(b.rows)%RowBytes == 0 && b.rows.Len() <= MaxBundledWrites*MaxPlainBatches)
	if names := b.names.String(); !c.decoding {
		c.Text(&names)
	} else {
		b.rowsAt = c.at - len(b.rows)
		b.names.Write(c.take(c.Count(0)))
		b.namesAt = c.at - b.names.Len()
	}
	if c.Bytes(&b.payload); c.decoding {
		b.payloadAt = c.at - len(b.payload)
	}
	Each(c, &b.whole, func(c *Codec, write *Write) {
		c.Require(len(b.whole) <= min(b.rows.Len(), MaxBundledWrites) && (!c.decoding || c.at <= MaxBundleBytes))
		codeBundledWrite(c, write)
	})
	if c.decoding {
		c.Require(!c.failed && b.findStarts())
	}
}

// findStarts reports whether the decoded rows account for the other arrays exactly.
func (b *AppendBundle) findStarts() bool {
	b.starts = make([]rowStart, 1, b.rows.Len()+1)
	for i := range b.rows.Len() {
		row := b.rows.At(i)
		if row.IsPlain() && (row.Length() < BatchHeaderBytes || row.Length() > MaxPlainBytes) ||
			!row.IsPlain() && (*row != Row{} || int(b.starts[b.Len()].whole) == len(b.whole)) {
			return false
		}
		if row.Continues() && (i == 0 || !b.rows.At(i-1).IsPlain() || b.RowsBetween(b.Len()-1, b.Len()) == MaxPlainBatches) ||
			!row.Continues() && b.Len() == MaxBundledWrites {
			return false
		}
		b.noteEnd(row)
	}
	for _, write := range b.whole {
		if request, isAppend := write.(*AppendRequest); isAppend {
			request.checked = true
		}
	}
	end := b.starts[b.Len()]
	return int(end.names) == b.names.Len() && int(end.payload) == len(b.payload) && int(end.whole) == len(b.whole)
}
