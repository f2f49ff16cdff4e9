package replica

import (
	"maps"
	"slices"
	"time"

	"tideline/internal/wire"
)

// news is what the watching sessions were last told.
type news struct {
	term      wire.Term
	successor wire.NodeID
}

func (r *Replica) pong(connection Connection, id wire.RequestID) {
	leader := r.leader()
	r.send(connection, &wire.Pong{
		ID: id, Term: r.node.Term(), Leader: leader.ID, LeaderAddr: leader.Addr, Successor: r.node.Successor(),
		Reading: r.node.Standing() == wire.Proven, Behind: r.behind(),
		Crowded: r.crowded(r.sessions[connection]),
	})
}

// announceLeader spares writers the wait for their next ping, and lets them connect to a successor before they need it.
func (r *Replica) announceLeader() {
	latest := news{r.node.Term(), r.node.Successor()}
	if r.node.Leader() == 0 || latest == r.announced {
		return
	}
	expected := r.announced.successor == r.node.Leader()
	r.announced = latest
	for _, connection := range slices.Sorted(maps.Keys(r.sessions)) {
		// Watchers have met a leader that was expected, and it tells them itself. Those that depute have only this replica,
		// and may be waiting for answers that the old leader will never give.
		if s := r.sessions[connection]; (s.watching && !expected || s.deputes) && !s.rejected {
			r.pong(connection, 0)
		}
	}
}

// behind includes a gap, since a replica that has leapt to the live tail has left its readers on the far side of one.
func (r *Replica) behind() bool { return r.node.Behind() || r.upkeep.HasGap() }

// announceLag sends readers elsewhere while what they lack may still be in other replicas' caches.
func (r *Replica) announceLag() {
	if r.now < r.lagAnnounceAt || !r.behind() || r.feed.Readers() == 0 {
		return
	}
	r.lagAnnounceAt = r.now + 10*r.config.Timing.ElectionTimeout
	for _, connection := range slices.Sorted(maps.Keys(r.sessions)) {
		if s := r.sessions[connection]; s.reader.Reading() && !s.rejected {
			r.pong(connection, 0)
		}
	}
}

// warningTime is about how long this replica's clients would take to connect to another, all at once.
func (r *Replica) warningTime() time.Duration {
	const perClient = 100 * time.Microsecond
	return min(time.Duration(len(r.sessions))*perClient, r.config.Timing.ElectionTimeout*2/3)
}
