package host

import (
	"testing"
	"testing/synctest"
	"time"
)

// In a bubble a sleep moves the date, and leaves the machine's monotonic clock alone.
func TestTheSteadyClockIgnoresADateBeyond2157(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const year = 365 * 24 * time.Hour
		for _, leap := range []time.Duration{200 * year, 10 * year} { // The second loop also starts at such a date.
			l := &loop{began: steadyNow()}
			time.Sleep(leap)
			now := l.now()
			if date := time.UnixMilli(now.Wall); date.Year() <= 2157 || now.Steady < 0 || now.Steady > time.Hour {
				t.Errorf("in %d the steady clock reads %v", date.Year(), now.Steady)
			}
		}
	})
}
