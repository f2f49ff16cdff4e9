package sim

import (
	"time"

	"tideline/internal/sim/failure"
)

// expectRemovalToKeepUp requires, while the load goes on, that the erasures so far end, and that the archive gives up all that is now beyond
// its limit. A topic that outlives the archive's rule may delay that, but not stop it.
func (w *world) expectRemovalToKeepUp(within time.Duration) {
	const lookEvery = 50 * time.Millisecond
	erasures, due := w.ledger.Cleaning.Erasures(), w.ledger.Cleaning.DueInArchive()
	for deadline := w.now() + within; w.ledger.Cleaning.Erased < erasures || w.ledger.Expired() < due; w.runFor(lookEvery) {
		if w.now() > deadline {
			failure.Raise(failure.Retained, "%d of %d erasures have ended by %v, and the archive has given up %d of %d segments\n%s",
				w.ledger.Cleaning.Erased, erasures, deadline, w.ledger.Expired(), due, w.describe())
		}
	}
}
