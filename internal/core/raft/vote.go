package raft

import (
	"time"

	"tideline/internal/core/wire"
)

func (n *Node) receiveVoteRequest(from *peer, request *wire.VoteRequest) {
	voteResponse := &wire.VoteResponse{Term: request.Term, Trial: request.Trial}
	if n.defendsLeader(request) {
		n.keepTurnOf(from)
	}
	if n.defendsLeader(request) || !n.mayVote() || n.diskIsHung() || n.refusesToFound(request) {
		if request.Trial {
			n.send(from, voteResponse)
		}
		return
	}
	waitEnd := n.waitEnd(from.id, &request.LogSummary)
	if !n.accepts(request) && n.now >= n.vacantAt {
		n.hasten() // The candidate may be unable to win without this log, and this replica's own timer may be slow.
	}
	if request.Trial {
		n.answerPreVote(from, request, waitEnd)
		return
	}

	voteResponse.Waited = n.now >= waitEnd
	if request.Term > n.hard.Term {
		n.enterTerm(request.Term, 0)
		n.becomeFollowerKeepingDeadline()
	}
	// A vote is never granted twice, even to the same candidate: it may have forgotten that it won.
	if request.Term == n.hard.Term && n.hard.Vote == 0 && n.accepts(request) {
		voteResponse.Granted = true
		voteResponse.Lacks = n.lackedOf(&request.LogSummary)
		voteResponse.Remembers = n.remembersNoMoreThan(request.Last)
		voteResponse.Backers = n.backersToTell()
		voteResponse.Last = n.log.lastTip()
		voteResponse.Vouched = diagnosis{n}.isVouched()
		n.noteBackers(request)
		n.hard.Vote = from.id
		n.storage.SaveState(n.hard)
		n.giveTurn(from.id)
		n.vacantAt = n.now + n.timers.ElectionTimeout
		n.becomeFollower()
	}
	n.sendOnceSaved(from, voteResponse)
}

// answerPreVote says whether this replica would vote for a candidate. If its wait for a better log is nearly over it says
// when that will be. The pre-vote then runs during the wait, and the election can begin as the wait ends.
func (n *Node) answerPreVote(candidate *peer, request *wire.VoteRequest, waitEnd time.Duration) {
	candidate.preVoteAskedAt = n.now
	n.chargeUnseenElection(candidate, request)
	n.noteFailedElection(candidate, request)
	voteResponse := &wire.VoteResponse{Term: request.Term, Trial: true}
	voteResponse.Granted = request.Term > n.hard.Term && n.wouldSupport(candidate, request)
	if voteResponse.Granted {
		voteResponse.Lacks = n.lackedOf(&request.LogSummary)
		voteResponse.Remembers = n.remembersNoMoreThan(request.Last)
		voteResponse.Backers = n.backersToTell()
		voteResponse.Last = n.log.lastTip()
		voteResponse.Vouched = diagnosis{n}.isVouched()
	}

	waitLeft := max(waitEnd-n.now, 0)
	endsSoon := waitLeft <= n.timers.PreVoteLead
	voteResponse.Waited = waitLeft == 0
	if endsSoon {
		voteResponse.WaitLeft = uint64(waitLeft)
	}
	switch {
	case voteResponse.Granted && (n.hard.Standing == wire.Proven || n.heirOf != 0):
		candidate.preVotedAt = n.now
	case voteResponse.Granted && endsSoon:
		candidate.preVotedAt = n.now + waitLeft
	}
	n.send(candidate, voteResponse)
}

// wouldSupport answers a pre-vote. While a leader lives the logs grow, and a request is out of date when it arrives, so it
// need only be as good as this log was a moment ago. The election stops the logs growing, and if it fails, the best of them
// wins the next.
func (n *Node) wouldSupport(candidate *peer, request *wire.VoteRequest) bool {
	if n.voteResponseUnsent() || n.electionAwaitsDisks() {
		return false
	}
	keptUp := n.Leader() != 0 && request.Last.Compare(n.reportedLast[0]) >= 0
	return (keptUp || n.accepts(request)) && n.hasTurn(candidate, &request.LogSummary)
}

// voteResponseUnsent reports whether an election is still waiting for this disk, and should not be overtaken by another.
func (n *Node) voteResponseUnsent() bool {
	return n.hard.Vote != 0 && n.Leader() == 0 && !n.storage.StateSaved()
}

// accepts reports whether a candidate's log is good enough. A Lost replica has no opinion unless it knows that it held more
// (see forgotten.go), and its standing on the envelope turns its grant into an abstention. A learner has none either: no
// commit has rested on its copy. But both refuse a log that lacks a frame which they know to be committed.
//
// What is known to be committed comes before terms. After a rollback, the later of two histories may have the lower
// term. Every holder of an entry that it has saved knows that its first frame is committed, and so keeps the other out.
func (n *Node) accepts(request *wire.VoteRequest) bool {
	self, _ := n.log.Membership().Find(n.config.ID)
	switch last := request.Last; {
	case n.evidenceRulesOut(&request.LogSummary):
		return false
	case request.Lacks(n.log.Commit()):
		return false
	case n.heldMoreThan(last):
		return false
	case n.hard.Standing == wire.Lost || self.Learner:
		return true
	default:
		// Where this log parts from a committed one, the rest of it can never commit, whatever its term.
		return last.Compare(n.log.Last()) >= 0 || !n.log.Passes(request.Commit)
	}
}

// mandate is the ground on which an election is won.
type mandate uint8

const (
	noMandate mandate = iota
	unconfirmed
	hedged  // By the proven, with a reserve.
	resumed // Unconfirmed, on the operator's word. See resume.go.
	byAll
	byProven
)

// vote is one voter's answer in one round.
type vote struct {
	from        wire.NodeID
	incarnation wire.Incarnation
	heirOf      wire.Incarnation
	standing    wire.Standing
	granted     bool
	waited      bool
	remembers   bool // See wire.VoteResponse.
	vouched     bool // The same.
	// waitedAt is when waited becomes true. In a pre-vote, it is from when a request for the real vote would find it so.
	waitedAt time.Duration
}

// abstains reports whether a grant says nothing about the candidate's log.
func (v vote) abstains() bool { return v.standing == wire.Lost && !v.remembers }

func votersOf(votes []vote) (ids []wire.NodeID) {
	for _, v := range votes {
		ids = append(ids, v.from)
	}
	return ids
}

// voteOf is a seat's vote, which is the weaker of its holders'.
func voteOf(seat wire.Seat, votes []vote) vote {
	var held [2]vote
	for _, v := range votes {
		for i := range held {
			if v.from == seat[i] {
				held[i] = v
			}
		}
	}
	one, other := held[0], held[1]
	return vote{
		standing: min(one.standing, other.standing), granted: one.granted && other.granted, waited: one.waited && other.waited,
		remembers: !one.abstains() && !other.abstains(),
	}
}

// tally finds the strongest mandate in the votes.
func tally(votes []vote, seats []wire.Seat, learnersAgree bool) mandate {
	var proven, granted, lost, waited int
	for _, seat := range seats {
		v := voteOf(seat, votes)
		if !v.granted {
			continue
		}
		granted++
		if v.standing == wire.Proven {
			proven++
		}
		if v.abstains() {
			lost++
		}
		if v.standing != wire.Lost && v.waited {
			waited++
		}
	}
	switch needed := majority(len(seats)); {
	case proven >= needed:
		return byProven
	case granted == len(seats) && learnersAgree && granted-lost >= needed:
		return byAll
	case waited >= needed:
		return unconfirmed
	}
	return noMandate
}
