package host

import (
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
	"tideline/internal/net/poll"
	"tideline/internal/net/stage"
)

// A turn costs some 50 µs however little it has to do, mostly in fetching the replica from whichever core ran the last one. So
// under load turns come at a steady pace, on one goroutine, and nobody pays to wake that. See journal/decisions/writes/paced-turns.md.
const (
	// An append waits for two turns, and an idle one on the same core costs little. See journal/measurements/the-rest-of-the-wait.md.
	turnPeriod = 125 * time.Microsecond
	// The load is heavy while appends come more often than this. With fewer, so few are in flight that each pause lowers their rate.
	heavySpacing = 25 * time.Microsecond
	loadWindow   = 10 * time.Millisecond
)

// restAfterTurn keeps the core on a large machine. A thread that sleeps for so short a time waits about as long again to get one
// back. That takes 0.4 ms from an append for 0.3 cores. See journal/measurements/a-round-of-small-gains.md.
func restAfterTurn(began time.Duration) {
	if !poll.HasSpareProcessors() {
		poll.Nap(turnPeriod - (stage.Now() - began))
		return
	}
	for stage.Now() < began+turnPeriod {
	}
}

// load measures how fast appends come to this node, from its own clients and from proxies.
type load struct {
	isHeavy  bool
	appends  int
	windowAt time.Duration
}

func (l *load) observe(now time.Duration, events []replica.Event) {
	for _, event := range events {
		switch event := event.(type) {
		case replica.FromDoor:
			l.appends += event.Bundle.Len()
		case replica.FromPeer:
			if forward, isForward := event.Envelope.Body.(*wire.Forward); isForward {
				for _, part := range forward.Open(event.Envelope.From).Parts {
					l.appends += part.Len()
				}
			}
		}
	}
	if elapsed := now - l.windowAt; elapsed >= loadWindow {
		*l = load{isHeavy: time.Duration(l.appends)*heavySpacing >= elapsed, windowAt: now}
	}
}
