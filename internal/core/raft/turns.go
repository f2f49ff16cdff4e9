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
	*Node
	recent   [2]turn       // The older first.
	vacantAt time.Duration // When this replica last stood by a leader, or will have given a candidate time enough.
}

type turn struct {
	id    wire.NodeID
	until time.Duration
}

// leadingRecord is what a peer has said about leading.
type leadingRecord struct {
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
func (q *turns) noteLeading(p *peer, log *wire.LogSummary) {
	hasCommitted := log.Commit.Term == log.Last.Term
	isSecondTerm := p.ledAt > q.stalledSince && p.ledTerm != log.Last.Term
	if hasCommitted || isSecondTerm || p.spentAt > q.stalledSince {
		p.spentAt = q.now
	}
	p.ledTerm = log.Last.Term
	p.ledAt = q.now
}

// give notes that another replica leads, or has had this one's vote.
func (q *turns) give(id wire.NodeID) {
	if q.recent[1].id != id {
		q.recent[0] = q.recent[1]
	}
	q.recent[1] = turn{id, q.now}
}

// chargeUnseenElection counts it as a turn when a candidate comes back from an election that never reached this
// replica. It could otherwise go on unsettling the voters that it does reach.
func (q *turns) chargeUnseenElection(candidate *peer, request *wire.VoteRequest) {
	lost := request.Term - 1
	voted := q.hard.Vote != 0 && q.hard.Term >= lost
	if request.Again && lost > candidate.lostTerm && !voted {
		candidate.lostTerm = lost
		q.give(candidate.id)
	}
}

// noteFailedElection stops waiting for the candidate that has this replica's vote, once it says that it has not won.
func (q *turns) noteFailedElection(candidate *peer, request *wire.VoteRequest) {
	hasVote := q.hard.Vote == candidate.id && q.hard.Term == request.Term-1
	if request.Again && hasVote && q.now < q.vacantAt {
		q.vacantAt = q.now
		q.elector.hasten()
	}
}

// hasTurn reports whether all who are ahead of a candidate have had time for a trial.
func (q *turns) hasTurn(candidate *peer, log *wire.LogSummary) bool {
	ahead, since := 0, q.vacantAt
	for i, t := range q.recent {
		if t.id == candidate.id && q.now-t.until < q.timers.TurnMemory {
			ahead = i + 1
			since = max(since, t.until) // It may have gone on leading long after it lost this replica's trust.
		}
	}
	isUnsound := !q.judge.sound(candidate) && q.Roster.majorityAmong(q.judge.sound)
	hasFailed := q.hasFailedAsLeader(candidate)
	if hasFailed && ahead > 0 {
		ahead++ // Between distant sites one delay is less than the others need to stand.
	}
	if isUnsound {
		ahead = max(ahead+1, len(q.recent)+1)
	}

	// Restarted replicas cannot use a turn until their wait for a better log has ended.
	othersComeFirst := hasFailed || isUnsound && q.soundLogIsAsGood(candidate, log)
	own := q.log.logSummary()
	if othersComeFirst {
		if waitEnd := q.bet.waitEnd(q.config.ID, &own); waitEnd != never {
			since = max(since, waitEnd)
		}
	}
	return q.now >= since+time.Duration(ahead)*q.timers.TurnDelay
}

// hasFailedAsLeader reports whether a candidate has had its time as leader in this stall, and the others could do without it.
// Its log is usually the best, so it could otherwise win again and again while they wait for that log.
func (q *turns) hasFailedAsLeader(candidate *peer) bool {
	hasLed := candidate.spentAt > q.stalledSince
	isNeeded := candidate.neededAt > q.stalledSince
	isOther := func(p *peer) bool { return p != candidate && q.judge.sound(p) }
	return hasLed && !isNeeded && q.Roster.majorityAmong(isOther)
}

// soundLogIsAsGood reports whether this replica or a sound peer could stand with a log as good as a candidate's.
func (q *turns) soundLogIsAsGood(candidate *peer, log *wire.LogSummary) bool {
	own := q.log.logSummary()
	isAsGood := func(p *peer) bool {
		return p != candidate && q.judge.sound(p) && !p.peerStatus.AtSnapshot && !log.Outranks(&p.peerStatus.LogSummary)
	}
	return q.elector.mayStand() && !log.Outranks(&own) || slices.ContainsFunc(q.Roster.peers, isAsGood)
}
