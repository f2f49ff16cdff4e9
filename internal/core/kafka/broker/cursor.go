package broker

import (
	"math"
	"slices"
	"time"

	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
)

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
	read       wire.RequestID
	heeds      wire.RemovalStamp // From before the read began, so all that it is sent has passed those removals.
	usedAt     time.Duration
	place      int // In the fetcher's cursors.
	pollNumber int // Of the latest fetch that named it.

	next      wire.Offset // Where the client's next fetch should begin.
	end       wire.Offset // Where what has arrived ends.
	streamEnd wire.Offset // The partition's, which is never inside a transaction, as end can be.
	answered  bool        // The replica has accepted or refused the read.
	failure   protocol.Code
	// overtaken says that retention has deleted what the read was at. It then looks only for start, the oldest offset left.
	overtaken bool
	start     wire.Offset
	// endBefore is the partition's end from before that search. It is the start if nothing is left: a later end could pass new records.
	endBefore wire.Offset

	removedUntil      wire.Offset // Where the last entries that were reported as removed end.
	gapFrom, gapUntil wire.Offset // What the last empty batch spanned.

	labeller
	waiting      []wire.Delivery
	waitingBytes int // Of those, and of the labelled ones.
	borrowed     int // How many of the last of them arrived in this turn, and may point into the log.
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
		if r.overtaken {
			r.receiveStart(reply)
			return
		}
		r.spent, r.streamEnd = r.spent+reply.Size(), max(r.streamEnd, reply.End)
		if last := len(reply.Removed) - 1; r.isWholeLog() {
			r.removedUntil = wire.Offset(reply.Next) // What it was not sent is removed, or was leapt over.
		} else if last >= 0 {
			r.removedUntil = max(r.removedUntil, reply.Removed[last].Next)
		}
		err := reply.Deliveries(func(delivery wire.Delivery) {
			r.waiting, r.waitingBytes = append(r.waiting, delivery), r.waitingBytes+len(delivery.Batch)
			_, r.end = r.span(delivery)
			r.borrowed++
		})
		if err != nil {
			r.failure = protocol.NotLeaderOrFollower
		}
	}
}

func (r *cursor) receiveStart(oldest *wire.Entries) {
	r.failure = protocol.OffsetOutOfRange
	err := oldest.Deliveries(func(delivery wire.Delivery) {
		if r.start == 0 {
			first, _ := r.span(delivery)
			r.start = first + wire.Offset(delivery.Removed)
		}
	})
	if err != nil {
		r.failure = protocol.NotLeaderOrFollower
	}
	if r.start == 0 && oldest.Done() {
		r.start = r.endBefore
	}
	r.start = max(r.start, r.next+1)
}

// take removes whole batches that fit in room, and returns their size. If it must, it takes one that does not fit.
func (r *cursor) take(room int, must bool) (batches []wire.Batch, size int) {
	if r.facesGap() && (must || room >= wire.BatchHeaderBytes) {
		return []wire.Batch{r.crossGap()}, wire.BatchHeaderBytes
	}
	if r.isWholeLog() {
		return r.takeLabelled(room, must)
	}
	batches = make([]wire.Batch, 0, min(len(r.waiting), max(room, 0)/wire.BatchHeaderBytes))
	for i := range r.waiting {
		batch := r.waiting[i].Batch
		if size+len(batch) > room && (size > 0 || !must) {
			break
		}
		batches, size, r.next = append(batches, batch), size+len(batch), endOf(batch)
	}
	r.waiting, r.waitingBytes = dropFirst(r.waiting, len(batches)), r.waitingBytes-size
	return batches, size
}

// dropBefore removes the deliveries that end by an offset.
func (r *cursor) dropBefore(offset wire.Offset) {
	dropped := 0
	for ; dropped < len(r.waiting); dropped++ {
		if _, end := r.span(r.waiting[dropped]); end > offset {
			break
		}
		r.waitingBytes -= len(r.waiting[dropped].Batch)
	}
	r.waiting = dropFirst(r.waiting, dropped)
}

// dropFirst keeps the memory of a queue that it empties.
func dropFirst[T any](queue []T, count int) []T {
	if clear(queue[:count]); count == len(queue) {
		return queue[:0]
	}
	return queue[count:]
}

// facesGap reports whether all that has arrived from next on was removed. As in a compacted topic, a consumer passes a gap by
// the offset of the batch behind it. Where there is none yet, it needs an empty one, or it would never reach the end.
// That does not end a fetch's wait, since kafkajs ignores it and would ask again without pause.
func (r *cursor) facesGap() bool { return r.waitingBytes == 0 && r.next < r.removedUntil }

func (r *cursor) crossGap() wire.Batch {
	offsets := min(r.removedUntil-r.next, math.MaxInt32) // A longer gap is crossed by a batch at its end.
	batch := wire.NewGapBatch(r.removedUntil-offsets, int32(offsets))
	r.gapFrom, r.gapUntil, r.next = r.next, r.removedUntil, r.removedUntil
	r.end = max(r.end, r.removedUntil)
	return batch
}

// reenterGap keeps the read of a consumer that has ignored an empty batch. To begin again each time, it might never get through a long gap.
func (r *cursor) reenterGap(offset wire.Offset) {
	if r.next == r.gapUntil && offset == r.gapFrom {
		r.next = offset
	}
}

// keep copies what arrived in this turn and was not taken, since a few bytes could keep a whole frame in memory.
// The whole log's batches are nearly all of their frames anyway.
func (r *cursor) keep() {
	for i := max(0, len(r.waiting)-r.borrowed); i < len(r.waiting) && !r.isWholeLog(); i++ {
		r.waiting[i].Batch = slices.Clone(r.waiting[i].Batch)
	}
	r.borrowed = 0
}
