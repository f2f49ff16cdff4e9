package raft

import (
	"time"

	"tideline/internal/wire"
)

// turns keeps a replica that cannot lead from being tried again and again. Whoever has lately had this replica's vote
// or loyalty goes to the back of the queue, as does one on a poor link, and those ahead get time to stand first. It is
// only ever a delay, since the one at the back may hold the only log that can win.
//
// Promise 5 allows two broken replicas, so only the last two turns count. To remember more would hold back the sound.
type turns struct {
	recent   [2]turn       // The older first.
	vacantAt time.Duration // When this replica last stood by a leader, or will have given a candidate time enough.
}

type turn struct {
	id    wire.NodeID
	until time.Duration
}

// giveTurn notes that another replica leads, or has had this one's vote.
func (n *Node) giveTurn(id wire.NodeID) {
	if n.recent[1].id != id {
		n.recent[0] = n.recent[1]
	}
	n.recent[1] = turn{id, n.now}
}

// chargeUnseenElection counts it as a turn when a candidate comes back from an election that never reached this
// replica. It could otherwise go on unsettling the voters that it does reach.
func (n *Node) chargeUnseenElection(candidate *peer, request *wire.VoteRequest) {
	lost := request.Term - 1
	voted := n.hard.Vote != 0 && n.hard.Term >= lost
	if request.Again && lost > candidate.lostTerm && !voted {
		candidate.lostTerm = lost
		n.giveTurn(candidate.id)
	}
}

// hasTurn reports whether all who are ahead of a candidate have had time for a trial.
func (n *Node) hasTurn(candidate *peer) bool {
	const turnMemory = 10 // Times Patience. It outlasts the five seconds of promise 5.
	ahead, since := 0, n.vacantAt
	for i, t := range n.recent {
		if t.id == candidate.id && n.now-t.until < turnMemory*n.config.Patience {
			ahead, since = i+1, max(since, t.until) // It may have gone on leading long after it lost this replica's loyalty.
		}
	}
	if !n.sound(candidate) && n.majorityAmong(n.sound) {
		ahead = max(ahead+1, len(n.recent)+1)
	}
	return n.now >= since+time.Duration(ahead)*n.config.ElectionTimeout*2/3
}
