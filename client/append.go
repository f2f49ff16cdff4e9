package client

import (
	"context"
	"time"

	"tideline/internal/core/caller"
	"tideline/internal/core/wire"
	"tideline/internal/net/socket"
)

// Record is an entry that has yet to be saved. A nil key or value is kept distinct from an empty one.
type Record struct {
	// Stream names one stream. A record with a Key is refused if that is only the first of a topic's partitions.
	Stream  string
	Key     []byte
	Value   []byte
	Headers []Header
	Time    time.Time // Kept to the millisecond. Zero means now.

	// Topic takes the place of Stream. A record with a Key goes to the partition that Kafka's Java client would choose, and
	// one without to any. A topic that does not exist is made with one partition.
	Topic string
	// Partition, unless it is nil, chooses the partition of Topic, whatever the key.
	Partition *int
}

func (r *Record) address() wire.Address { return wire.AddressOf(r.Stream, r.Topic, r.Partition) }

// PartitionStream names the stream that holds a topic's partition: "orders" for partition 0, and then "orders#1".
// Conditions, End and entries speak of streams.
func PartitionStream(topic string, partition int) string {
	return wire.PartitionStream(topic, partition)
}

// Header is a named value attached to an entry.
type Header struct {
	Name  string
	Value []byte
}

// Batch is one append: records, in any streams, that are saved side by side and in this order, or not at all.
type Batch struct {
	Records []Record
	// If lists conditions that must all hold. Otherwise the append is refused with ErrConditionFailed.
	If []Condition
	// Moves advance cursors if and only if the records are saved. If a cursor is not where its move expects, the append is
	// refused with ErrCursorChanged. AppendBatch also takes moves alone, and then gives an empty Receipt.
	Moves []Move
	// Sequence, unless it is zero, numbers the append under Config.ClientID: from 1, without gaps. A client gives it to
	// every append or to none.
	//
	// A number is saved once. To send it again with the same streams, keys, values, headers and moves gives the first Receipt,
	// marked as a Repeat; times, conditions and traces may differ. To send it with anything else is ErrSequenceConflict, for as
	// long as the log remembers the append (see Config.Remember). After that it is ErrUnchecked, whatever it holds.
	Sequence uint64
}

// Condition holds if the stream has exactly NextOffset entries. It fences off a second writer.
type Condition struct {
	Stream     string
	NextOffset uint64
}

// Receipt says where an append was saved.
type Receipt struct {
	Index  uint64 // Of the first record, in the whole log. The others follow it without a gap.
	Offset uint64 // Of the first record, in its stream.
	// Stream is that stream, if the cluster chose the partition. It is empty in a Repeat: the entry at Index has it.
	Stream string
	// Repeat says that the log already held the append when the answered try arrived. It was saved by an earlier call,
	// by another process with the same client ID, or by an earlier try of this call whose answer was lost.
	Repeat bool
	// Retried says that a try of this very call went unanswered. Without it, a Repeat is certainly not this call's doing.
	Retried bool

	ClientID string
	Sequence uint64
}

// Append saves the records together and waits for the outcome.
func (c *Client) Append(ctx context.Context, records ...Record) (Receipt, error) {
	return c.AppendBatch(ctx, Batch{Records: records})
}

// AppendBatch is Append with conditions or a sequence number. The failure of an earlier Submit stops it as it would a later one.
func (c *Client) AppendBatch(ctx context.Context, batch Batch) (Receipt, error) {
	if batch.onlyMoves() {
		return Receipt{}, c.moveCursors(ctx, batch.Moves)
	}
	s := newSubmission(ctx, &batch)
	if len(batch.If)+len(batch.Moves) > 0 {
		c.mu.Lock()
		c.caller.ChainLast(&s.call)
		c.mu.Unlock()
	}
	err := c.do(ctx, &s.call)
	c.mu.Lock()
	c.caller.Unchain(&s.call)
	s.released = s.call.Released()
	c.mu.Unlock()
	if err != nil {
		return Receipt{}, err
	}
	defer s.recycle()
	return receiptOf(&s.call.Outcome), nil
}

func receiptOf(outcome *caller.Outcome) Receipt {
	return Receipt{
		Index:    uint64(outcome.Result.Index),
		Offset:   uint64(outcome.Result.Offset),
		Stream:   outcome.Result.Stream,
		Repeat:   outcome.Result.Repeat,
		Retried:  outcome.Retried,
		ClientID: outcome.Client,
		Sequence: uint64(outcome.Sequence),
	}
}

// encode copies the records into the submission, with one wire batch for each run of them in the same stream.
func (s *submission) encode(b *Batch, trace wire.Trace) {
	now, runs := time.Now().UnixMilli(), 0
	endsRun := func(i int) bool {
		to := b.Records[i].address()
		return i+1 == len(b.Records) || b.Records[i+1].address() != to || !to.SharesBatch(b.Records[i].Key, b.Records[i+1].Key)
	}
	for i := range b.Records {
		if s.records = append(s.records, b.Records[i].encode(now, trace)); endsRun(i) {
			runs++
		}
	}
	s.memory = socket.Borrow(wire.BatchBytes(s.records) + runs*wire.BatchHeaderBytes)
	request, free, first := &s.request, s.memory.Bytes, 0
	for i := range b.Records {
		if endsRun(i) {
			batch := wire.NewBatchIn(free, s.records[first:i+1])
			request.AddBatch(b.Records[i].address(), batch)
			free, first = batch[len(batch):], i+1
		}
	}
	clear(s.records)
	request.Sequence = wire.Sequence(b.Sequence)
	if len(b.Moves) > 0 {
		request.Rider = &wire.Rider{Moves: encodeMoves(b.Moves)}
	}
	for _, condition := range b.If {
		request.Conditions = append(request.Conditions,
			wire.Condition{Stream: condition.Stream, NextOffset: wire.Offset(condition.NextOffset)})
	}
}

func (r *Record) encode(now int64, trace wire.Trace) wire.Record {
	record := wire.Record{Time: now, Key: r.Key, Value: r.Value}
	if !r.Time.IsZero() {
		record.Time = r.Time.UnixMilli()
	}
	for _, header := range r.Headers {
		record.Headers = append(record.Headers, wire.Header(header))
	}
	trace.AddTo(&record)
	return record
}
