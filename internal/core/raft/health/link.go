package health

import (
	"slices"
	"time"

	"tideline/internal/core/base/timing"
)

// doubtPeerStatuses is how many peer statuses must pass both ways after a lapse before a link is reliable again.
const doubtPeerStatuses = 8

// clockSlack is far more than two sound clocks drift apart between peer statuses.
const clockSlack = 5 * time.Millisecond

// Link is what the peer statuses between two replicas show about the path between them.
type Link struct {
	roundTrips [5]time.Duration // The latest, in no order.
	samples    int

	statusAt     time.Duration
	wasReliable  bool // The first peer statuses between two runs cannot echo each other, and are no lapse.
	doubtedUntil time.Duration
	// fastClockUntil is until when the peer's word on how long it held a peer status is not believed.
	fastClockUntil time.Duration

	Losses
}

// PeerStatus takes note of a peer status that echoes one of this replica's. That one was sent at a moment, and the peer had held it
// for a while before it replied.
func (l *Link) PeerStatus(now time.Duration, timers *timing.Timers, sentAt, held time.Duration) {
	elapsed := now - sentAt
	if held > elapsed+clockSlack {
		l.fastClockUntil = now + doubtPeerStatuses*timers.PeerStatus
	}
	roundTrip := elapsed - held
	if now < l.fastClockUntil {
		roundTrip = elapsed // It would otherwise seem nearer than any sound replica.
	}
	l.roundTrips[l.samples%len(l.roundTrips)] = max(roundTrip, 0)
	l.samples++

	lapsed := now-l.statusAt > timers.StatusGap || held > timers.StatusGap
	l.statusAt = now
	if !lapsed {
		l.wasReliable = true
	} else if l.wasReliable {
		l.doubtedUntil = now + doubtPeerStatuses*timers.PeerStatus
	}
}

// RoundTrip is the least of the latest round trips, which leaves out time spent in queues. It is 0 until one is measured.
func (l *Link) RoundTrip() time.Duration {
	if l.samples == 0 {
		return 0
	}
	return slices.Min(l.roundTrips[:min(l.samples, len(l.roundTrips))])
}

// UsualRoundTrip is the median of the latest. It includes the usual wait in queues, such as the one for a peer's processor.
func (l *Link) UsualRoundTrip() time.Duration {
	sorted := l.roundTrips
	slices.Sort(sorted[:])
	return sorted[len(sorted)/2]
}

// Reliable reports whether the last several peer statuses have all passed, both ways.
func (l *Link) Reliable(now time.Duration, timers *timing.Timers) bool {
	return l.wasReliable && now-l.statusAt <= timers.StatusGap && now >= l.doubtedUntil
}
