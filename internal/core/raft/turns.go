package raft

import (
	"slices"
	"time"

	"tideline/internal/core/wire"
)

// turns keeps a replica that cannot lead from being tried again and again. Whoever has lately had this replica's vote
// or trust goes to the back of the queue, as does one on a poor link, and those ahead get time to stand first. It is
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

// termStart is what a peer has said about leading.
type termStart struct {
	ledTerm wire.Term
	ledAt   time.Duration
	// distrustedTerm is the latest in which this replica has distrusted it as its leader.
	distrustedTerm wire.Term
	// spentAt is when it last led with no claim to a further term in the same stall.
	spentAt time.Duration
}

// noteLeading takes note of a leader's peer status.
//
// A leader that has committed in its term knows which of its frames are committed, and that evidence protects them. So no entry
// depends on its winning again. One that has not may be the only holder of older entries, and gets a second term to deliver them.
func (n *Node) noteLeading(p *peer, log *wire.LogSummary) {
	hasCommitted := log.Commit.Term == log.Last.Term
	isSecondTerm := p.ledAt > n.stalledSince && p.ledTerm != log.Last.Term
	if hasCommitted || isSecondTerm || p.spentAt > n.stalledSince {
		p.spentAt = n.now
	}
	p.ledTerm = log.Last.Term
	p.ledAt = n.now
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

// noteFailedElection stops waiting for the candidate that has this replica's vote, once it says that it has not won.
func (n *Node) noteFailedElection(candidate *peer, request *wire.VoteRequest) {
	hasVote := n.hard.Vote == candidate.id && n.hard.Term == request.Term-1
	if request.Again && hasVote && n.now < n.vacantAt {
		n.vacantAt = n.now
		n.hasten()
	}
}

// hasTurn reports whether all who are ahead of a candidate have had time for a trial.
func (n *Node) hasTurn(candidate *peer, log *wire.LogSummary) bool {
	ahead, since := 0, n.vacantAt
	for i, t := range n.recent {
		if t.id == candidate.id && n.now-t.until < n.timers.TurnMemory {
			ahead = i + 1
			since = max(since, t.until) // It may have gone on leading long after it lost this replica's trust.
		}
	}
	isUnsound := !n.sound(candidate) && n.majorityAmong(n.sound)
	hasFailed := n.hasFailedAsLeader(candidate)
	if hasFailed && ahead > 0 {
		ahead++ // Between distant sites one delay is less than the others need to stand.
	}
	if isUnsound {
		ahead = max(ahead+1, len(n.recent)+1)
	}

	// Restarted replicas cannot use a turn until their wait for a better log has ended.
	othersComeFirst := hasFailed || isUnsound && n.soundLogIsAsGood(candidate, log)
	own := n.log.logSummary()
	if othersComeFirst {
		if waitEnd := n.waitEnd(n.config.ID, &own); waitEnd != never {
			since = max(since, waitEnd)
		}
	}
	return n.now >= since+time.Duration(ahead)*n.timers.TurnDelay
}

// hasFailedAsLeader reports whether a candidate has had its time as leader in this stall, and the others could do without it.
// Its log is usually the best, so it could otherwise win again and again while they wait for that log.
func (n *Node) hasFailedAsLeader(candidate *peer) bool {
	hasLed := candidate.spentAt > n.stalledSince
	isNeeded := candidate.neededAt > n.stalledSince
	isOther := func(p *peer) bool { return p != candidate && n.sound(p) }
	return hasLed && !isNeeded && n.majorityAmong(isOther)
}

// soundLogIsAsGood reports whether this replica or a sound peer could stand with a log as good as a candidate's.
func (n *Node) soundLogIsAsGood(candidate *peer, log *wire.LogSummary) bool {
	own := n.log.logSummary()
	isAsGood := func(p *peer) bool {
		return p != candidate && n.sound(p) && !p.peerStatus.AtSnapshot && !log.Outranks(&p.peerStatus.LogSummary)
	}
	return n.mayStand() && !log.Outranks(&own) || slices.ContainsFunc(n.peers, isAsGood)
}
