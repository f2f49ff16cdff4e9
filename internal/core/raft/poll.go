package raft

import (
	"slices"
	"time"

	"tideline/internal/core/wire"
)

// poll is one round of asking for votes, in a trial or in an election.
type poll struct {
	*Node
	term           wire.Term
	isTrial        bool
	leapt          bool // The election has skipped terms, as an unconfirmed one must.
	votes          []vote
	earlierBackers []wire.Backer // As the voters tell of them. See recovery_runs.go.
	learners       []wire.NodeID // Those that a mandate by all still waits for.
	outsiders      wire.Runs     // Those that have granted it, and are no voters in this log. The operator's word may name them.
	unheld         []wire.Span   // The candidate's gaps that no voter has yet been found to hold. See recovery_gaps.go.
	isContested    bool          // A voter has another frame than the candidate, under the same mark. See recovery_reverted.go.
	startedAt      time.Duration
	isWon          bool          // A trial has its votes, though it may yet wait for more, for a grace period or for a rival.
	heldAt         time.Duration // When it began to wait for sound voters, or 0.
	wonAt          time.Duration // When only the rivals were left to wait for, or 0.
	rivalsAhead    int           // The most replicas that have since been due to stand first.
	askedAt        time.Duration // When the requests could leave, which in an election is after the disk has the term.

	savingFrom, savingTo time.Duration // See awaitsEarlierCandidate.
}

// canvass addresses every request at one instant, to the runs known at that instant, and an election never repeats one. A mandate
// by all depends on that: it shows that all the runs that answer were alive together.
func (e *elector) canvass(request *wire.VoteRequest, send func(*peer, wire.Body)) *poll {
	e.askForVotes(request, send)
	learners := e.decisiveLearners()
	own := vote{from: e.config.ID, incarnation: e.config.Incarnation, heirOf: e.heirOf, granted: true}
	own.standing = e.claim().standingIn(e.log)
	own.vouched = diagnosis{e.Node}.isVouched()
	own.waitedAt = e.bet.betterLogWaitEnd(e.config.ID, &request.LogSummary)
	if request.Trial {
		own.waitedAt -= e.judge.baseline.RoundTrip // Its own vote is not needed until the vote responses are back.
	}
	if e.bet.isUseless() || e.bet.needsOperatorsWord() {
		own.waitedAt = never
	}
	p := &poll{
		Node: e.Node, term: request.Term, isTrial: request.Trial, learners: learners, unheld: e.storage.Skipped(),
		startedAt: e.now, askedAt: e.now, votes: []vote{own},
	}
	p.earlierBackers = e.runs.backersToTell()
	if !request.Trial {
		e.runs.noteOwnBackers(request)
	}
	p.countWaitsEndedBy(e.now)
	return p
}

func (e *elector) askForVotes(request *wire.VoteRequest, send func(*peer, wire.Body)) {
	request.LogSummary = e.log.logSummary()
	request.Committed = e.Evidence.FurthestTip()
	request.Founders = e.founding.founders()
	if !request.Trial {
		request.Restarted = e.runs.restartedVoters()
	}
	asked := slices.Concat(e.log.Membership().Voters(), e.decisiveLearners())
	for _, run := range e.word.runs {
		// This log may end in a removal that the replica which named the runs had not heard of.
		if !slices.Contains(asked, run.Node) && e.Roster.find(run.Node) != nil {
			asked = append(asked, run.Node)
		}
	}
	for _, id := range asked {
		if id != e.config.ID && (request.Trial || !e.runs.isOutlived(e.Roster.enrol(id))) {
			send(e.Roster.enrol(id), request)
		}
	}
}

func (p *poll) count(envelope *wire.Envelope, voteResponse *wire.VoteResponse) {
	if voteResponse.Term != p.term || voteResponse.Trial != p.isTrial {
		return
	}
	if p.log.hasRivalOf(voteResponse.Witnessed) {
		return
	}
	from := envelope.From
	standing := claimIn(envelope).standingIn(p.log)
	if p.isTrial {
		// A pre-vote promises nothing, so a voter may change its mind.
		p.votes = slices.DeleteFunc(p.votes, func(v vote) bool { return v.from == from })
		p.outsiders = slices.DeleteFunc(p.outsiders, func(run wire.Run) bool { return run.Node == from })
	}
	switch {
	case p.answered(from):
	case p.log.Membership().IsVoter(from):
		granted := voteResponse.Granted
		if granted && standing != wire.Lost && p.memory.mayLackFrameOf(voteResponse.Last) {
			granted, p.isContested = false, true
			p.memory.reportContest(from, voteResponse.Last)
		}
		p.votes = append(p.votes, vote{
			from: from, incarnation: envelope.FromIncarnation, heirOf: envelope.HeirOf, standing: standing,
			granted: granted, waited: voteResponse.Waited, waitedAt: p.waitedAt(from, voteResponse),
			remembers: voteResponse.Remembers && !claimIn(envelope).isOnOtherDiskIn(p.log),
			vouched:   voteResponse.Vouched,
		})
		p.addBackers(voteResponse.Backers)
		if granted && standing != wire.Lost {
			p.unheld = intersect(p.unheld, voteResponse.Lacks)
		}
	case voteResponse.Granted:
		p.learners = slices.DeleteFunc(p.learners, func(id wire.NodeID) bool { return id == from })
		if p.word.runs.Has(from, envelope.FromIncarnation) && (standing == wire.Lost || !p.memory.mayLackFrameOf(voteResponse.Last)) {
			p.outsiders = append(p.outsiders, wire.Run{Node: from, Incarnation: envelope.FromIncarnation})
		}
	}
}

func (p *poll) answered(id wire.NodeID) bool {
	return slices.ContainsFunc(p.votes, func(v vote) bool { return v.from == id })
}

// diskTime guesses how long the voters' disks take from how long this one did. The guess is bounded, since this one may
// have been hung, and be the only slow one.
func (p *poll) diskTime() time.Duration {
	return min(p.askedAt-p.startedAt, p.timers.MaxSyncGuess)
}

func (p *poll) awaitsAnswer() bool {
	return slices.ContainsFunc(p.Roster.peers, func(other *peer) bool {
		id := other.id
		return p.Roster.inTouch(other) && (p.log.Membership().IsVoter(id) && !p.answered(id) || slices.Contains(p.learners, id))
	})
}
