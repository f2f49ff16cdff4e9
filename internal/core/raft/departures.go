package raft

import (
	"time"

	"tideline/internal/core/wire"
)

// departure is when this run saw a replica leave the members. Clients may remember it for a while.
type departure struct {
	id wire.NodeID
	at time.Duration
}

// NoteDepartures takes the members as they were before a change.
func (r *Roster) NoteDepartures(before []wire.Member) {
	for _, member := range before {
		if _, stays := (wire.Membership{Members: r.Members()}).Find(member.ID); !stays {
			r.departures = append(r.departures, departure{member.ID, r.now})
		}
	}
	r.departures = r.departures[max(0, len(r.departures)-maxPeers):]
}

// DepartedWithin lists the replicas that left the members within a period. One whose removal was undone may be back.
func (r *Roster) DepartedWithin(period time.Duration) (ids []wire.NodeID) {
	for _, left := range r.departures {
		if r.now-left.at < period {
			ids = append(ids, left.id)
		}
	}
	return ids
}
