package raft

import (
	"time"

	"tideline/internal/notice"
	"tideline/internal/wire"
)

// An unconfirmed election skips a random number of terms. Should a rolled-back voter have forgotten a term, the new
// history is then most unlikely to share that term's number, and the fork is seen for what it is. The spread leaves room
// for a quarter of a million such elections in the 31 bits of a Kafka epoch.
const leastTermLeap, termLeapSpread = 64, 1 << 14

// ambition is a replica's wish to lead. A trial changes nothing, so it is no role: it runs while the replica goes on
// following a leader that it means to replace, or waits for the late ballots of its last election.
type ambition struct {
	trial   *poll
	standAt time.Duration // When to begin the next trial, unless there is a good leader.
}

// candidate has entered a term to lead it, and stays in the election until it wins or hears of someone who has.
type candidate struct {
	*poll
	split bool // Everyone in touch has answered, and it has not won.
}

func (n *Node) mayStand() bool {
	return n.hard.Standing != wire.Lost && n.mayVote() && n.log.Membership().IsVoter(n.config.ID) &&
		!n.stillLost && !n.Conditions.Leaving && !n.Conditions.DiskHung
}

func (n *Node) postpone() {
	n.standAt = n.after(n.config.ElectionTimeout, n.config.ElectionTimeout*2/3)
}

func (n *Node) hasten() { n.standAt = min(n.standAt, n.soon()) }

func (n *Node) standForTrial(transfer bool) {
	n.standAt = n.after(n.config.ElectionTimeout/4, n.config.ElectionTimeout/3)
	_, again := n.role.(*candidate)
	n.trial = n.canvass(&wire.VoteRequest{Term: n.hard.Term + 1, Trial: true, Transfer: transfer, Again: again}, n.send)
}

// advanceTrial turns a trial that is won into an election.
func (n *Node) advanceTrial() {
	if !n.mayStand() {
		n.trial = nil
	}
	if n.trial == nil {
		return
	}
	switch t := n.trial; t.mandate() {
	case noMandate:
	case unconfirmed, hedged:
		n.standForElection(t.term+leastTermLeap+wire.Term(n.random.IntN(termLeapSpread)), t.transfer)
	default:
		n.standForElection(t.term, t.transfer)
	}
}

func (n *Node) standForElection(term wire.Term, transfer bool) {
	n.board.Info(notice.ElectionStarted, "standing for term %d with the log at %v (while a leader lives: %t)",
		term, n.log.Last(), transfer)
	n.enterTerm(term, n.config.ID)
	n.role = &candidate{poll: n.canvass(&wire.VoteRequest{Term: term, Transfer: transfer}, n.sendOnceSaved)}
	n.role.advance()
}

func (c *candidate) receive(from *peer, envelope *wire.Envelope) {
	switch body := envelope.Body.(type) {
	case *wire.Ballot:
		c.count(envelope, body)
	case *wire.Heartbeat, *wire.Replicate:
		c.becomeFollower()
		c.role.receive(from, envelope)
	}
}

func (c *candidate) advance() {
	if !c.storage.StateSaved() {
		c.askedAt, c.standAt = c.now, c.after(c.config.ElectionTimeout/2, c.config.ElectionTimeout/2)
		c.vacantAt = c.standAt + 3*c.diskTime()
		return
	}
	switch won := c.mandate(); {
	case won != noMandate:
		c.becomeLeader(won, c.votes)
	case c.tally(c.votes) != noMandate: // It is only waiting for a better mandate.
		c.trial = nil
	case !c.split && len(c.votes) >= majority(len(c.log.seats)) && !c.awaitsAnswer():
		c.split, c.vacantAt = true, c.now
		c.hasten()
	case c.now < c.standAt+3*c.diskTime(): // A rival may be winning, and be as slow to hear of it.
	case c.mayStand():
		c.standForTrial(false)
	default:
		c.becomeFollower()
	}
}

func (c *candidate) emit() {}
