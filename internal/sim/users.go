package sim

import (
	"tideline/internal/core/access"
	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
	"tideline/internal/sim/failure"
	"tideline/internal/sim/place"
)

// checkUsers follows what a node's doors would go by. That must be a version that the log has had, and none older than before.
func checkUsers(w *world, n *node, before *wire.Status, effects *replica.Effects) {
	if before == nil {
		n.users = replica.KnownUsers{}
	}
	if !w.plan.Admins || w.ledger.Forked() {
		return
	}
	if told := effects.Users; told != nil {
		if !w.ledger.Users.At(told.Version.End).Is(told.Users) || told.Version.End < n.users.Version.End {
			failure.Raise(failure.UsersHold, "node %v went from the users of %v to %+v", n.Place, n.users.Version, told.Users)
		}
		n.users = *told
	}
}

// expectLatestUsers is for when the faults have ended.
func expectLatestUsers(w *world, nodes place.Set) {
	isBehind := func(n *node) bool {
		return n.users.Version != w.ledger.Users.AsOf(w.now()).LogID || n.users.Currency != access.Fresh
	}
	behind := func() place.Set { return w.those(nodes&^w.ledger.Removed(), isBehind) }
	if w.plan.Admins && !w.plan.ByOutcome && !w.runUntil(w.now()+patience, func() bool { return behind() == 0 || w.ledger.Forked() }) {
		failure.Raise(failure.UsersHold, "{%v} do not have the latest users", behind())
	}
}
