package client

import (
	"context"
	"time"

	"tideline/internal/caller"
	"tideline/internal/wire"
)

// Record is an entry that has yet to be saved. A nil key or value is kept distinct from an empty one.
type Record struct {
	Stream  string
	Key     []byte
	Value   []byte
	Headers []Header
	Time    time.Time // Kept to the millisecond. Zero means now.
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
	// Sequence, unless it is zero, numbers the append under Config.ClientID: from 1, without gaps. A number that has
	// been saved is answered as saved again, whatever the records are. A client gives it to every append or to none.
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
	// Forgotten marks the repeat of an append that was saved too long ago for the log to remember where.
	// Index and Offset then mean nothing.
	Forgotten bool

	ClientID string
	Sequence uint64
}

// Append saves the records together and waits for the outcome.
func (c *Client) Append(ctx context.Context, records ...Record) (Receipt, error) {
	return c.AppendBatch(ctx, Batch{Records: records})
}

// AppendBatch is Append with conditions or a sequence number.
func (c *Client) AppendBatch(ctx context.Context, batch Batch) (Receipt, error) {
	call := &caller.Call{Request: batch.encode()}
	if err := c.do(ctx, call); err != nil {
		return Receipt{}, err
	}
	return receiptOf(&call.Outcome), nil
}

func receiptOf(outcome *caller.Outcome) Receipt {
	return Receipt{
		Index:     uint64(outcome.Result.Index),
		Offset:    uint64(outcome.Result.Offset),
		Forgotten: outcome.Result.Code == wire.Duplicate,
		ClientID:  outcome.Client,
		Sequence:  uint64(outcome.Sequence),
	}
}

// encode copies the records, with one wire batch for each run of them in the same stream.
func (b *Batch) encode() *wire.AppendRequest {
	request := &wire.AppendRequest{Append: wire.Append{Sequence: wire.Sequence(b.Sequence)}}
	now := time.Now().UnixMilli()
	run := make([]wire.Record, 0, 4)
	for i := range b.Records {
		record := &b.Records[i]
		run = append(run, record.encode(now))
		if i+1 == len(b.Records) || b.Records[i+1].Stream != record.Stream {
			part := wire.StreamBatch{Stream: record.Stream, Batch: wire.NewBatch(run...)}
			request.Batches, run = append(request.Batches, part), run[:0]
		}
	}
	for _, condition := range b.If {
		request.Conditions = append(request.Conditions,
			wire.Condition{Stream: condition.Stream, NextOffset: wire.Offset(condition.NextOffset)})
	}
	return request
}

func (r *Record) encode(now int64) wire.Record {
	record := wire.Record{Time: now, Key: r.Key, Value: r.Value}
	if !r.Time.IsZero() {
		record.Time = r.Time.UnixMilli()
	}
	for _, header := range r.Headers {
		record.Headers = append(record.Headers, wire.Header(header))
	}
	return record
}
