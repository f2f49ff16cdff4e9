package raft

import (
	"slices"
	"time"

	"tideline/internal/wire"
)

// turns keeps a replica that cannot lead from being tried again and again. Whoever has lately had this replica's vote
// or loyalty goes to the back of the queue, as does one on a poor link, and those ahead get time to stand first. It is
// only ever a delay, since the one at the back may hold the only log that can win.
type turns struct {
	recent   []turn        // In the order in which they ended.
	vacantAt time.Duration // When this replica last stood by a leader, or will have given a candidate time enough.
}

type turn struct {
	id    wire.NodeID
	until time.Duration
	votes int // How many it has had without being forgotten between them.
}

// turnMemory is how many times Patience a turn is remembered for. It outlasts the five seconds of promise 5.
const turnMemory = 10

// giveTurn notes that another replica leads, or has had this one's vote.
func (n *Node) giveTurn(id wire.NodeID, voted bool) {
	kept, latest := n.recent[:0], turn{id: id, until: n.now}
	for _, earlier := range n.recent {
		switch {
		case !n.remembers(earlier):
		case earlier.id == id:
			latest.votes = earlier.votes
		default:
			kept = append(kept, earlier)
		}
	}
	if voted {
		latest.votes++
	}
	n.recent = append(kept, latest)
}

// chargeUnseenElection counts it as a turn when a candidate that this replica backed in a trial comes back for a later
// term, and its election never arrived. It could otherwise go on unsettling the voters that it does reach.
func (n *Node) chargeUnseenElection(candidate *peer, term wire.Term) {
	lately := candidate.backedTerm != 0 && n.now-candidate.backedAt < n.config.Patience
	voted := n.hard.Vote != 0 && n.hard.Term >= term-1
	if lately && term > candidate.backedTerm && !voted {
		candidate.backedTerm = 0
		n.giveTurn(candidate.id, true)
	}
}

func (n *Node) remembers(t turn) bool { return n.now-t.until < turnMemory*n.config.Patience }

// hasTurn reports whether all who are ahead of a candidate have had time for a trial.
func (n *Node) hasTurn(candidate wire.NodeID) bool {
	ahead, since := 0, n.vacantAt
	if at := slices.IndexFunc(n.recent, func(t turn) bool { return t.id == candidate }); at >= 0 && n.remembers(n.recent[at]) {
		// Each further vote costs a place, since other voters may have another order.
		ahead = max(1, n.recent[at].votes) + at - slices.IndexFunc(n.recent, n.remembers)
		since = max(since, n.recent[at].until) // It may have gone on leading long after it lost this replica's loyalty.
	}
	if p := n.find(candidate); p != nil && !n.sound(p) && n.majorityAmong(n.sound) {
		ahead = max(ahead+1, 3)
	}
	ahead = min(ahead, 4) // Any longer, and it could miss the grace period that a better log is given.
	return ahead == 0 || n.now >= since+time.Duration(ahead)*n.config.ElectionTimeout*2/3
}
