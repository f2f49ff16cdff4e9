package client

import (
	"cmp"
	"context"
	"errors"
	"io"
	"iter"
	"slices"

	"tideline/internal/core/lookback"
	"tideline/internal/core/wire"
)

// ReadBackward yields a query's entries from the latest to the oldest. It begins before Until, or at the present end if that comes first,
// and stops at From, which must be zero or an AtIndex. It passes over removed entries, and tells OnRemoved of them.
// An error is the last thing yielded.
func (c *Client) ReadBackward(ctx context.Context, query Query) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		if query.Follow || query.From.isLast || query.From.origin != wire.FromIndex {
			yield(Entry{}, &Error{reason: ErrInvalid, Detail: "a backward read cannot follow, and its From is an index"})
			return
		}
		var damage error
		isWanted := true
		walk := lookback.NewWalk(query.encode(), wire.Index(query.From.from), query.bound(), func(page *lookback.Page) bool {
			(&removals{report: query.OnRemoved}).note(&wire.Entries{Removed: page.Removed}, nil)
			for _, batch := range slices.Backward(page.Batches) {
				var entries []Entry
				entries, damage = entriesOf(page, batch)
				for i := len(entries) - 1; i >= 0 && isWanted; i-- {
					isWanted = yield(entries[i], nil)
				}
				if damage != nil || !isWanted {
					return false
				}
			}
			return true
		})
		if err := c.search(ctx, walk, query.Node); isWanted && cmp.Or(err, damage) != nil {
			yield(Entry{}, cmp.Or(err, damage))
		}
	}
}

func (q *Query) bound() wire.Index { return cmp.Or(wire.Index(q.Until), wire.Forever) }

func entriesOf(page *lookback.Page, batch wire.Delivery) ([]Entry, error) {
	var part wire.Entries
	part.From, part.Next = page.Within(batch)
	part.Lend([]wire.Delivery{batch})
	var reader Reader
	entries := reader.unpack(nil, &part)
	return entries, reader.damage
}

// aimAtLast gives the query that an AtLast stands for.
func (c *Client) aimAtLast(ctx context.Context, query Query) (Query, error) {
	last := lookback.NewLast(query.encode(), query.bound(), query.From.from)
	if err := c.search(ctx, last, query.Node); err != nil {
		return query, err
	}
	if query.From = AtIndex(uint64(last.Start())); query.OnRemoved == nil {
		query.OnRemoved = func(Removal) {}
	}
	if !query.Follow {
		if query.Until = uint64(last.Before()); query.Until == 0 { // That would stand for whatever the end is by then.
			query.From = AtEnd()
		}
	}
	return query, nil
}

// Latest gives the latest record of a key in a topic, whichever partition has it. It is linearizable. If there is none, or its value is
// nil, it fails with ErrNoKey.
//
// The first lookups read the topic backward as far as their keys, and the client remembers where it saw about two million keys, in up
// to 100 MB. Later ones read only what is new, and the record. HTTP's lookups share such a memory at each node.
func (c *Client) Latest(ctx context.Context, topic string, key []byte) (Entry, error) {
	lookup := c.keys.Lookup(topic, key, wire.Batch.Expand)
	if err := c.search(ctx, lookup, 0); err != nil {
		return Entry{}, err
	}
	if lookup.Found == nil {
		return Entry{}, &Error{reason: ErrNoKey}
	}
	entries, err := entriesOf(lookup.Found, lookup.Found.Batches[0])
	if err != nil {
		return Entry{}, err
	}
	return entries[0], nil
}

// NextOffsets says where a saved batch left each of its streams, which is what a condition on the next append needs. It asks nothing of
// the cluster if the receipt and the batch's conditions settle that. Otherwise it reads the records back, which needs the right to.
func (c *Client) NextOffsets(ctx context.Context, batch Batch, receipt Receipt) (map[string]uint64, error) {
	runs, conditions := make([]lookback.Run, len(batch.Records)), make([]wire.Condition, len(batch.If))
	for i := range batch.Records {
		runs[i] = lookback.Run{Address: batch.Records[i].address(), Count: 1}
	}
	for i, condition := range batch.If {
		conditions[i] = wire.Condition{Stream: condition.Stream, NextOffset: wire.Offset(condition.NextOffset)}
	}
	result := &wire.Result{Index: wire.Index(receipt.Index), Offset: wire.Offset(receipt.Offset), Stream: receipt.Stream, Repeat: receipt.Repeat}
	offsets := lookback.NewOffsets(runs, conditions, result)
	if err := c.search(ctx, offsets, 0); err != nil {
		return nil, err
	}
	next := make(map[string]uint64, len(offsets.Of))
	for stream, offset := range offsets.Of {
		next[stream] = uint64(offset)
	}
	return next, nil
}

// search carries out all of its reads, at one node unless that is 0.
func (c *Client) search(ctx context.Context, search lookback.Search, node int) error {
	if err := c.findNode(ctx, node); err != nil {
		return err
	}
	for request := search.Next(); request != nil; request = search.Next() {
		err := c.readFor(ctx, search, request, node)
		if isGone := errors.Is(err, ErrGone); err != nil && !isGone || !search.End(isGone) {
			return err
		}
	}
	switch err := search.Err(); {
	case err == lookback.ErrRemoved:
		return &Error{reason: ErrGone, Detail: err.Error()}
	case err != nil:
		return damaged(err)
	}
	return nil
}

func (c *Client) readFor(ctx context.Context, search lookback.Search, request *wire.ReadRequest, node int) error {
	r := &Reader{client: c, ready: make(chan struct{}, 1)}
	r.submit(request, node, c.timeout)
	defer r.Close()
	for {
		message, err := r.await(ctx)
		if err == io.EOF || err == nil && !search.Take(message) {
			return nil
		} else if err != nil {
			return err
		}
		r.owed = len(message.Data)
	}
}
