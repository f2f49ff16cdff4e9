package anchor

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"tideline/internal/core/base/timing"
)

// Keep writes what Set is given, until the context ends. It stops the replica if that fails, since an anchor that stands
// still would let a rollback pass. Lack of room is waited out, as it is on the data disk, which may be the same one.
// Hold keeps the log waiting meanwhile.
func (f *File) Keep(ctx context.Context, stop context.CancelCauseFunc, log *slog.Logger) {
	warnOnce := sync.OnceFunc(func() {
		log.Warn("no room to save the anchor, so this replica takes no entries until there is", "anchor", f.Name())
	})
	failed := func(err error) {
		if lacksRoom(err) {
			warnOnce()
			return
		}
		stop(fmt.Errorf("the anchor %s could not be saved, so a rollback of this disk would go unnoticed: %w", f.Name(), err))
	}
	watched := func() error {
		const patience = 10 * time.Second
		defer time.AfterFunc(patience, func() {
			log.Warn("the anchor's device has hung, so this replica takes no entries until it answers", "anchor", f.Name())
		}).Stop()
		return f.Sync()
	}
	var writers sync.WaitGroup
	writers.Go(func() { f.repeat(ctx, timing.AnchorWritePause, f.writeQuickly, failed) })
	writers.Go(func() { f.repeat(ctx, timing.AnchorSyncPause, watched, failed) })
	writers.Wait()
}

// repeat writes the anchor whenever it has changed, and rests after each time.
func (f *File) repeat(ctx context.Context, pause time.Duration, write func() error, failed func(error)) {
	changed := f.subscribe()
	for {
		select {
		case <-ctx.Done():
			return
		case <-changed:
		}
		if err := write(); err != nil {
			failed(err)
			ring(changed)
		}
		select {
		case <-ctx.Done():
		case <-time.After(pause):
		}
	}
}

// subscribe returns a bell that rings now, and after each change.
func (f *File) subscribe() chan struct{} {
	bell := make(chan struct{}, 1)
	ring(bell)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.bells = append(f.bells, bell)
	return bell
}

func ring(bell chan struct{}) {
	select {
	case bell <- struct{}{}:
	default:
	}
}
