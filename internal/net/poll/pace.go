package poll

import "time"

const (
	// roundPeriod is how long a busy poller lets work gather.
	roundPeriod = 400 * time.Microsecond
	// A loop is busy while it handles busyCount things in each busyWindow.
	busyWindow = 2 * time.Millisecond
	busyCount  = 16
	// That is judged over leastRounds, since held reads fall due together, several rounds apart.
	leastRounds = 8
	// A loop that has to wait for a core after each nap naps less often, but no less often than crowdedPeriod.
	crowdedPeriod = 600 * time.Microsecond
	// shortestNap is about what it costs to sleep and wake.
	shortestNap = 30 * time.Microsecond
)

// Pacer spaces out the rounds of a busy loop. Work then gathers while the loop sleeps on a timer, and nobody pays to
// wake it for each piece. A quiet loop is never delayed.
type Pacer struct {
	Period time.Duration

	roundAt, windowAt time.Time
	count             int
	busy              bool
	overslept         time.Duration // The mean of the last naps.
}

// Rest ends a round that handled this many things.
func (p *Pacer) Rest(handled int) {
	now := time.Now()
	if p.count += handled; now.Sub(p.windowAt) >= max(busyWindow, leastRounds*p.Period) {
		p.busy = p.count >= busyCount*int(now.Sub(p.windowAt)/busyWindow)
		p.windowAt, p.count = now, 0
	}
	period := max(p.Period, min(2*p.overslept, crowdedPeriod))
	if left := period - now.Sub(p.roundAt); p.busy && left > shortestNap {
		Doze(left)
		now = time.Now()
		p.overslept += (now.Sub(p.roundAt) - period - p.overslept) / 32
	}
	p.roundAt = now
}

// IsBusy reports whether rounds are being spaced out.
func (p *Pacer) IsBusy() bool { return p.busy }
