package raft

import (
	"time"

	"tideline/internal/core/wire"
)

func (e *elector) receiveRequest(from *peer, request *wire.VoteRequest) {
	voteResponse := e.refusalOf(request)
	if e.judge.defendsLeader(request) {
		e.bet.keepTurnOf(from)
	}
	if e.judge.defendsLeader(request) || !e.mayVote() || e.judge.diskIsHung() || e.founding.refuses(request) {
		if request.Trial {
			e.send(from, voteResponse)
		}
		return
	}
	waitEnd := e.bet.waitEnd(from.id, &request.LogSummary)
	if !e.accepts(request) && e.now >= e.turns.vacantAt {
		e.hasten() // The candidate may be unable to win without this log, and this replica's own timer may be slow.
	}
	if request.Trial {
		e.answerPreVote(from, request, waitEnd)
		return
	}

	voteResponse.Waited = e.now >= waitEnd
	if request.Term > e.hard.Term {
		e.enterTerm(request.Term, 0)
		e.becomeFollowerKeepingDeadline()
	}
	// A vote is never granted twice, even to the same candidate: it may have forgotten that it won.
	if request.Term == e.hard.Term && e.hard.Vote == 0 && e.accepts(request) {
		voteResponse.Granted = true
		e.qualify(voteResponse, request)
		e.runs.noteBackers(request)
		e.hard.Vote = from.id
		e.storage.SaveState(e.hard)
		e.turns.give(from.id)
		e.turns.vacantAt = e.now + e.timers.ElectionTimeout
		e.becomeFollower()
	}
	e.sendOnceSaved(from, voteResponse)
}

func (e *elector) refusalOf(request *wire.VoteRequest) *wire.VoteResponse {
	return &wire.VoteResponse{Term: request.Term, Trial: request.Trial, Committed: e.Evidence.FurthestTip(), Witnessed: e.Evidence.testimony.Tip()}
}

// answerPreVote says whether this replica would vote for a candidate. If its wait for a better log is nearly over it says
// when that will be. The pre-vote then runs during the wait, and the election can begin as the wait ends.
func (e *elector) answerPreVote(candidate *peer, request *wire.VoteRequest, waitEnd time.Duration) {
	candidate.preVoteAskedAt = e.now
	e.turns.chargeUnseenElection(candidate, request)
	e.turns.noteFailedElection(candidate, request)
	voteResponse := e.refusalOf(request)
	voteResponse.Granted = request.Term > e.hard.Term && e.wouldSupport(candidate, request)
	if voteResponse.Granted {
		candidate.preVoteGrantedAt = e.now
		e.qualify(voteResponse, request)
	}

	waitLeft := max(waitEnd-e.now, 0)
	endsSoon := waitLeft <= e.timers.PreVoteLead
	voteResponse.Waited = waitLeft == 0
	if endsSoon {
		voteResponse.WaitLeft = uint64(waitLeft)
	}
	switch {
	case voteResponse.Granted && (e.hard.Standing == wire.Proven || e.heirOf != 0):
		candidate.preVotedAt = e.now
	case voteResponse.Granted && endsSoon:
		candidate.preVotedAt = e.now + waitLeft
	}
	e.send(candidate, voteResponse)
}

// wouldSupport answers a pre-vote. While a leader lives the logs grow, and a request is out of date when it arrives, so it
// need only be as good as this log was a moment ago. The election stops the logs growing, and if it fails, the best of them
// wins the next.
func (e *elector) wouldSupport(candidate *peer, request *wire.VoteRequest) bool {
	if e.voteUnsent() || e.judge.electionAwaitsDisks() {
		return false
	}
	keptUp := e.Leader() != 0 && request.Last.Compare(e.Roster.reportedLast[0]) >= 0
	return (keptUp || e.accepts(request)) && e.turns.hasTurn(candidate, &request.LogSummary)
}

// voteUnsent reports whether an election is still waiting for this disk, and should not be overtaken by another.
func (e *elector) voteUnsent() bool {
	return e.hard.Vote != 0 && e.Leader() == 0 && !e.storage.StateSaved()
}

// accepts reports whether a candidate's log is good enough. A Lost replica has no opinion unless it knows that it held more
// (see recovery_forgotten.go), and its standing on the envelope turns its grant into an abstention. A learner has none either: no
// commit has rested on its copy. But both refuse a log that lacks a frame which they know to be committed.
//
// What is known to be committed comes before terms. After a rollback, the later of two histories may have the lower
// term. Every holder of an entry that it has saved knows that its first frame is committed, and so keeps the other out.
func (e *elector) accepts(request *wire.VoteRequest) bool {
	self, _ := e.log.Membership().Find(e.config.ID)
	switch last := request.Last; {
	case e.Evidence.rulesOut(&request.LogSummary):
		return false
	case request.Lacks(e.log.Commit()):
		return false
	case e.disk.heldMoreThan(last):
		return false
	case e.hard.Standing == wire.Lost || self.Learner:
		return true
	default:
		// Where this log parts from a committed one, the rest of it can never commit, whatever its term.
		return last.Compare(e.log.Last()) >= 0 || !e.log.Passes(request.Commit)
	}
}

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

func votersOf(votes []vote) (ids []wire.NodeID) {
	for _, v := range votes {
		ids = append(ids, v.from)
	}
	return ids
}
