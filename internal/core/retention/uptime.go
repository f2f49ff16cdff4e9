package retention

import "tideline/internal/core/wire"

// uptime is this replica's reading of the log's uptime: the last milestone's, and the time on its own steady clock since it applied that.
// Followers count too, so an election loses almost nothing. A restart loses the time since that milestone, which only keeps entries longer.
type uptime struct {
	basis  wire.Moment // Of the last milestone.
	offset int64       // From the steady clock.
	// ownTerm is the last term in which it led, and had applied all that earlier leaders logged. It does not start again from
	// its own milestones, or each would lose the time that it took to commit.
	ownTerm wire.Term
}

func (k *Keeper) followUptime() {
	u, last := &k.uptime, k.State.Milestones.Last().Moment
	if last != u.basis && !k.countsUptime() {
		u.offset = last.Uptime - k.moment.steady
	}
	if u.basis = last; k.Node.Role() == wire.Leader && k.State.LogID.Term == k.Node.Term() {
		u.ownTerm = k.Node.Term()
	}
}

// countsUptime reports whether this replica's count is the one that is logged.
func (k *Keeper) countsUptime() bool {
	return k.Node.Role() == wire.Leader && k.uptime.ownTerm == k.Node.Term()
}

func (k *Keeper) uptimeNow() int64 { return k.moment.steady + k.uptime.offset }
