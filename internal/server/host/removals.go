package host

import (
	"sync/atomic"

	"tideline/internal/core/wire"
)

// removals passes the replica's latest stamp to the Kafka door, which compares each of its halves alone.
type removals struct{ last, erasures atomic.Uint64 }

func (r *removals) publish(stamp wire.RemovalStamp) {
	if stamp != r.stamp() { // Every fetch reads it, so a write in each turn would take it from their caches.
		r.last.Store(uint64(stamp.Last))
		r.erasures.Store(stamp.Erasures)
	}
}

func (r *removals) stamp() wire.RemovalStamp {
	return wire.RemovalStamp{Last: wire.Position(r.last.Load()), Erasures: r.erasures.Load()}
}
