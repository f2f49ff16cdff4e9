package raft

import (
	"slices"
	"time"

	"tideline/internal/core/wire"
)

// In plain Raft every vote counts, and a majority elects. That is the mandate byProven. This file decides what the votes of
// replicas that have restarted count for. An election asks it only for poll.mandate.

// mandate is the ground on which an election is won.
type mandate uint8

const (
	noMandate mandate = iota
	unconfirmed
	hedged  // By the proven, with a reserve.
	resumed // Unconfirmed, on the operator's word. See recovery_resume.go.
	byAll
	byProven
)

// abstains reports whether a grant says nothing about the candidate's log.
func (v vote) abstains() bool { return v.standing == wire.Lost && !v.remembers }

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

// mandate settles for an unconfirmed one only when the replicas in touch have had time to make it a better one.
func (p *poll) mandate() mandate {
	awaited := p.now-p.askedAt < p.timers.VoteResponseWait+2*p.diskTime() && p.awaitsAnswer()
	switch won := p.tally(p.votes); {
	case awaited && (won == unconfirmed || won == resumed || won == byProven && p.needsEveryone()):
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

func (p *poll) tally(votes []vote) mandate {
	won := tally(doubtMemories(p.doubtDisplaced(votes)), p.log.seats, len(p.learners) == 0)
	if won != byAll && isBlank(p.log.history) || p.lacksSponsor(votes) {
		return noMandate // See recovery_founding.go.
	}
	lacksFrames := len(p.unheld) > 0
	mayReuseTerm := !p.isTrial && !p.leapt
	if won < byAll && p.word.elects(p.doubtDisplaced(votes), p.outsiders, p.log.seats) && !lacksFrames && !mayReuseTerm && !p.isContested {
		return resumed
	}
	if won == unconfirmed && (p.config.StrictRecovery || lacksFrames || mayReuseTerm || p.isContested) {
		return noMandate
	}
	return won
}

// doubtMemories makes every damaged voter abstain if any voter does. That one may have held more than the candidate has, and
// a damaged voter that agrees with the candidate may be an old machine.
func doubtMemories(votes []vote) []vote {
	if !slices.ContainsFunc(votes, vote.abstains) {
		return votes
	}
	votes = slices.Clone(votes)
	for i := range votes {
		votes[i].remembers = false
	}
	return votes
}

// needsEveryone reports whether the stall has lasted so long that the restarted replicas should be ready to count. A
// Proven replica may vote and then acknowledge nothing, and an Unproven one is admitted only after a commit. Under strict
// recovery only a mandate by all, or the operator's word, can make them count.
func (p *poll) needsEveryone() bool {
	return p.now-p.stalledSince >= p.timers.Grace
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

// decisiveLearners lists the learners that could be the only intact holder of a committed frame. One more voter makes
// an even number odd and leaves the majority as it was, so a promotion can commit on the learner and half of the old
// voters, and those may all have been rolled back to before it.
//
// That promotion waits until every old voter holds a frame that names a run of the learner (recovery_growth.go). So if the log that an
// intact voter accepts names none, there has been no promotion.
func (n *Node) decisiveLearners() (ids []wire.NodeID) {
	for _, member := range n.log.Membership().Members {
		if member.Learner && len(n.log.seats)%2 == 0 && n.runs.named(member.ID) != 0 {
			ids = append(ids, member.ID)
		}
	}
	return ids
}

// countWaitsEndedBy counts the voters whose waits for a better log are over by a moment, and no others.
func (p *poll) countWaitsEndedBy(moment time.Duration) {
	for i := range p.votes {
		p.votes[i].waited = p.votes[i].waitedAt <= moment
	}
}

// waitedAt is from when a request for a vote would reach a voter after its wait for a better log.
func (p *poll) waitedAt(voter wire.NodeID, voteResponse *wire.VoteResponse) time.Duration {
	switch {
	case voteResponse.Waited:
		return 0
	case !voteResponse.Trial || voteResponse.WaitLeft == 0:
		return never
	}
	// The vote response has taken half a round trip, and the request will take the other half. To come too early would lose the
	// election, so some of that is left as a margin.
	travelTime := p.Roster.enrol(voter).link.RoundTrip() * 7 / 8
	return p.now + time.Duration(min(voteResponse.WaitLeft, uint64(never))) - travelTime
}

// qualify adds to a granted vote what its candidate needs in order to weigh it.
func (e *elector) qualify(voteResponse *wire.VoteResponse, request *wire.VoteRequest) {
	voteResponse.Lacks = e.lackedOf(&request.LogSummary)
	voteResponse.Remembers = e.disk.remembersNoMoreThan(request.Last)
	voteResponse.Backers = e.runs.backersToTell()
	voteResponse.Last = e.log.LastTip()
	voteResponse.Vouched = diagnosis{e.Node}.isVouched()
}

// An unconfirmed election skips a random number of terms. Should a rolled-back voter have forgotten a term, the new
// history is then most unlikely to share that term's number, and the fork is seen for what it is. So an election that has
// skipped none cannot be won unconfirmed. The chance of sharing one is that of a checksum missing damage.
const leastTermLeap, termLeapSpread = 64, 1 << 32

// termAfter is the term to stand in, once a trial is won.
func (e *elector) termAfter(t *poll, won, bySoundVoters mandate) wire.Term {
	term := t.term
	// Nobody could tell a sole voter that it has forgotten a term.
	mayHaveForgotten := e.disk.restartedAlone() && e.hard.Term > 0
	if mayHaveForgotten || won == unconfirmed || won == hedged || bySoundVoters == unconfirmed || t.mayEndUnconfirmed() {
		term += leastTermLeap + wire.Term(e.random.Int64N(termLeapSpread))
	} else if e.log.history.Founding(e.config.Cluster) == 0 {
		term += e.config.FoundingLeap
	}
	return term
}

// mayEndUnconfirmed reports whether a pre-vote that promises a safe election could become an unconfirmed one, should a voter
// fall silent. A replica that answers pre-votes and never votes could otherwise keep a restarted majority from resuming.
func (p *poll) mayEndUnconfirmed() bool {
	someoneRestarted := p.hasUnprovenVote()
	// The candidate's own vote is always marked as waited, so its own stall speaks for it.
	someoneWaited := slices.ContainsFunc(p.votes, func(v vote) bool { return v.waited && v.from != p.config.ID })
	return someoneRestarted && (someoneWaited || p.word.isGiven() || p.needsEveryone() && !p.config.StrictRecovery)
}
