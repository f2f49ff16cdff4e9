package raft

import (
	"slices"
	"time"

	"tideline/internal/wire"
)

// poll is one round of asking for votes, in a trial or in an election.
type poll struct {
	*Node
	term      wire.Term
	isTrial   bool
	transfer  bool
	votes     []vote
	learners  []wire.NodeID // Those that a mandate by all still waits for.
	startedAt time.Duration
	askedAt   time.Duration // When the requests could leave, which in an election is after the disk has the term.
}

// canvass addresses every request at one instant, to the runs known at that instant, and never repeats one. A mandate
// by all depends on that: it shows that all the runs that answer were alive together.
func (n *Node) canvass(request *wire.VoteRequest, send func(*peer, wire.Body)) *poll {
	request.Outline = n.log.outline()
	voters, learners := n.log.Membership().Voters(), decisiveLearners(n.log.Membership())
	for _, id := range slices.Concat(voters, learners) {
		if id != n.config.ID {
			send(n.enrol(id), request)
		}
	}
	return &poll{
		Node: n, term: request.Term, isTrial: request.Trial, transfer: request.Transfer, learners: learners,
		startedAt: n.now, askedAt: n.now,
		votes: []vote{{
			from: n.config.ID, boot: n.config.Boot, standing: n.hard.Standing,
			granted: true, waited: !n.awaitsBetterLog(n.config.ID, &request.Outline),
		}},
	}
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

func (p *poll) count(envelope *wire.Envelope, ballot *wire.Ballot) {
	switch from := envelope.From; {
	case ballot.Term != p.term || ballot.Trial != p.isTrial || p.answered(from):
	case p.log.Membership().IsVoter(from):
		p.votes = append(p.votes, vote{from, envelope.FromBoot, envelope.Standing, ballot.Granted, ballot.Waited})
	case ballot.Granted:
		p.learners = slices.DeleteFunc(p.learners, func(id wire.NodeID) bool { return id == from })
	}
}

func (p *poll) answered(id wire.NodeID) bool {
	return slices.ContainsFunc(p.votes, func(v vote) bool { return v.from == id })
}

func (p *poll) tally(votes []vote) mandate {
	if won := tally(votes, p.log.seats, len(p.learners) == 0); won != unconfirmed || !p.config.StrictRecovery {
		return won
	}
	return noMandate
}

// diskTime guesses how long the voters' disks take from how long this one did. The guess is bounded, since this one may
// have been hung, and be the only slow one.
func (p *poll) diskTime() time.Duration {
	return min(p.askedAt-p.startedAt, p.config.ElectionTimeout*2/3)
}

// mandate settles for an unconfirmed one only when the replicas in touch have had time to make it a better one.
func (p *poll) mandate() mandate {
	awaited := p.now-p.askedAt < p.config.Heartbeat+2*p.diskTime() && p.awaitsAnswer()
	switch won := p.tally(p.votes); {
	case awaited && (won == unconfirmed || won == byProven && p.needsEveryone()):
		return noMandate
	case won == byProven && p.needsEveryone() && p.hasUnprovenVote():
		if wider := p.tally(asUnproven(p.votes)); wider != noMandate {
			return max(wider, hedged)
		}
		return won
	default:
		return won
	}
}

func (p *poll) awaitsAnswer() bool {
	return slices.ContainsFunc(p.peers, func(other *peer) bool {
		id := other.id
		return p.inTouch(other) && (p.log.Membership().IsVoter(id) && !p.answered(id) || slices.Contains(p.learners, id))
	})
}

// needsEveryone reports whether the stall has lasted so long that the restarted replicas should be ready to count. A
// Proven replica may vote and then acknowledge nothing, and an Unproven one is admitted only after a commit.
func (p *poll) needsEveryone() bool {
	return !p.config.StrictRecovery && p.now-p.stalledSince >= p.config.Grace
}

func (p *poll) hasUnprovenVote() bool {
	return slices.ContainsFunc(p.votes, func(v vote) bool { return v.granted && v.standing == wire.Unproven })
}

func asUnproven(votes []vote) []vote {
	votes = slices.Clone(votes)
	for i := range votes {
		votes[i].standing = min(votes[i].standing, wire.Unproven)
	}
	return votes
}
