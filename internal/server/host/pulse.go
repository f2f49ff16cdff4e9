package host

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"tideline/internal/core/base/timing"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/server/config"
)

const (
	// beatPause is the time between two of a leader's pulses, and beatWait how long a rescue waits for the next.
	beatPause, beatWait = 2 * time.Second, 5 * time.Second
	// maxBeatsAtOnce keeps beats within beatWait of each other while a write takes under 10 s.
	maxBeatsAtOnce = 4
	// successorPause is the time between a replica's looks in the archive for a successor.
	successorPause = 5 * time.Second
)

// leadership is what the turns tell whoever writes the pulse.
type leadership struct {
	leads   atomic.Bool
	members atomic.Pointer[[]wire.Member]
}

// keepPulse writes the cluster's store.Pulse while this replica leads, and stops the replica once a successor has one.
func (l *loop) keepPulse(ctx context.Context, settings config.Config, log *slog.Logger) (finish func()) {
	devices := l.devices.prompt
	if !heedsSuccessors(devices.Archive, settings) {
		return func() {}
	}
	ctx, cancel := context.WithCancel(ctx)
	go repeat(ctx, successorPause, 1, log, "could not tell from the archive whether this cluster has a successor", func() error {
		return l.lookForSuccessor(devices.Archive, settings)
	})
	done := make(chan struct{})
	go func() {
		defer close(done)
		repeat(ctx, beatPause, maxBeatsAtOnce, log, "the cluster's pulse could not be written to the archive", func() error {
			return l.leadership.beat(devices, settings.Cluster)
		})
	}()
	return func() {
		cancel()
		select {
		case <-done:
		case <-time.After(timing.AnchorArchiveWait):
		}
	}
}

// repeat begins the task at each tick, unless so many are under way, and returns when all have ended.
// It warns only of the first of several failures in a row.
func repeat(ctx context.Context, period time.Duration, atOnce int, log *slog.Logger, warning string, task func() error) {
	var running sync.WaitGroup
	defer running.Wait()
	var isFailing atomic.Bool
	slots := make(chan struct{}, atOnce)
	for ticks := time.Tick(period); ctx.Err() == nil; {
		select {
		case slots <- struct{}{}:
			running.Go(func() {
				err := task()
				if wasFailing := isFailing.Swap(err != nil); err != nil && !wasFailing {
					log.Warn(warning, "error", err)
				}
				<-slots
			})
		default:
		}
		select {
		case <-ctx.Done():
		case <-ticks:
		}
	}
}

func (l *leadership) beat(devices store.Devices, cluster wire.ClusterID) (err error) {
	if !l.leads.Load() {
		return nil
	}
	pulse := store.Pulse{Beat: freshID()}
	if members := l.members.Load(); members != nil {
		pulse.Members = *members
	}
	if devices.Signer != nil {
		if pulse.Signature, err = devices.Signer.Sign(store.PulseStatement(cluster)); err != nil {
			return err
		}
	}
	return devices.Archive.Put(store.PulseName(cluster), store.WithChecksum(&pulse))
}
