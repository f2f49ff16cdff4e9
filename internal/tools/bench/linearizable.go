package bench

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"tideline/internal/check/audit"
	"tideline/internal/core/wire"
	"tideline/internal/net/poll"
	"tideline/internal/tools/bench/score"
	"tideline/internal/tools/bench/workload"
)

const mostFetching = 4

// readLinearizably makes the reader's linearizable reads. They arrive at random, whatever the replies do.
func (c *consumer) readLinearizably(ctx context.Context) {
	var reads sync.WaitGroup
	defer reads.Wait()
	r := c.run
	arrivals := workload.Arrivals{PerSecond: c.group.Linearizable, Random: c.random}
	for due := arrivals.After(r.now()); due < r.measured.Until; due = arrivals.After(due) {
		if !r.sleepUntil(ctx, due-poll.TimerSlop) {
			return
		}
		poll.Nap(due - r.now())
		reads.Go(func() {
			err := c.readToEnd(ctx)
			c.group.linearizable.Add(score.Sample{Due: due, Done: r.now(), Count: 1, Failed: err != nil})
		})
	}
}

// readToEnd fetches what a live reader has not yet been given, by its subscription or an earlier such read. Any other
// reader may be gigabytes behind, so its read starts at the end. So does one that several others are still ahead of, or
// a reader that had fallen behind would fetch the same backlog many times a second, and never catch up.
func (c *consumer) readToEnd(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if c.run.peer != nil {
		return c.catchUp(ctx)
	}
	from, began := audit.Anywhere, c.run.now()
	defer c.fetching.Add(-1)
	if c.fetching.Add(1) <= mostFetching && c.group.Live() {
		from = wire.Index(max(c.position.Load(), c.fetched.Load()))
	}
	reader, err := c.client.Open(ctx, Query{Streams: c.streams, From: from, Linearizable: true})
	if err != nil {
		return err
	}
	defer reader.Close()
	read := audit.NewRead(c.name, c.streams, from)
	err = eachQuickly(ctx, reader, func(entry *audit.Entry, _ bool) bool {
		_ = read.Deliver(entry) // The verdict repeats any complaint.
		return true
	})
	read.Reach(reader.Position())
	span, complete := audit.Span{From: began, Until: c.run.now()}, errors.Is(err, io.EOF)
	c.run.record(func(history *audit.History) {
		if history.Reads = append(history.Reads, read); complete {
			history.Saw(audit.Sighting{Client: c.name, Span: span, Linearizable: true, End: reader.Position()})
		}
	})
	if complete {
		c.fetched.Store(uint64(reader.Position()))
		return nil
	}
	return err
}

// sightEnd asks where the log and some streams end, and keeps asking through an outage until the context ends.
func (r *run) sightEnd(ctx context.Context, client Client, name string, streams []string) (audit.Sighting, error) {
	for {
		began := r.now()
		end, offsets, err := client.End(ctx, streams)
		if err == nil {
			sighting := audit.Sighting{
				Client: name, Span: audit.Span{From: began, Until: r.now()}, Linearizable: true,
				End: end, Streams: streams, Offsets: offsets,
			}
			r.record(func(history *audit.History) { history.Saw(sighting) })
			return sighting, nil
		}
		if !r.sleepUntil(ctx, began+time.Second) {
			return audit.Sighting{}, err
		}
	}
}
