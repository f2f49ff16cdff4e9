package host

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestARescueSeesABeatInEachWaitThoughTheArchiveIsSlow(t *testing.T) {
	for delay := time.Duration(0); delay < 10*time.Second; delay += 500 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			landed := make(chan time.Time, time.Minute/beatPause+1)
			repeat(ctx, beatPause, maxBeatsAtOnce, slog.Default(), "", func() error {
				time.Sleep(delay)
				landed <- time.Now()
				return nil
			})
			close(landed)
			last := <-landed
			for next := range landed {
				if gap := next.Sub(last); gap >= beatWait {
					t.Fatalf("with writes of %v, two beats were %v apart", delay, gap)
				}
				last = next
			}
		})
	}
}

func TestBeatsDoNotPileUpAtAnArchiveThatHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		var begun atomic.Int32
		repeat(ctx, beatPause, maxBeatsAtOnce, slog.Default(), "", func() error {
			begun.Add(1)
			time.Sleep(time.Hour)
			return nil
		})
		if begun.Load() != maxBeatsAtOnce {
			t.Errorf("%d were begun", begun.Load())
		}
	})
}
