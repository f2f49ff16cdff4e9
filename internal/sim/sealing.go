package sim

import (
	"time"

	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/conduct"
	"tideline/internal/sim/failure"
)

// Under strict recovery a replica acknowledges frames before it has sealed them. If a fault takes just those, and a reboot takes
// the memory mark, nothing can tell. The machine then counts as one that was rolled back whole. That excuses no loss under strict
// recovery, but the operator does not vouch for it.

// lag is the oldest acknowledgement that is not sealed, and for how many rounds' time the replica has gone on acknowledging since.
type lag struct {
	acked    wire.LogID
	lasted   time.Duration
	lastAt   time.Duration
	previous wire.LogID
}

// sealedPart is how much of an acknowledgement must be missed even after a reboot.
func (w *world) sealedPart(n *node, acked wire.LogID) wire.LogID {
	if sealed := n.Sealed(); w.isStrict(n.ID()) && sealed.Compare(acked) < 0 {
		return sealed
	}
	return acked
}

// checkSealing sees that acknowledgements do not run far ahead of the seals. One seal may be under way, and then comes the next.
func (w *world) checkSealing(n *node, round conduct.Round) {
	const longestLag, longestRound = 2*store.MaxSealLag + 200*time.Millisecond, 50 * time.Millisecond
	n.sealed, n.written = w.sealedPart(n, n.acked), wire.LogID{Term: round.After.Term, End: round.After.Durable}
	l := &n.unsealed
	if round.Before == nil || n.sealed.Compare(l.acked) >= 0 {
		*l = lag{acked: n.acked, lastAt: round.Clock, previous: n.acked}
	}
	if n.acked == l.previous {
		return
	}
	l.lasted += min(round.Clock-l.lastAt, longestRound) // A pause or a leap of the clock is no sign of anything.
	if l.lastAt, l.previous = round.Clock, n.acked; l.lasted > longestLag {
		failure.Raise(failure.LossNoticed, "replica %v has acknowledged for %v since %v, and is sealed only to %v",
			n.Place, l.lasted, l.acked, n.sealed)
	}
}

// lostOnlyUnsealed reports whether a replica starts with less than it had, and could not know.
func (w *world) lostOnlyUnsealed(n *node, round conduct.Round) bool {
	has := wire.LogID{Term: round.After.Term, End: round.After.Durable}
	mayBeUnnoticed := w.isStrict(n.ID()) && round.Rebooted && w.ledger.Impaired.Has(n.Place)
	return mayBeUnnoticed && has.Compare(n.sealed) >= 0 && (has.Compare(n.acked) < 0 || has.End < n.written.End)
}
