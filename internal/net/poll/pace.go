package poll

import "time"

const (
	// roundPeriod is how long a busy poller lets work gather.
	roundPeriod = 400 * time.Microsecond
	// A loop is busy while it handles busyCount things in each busyWindow.
	busyWindow = 2 * time.Millisecond
	busyCount  = 16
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
}

// Rest ends a round that handled this many things.
func (p *Pacer) Rest(handled int) {
	now := time.Now()
	if p.count += handled; now.Sub(p.windowAt) >= busyWindow {
		p.busy = p.count >= busyCount*int(now.Sub(p.windowAt)/busyWindow)
		p.windowAt, p.count = now, 0
	}
	if left := p.Period - now.Sub(p.roundAt); p.busy && left > shortestNap {
		Nap(left)
		now = time.Now()
	}
	p.roundAt = now
}
