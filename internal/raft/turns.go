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
	vacantAt time.Duration // When the latest turn ended, or will have.
}

type turn struct {
	id    wire.NodeID
	until time.Duration
}

// turnMemory is how many times Patience a turn is remembered for. It outlasts the five seconds of promise 5.
const turnMemory = 10

// giveTurn notes that this replica supports another, and expects to go on doing so for a while.
func (n *Node) giveTurn(id wire.NodeID, lasting time.Duration) {
	kept := n.recent[:0]
	for _, earlier := range n.recent {
		if earlier.id != id && n.remembers(earlier) {
			kept = append(kept, earlier)
		}
	}
	n.recent, n.vacantAt = append(kept, turn{id, n.now}), n.now+lasting
}

func (n *Node) remembers(t turn) bool { return n.now-t.until < turnMemory*n.config.Patience }

// hasTurn reports whether all who are ahead of a candidate have had time for a trial.
func (n *Node) hasTurn(candidate wire.NodeID) bool {
	ahead := 0
	if at := slices.IndexFunc(n.recent, func(t turn) bool { return t.id == candidate }); at >= 0 && n.remembers(n.recent[at]) {
		ahead = 1 + at - slices.IndexFunc(n.recent, n.remembers)
	}
	if p := n.find(candidate); p != nil && !n.sound(p) && n.majorityAmong(n.sound) {
		ahead = min(max(ahead+1, 3), 4) // No longer, or it could miss the grace period that a better log is given.
	}
	return ahead == 0 || n.now >= n.vacantAt+time.Duration(ahead)*n.config.ElectionTimeout*2/3
}
