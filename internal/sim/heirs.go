package sim

import (
	"errors"

	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
	"tideline/internal/sim/conduct"
	"tideline/internal/sim/failure"
)

// checkInheritance sees that a run is an heir whenever it may be. Package conduct sees that it is none otherwise.
func (n *node) checkInheritance(round conduct.Round, halt error) {
	if round.Rebooted || round.After.Standing == wire.Lost || halt != nil && !errors.Is(halt, replica.ErrShutDown) {
		n.leavesHeir = false
		return
	}
	for _, envelope := range round.Sent {
		if n.leavesHeir && round.After.Standing == wire.Unproven && envelope.HeirOf == 0 {
			failure.Raise(failure.NotAccused, "replica %v has restarted without a reboot, and is no heir", n.Place)
		}
		n.leavesHeir = n.leavesHeir || envelope.Standing == wire.Proven
	}
}

// provesCurrent reports whether a replica must count as Proven, or will at its next start: it was admitted, and has had no
// reboot, failed device or verdict of Lost since. A majority of those owes promise 5 under strict recovery too.
func provesCurrent(n *node) bool { return n.leavesHeir && !n.HasRebooted() }
