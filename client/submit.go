package client

import (
	"context"
	"errors"
	"sync"
	"time"

	"tideline/internal/core/caller"
	"tideline/internal/core/wire"
	"tideline/internal/net/socket"
)

// Submit starts an append, and later calls done with its outcome, exactly once. It blocks only while the client's
// buffer is full. The batch's memory is the caller's again when it returns.
//
// Appends that are saved are in the log in the order they were submitted. One that is refused does not stop those
// after it; if it should, use conditions or sequence numbers. When an append with conditions fails, every later one that was
// submitted before its callback began is refused for the same reason, if it has a condition on a stream that the failed
// one required or wrote. A rival is not: one with the same condition on a stream that the failed one wrote. Nor is a retry
// stopped by an append that was behind its first try, unless that one writes a stream which the retry requires. A retry is the first
// append with a failed one's streams that is submitted once its callback has begun, before the next conditional append's.
// So both may retry from their callbacks. Others should retry after Flush, or each retry would be refused behind another.
// Under Config.ClientID each is sent only once those before it are answered.
//
// The context's deadline is the append's. Cancelling the context only stops the wait for room.
//
// A client's callbacks run one at a time, on a goroutine of its own, and should be brief. They may start other calls,
// but must not call Flush or Close.
func (c *Client) Submit(ctx context.Context, batch Batch, done func(Receipt, error)) {
	s := newSubmission(ctx, &batch)
	s.client, s.done, s.call.Tag = c, done, s
	// The lock is let go only while this append has a place in the line. So no later one is sent before it has been
	// submitted, or its failure noted.
	c.mu.Lock()
	defer c.mu.Unlock()
	c.unreported++
	c.caller.Chain(&s.call)
	if err := c.start(ctx, &s.call); err != nil {
		s.unsent = err
		c.caller.Abandon(&s.call)
		s.finish(&s.call)
	}
}

// Flush waits until no submitted append is waiting for its callback. Its error is the context's, or else the first that a callback
// was given since a Flush last returned one, where ErrUnknown outranks ErrRefused. So nil means that all of those appends are saved.
func (c *Client) Flush(ctx context.Context) error {
	c.mu.Lock()
	if c.unreported > 0 && c.drained == nil {
		c.drained = make(chan struct{})
	}
	drained, flushed := c.drained, c.flushed
	c.mu.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.flushed == flushed && flushed.failure != nil {
		c.flushed = new(flushOutcome)
	}
	return flushed.failure
}

// flushOutcome is shared by the calls of Flush that overlap, so that one does not take a failure from another.
type flushOutcome struct{ failure error }

// graver is the earlier failure, unless that would hide that an append may have been saved.
func graver(earlier, later error) error {
	if earlier == nil || errors.Is(later, ErrUnknown) && !errors.Is(earlier, ErrUnknown) {
		return later
	}
	return earlier
}

// submission is an append and all of its memory, which a later one reuses if the caller has released it.
type submission struct {
	call     caller.Call
	request  wire.AppendRequest
	memory   *socket.Buffer // Of its batches.
	records  []wire.Record  // Only for encoding.
	released bool

	// The rest is for one that ends in a callback.
	client *Client
	done   func(Receipt, error)
	unsent error
}

var spareSubmissions = sync.Pool{New: func() any { return new(submission) }}

func newSubmission(ctx context.Context, batch *Batch) *submission {
	s := spareSubmissions.Get().(*submission)
	s.encode(batch, traceOf(ctx))
	s.call.Request = &s.request
	return s
}

func (s *submission) recycle() {
	if !s.released {
		return
	}
	s.memory.Return()
	batches, targets := s.request.Batches, s.request.Targets
	clear(batches)
	*s = submission{records: s.records[:0]}
	s.request.Batches, s.request.Targets = batches[:0], targets[:0]
	spareSubmissions.Put(s)
}

// finish leaves the callback to another goroutine. On the one that reads the socket, a callback that waited for room
// would be waiting for itself.
func (s *submission) finish(*caller.Call) {
	c := s.client
	c.finished, s.released = append(c.finished, s), s.call.Released()
	if !c.dispatching {
		c.dispatching = true
		go c.dispatch()
	}
}

func (s *submission) report() error {
	if s.call.IsChained() {
		s.client.mu.Lock()
		s.client.caller.Unchain(&s.call)
		s.client.mu.Unlock()
	}
	receipt, err := Receipt{}, s.unsent
	switch outcome := &s.call.Outcome; {
	case err != nil:
	case outcome.Verdict == caller.Succeeded:
		receipt = receiptOf(outcome)
	default:
		err = failure(context.Background(), outcome)
	}
	s.done(receipt, err)
	return err
}

// stepAndReport is step, but runs the callbacks that fall due itself, if they are quick.
func (c *Client) stepAndReport(event func(now time.Duration)) {
	claimed := false
	c.step(func(now time.Duration) {
		if claimed = c.quick && !c.dispatching; claimed {
			c.dispatching = true
		}
		event(now)
	})
	if claimed {
		c.dispatch()
	}
}

func (c *Client) dispatch() {
	c.mu.Lock()
	for len(c.finished) > 0 {
		ready := c.finished
		c.finished = nil
		c.mu.Unlock()
		var failed error
		for _, s := range ready {
			failed = graver(failed, s.report())
			s.recycle()
		}
		clear(ready)
		c.mu.Lock()
		c.unreported -= len(ready)
		c.flushed.failure = graver(c.flushed.failure, failed)
		if c.finished == nil {
			c.finished = ready[:0]
		}
	}
	c.dispatching = false
	if c.unreported == 0 && c.drained != nil {
		close(c.drained)
		c.drained = nil
	}
	c.mu.Unlock()
}

// place is an append's place in the line for room.
type place struct {
	request *wire.AppendRequest
	roomy   chan struct{} // Tells it that it is first, and fits.
}

// awaitRoom returns when the append fits, having taken the wait out of its timeout. Appends take turns, so that small
// ones cannot starve a large one. It is called with the lock held, and lets go of it while it waits.
func (c *Client) awaitRoom(ctx context.Context, call *caller.Call, request *wire.AppendRequest) error {
	ctx, cancel := context.WithTimeout(ctx, call.Timeout)
	defer cancel()
	roomy := make(chan struct{}, 1)
	mine := c.line.PushBack(&place{request, roomy})

	c.mu.Unlock()
	select {
	case <-roomy:
	case <-ctx.Done():
	}
	c.mu.Lock()

	c.line.Remove(mine)
	if ctx.Err() != nil {
		c.offerRoom()
		return &Error{Detail: "the client's buffer stayed full", reason: ErrUnavailable, cause: ctx.Err()}
	}
	call.Timeout = c.timeLeft(ctx)
	return nil
}

// offerRoom wakes the first append in the line, if it fits. No other can take that room first. It needs the lock.
func (c *Client) offerRoom() {
	if c.line.Len() == 0 {
		return
	}
	if first := c.line.Front().Value.(*place); c.caller.HasRoom(first.request) {
		select {
		case first.roomy <- struct{}{}:
		default: // It has been told already.
		}
	}
}
