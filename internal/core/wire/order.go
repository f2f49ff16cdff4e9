package wire

import (
	"encoding/binary"
	"slices"
)

// Order is the command that saves some plain appends which lie together in a bundle. It means what their Appends would, and
// Frame.Commands shows it as those. But it is sealed by copying three arrays, and applied without a look at its batches.
//
//	+-------+-------+---------------+---------------------------------+---------+
//	| owner | count | count of Rows | each one's client and stream    | batches |
//	+-------+-------+---------------+---------------------------------+---------+
//
// The lengths of the last two follow from the rows.
type Order struct {
	Owner string
	// Copy is not encoded. If it is set, other nodes hold the batches in that bundle.
	Copy *BundleID
	// These are where the rows, the names and the batches begin: in that bundle, or in the frame that the order was decoded from.
	RowsAt, NamesAt, At int

	rows    Rows
	names   string
	payload []byte
	offsets []Offset // The leader's decisions, until sealing has put them in the rows.
}

const tagOrder = 127 // Frame.Stored takes a tag for one byte.

// orderFramingBytes is more than an order takes besides its owner and its arrays.
const orderFramingBytes = 8

// Order makes the command that saves some plain appends, given an offset for each of their rows.
func (b *AppendBundle) Order(from, to int, offsets []Offset) Order {
	start, end := b.starts[from].payload, b.starts[to].payload
	order := Order{Owner: b.owner, Copy: b.copy, At: b.payloadAt + int(start), payload: b.payload[start:end], offsets: offsets}
	order.rows, order.names = b.Between(from, to)
	order.RowsAt, order.NamesAt = b.rowsAt+int(b.starts[from].rows)*RowBytes, b.namesAt+int(b.starts[from].names)
	return order
}

func (*Order) commandTag() uint8 { return tagOrder }

// Len is the number of batches.
func (o *Order) Len() int { return o.rows.Len() }

// Rows has one for each batch.
func (o *Order) Rows() Rows { return o.rows }

// Names is the list that Row.Names cuts from.
func (o *Order) Names() string { return o.names }

// PayloadBytes is the size of all the batches.
func (o *Order) PayloadBytes() int { return len(o.payload) }

func (o *Order) size() int {
	return orderFramingBytes + len(o.Owner) + len(o.rows) + len(o.names) + len(o.payload)
}

// Fields lists the order's fields for a codec. Only in a sealed frame do the batches and rows have all that the leader decided.
func (o *Order) Fields(c *Codec) {
	if c.decoding {
		c.Text(&o.Owner)
		o.decodeArrays(c, c.Count(0))
	} else {
		encodeOrders(c, []Command{o})
	}
}

// leadingOrders is the orders of one user with which some commands begin. A frame has them as one, so that it can be applied in long
// runs however the leader's queue has cut up the bundles.
func leadingOrders(commands []Command) []Command {
	for i, command := range commands {
		if order, isOrder := command.(*Order); !isOrder || order.Owner != commands[0].(*Order).Owner {
			return commands[:i]
		}
	}
	return commands
}

// encodeOrders encodes the fields of one order that does the work of these. It returns the sizes of its arrays.
func encodeOrders(c *Codec, orders []Command) (rowBytes, nameBytes, payloadBytes int) {
	for _, command := range orders {
		o := command.(*Order)
		rowBytes, nameBytes, payloadBytes = rowBytes+len(o.rows), nameBytes+len(o.names), payloadBytes+len(o.payload)
	}
	c.Text(&orders[0].(*Order).Owner)
	c.Count(rowBytes / RowBytes)
	for _, command := range orders {
		o, start := command.(*Order), len(c.data)
		c.Verbatim(o.rows)
		Rows(c.data[start:]).setOffsets(o.offsets)
	}
	for _, command := range orders {
		c.data = append(c.data, command.(*Order).names...)
	}
	for _, command := range orders {
		c.bulk(command.(*Order).payload)
	}
	return rowBytes, nameBytes, payloadBytes
}

func (r Rows) setOffsets(offsets []Offset) {
	for i, offset := range offsets {
		binary.LittleEndian.PutUint64(r.At(i)[rowOffsetAt:], uint64(offset))
	}
}

func (o *Order) decodeArrays(c *Codec, count int) {
	o.Copy, o.offsets = nil, nil
	o.RowsAt, o.NamesAt = c.at, c.at+count*RowBytes
	o.rows = c.take(count * RowBytes)
	nameBytes, payloadBytes, isSound := 0, 0, count > 0
	for i := range o.Len() {
		row := o.rows.At(i)
		isSound = isSound && row.IsPlain() && row.Length() >= BatchHeaderBytes && (i > 0 || !row.Continues())
		nameBytes += row.NameBytes()
		payloadBytes += row.Length()
	}
	c.Require(isSound)
	o.names = string(c.take(nameBytes))
	o.At = c.at
	o.payload = c.take(payloadBytes)
}

// place writes each row's offset into its batch, and the batch's digest into the row. Both must lie in a frame.
func place(rows Rows, payload []byte, epoch LeaderEpoch) {
	for i := range rows.Len() {
		row, batch := rows.At(i), Batch(payload)
		batch.Place(row.Offset(), epoch)
		binary.LittleEndian.PutUint32(row[rowBatchDigestAt:], batch.Digest())
		payload = payload[row.Length():]
	}
}

// placeOrders finishes a frame whose orders' batches have been copied from their bundles. Its bytes need not have been verified.
func (f Frame) placeOrders() error {
	return f.Stored(func(command Command) {
		if order, isOrder := command.(*Order); isOrder {
			place(order.rows, order.payload, f.Term().Epoch())
		}
	})
}

// appends shows a decoded order as the appends that it stands for. Each is only valid during its call.
func (o *Order) appends(visit func(Command)) {
	reused := new(Append)
	names, at := o.names, 0
	for i := range o.Len() {
		row := o.rows.At(i)
		client, stream := row.Names(names)
		if !row.Continues() {
			*reused = Append{Client: client, Batches: reused.Batches[:0], Owner: o.Owner, Digest: row.Digest()}
			if !row.IsProduce() {
				reused.Sequence, reused.Keep = row.Sequence(), row.Keep()
			}
		}
		reused.Batches = append(reused.Batches, StreamBatch{Stream: stream, Batch: slices.Clip(o.payload[at:][:row.Length()]), At: o.At + at})
		if i+1 == o.Len() || !o.rows.At(i+1).Continues() {
			visit(reused)
		}
		names, at = names[row.NameBytes():], at+row.Length()
	}
}

// deliveries shows the batches of a decoded order without a look at them, and returns the index after the last.
func (o *Order) deliveries(index Index, visit func(Delivery)) Index {
	names, payload := o.names, o.payload
	for i := range o.Len() {
		row := o.rows.At(i)
		_, stream := row.Names(names)
		visit(Delivery{Stream: stream, Index: index, Batch: slices.Clip(payload[:row.Length()])})
		names, payload, index = names[row.NameBytes():], payload[row.Length():], index+Index(row.Count())
	}
	return index
}

// IsTrue reports whether each row of a decoded order says what its batch does. The state takes that on trust.
func (o *Order) IsTrue() bool {
	names, payload := o.names, o.payload
	for i := range o.Len() {
		row := o.rows.At(i)
		batch := Batch(payload[:row.Length()])
		if !row.hasMarkOf(batch, o.Owner, names) || !batch.Intact() || row.Offset() != batch.Offset() || row.BatchDigest() != batch.Digest() ||
			row.Count() != batch.Count() || row.MaxTime() != batch.MaxTime() {
			return false
		}
		names, payload = names[row.NameBytes():], payload[row.Length():]
	}
	return true
}
