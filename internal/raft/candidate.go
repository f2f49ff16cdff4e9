package raft

import (
	"slices"
	"time"

	"tideline/internal/notice"
	"tideline/internal/wire"
)

// An unconfirmed election skips a random number of terms. Should a rolled-back voter have forgotten a term, the new
// history then neither shares that term's number nor yields to it, and the fork is seen for what it is.
const leastTermLeap, termLeapSpread = 64, 1024

// candidate is one round of asking for votes: first a trial that changes nothing, and then the election itself.
type candidate struct {
	*Node
	term     wire.Term
	trial    bool
	transfer bool
	votes    []vote
	learners []wire.NodeID // Those that a mandate by all still waits for.
	// overdue is this term's election, if the trial is for the next. Its ballots may only be slow, and are still good.
	overdue   *candidate
	startedAt time.Duration
	askedAt   time.Duration // When the requests could leave, which in an election is after the disk has the term.
	deadline  time.Duration
	split     bool      // Everyone in touch has answered, and it has not won.
	former    *follower // What to go back to, verdict and all, if a trial is cut short by the leader.
}

func (n *Node) mayStand() bool {
	return n.hard.Standing != wire.Lost && n.mayVote() && n.log.Membership().IsVoter(n.config.ID) &&
		!n.stillLost && !n.Conditions.Leaving && !n.Conditions.DiskHung
}

func (n *Node) standForTrial(transfer bool) {
	timeout := n.config.ElectionTimeout
	request := &wire.VoteRequest{Term: n.hard.Term + 1, Trial: true, Transfer: transfer}
	former, _ := n.role.(*follower)
	if c, standing := n.role.(*candidate); standing {
		former = c.former
	}
	n.canvass(request, n.after(timeout/4, timeout/3), n.send).former = former
}

func (n *Node) standForElection(term wire.Term, transfer bool) {
	n.board.Info(notice.ElectionStarted, "standing for term %d with the log at %v (while a leader lives: %t)",
		term, n.log.Last(), transfer)
	n.enterTerm(term, n.config.ID)
	timeout := n.config.ElectionTimeout
	n.canvass(&wire.VoteRequest{Term: term, Transfer: transfer}, n.after(timeout/2, timeout/2), n.sendOnceSaved)
}

// canvass addresses every request at one instant, to the runs known at that instant, and never repeats one. A mandate
// by all depends on that: it shows that all the runs that answer were alive together.
func (n *Node) canvass(request *wire.VoteRequest, deadline time.Duration, send func(*peer, wire.Body)) *candidate {
	request.Last = n.log.Last()
	voters, learners := n.log.Membership().Voters(), decisiveLearners(n.log.Membership())
	c := &candidate{
		Node: n, term: request.Term, trial: request.Trial, transfer: request.Transfer, learners: learners,
		startedAt: n.now, askedAt: n.now, deadline: deadline,
		votes: []vote{{
			from: n.config.ID, boot: n.config.Boot, standing: n.hard.Standing,
			granted: true, waited: !n.awaitsBetterLog(n.config.ID, request.Last),
		}},
	}
	for _, id := range slices.Concat(voters, learners) {
		if id != n.config.ID {
			send(n.enrol(id), request)
		}
	}
	n.role = c
	return c
}

// decisiveLearners lists the learners that could be the only intact holder of a committed frame. One more voter makes
// an even number odd and leaves the majority as it was, so a promotion can commit on the learner and half of the old
// voters, and those may all have been rolled back to before it.
func decisiveLearners(membership wire.Membership) (ids []wire.NodeID) {
	for _, member := range membership.Members {
		if member.Learner && len(membership.Seats())%2 == 0 {
			ids = append(ids, member.ID)
		}
	}
	return ids
}

func (c *candidate) receive(from *peer, envelope *wire.Envelope) {
	switch body := envelope.Body.(type) {
	case *wire.Ballot:
		switch {
		case c.overdue != nil && !body.Trial:
			c.overdue.receive(from, envelope)
			if c.overdue.mandate(0) != noMandate {
				c.role = c.overdue // It takes office when it next advances, as any winner does.
			}
		case body.Term != c.term || body.Trial != c.trial || c.answered(from.id):
		case c.log.Membership().IsVoter(from.id):
			c.votes = append(c.votes, vote{from.id, envelope.FromBoot, envelope.Standing, body.Granted, body.Waited})
		case body.Granted:
			c.learners = slices.DeleteFunc(c.learners, func(id wire.NodeID) bool { return id == from.id })
		}
	case *wire.Heartbeat, *wire.Replicate:
		if c.former != nil {
			c.role, c.former.deadline = c.former, c.deadline
		} else {
			c.becomeFollower()
		}
		c.role.receive(from, envelope)
	}
}

func (c *candidate) answered(id wire.NodeID) bool {
	return slices.ContainsFunc(c.votes, func(v vote) bool { return v.from == id })
}

func (c *candidate) advance() {
	if !c.storage.StateSaved() {
		c.askedAt = c.now
		return
	}
	// The voters' disks are probably as slow as this one, so allow them that long and as much again.
	diskTime := c.askedAt - c.startedAt
	switch won := c.mandate(2 * diskTime); {
	case won != noMandate && !c.trial:
		c.becomeLeader(won, c.votes)
	case won == unconfirmed || won == hedged:
		c.standForElection(c.term+leastTermLeap+wire.Term(c.random.IntN(termLeapSpread)), c.transfer)
	case won != noMandate:
		c.standForElection(c.term, c.transfer)
	case !c.trial && !c.split && len(c.votes) >= majority(len(c.log.seats)) && !c.awaitsAnswer():
		c.split, c.deadline = true, min(c.deadline, c.soon())
	case c.now < c.deadline+3*diskTime:
	case c.mayStand():
		c.standForTrial(false)
		next := c.role.(*candidate)
		if next.overdue = c.overdue; !c.trial {
			next.overdue = c
		}
	default:
		c.becomeFollower()
	}
}

// mandate settles for an unconfirmed one only when the replicas in touch have had time to make it a better one.
func (c *candidate) mandate(allowance time.Duration) mandate {
	won := tally(c.votes, c.log.seats, len(c.learners) == 0)
	// A trial against a live leader cannot wait, since the next heartbeat ends it. The election that follows will.
	hurried := c.former != nil && c.former.leader != 0 && c.now-c.former.heardAt < c.config.ElectionTimeout
	awaited := !hurried && c.now-c.askedAt < c.config.Heartbeat+allowance && c.awaitsAnswer()
	if won == byProven && c.needsEveryone() {
		if awaited {
			return noMandate
		}
		wider := tally(asUnproven(c.votes), c.log.seats, len(c.learners) == 0)
		if wider != noMandate && c.hasUnprovenVote() {
			won = max(wider, hedged)
		}
	}
	if won == unconfirmed && (c.config.StrictRecovery || awaited) {
		return noMandate
	}
	return won
}

func (c *candidate) awaitsAnswer() bool {
	return slices.ContainsFunc(c.peers, func(p *peer) bool {
		return c.inTouch(p) && (c.log.Membership().IsVoter(p.id) && !c.answered(p.id) || slices.Contains(c.learners, p.id))
	})
}

// needsEveryone reports whether the stall has lasted so long that the restarted replicas should be ready to count. A
// Proven replica may vote and then acknowledge nothing, and an Unproven one is admitted only after a commit.
func (c *candidate) needsEveryone() bool {
	return !c.config.StrictRecovery && c.now-c.stalledSince >= c.config.Grace
}

func (c *candidate) hasUnprovenVote() bool {
	return slices.ContainsFunc(c.votes, func(v vote) bool { return v.granted && v.standing == wire.Unproven })
}

func asUnproven(votes []vote) []vote {
	votes = slices.Clone(votes)
	for i := range votes {
		votes[i].standing = min(votes[i].standing, wire.Unproven)
	}
	return votes
}

func (c *candidate) emit() {}
