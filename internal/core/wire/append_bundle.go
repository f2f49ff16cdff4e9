package wire

import (
	"slices"
	"strings"

	"tideline/internal/core/base/assert"
)

// AppendBundle is some of one user's writes, in order, laid out so that the leader can decide them quickly. A listener builds it,
// off the replica's turn.
//
// A plain append is a Row, its names and its batch, each in an array of its kind. Any other write is held whole.
type AppendBundle struct {
	owner   string
	rows    Rows
	names   strings.Builder
	payload []byte
	whole   []Write
	starts  []rowStart // One for each row, and one for the end.

	copy      *BundleID
	payloadAt int // In the bytes that it was decoded from.
}

// rowStart is how much of each array belongs to earlier rows.
type rowStart struct {
	names, payload, whole uint32
	wholeBytes            uint32 // What those that are appends take in a frame.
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
	var row Row
	if isAppend && request.isPlain() {
		row = request.row()
		b.names.WriteString(request.Client)
		if row.HasProducer() {
			b.names.Write(request.producerPrefix(new([maxProducerPrefixBytes]byte)))
		}
		b.names.WriteString(request.Batches[0].Stream)
		b.payload = append(b.payload, request.Batches[0].Batch...)
	} else {
		b.whole = append(b.whole, write)
	}
	b.rows = append(b.rows, row[:]...)
	b.noteEnd(&row)
	return !row.IsPlain()
}

func (b *AppendBundle) noteEnd(row *Row) {
	end := b.starts[len(b.starts)-1]
	end.names += uint32(row.NameBytes())
	end.payload += uint32(row.Length())
	if !row.IsPlain() {
		if request, isAppend := b.whole[end.whole].(*AppendRequest); isAppend {
			end.wholeBytes += uint32(EstimateSize(&request.Append))
		}
		end.whole++
	}
	b.starts = append(b.starts, end)
}

// Owner is the user whose writes these are.
func (b *AppendBundle) Owner() string { return b.owner }

// Len is the number of writes.
func (b *AppendBundle) Len() int { return b.rows.Len() }

// Bytes is BytesBetween for all of the bundle.
func (b *AppendBundle) Bytes() int { return b.BytesBetween(0, b.Len()) }

// BytesBetween is the most that the appends among some writes can take in a frame, before the leader has chosen any partitions.
func (b *AppendBundle) BytesBetween(from, to int) int {
	first, end := b.starts[from], b.starts[to]
	// At worst every plain append is a command of its own.
	perRow := RowBytes + orderFramingBytes + len(b.owner)
	return (to-from)*perRow + int(end.names-first.names) + int(end.payload-first.payload) + int(end.wholeBytes-first.wholeBytes)
}

// Row is a write's row.
func (b *AppendBundle) Row(i int) *Row { return b.rows.At(i) }

// Between is some rows, and their names.
func (b *AppendBundle) Between(from, to int) (rows Rows, names string) {
	return b.rows[from*RowBytes : to*RowBytes], b.names.String()[b.starts[from].names:b.starts[to].names]
}

// WholeAt is a write that is no plain append, or else nil.
func (b *AppendBundle) WholeAt(i int) Write {
	if at := b.starts[i].whole; at < b.starts[i+1].whole {
		return b.whole[at]
	}
	return nil
}

// WholeBetween is those of some writes that are not plain.
func (b *AppendBundle) WholeBetween(from, to int) []Write {
	return b.whole[b.starts[from].whole:b.starts[to].whole]
}

// Names are those of a plain append.
func (b *AppendBundle) Names(i int) (client, stream string) {
	return b.Row(i).Names(b.names.String()[b.starts[i].names:])
}

// Write is a write as it was added. A plain append is made anew, without its ID, and its batch lies in the bundle's memory.
func (b *AppendBundle) Write(i int) Write {
	if whole := b.WholeAt(i); whole != nil {
		return whole
	}
	row, start := b.Row(i), b.starts[i]
	client, stream := b.Names(i)
	batch := slices.Clip(b.payload[start.payload:][:row.Length()])
	request := &AppendRequest{
		Append: Append{
			Client: client, Sequence: row.Sequence(), Keep: row.Keep(), Owner: b.owner, Digest: row.Digest(), Copy: b.copy,
			Batches: []StreamBatch{{Stream: stream, Batch: batch, At: b.payloadAt + int(start.payload)}},
		},
		Keyless: row[rowFlagsAt]&rowKeyless != 0,
		checked: true,
	}
	if row.IsProduce() {
		request.Sequence, request.Keep, request.ToTopic, request.Persistence = 0, 0, true, row.Persistence()
	}
	if row.IsKeyedBareName() {
		request.Targets = []Target{{Addressing: AsBareName, Keyed: true}}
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
		if row := b.Row(i); row.IsPlain() && (!request.isPlain() || request.row() != *row) {
			return false
		}
		if _, names := b.Between(i, i+1); b.Row(i).IsPlain() && !b.Row(i).hasMarkOf(request.Batches[0].Batch, b.owner, names) {
			return false
		}
		checked(i, write)
	}
	return true
}

// Fields lists the bundle's fields for a codec. A decoded bundle points into the codec's bytes, so it must not be Reset.
func (b *AppendBundle) Fields(c *Codec) {
	if c.decoding {
		*b = AppendBundle{}
	}
	c.Text(&b.owner)
	c.Bytes((*[]byte)(&b.rows))
	c.Require(len(b.owner) <= maxOwnerBytes && len(b.rows)%RowBytes == 0 && b.Len() <= MaxBundledWrites)
	if names := b.names.String(); !c.decoding {
		c.Text(&names)
	} else {
		b.names.Write(c.take(c.Count(0)))
	}
	if c.Bytes(&b.payload); c.decoding {
		b.payloadAt = c.at - len(b.payload)
	}
	Each(c, &b.whole, func(c *Codec, write *Write) {
		c.Require(len(b.whole) <= b.Len() && (!c.decoding || c.at <= MaxBundleBytes))
		tagged(c, write, Write.messageTag, func(tag uint8) Write {
			request, _ := freshMessage(tag).(Write)
			return request
		})
	})
	if c.decoding {
		c.Require(!c.failed && b.findStarts())
	}
}

// findStarts reports whether the decoded rows account for the other arrays exactly.
func (b *AppendBundle) findStarts() bool {
	b.starts = make([]rowStart, 1, b.Len()+1)
	for i := range b.Len() {
		row := b.Row(i)
		if row.IsPlain() && (row.Length() < BatchHeaderBytes || row.Length() > maxPlainBatchBytes) ||
			!row.IsPlain() && (*row != Row{} || int(b.starts[i].whole) == len(b.whole)) {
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
