package sim

import (
	"tideline/internal/sim/place"
)

// inReach picks the replicas that an unconfirmed quorum had no right to pass over. For the two grace periods that its
// voters must wait, each has been running and intact, with no fault on its machine or on its links with them.
func (w *world) inReach(voters place.Set) place.Set {
	w.noteTroubles()
	since := w.now() - 2*w.plan.Replica.Timing.Grace
	return w.those(w.machines, func(n *node) bool {
		return n.troubledAt <= since && w.network.ClearSince(since, n.Place, voters)
	})
}

// noteTroubles must be called before any fault ends, since a frozen or hung replica has no rounds in which to be seen.
func (w *world) noteTroubles() { w.each(w.machines, w.noteTrouble) }

func (w *world) noteTrouble(n *node) {
	if n.Troubled() || !n.wanted || w.ledger.Impaired.Has(n.Place) {
		n.troubledAt = w.now()
	}
}
