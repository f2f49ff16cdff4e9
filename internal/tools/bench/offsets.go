package bench

import (
	"context"
	"fmt"
	"time"

	"tideline/internal/check/audit"
	"tideline/internal/core/wire"
	"tideline/internal/net/poll"
)

// This file is what a run does differently when its system has offsets and no indexes.

func (c *consumer) openByOffset(ctx context.Context) (err error) {
	offsets := make([]wire.Offset, len(c.streams))
	if !c.group.Replays() {
		sighting, err := c.run.sightEnd(ctx, c.client, c.name, c.streams)
		if err != nil {
			return fmt.Errorf("%s: %w", c.name, err)
		}
		offsets, c.skipped = sighting.Offsets, sum(sighting.Offsets)
	}
	c.reader, err = c.client.Open(ctx, Query{Streams: c.streams, Offsets: offsets})
	c.run.record(func(history *audit.History) { c.read = history.ReadByOffset(c.name, c.streams, offsets) })
	c.served = c.run.now()
	return err
}

// sum is how many entries lie before these offsets of the run's own streams.
func sum(offsets []wire.Offset) (total uint64) {
	for _, offset := range offsets {
		total += uint64(wire.Distance(0, offset))
	}
	return total
}

// catchUp is a linearizable read as Kafka's clients make one: ask for the end, and wait until the reader is there.
func (c *consumer) catchUp(ctx context.Context) error {
	_, matching, err := c.sightEnd(ctx)
	for began := time.Now(); err == nil && c.group.Live() && c.taken.Load() < matching-c.skipped; {
		time.Sleep(max(poll.TimerSlop, time.Since(began)/32)) // Or the reads of a reader that is behind would fill the machine.
		err = ctx.Err()
	}
	return err
}

// auditByOffset reads every stream once, from whichever broker the cluster chooses.
func (r *run) auditByOffset(ctx context.Context, histories []*audit.History) (audit.Verdict, error) {
	client := r.system.Connect(Placement{})
	defer client.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(copyPatience, cancel)
	defer silence.Stop()
	ends, err := r.sightEnd(ctx, client, "the auditor", r.streams)
	if err != nil {
		return audit.Verdict{}, fmt.Errorf("finding the ends of the topics: %w", err)
	}
	reader, err := client.Open(ctx, Query{Streams: r.streams, Offsets: make([]wire.Offset, len(r.streams))})
	total, checker := sum(ends.Offsets), audit.NewStreamChecker(histories...)
	r.setProgress(func() string { return fmt.Sprintf("auditing %d entries", total) })
	var entry audit.Entry
	for read := uint64(0); read < total && err == nil; read++ {
		if !reader.Buffered() {
			silence.Reset(copyPatience)
		}
		if err = reader.Next(ctx, &entry); err == nil {
			checker.Next(&entry)
		}
	}
	if err != nil {
		return audit.Verdict{}, fmt.Errorf("reading the topics back: %w", err)
	}
	return checker.Finish(), nil
}
