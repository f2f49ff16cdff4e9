package broker

import (
	"time"

	"tideline/internal/kafka/protocol"
	"tideline/internal/wire"
)

// StreamHeader is the header that names each record's stream in the topic of the whole log.
const StreamHeader = "tideline-stream"

// partition is one partition of a topic.
type partition struct {
	topic  string
	number int
}

func (p partition) isWholeLog() bool { return p.topic == wire.WholeLogTopic }

// streams is how a read names the partition.
func (p partition) streams() []string {
	if p.isWholeLog() {
		return nil
	}
	return []string{wire.PartitionStream(p.topic, p.number)}
}

// span is the offsets that a delivery has in the partition.
func (p partition) span(delivery wire.Delivery) (first, end wire.Offset) {
	if first = delivery.Batch.Offset(); p.isWholeLog() {
		first = wire.Offset(delivery.Index)
	}
	return first, first + wire.Offset(delivery.Batch.Count())
}

// cursor is a read that stays open from one fetch of a partition to the next. So a consumer that keeps up costs the
// replica no more than a native one, and one that is behind finds its next batches waiting.
type cursor struct {
	partition
	read   wire.RequestID
	usedAt time.Duration

	next     wire.Offset // Where the client's next fetch should begin.
	end      wire.Offset // Where what has arrived ends.
	answered bool        // The replica has accepted or refused the read.
	failure  protocol.Code

	waiting      []wire.Delivery
	waitingBytes int
	allowed      int // The most credit that the read may have.
	window       int // The credit that it has.
	spent        int // How much of that the replica has used.
}

func (r *cursor) receive(reply wire.Message) {
	r.answered = true
	switch reply := reply.(type) {
	case *wire.Result:
		r.failure = protocol.ReadCode(reply.Code)
	case *wire.Entries:
		r.spent += len(reply.Data)
		err := reply.Deliveries(func(delivery wire.Delivery) {
			r.waiting, r.waitingBytes = append(r.waiting, delivery), r.waitingBytes+len(delivery.Batch)
			_, r.end = r.span(delivery)
		})
		if err != nil {
			r.failure = protocol.NotLeaderOrFollower
		}
	}
}

// take removes whole batches that fit in room, and returns their size. If it must, it takes one that does not fit.
func (r *cursor) take(room int, must bool) (batches []wire.Batch, size int) {
	for len(r.waiting) > 0 {
		delivery := r.waiting[0]
		batch := delivery.Batch
		if r.isWholeLog() {
			batch = label(delivery, wire.Index(r.next), room-size)
		}
		if size+len(batch) > room && (size > 0 || !must) {
			break
		}
		batches, size = append(batches, batch), size+len(batch)
		r.next = batch.Offset() + wire.Offset(batch.Count())
		if _, end := r.span(delivery); r.next < end {
			break
		}
		r.waiting[0], r.waiting, r.waitingBytes = wire.Delivery{}, r.waiting[1:], r.waitingBytes-len(delivery.Batch)
	}
	return batches, size
}

// label encodes a batch anew for the topic of the whole log, from an index on and to about a size. The limit matters:
// a compressed batch of tiny records can grow ten thousand times.
func label(delivery wire.Delivery, from wire.Index, room int) wire.Batch {
	const framing = 16
	header := wire.Header{Name: StreamHeader, Value: []byte(delivery.Stream)}
	var records []wire.Record
	index := delivery.Index
	// The records were parsed before they entered the log, and their checksum still holds.
	delivery.Batch.Records(func(record wire.Record) {
		if index >= from && (room > 0 || len(records) == 0) {
			record.Headers = append(record.Headers, header)
			records, room = append(records, record), room-record.Size()-framing
		}
		index++
	})
	batch := wire.NewBatch(records...)
	batch.Place(wire.Offset(from), delivery.Batch.Term())
	return batch
}
