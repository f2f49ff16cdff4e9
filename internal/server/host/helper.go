package host

import (
	"context"
	"sync/atomic"
	"time"

	"tideline/internal/net/queue"
	"tideline/internal/net/stage"
)

// helper is the goroutine behind a replica.Helper.
type helper struct {
	offered atomic.Pointer[func()] // Whoever takes it runs it.
	bell    queue.Bell
	done    chan struct{}
}

// startHelper is given the bell to ring when some work is done.
func startHelper(ctx context.Context, stageName string, finished queue.Bell) *helper {
	h := &helper{bell: queue.NewBell(), done: make(chan struct{}, 1)}
	go h.run(ctx, stage.Named(stageName), finished)
	return h
}

func (h *helper) Start(work func()) {
	h.offered.Store(&work)
	h.bell.Ring()
}

func (h *helper) IsDone() bool { return len(h.done) > 0 }

// Finish takes back work that has not been begun, so a turn never waits for a thread to wake.
func (h *helper) Finish() {
	if work := h.offered.Swap(nil); work != nil {
		(*work)()
		return
	}
	const wakingTime = 100 * time.Microsecond
	for until := stage.Now() + wakingTime; !h.IsDone() && stage.Now() < until; {
	}
	<-h.done
}

func (h *helper) run(ctx context.Context, timed *stage.Stage, finished queue.Bell) {
	defer exitOnPanic()
	for {
		select {
		case <-h.bell:
		case <-ctx.Done():
			return
		}
		if work := h.offered.Swap(nil); work != nil {
			began := stage.Now()
			(*work)()
			timed.Since(began)
			h.done <- struct{}{}
			finished.Ring()
		}
	}
}
