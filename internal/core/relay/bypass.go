package relay

import "time"

// This file takes a relay or an edge past a source that has fallen silent, well before it would count as dead. Everyone below a
// dead relay waits until its children have moved. A mistake costs little, since the source is kept unless another node answers
// first and is further on. See journal/decisions/reads/relay-tree.md.

// bypassRest is the least time between two searches for a way past a source. In an overload every source is often late, and
// each move adds to the load.
const bypassRest = 10 * time.Second

// suspectAt is when the source will have missed a beacon, and sent nothing else either.
func (u *Uplink) suspectAt() time.Duration {
	heardAt := max(u.source.heardAt, u.arrivedAt, u.followedAt)
	return heardAt + u.tree.visitPause() + u.tree.timers.Heartbeat/2 + u.source.roundTrip
}

// sourceIsSilent is false for a node that has no readers to keep waiting: a gateway, or a relay that is still catching up.
func (u *Uplink) sourceIsSilent() bool {
	return u.fit(u.source) && !u.family().gateways && u.Leader() != 0 && u.tree.now >= u.suspectAt()
}

// bypassSource calls on a few more nodes every heartbeat, and follows the first that would do.
func (u *Uplink) bypassSource() {
	t := u.tree
	if t.now >= u.bypassUntil+bypassRest || u.bypassUntil == 0 {
		u.bypassUntil = t.now + t.timers.ElectionTimeout
	}
	if t.now >= u.bypassUntil {
		return
	}
	if t.now >= u.bypassAt {
		u.bypassAt = t.now + t.timers.Heartbeat
		for _, ancestor := range u.ancestors[:min(len(u.ancestors), 2)] {
			if !u.family().edges {
				u.want(ancestor, 3*t.tourPause()/2)
			}
		}
		u.wantStrangers(strangersPerTour, false)
		u.visitAll()
	}
	reached, worst := max(t.host.Commit().End, u.source.commit), max(u.grade(u.source), nearRelay)
	wouldDo := func(p *prospect) bool {
		return u.open(p) && p.heardAt >= u.suspectAt() && p.commit > reached && u.grade(p) <= worst
	}
	if other := u.first(wouldDo); other != nil {
		u.source.bypassed = true
		u.follow(other)
	}
}
