package raft

import "tideline/internal/wire"

func (n *Node) receiveVoteRequest(from *peer, request *wire.VoteRequest) {
	ballot := &wire.Ballot{Term: request.Term, Trial: request.Trial}
	// Loyalty to a live leader keeps a replica that merely cannot hear it from deposing it.
	if n.loyal() && !request.Transfer || !n.mayVote() || n.Conditions.DiskHung {
		if request.Trial {
			n.send(from, ballot)
		}
		return
	}
	ballot.Waited = n.hasWaited(from.id, request.Last)
	if request.Trial {
		ballot.Granted = request.Term > n.hard.Term && n.accepts(request.Last) && (request.Transfer || n.hasTurn(from.id))
		n.send(from, ballot)
		if request.Transfer && !n.accepts(request.Last) && n.sound(from) {
			n.takeUpChallenge()
		}
		return
	}

	if request.Term > n.hard.Term {
		n.enterTerm(request.Term, 0)
		n.becomeFollowerKeepingDeadline()
	}
	// A vote is never granted twice, even to the same candidate: it may have forgotten that it won.
	if request.Term == n.hard.Term && n.hard.Vote == 0 && n.accepts(request.Last) {
		ballot.Granted = true
		n.hard.Vote = from.id
		n.storage.SaveState(n.hard)
		n.giveTurn(from.id, n.config.ElectionTimeout)
		n.becomeFollower()
	}
	n.sendOnceSaved(from, ballot)
}

// accepts reports whether a candidate's log is good enough. A Lost replica has no opinion, and its standing on the
// envelope turns its grant into an abstention. A learner has none either: no commit has rested on its copy.
func (n *Node) accepts(last wire.Mark) bool {
	self, _ := n.log.Membership().Find(n.config.ID)
	return n.hard.Standing == wire.Lost || self.Learner || last.Compare(n.log.Last()) >= 0
}

// mandate is the ground on which an election is won.
type mandate uint8

const (
	noMandate mandate = iota
	unconfirmed
	hedged // By the proven, with a reserve.
	byAll
	byProven
)

// vote is one voter's answer in one round.
type vote struct {
	from     wire.NodeID
	boot     wire.Boot
	standing wire.Standing
	granted  bool
	waited   bool
}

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
		if v.standing == wire.Lost {
			lost++
		} else if v.waited {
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
