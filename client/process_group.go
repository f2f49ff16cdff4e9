package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"sync"
	"time"

	"tideline/internal/core/caller"
	"tideline/internal/core/wire"
)

const (
	defaultLease = 6 * time.Second
	// claimsPerLease lets a worker miss a few renewals, and is also how soon it notices a free shard.
	claimsPerLease = 4
)

// groupWorker claims its share of a group's shards, and runs a processor for each.
type groupWorker struct {
	*Client
	job     Job
	handle  Handler
	start   uint64 // For cursors that are new.
	shards  []shardRun
	running sync.WaitGroup
}

// shardRun is the latest processor of a shard, if it has had one.
type shardRun struct {
	stop  context.CancelFunc
	ended chan struct{}
}

func (c *Client) processShards(ctx context.Context, job Job, handle Handler) error {
	job.Worker, job.Lease = cmp.Or(job.Worker, rand.Text()[:12]), cmp.Or(job.Lease, defaultLease)
	w := &groupWorker{Client: c, job: job, handle: handle, shards: make([]shardRun, job.Shards)}
	if err := w.request(wire.ClaimShards).Check(); err != nil {
		return &Error{Detail: err.Error(), reason: ErrInvalid}
	}
	err := persist(ctx, func() (err error) {
		w.start, _, err = c.startOf(ctx, wire.ShardCursor(job.Name, 0), job.Query)
		return err
	})
	if err != nil {
		return err
	}
	working, fail := context.WithCancelCause(ctx)
	for working.Err() == nil {
		if err := persist(working, func() error { return w.claim(working, fail) }); err != nil {
			fail(err)
		}
		select {
		case <-working.Done():
		case <-time.After(job.Lease / claimsPerLease):
		}
	}
	fail(nil)
	w.running.Wait()
	w.release(ctx)
	return cmp.Or(ctx.Err(), context.Cause(working))
}

func (w *groupWorker) request(action wire.CursorAction) *wire.CursorRequest {
	return &wire.CursorRequest{Action: action, Cursor: wire.Cursor{
		Name: w.job.Name, Position: wire.Index(w.start), Shards: uint8(w.job.Shards), Worker: w.job.Worker, Lease: w.job.Lease,
	}}
}

// claim renews the lease, and starts and stops processors to match what the worker then holds.
func (w *groupWorker) claim(ctx context.Context, fail func(error)) error {
	request := w.request(wire.ClaimShards)
	if err := w.do(ctx, &caller.Call{Request: request}); err != nil {
		return err
	}
	cursors, err := w.cursors(ctx, request.Names()...)
	for shard, cursor := range cursors {
		switch run, isOwn := &w.shards[shard], cursor.Worker == w.job.Worker; {
		case isOwn && !run.isRunning():
			*run = w.begin(ctx, shard, fail)
		case !isOwn && run.isRunning():
			run.stop()
		}
	}
	return err
}

func (run *shardRun) isRunning() bool {
	select {
	case <-run.ended:
		return false
	default:
		return run.ended != nil
	}
}

func (w *groupWorker) begin(ctx context.Context, shard int, fail func(error)) shardRun {
	ctx, stop := context.WithCancel(ctx)
	run, job := shardRun{stop, make(chan struct{})}, w.job
	job.Query.Shard, job.Query.Shards = shard, job.Shards
	w.running.Go(func() {
		defer close(run.ended)
		defer stop()
		if err := w.newProcessor(job, wire.ShardCursor(job.Name, shard), w.handle).run(ctx); err != nil && ctx.Err() == nil {
			fail(err)
		}
	})
	return run
}

// release spares the others the wait for the lease. If it fails, that is all that is lost.
func (w *groupWorker) release(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), min(w.job.Lease, time.Second))
	defer cancel()
	_ = w.do(ctx, &caller.Call{Request: w.request(wire.ReleaseShards)})
}
