package broker

import "tideline/internal/core/wire"

// The topic of the whole log cannot be sent as it is stored, since each record must be labelled with its stream. A consumer has
// one fetch at a time, so all that is done between that and its response slows it. Records are therefore labelled as they arrive,
// while the client works through the last response. See journal/decisions/kafka/kafka-whole-log.md.

// StreamHeader is the header that names each record's stream in the topic of the whole log.
const StreamHeader = "tideline-stream"

const (
	// recordFraming is more than the lengths and numbers of most records take.
	recordFraming = 32
	// wholeLogBytes bounds one fetch of the topic of the whole log.
	wholeLogBytes = 8 << 20
	// fetchesAhead is how many fetches' worth of that topic may be read before it is asked for.
	fetchesAhead = 4
	// A labelled batch ends with the delivery that reaches a multiple of blockEntries. So consumers that began at different
	// indexes soon want the same batches.
	blockEntries = 64
)

// Labelled lets a door's conversations share the batches that they have labelled. It may forget any of them.
type Labelled interface {
	// Find returns a batch that begins at an index, or nil.
	Find(from wire.Index) wire.Batch
	Offer(batch wire.Batch)
}

// labeller is the part of a cursor that only the whole log needs. Its batches come before those that the cursor has waiting.
type labeller struct {
	shared     Labelled // It may be nil.
	ready      []wire.Batch
	readyBytes int
	fetchBytes int // The most that the latest fetch could take.
}

func endOf(batch wire.Batch) wire.Offset { return batch.Offset() + wire.Offset(batch.Count()) }

// firstUnlabelled needs a delivery to be waiting.
func (r *cursor) firstUnlabelled() wire.Index {
	next := r.next
	if last := len(r.ready) - 1; last >= 0 {
		next = endOf(r.ready[last])
	}
	return max(wire.Index(next), r.waiting[0].FirstKept())
}

// isWithinDelivery reports whether to label more would expand a batch that has been expanded before.
func (r *cursor) isWithinDelivery() bool { return r.firstUnlabelled() > r.waiting[0].FirstKept() }

// labelAhead leaves the last block, which may yet grow.
func (r *cursor) labelAhead() {
	for len(r.waiting) > 0 && r.readyBytes < r.window && !r.isWithinDelivery() && len(firstBlock(r.waiting)) < len(r.waiting) {
		r.labelBlock(r.fetchBytes)
	}
}

// takeLabelled is take for the whole log.
func (r *cursor) takeLabelled(room int, must bool) (batches []wire.Batch, size int) {
	room = min(room, wholeLogBytes)
	for size < room || size == 0 && must {
		if len(r.ready) == 0 && len(r.waiting) > 0 && (size == 0 || !r.isWithinDelivery()) {
			r.labelBlock(room - size)
		}
		if len(r.ready) == 0 || size+len(r.ready[0]) > room && (size > 0 || !must) {
			break
		}
		batch := r.ready[0]
		r.ready = dropFirst(r.ready, 1)
		r.readyBytes, r.waitingBytes = r.readyBytes-len(batch), r.waitingBytes-len(batch)
		batches, size, r.next = append(batches, batch), size+len(batch), endOf(batch)
	}
	return batches, size
}

// labelBlock makes one more batch ready. Another consumer's will do only if this one has been sent all of its entries too:
// some may have been erased since.
func (r *cursor) labelBlock(room int) {
	from, block := r.firstUnlabelled(), firstBlock(r.waiting)
	_, blockEnd := r.span(block[len(block)-1])
	var batch wire.Batch
	if r.shared != nil {
		batch = r.shared.Find(from)
	}
	if batch == nil || len(batch) > room || endOf(batch) > blockEnd {
		if batch = label(block, from, room); r.shared != nil {
			r.shared.Offer(batch)
		}
	}
	r.ready = append(r.ready, batch)
	r.readyBytes, r.waitingBytes = r.readyBytes+len(batch), r.waitingBytes+len(batch)
	r.dropBefore(endOf(batch))
}

// firstBlock is the first deliveries that can make one batch, which has one epoch and no gaps.
func firstBlock(deliveries []wire.Delivery) []wire.Delivery {
	first := &deliveries[0]
	for i := 1; i < len(deliveries); i++ {
		before, next := &deliveries[i-1], &deliveries[i]
		follows := next.FirstKept() == before.Index+wire.Index(before.Batch.Count())
		if !follows || next.Index/blockEntries != first.Index/blockEntries || next.Batch.Epoch() != first.Batch.Epoch() {
			return deliveries[:i]
		}
	}
	return deliveries
}

// label encodes a block anew as one batch, from an index on and to about a size. The limit matters: a compressed batch can grow
// ten thousand times.
func label(block []wire.Delivery, from wire.Index, room int) wire.Batch {
	expected := wire.BatchHeaderBytes
	for i := range block {
		const lengths = 6 // Of the header's two parts, and what the record's other numbers may grow by.
		labelBytes := len(StreamHeader) + len(block[i].Stream) + lengths
		expected += len(block[i].Batch) - wire.BatchHeaderBytes + labelBytes*block[i].Batch.Count()
	}
	builder := wire.NewBatchBuilder(min(expected, room))
	header, full := wire.Header{Name: StreamHeader}, false
	for i := 0; i < len(block) && !full && (builder.Count() == 0 || builder.Size() < room); i++ {
		header.Value = append(header.Value[:0], block[i].Stream...)
		index := block[i].Index
		// The records were parsed before they entered the log, and their checksum still holds.
		records, _ := block[i].Batch.Expand()
		builder.Grow(min(records.Size(), room-builder.Size()))
		records.Scan(func(record wire.RawRecord) {
			framing := len(header.Name) + len(header.Value) + 2*record.HeaderCount + recordFraming
			full = full || builder.Count() > 0 && builder.Size()+record.Size()+framing > room
			if index >= from && !full {
				builder.Add(&record, header)
			}
			index++
		})
	}
	batch := builder.Finish()
	batch.Place(wire.Offset(from), block[0].Batch.Epoch())
	return batch
}
