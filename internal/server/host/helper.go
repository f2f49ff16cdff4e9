package host

import (
	"context"
	"sync/atomic"
	"time"

	"tideline/internal/net/queue"
	"tideline/internal/net/stage"
)

var helperStage = stage.Named("draft")

// helper is the goroutine behind a replica.Helper.
type helper struct {
	offered atomic.Pointer[func()] // Whoever takes it runs it.
	bell    queue.Bell
	done    chan struct{}
}

func startHelper(ctx context.Context) *helper {
	h := &helper{bell: queue.NewBell(), done: make(chan struct{}, 1)}
	go h.run(ctx)
	return h
}

// runBoth does the other work too if the helper has not begun it, so a turn never waits for a thread to get a core.
func (h *helper) runBoth(own, other func()) {
	h.offered.Store(&other)
	h.bell.Ring()
	own()
	if h.offered.Swap(nil) != nil {
		other()
		return
	}
	const wakingTime = 100 * time.Microsecond
	for until := stage.Now() + wakingTime; len(h.done) == 0 && stage.Now() < until; {
	}
	<-h.done
}

func (h *helper) run(ctx context.Context) {
	for {
		select {
		case <-h.bell:
		case <-ctx.Done():
			return
		}
		if work := h.offered.Swap(nil); work != nil {
			began := stage.Now()
			(*work)()
			helperStage.Since(began)
			h.done <- struct{}{}
		}
	}
}
