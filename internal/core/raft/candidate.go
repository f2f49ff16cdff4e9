package raft

import (
	"slices"
	"time"

	"tideline/internal/core/base/assert"
	"tideline/internal/core/base/notice"
	"tideline/internal/core/wire"
)

// elector stands for election, and votes. A trial, or pre-vote, changes nothing, so it is no role: it runs while the replica goes on
// following a leader that it means to replace, or waits for the late vote responses of its last election.
type elector struct {
	*Node
	trial   *poll
	standAt time.Duration // When to begin the next trial, unless there is a good leader.
}

// candidate has entered a term to lead it, and stays in the election until it wins or hears of someone who has.
type candidate struct {
	*poll
	split bool // Everyone in touch has answered, and it has not won.
}

// mayStand reports whether this replica may begin an election without being asked to.
func (e *elector) mayStand() bool { return e.mayLead() && !e.endsAtSnapshot() }

func (e *elector) mayLead() bool {
	return e.hard.Standing != wire.Lost && e.mayVote() && e.log.Membership().IsVoter(e.config.ID) &&
		!e.disk.stillLost && !e.Conditions.Leaving && !e.judge.diskIsHung() && !e.Evidence.lacksCommittedFrames() && !e.claim().isOnOtherDiskIn(e.log)
}

func (e *elector) postpone() {
	e.standAt = e.after(e.timers.IdleTimeout)
}

// allowForStall keeps the time for which this replica did not run from ending a poll. It would otherwise begin a new one each time that
// it woke, and throw away the answers that had come meanwhile.
func (e *elector) allowForStall(stall time.Duration) {
	if _, follows := e.role.(*follower); e.standAt > e.now && (e.trial != nil || !follows || e.Leader() == 0) {
		e.standAt += min(stall, never-min(e.standAt, never))
	}
}

func (e *elector) hasten() { e.standAt = min(e.standAt, e.after(e.timers.CampaignDelay)) }

func (e *elector) standForTrial() {
	e.standAt = e.after(e.timers.PreVoteRetry)
	_, again := e.role.(*candidate)
	request := &wire.VoteRequest{Term: e.hard.Term + 1, Trial: true, Again: again}
	if e.trial != nil && e.trial.isWon {
		// It is waiting to stand. A voter that has meanwhile voted for another must get the chance to say so.
		e.askForVotes(request, e.send)
		return
	}
	e.trial = e.canvass(request, e.send)
}

// advanceTrial turns a trial that is won into an election.
func (e *elector) advanceTrial() {
	if !e.mayStand() {
		e.trial = nil
	}
	if e.trial == nil {
		return
	}
	t := e.trial
	t.countWaitsEndedBy(e.now + e.timers.PreVoteLead)
	t.isWon = t.tally(t.votes) != noMandate
	if !t.isWon {
		t.reportUnheldGap()
		t.reportMissingFounders()
		return
	}
	t.countWaitsEndedBy(e.now)
	won := t.mandate()
	if won == noMandate || t.awaitsEarlierCandidate() {
		return
	}
	bySoundVoters := t.tally(t.soundVotes())
	if bySoundVoters == noMandate && t.awaitsSoundVoters() || t.awaitsRivals(won) {
		return
	}
	e.standForElection(e.termAfter(t, won, bySoundVoters), false)
}

// soundVotes leaves out the voters that are slow or poorly connected.
func (p *poll) soundVotes() []vote {
	return slices.DeleteFunc(slices.Clone(p.votes), func(v vote) bool {
		return v.from != p.config.ID && !p.judge.sound(p.Roster.enrol(v.from))
	})
}

// awaitsSoundVoters holds back a trial that has been won only with the help of an unsound replica, while the sound ones are a
// majority. Its election would be slow or fail, and its first commit might need that replica too. They may soon elect one of
// their own without it.
func (p *poll) awaitsSoundVoters() bool {
	if p.heldAt == 0 {
		p.heldAt = p.now
	}
	return p.Roster.majorityAmong(p.judge.sound) && p.now < p.heldAt+2*p.timers.TurnDelay
}

// awaitsRivals reports whether to let other replicas that are winning their pre-votes stand first. Random timeouts alone do
// not prevent split votes once a round trip is as long as their spread. So rivals stand in the order of their logs and
// then of their IDs, each late enough to have heard from the one before. A rival that never stands costs one such wait.
func (p *poll) awaitsRivals(won mandate) bool {
	if p.wonAt == 0 {
		p.wonAt = p.now
	}
	p.rivalsAhead = max(p.rivalsAhead, p.countRivalsAhead(won)) // One that began late waits for nobody behind it.
	return p.now < p.wonAt+time.Duration(p.rivalsAhead)*(p.timers.RivalWait+2*p.judge.baseline.Sync)
}

// countRivalsAhead is 0 unless this replica has granted a pre-vote to one that stands first. It then counts those that it has
// refused too. Others may have granted them theirs, and two replicas that count the same number would stand together.
func (p *poll) countRivalsAhead(won mandate) int {
	asking, anyGranted := 0, false
	for _, rival := range p.Roster.peers {
		if p.isRecent(rival.preVoteAskedAt) && p.standsFirst(rival, won) {
			asking++
			anyGranted = anyGranted || p.hasBacked(rival, won)
		}
	}
	if !anyGranted {
		return 0
	}
	return asking
}

// hasBacked reports whether a rival has a pre-vote from this replica that it can use now. A restarted replica's is of no use
// before its grace period ends, unless all the voters are there or the operator has spoken, as this trial may show.
func (p *poll) hasBacked(rival *peer, won mandate) bool {
	if won == byAll || won == resumed {
		return p.isRecent(rival.preVoteGrantedAt)
	}
	return p.isRecent(rival.preVotedAt) && rival.preVotedAt < p.now+p.timers.RivalWait
}

func (p *poll) standsFirst(rival *peer, won mandate) bool {
	own := p.log.logSummary()
	if rival.peerStatus.Outranks(&own) {
		return won != unconfirmed // Otherwise it has had the whole wait for a better log, and has not stood.
	}
	// One that is far away would not be heard in time anyway, and late in a stall the wait cannot be spared.
	return rival.id < p.config.ID && !(p.judge.stallIsLong() && p.judge.isFar(rival))
}

// isRecent reports whether a pre-vote at this moment belongs to a trial that is still going on.
func (p *poll) isRecent(moment time.Duration) bool {
	return moment != 0 && p.now-moment < p.timers.PreVoteRetry.Max+p.timers.RoundTrip
}

func (e *elector) standForElection(term wire.Term, transfer bool) {
	e.board.Info(notice.ElectionStarted, "standing for term %d with the log at %v (in a handover: %t)",
		term, e.log.Last(), transfer)
	assert.That(e.hard.Standing != wire.Lost && e.log.Membership().IsVoter(e.config.ID), "only a voter that is not Lost stands")
	leapt := term >= e.hard.Term+leastTermLeap
	e.enterTerm(term, e.config.ID)
	election := e.canvass(&wire.VoteRequest{Term: term, Transfer: transfer}, e.sendOnceSaved)
	election.leapt = leapt
	e.role = &candidate{poll: election}
	e.role.advance()
}

func (c *candidate) receive(from *peer, envelope *wire.Envelope) {
	switch body := envelope.Body.(type) {
	case *wire.VoteResponse:
		c.count(envelope, body)
	case *wire.Heartbeat, *wire.Replicate:
		c.becomeFollower()
		c.role.receive(from, envelope)
	}
}

func (c *candidate) advance() {
	assert.That(c.term == c.hard.Term && c.hard.Vote == c.config.ID, "a candidate is in the term that it stands for, and has voted for itself")
	if c.Evidence.lacksCommittedFrames() {
		c.becomeFollower()
		return
	}
	if !c.storage.StateSaved() {
		c.askedAt = c.now
		c.elector.standAt = c.after(c.timers.VoteTimeout)
		c.turns.vacantAt = c.elector.standAt + 3*c.diskTime()
		return
	}
	c.countWaitsEndedBy(c.now)
	switch won := c.mandate(); {
	case won != noMandate:
		c.becomeLeader(won, c.votes)
	case c.tally(c.votes) != noMandate: // It is only waiting for a better mandate.
		c.elector.trial = nil
	case !c.split && len(c.votes) >= majority(len(c.log.seats)) && !c.awaitsAnswer():
		c.split, c.turns.vacantAt = true, c.now
		c.elector.hasten()
	case c.now < c.elector.standAt+3*c.diskTime(): // A rival may be winning, and be as slow to hear of it.
	case c.elector.mayStand():
		c.elector.standForTrial()
	default:
		c.becomeFollower()
	}
}

func (c *candidate) emit() {}
