package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"tideline/client"
)

// series is a stream in which each value follows from its offset, so any answer can be checked, even by a later process.
// A value begins and ends with a number, and has zeros between.
type series struct {
	name       string
	valueBytes int
	perAppend  uint64
}

func numbered(count int, like series) (all []series) {
	for i := range count {
		all = append(all, series{fmt.Sprint(like.name, "-", i), like.valueBytes, like.perAppend})
	}
	return all
}

func (s series) fill(value []byte, offset uint64) {
	serial := offset + 1 + uint64(s.name[len(s.name)-1])<<56
	binary.LittleEndian.PutUint64(value, serial)
	binary.LittleEndian.PutUint64(value[len(value)-8:], serial)
}

func (s series) end(ctx context.Context, log *client.Client) (uint64, error) {
	end, err := log.End(ctx, s.name)
	if err != nil {
		return 0, err
	}
	return end.Offsets[0], nil
}

// write appends for as long as more allows it, which is given the next offset. Each append is on condition of that.
func (s series) write(ctx context.Context, log *client.Client, more func(next uint64) bool) error {
	next, err := s.end(ctx, log)
	records := make([]client.Record, s.perAppend)
	for i := range records {
		records[i] = client.Record{Stream: s.name, Value: make([]byte, s.valueBytes)}
	}
	for err == nil && more(next) {
		now := time.Now()
		for i := range records {
			s.fill(records[i].Value, next+uint64(i))
			records[i].Time = now
		}
		var receipt client.Receipt
		receipt, err = log.AppendBatch(ctx, client.Batch{Records: records, If: []client.Condition{{Stream: s.name, NextOffset: next}}})
		switch {
		case errors.Is(err, client.ErrUnavailable): // It was refused, so it is safe to repeat.
			err = ctx.Err()
		case err == nil && receipt.Offset != next:
			err = fmt.Errorf("%s: an append for offset %d was saved at %d", s.name, next, receipt.Offset)
		default:
			next += s.perAppend
		}
	}
	return err
}

// check reads from an offset until another, on one node or with 0 on any. It tells passed of each entry.
func (s series) check(ctx context.Context, log *client.Client, node int, from, until uint64, passed func(*client.Entry)) error {
	reader, err := log.Open(ctx, client.Query{Streams: []string{s.name}, From: client.AtOffset(from), Node: node, Follow: true})
	if err != nil {
		return err
	}
	defer reader.Close()
	var wrong error
	want := make([]byte, s.valueBytes)
	err = reader.Visit(ctx, func(entries []client.Entry) bool {
		for i := 0; i < len(entries) && from < until; i, from = i+1, from+1 {
			if s.fill(want, from); entries[i].Offset != from || !bytes.Equal(entries[i].Value, want) {
				wrong = fmt.Errorf("%s: offset %d was due, and node %d gave %d with %.16x", s.name, from, node, entries[i].Offset, entries[i].Value)
				return false
			}
			passed(&entries[i])
		}
		return from < until
	})
	return errors.Join(err, wrong)
}

// sample checks the first and the last of the newest share of the stream, and some between. It finds each by its index too.
func (s series) sample(ctx context.Context, log *client.Client, node int, share float64, count int) error {
	end, err := s.end(ctx, log)
	if err != nil || end == 0 {
		return err
	}
	first := end - max(1, uint64(float64(end)*share))
	offsets := []uint64{first, end - 1}
	for len(offsets) < count {
		offsets = append(offsets, first+rand.Uint64N(end-first))
	}
	for _, offset := range offsets {
		var index uint64
		if err := s.check(ctx, log, node, offset, offset+1, func(entry *client.Entry) { index = entry.Index }); err != nil {
			return err
		}
		found := 0
		for entry, err := range log.Read(ctx, client.Query{From: client.AtIndex(index), Until: index + 1, Node: node}) {
			if found++; err != nil || entry.Stream != s.name || entry.Offset != offset {
				return errors.Join(err, fmt.Errorf("index %d is offset %d of %s, and also %d of %s", index, offset, s.name, entry.Offset, entry.Stream))
			}
		}
		if found != 1 {
			return fmt.Errorf("node %d has %d entries at index %d", node, found, index)
		}
	}
	return nil
}

// checkGone fails unless the log says that it has deleted the stream's oldest entries.
func (s series) checkGone(ctx context.Context, log *client.Client) error {
	if err := s.check(ctx, log, 0, 1, 2, func(*client.Entry) {}); !errors.Is(err, client.ErrGone) {
		return fmt.Errorf("a read of what retention has passed ended with: %v", err)
	}
	return nil
}

// together does something with each series at once, and stops them all at the first failure.
func together(ctx context.Context, all []series, act func(context.Context, series) error) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	var group sync.WaitGroup
	for _, s := range all {
		group.Go(func() {
			if err := act(ctx, s); err != nil {
				fail(err)
			}
		})
	}
	group.Wait()
	return context.Cause(ctx)
}
