package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tideline/client"
	"tideline/internal/core/wire"
	"tideline/internal/tools/local"
	"tideline/test/mocks3"
)

const (
	steadyFor, outageFor = 20 * time.Second, 20 * time.Second
	// A replay is of the log's first replayedLog, and is stopped after longestReplay.
	replayedLog, longestReplay = 120 * time.Second, 8 * time.Second
	segmentMB                  = 64 << 20 / 1e6
)

var errLoadEnded = errors.New("the load ended first: give it a longer -length")

type trial struct {
	*local.Cluster
	store   *mocks3.Store
	samples []sample // The leader's, in order.
	// usualGets and usualBytes are what the replicas read from the store in a second without any replay.
	usualGets, usualBytes float64
}

type sample struct {
	*wire.Status
	at time.Time
}

func (t *trial) measure(ctx context.Context) error {
	if *rounds == 0 {
		return nil
	}
	if _, err := t.await(ctx, func(s sample) bool { return s.Archived > 0 }); err != nil {
		return err
	}
	type steps = []func(context.Context) error
	for _, step := range slices.Concat(steps{t.steady}, slices.Repeat(steps{t.backlog, t.admission}, *rounds), slices.Repeat(steps{t.replays}, *rounds)) {
		if err := step(ctx); err != nil {
			return cmp.Or(context.Cause(ctx), err)
		}
	}
	return nil
}

// await samples the leader until something holds.
func (t *trial) await(ctx context.Context, holds func(sample) bool) (sample, error) {
	for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		for _, status := range t.Statuses(ctx) {
			if s := (sample{status, time.Now()}); status.Role == wire.Leader {
				if t.samples = append(t.samples, s); holds(s) {
					return s, nil
				}
			}
		}
	}
	return sample{}, context.Cause(ctx)
}

func (t *trial) awaitAll(ctx context.Context, holds func(*wire.Status) bool) (sample, error) {
	return t.await(ctx, func(sample) bool {
		return !slices.ContainsFunc(t.Nodes(), func(node *local.Node) bool {
			status, err := node.Status(ctx)
			return err != nil || !holds(status)
		})
	})
}

func (t *trial) latest() sample { return t.samples[len(t.samples)-1] }

func (t *trial) steady(ctx context.Context) error {
	from, gets, sent, lag := t.latest(), t.store.Gets.Load(), t.store.Sent.Load(), uint64(0)
	to, err := t.await(ctx, func(s sample) bool {
		lag = max(lag, s.Archive.LagSeconds)
		return s.at.Sub(from.at) >= steadyFor
	})
	if err != nil {
		return err
	}
	seconds := to.at.Sub(from.at).Seconds()
	t.usualGets, t.usualBytes = float64(t.store.Gets.Load()-gets)/seconds, float64(t.store.Sent.Load()-sent)/seconds
	fmt.Printf("lag: at most %d s, at %.0f entries/s\n", lag, float64(to.Entries-from.Entries)/seconds)
	return nil
}

// backlog times the archive from its first three uploads after an outage until it has caught up.
func (t *trial) backlog(ctx context.Context) error {
	const inFlight = 12
	before := t.latest()
	t.store.RefusesPuts.Store(true)
	from, err := t.await(ctx, func(s sample) bool { return s.at.Sub(before.at) >= outageFor })
	t.store.RefusesPuts.Store(false)
	first, _ := t.await(ctx, func(s sample) bool { return s.Archived > from.Archived+2 })
	to, ended := t.await(ctx, func(s sample) bool { return s.Archived+inFlight >= s.Commit.Segment() })
	if err = cmp.Or(err, ended); err != nil {
		return err
	}
	live := float64(to.Commit.Segment()-before.Commit.Segment()) * segmentMB / to.at.Sub(before.at).Seconds()
	taken := float64(to.Archived-first.Archived) * segmentMB / to.at.Sub(first.at).Seconds()
	fmt.Printf("uploads: %d segments at %.0f MB/s, %.1f times the live %.0f; the first after %.1f s\n",
		to.Archived-first.Archived, taken, taken/live, live, first.at.Sub(from.at).Seconds())
	return nil
}

func (t *trial) admission(ctx context.Context) error {
	node := t.Node(t.latest().Node%wire.NodeID(len(t.Nodes())) + 1)
	if err := node.Wipe(); err != nil {
		return err
	}
	began := time.Now()
	if err := node.Start(); err != nil {
		return err
	}
	votes, _ := t.awaitAll(ctx, func(s *wire.Status) bool { return s.Standing == wire.Proven })
	whole, err := t.awaitAll(ctx, func(s *wire.Status) bool { return s.MissingBytes == 0 })
	if err == nil {
		fmt.Printf("emptied: votes after %.1f s, whole after %.1f s\n", votes.at.Sub(began).Seconds(), whole.at.Sub(began).Seconds())
	}
	return err
}

// replays reads the whole log, and streams from the densest to the rarest, once only the archive has them.
func (t *trial) replays(ctx context.Context) error {
	isLate := func(s sample) bool { return s.at.Sub(t.savedAt(0)) >= replayedLog }
	if _, err := t.await(ctx, isLate); err != nil {
		return err
	}
	end := t.samples[slices.IndexFunc(t.samples, isLate)]
	if _, err := t.awaitAll(ctx, func(s *wire.Status) bool { return s.FirstLocal > end.Commit.Segment() }); err != nil {
		return err
	}
	log, err := client.New(client.Config{Addrs: t.Addrs()})
	if err != nil {
		return err
	}
	defer log.Close()
	var streams []client.Stream
	for stream, err := range log.Streams(ctx) {
		if err != nil {
			return err
		}
		streams = append(streams, stream)
	}
	slices.SortFunc(streams, func(a, b client.Stream) int { return cmp.Compare(b.NextOffset, a.NextOffset) })
	err = t.replay(ctx, log, client.Query{Until: uint64(end.Entries)})
	for _, rank := range []int{1, 10, 30, 75, len(streams)} {
		if err == nil && rank <= len(streams) {
			err = t.replay(ctx, log, client.Query{Streams: []string{streams[rank-1].Name}, Until: uint64(end.Entries)})
		}
	}
	return err
}

// savedAt is about when an entry was committed.
func (t *trial) savedAt(index uint64) time.Time {
	return t.samples[slices.IndexFunc(t.samples, func(s sample) bool { return uint64(s.Entries) > index })].at
}

// replay compares a read's time from its first entry on with the time that its entries took to be appended.
func (t *trial) replay(ctx context.Context, log *client.Client, query client.Query) error {
	began, gets, sent := time.Now(), t.store.Gets.Load(), t.store.Sent.Load()
	var count, reached uint64
	var start, took, stall time.Duration
	for entry, err := range log.Read(ctx, query) {
		place := entry.Offset
		if query.Streams == nil {
			place = entry.Index
		}
		if err != nil || place != count {
			return cmp.Or(err, fmt.Errorf("entry %d of %v came in place of %d", place, query.Streams, count))
		}
		now := time.Since(began)
		if count == 0 {
			start, took = now, now
		}
		if count, reached, stall, took = count+1, entry.Index, max(stall, now-took), now; took > longestReplay {
			break
		}
	}
	each := func(all int64, usual float64) float64 { return (float64(all) - usual*took.Seconds()) / float64(count) }
	fmt.Printf("replay of 1/%.0f: %.1f times live, first entry %.1f s, stall %.2f s, %.3f requests and %.0f KiB an entry\n",
		float64(reached)/float64(count), t.savedAt(reached).Sub(t.savedAt(0)).Seconds()/(took-start).Seconds(), start.Seconds(), stall.Seconds(),
		each(t.store.Gets.Load()-gets, t.usualGets), each(t.store.Sent.Load()-sent, t.usualBytes)/1024)
	return nil
}
