package host

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

// stop-1.
func TestAStopWaitsForItsWatchdogOnlyWithinItsLimit(t *testing.T) {
	const forwarding = 2 * time.Second
	for work := time.Duration(0); work < shutdownLimit; work += 500 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			m := new(machine)
			ctx, signal := context.WithCancel(t.Context())
			defer m.hurryAfter(ctx)()
			time.Sleep(time.Minute)
			signal()
			began := time.Now()
			time.Sleep(work)
			m.watchdogs.Go(func() { time.Sleep(forwarding) })
			m.close()
			if took := time.Since(began); took > shutdownLimit || took < min(work+forwarding, lingerLimit) {
				t.Errorf("a stop with %v of work took %v", work, took)
			}
			m.watchdogs.Wait()
		})
	}
}
