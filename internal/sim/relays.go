package sim

import (
	"tideline/internal/replica"
	"tideline/internal/sim/failure"
	"tideline/internal/sim/place"
	"tideline/internal/wire"
)

func firstRelays(count int) place.Set { return (1<<count - 1) << place.FirstRelay }

func (w *world) firstSource() (source place.Set) {
	w.each(w.relays.Nth(0), func(n *node) {
		if n.Status != nil && n.Status.Source != 0 {
			source = place.SetOf(place.Of(n.Status.Source))
		}
	})
	return source
}

// checkRelay judges a relay's round. A relay promises the replicas nothing, so only what it tells readers matters. The
// clients judge that as they do a replica's, and the ledger sees that no commit or vote rests on a relay.
func (w *world) checkRelay(n *node, before *wire.Status, effects *replica.Effects) {
	if before == nil {
		n.owed, n.promises = w.ledger.End(), promises{scarred: n.scarred}
	}
	w.ledger.Believes(n.Place, n.Status.Commit, 0, false)
	if n.Status.Standing == wire.Proven && n.Status.Commit < n.owed && !w.ledger.Forked() {
		failure.Raise(failure.Admitted, "relay %v answers readers at %v, and the log ended at %v when it started",
			n.Place, n.Status.Commit, n.owed)
	}
	for _, out := range effects.ToClients {
		w.checkReply(n, out)
	}
}
