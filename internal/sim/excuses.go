package sim

import (
	"slices"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
	"tideline/internal/sim/ledger"
	"tideline/internal/sim/place"
)

// In a run that is judged by its outcome, a fork is excused in two cases. The first needs strict recovery to be off, and has
// the terms of the ordinary sweep:
//
//   - a leader was elected unconfirmed, with a log that lacks the lost frame, in a term that is not before both frames';
//   - a voter had restarted on an old machine, and its replica had acknowledged that frame, before a rollback or as a twin;
//   - no peer had told that voter that its disk had come further;
//   - no voter had heard, by the time of its vote, that the frame was committed; and
//   - no intact holder of the frame was within the voters' reach.
//
// The second is that a replica acknowledged one of the two frames, and that a reverted run of it voted, acknowledged or committed
// before it had heard from anyone who knew better. The heir of such a run is no wiser.

// excuses is what such a run has seen that bears on those.
type excuses struct {
	elections    map[wire.Term]*election
	acknowledged map[acknowledger]wire.Position
	unwarned     map[wire.NodeID]wire.Term // The latest term in which a reverted run took part, and could not have known.
}

type acknowledger struct {
	id   wire.NodeID
	term wire.Term
}

// election is one term's.
type election struct {
	log           wire.LogSummary // The candidate's.
	voters        place.Set
	oldVoters     []wire.NodeID
	heard         wire.Position // The furthest commit that a voter had heard of. Until the fork there is one log that it can be in.
	isUnconfirmed bool
	inReach       []wire.LogSummary // The logs of the intact voters that could have won instead.
}

func newExcuses() excuses {
	return excuses{
		elections: map[wire.Term]*election{}, acknowledged: map[acknowledger]wire.Position{}, unwarned: map[wire.NodeID]wire.Term{},
	}
}

// noteExcuses follows one round of a replica.
func (w *world) noteExcuses(n *node, before *wire.Status, effects *replica.Effects) {
	status := n.Status
	isOld := (w.ledger.RolledBack | w.doubled).Has(place.Of(n.ID())) && !n.past.wasReplaced
	leads := status.Role == wire.Leader
	counts := leads && before != nil && status.Commit > before.Commit
	if leads {
		w.noteAcknowledged(n.ID(), status.Term, status.Durable)
	}
	for _, envelope := range effects.ToPeers {
		switch body := envelope.Body.(type) {
		case *wire.PeerStatus:
			n.past.log, n.past.proofKey = body.LogSummary, effects.Anchor.ProofKeys.Current
		case *wire.Ack:
			counts = true
			w.noteAcknowledged(n.ID(), envelope.Term, body.Match)
		case *wire.VoteRequest:
			if !body.Trial {
				counts = true
				w.noteVote(n, body.Term, n.past.heard, isOld).log = body.LogSummary
			}
		case *wire.VoteResponse:
			if body.Granted && !body.Trial {
				counts = true
				w.noteVote(n, body.Term, n.past.heardWhenAsked, isOld)
			}
		}
	}
	isUnconfirmed := func(posted notice.Notice) bool { return posted.Name == notice.ElectionUnconfirmed }
	if won := w.elections[status.Term]; won != nil && slices.ContainsFunc(effects.Notices, isUnconfirmed) {
		won.isUnconfirmed = !w.plan.Replica.StrictRecovery // Under it, the operator's word was true.
		w.checkBet(n)
		w.each(w.inReach(won.voters)&w.ledger.Voters(), func(holder *node) { won.inReach = append(won.inReach, holder.past.log) })
	}
	if counts && isOld && (n.past.isReverted && !n.past.wasTold || n.past.hasRevertedMark && !n.past.wasAccused) {
		w.unwarned[n.ID()] = max(w.unwarned[n.ID()], status.Term)
	}
	if leads && n.past.isReverted {
		w.resealers |= place.SetOf(n.Place)
	}
}

func (e *excuses) noteAcknowledged(id wire.NodeID, term wire.Term, match wire.Position) {
	by := acknowledger{id, term}
	e.acknowledged[by] = max(e.acknowledged[by], match)
}

func (e *excuses) noteVote(n *node, term wire.Term, heard wire.Position, isOld bool) *election {
	if e.elections[term] == nil {
		e.elections[term] = new(election)
	}
	held := e.elections[term]
	held.voters |= place.SetOf(n.Place)
	held.heard = max(held.heard, heard)
	if isOld && n.Status.Standing == wire.Unproven && !n.past.wasAccused {
		held.oldVoters = append(held.oldVoters, n.ID())
	}
	return held
}

// noteHearsay follows what a run has been told of commits, by peers and by witnesses, and of its own disk.
func (w *world) noteHearsay(n *node, events []replica.Event) {
	p := &n.past
	for _, event := range events {
		if client, isClient := event.(replica.FromClient); isClient {
			if ping, isPing := client.Message.(*wire.Ping); isPing && ping.Proof.Commit().End > p.heard && p.proofKey.Verifies(cluster, ping.Proof) {
				p.heard = ping.Proof.Commit().End
			}
		}
		from, isPeer := event.(replica.FromPeer)
		if !isPeer || w.ledger.Removed().Has(place.Of(from.Envelope.From)) {
			continue
		}
		switch body := from.Envelope.Body.(type) {
		case *wire.PeerStatus:
			p.heard = max(p.heard, body.Commit.End, body.Evidence.Commit.End)
			p.wasAccused = p.wasAccused || slices.ContainsFunc(body.Sightings, func(s wire.Sighting) bool {
				return s.Node == n.ID() && s.Reached.Compare(p.began) > 0
			})
		case *wire.Heartbeat:
			p.heard = max(p.heard, body.Commit)
		case *wire.Replicate:
			p.heard = max(p.heard, body.Commit)
		case *wire.Forwarded:
			p.heard = max(p.heard, body.Proof.Commit().End)
		case *wire.VoteRequest:
			if p.heard = max(p.heard, body.Commit.End); !body.Trial && body.Term != p.askedIn {
				p.askedIn, p.heardWhenAsked = body.Term, p.heard
			}
		}
	}
	p.heard = max(p.heard, n.Status.Commit)
}

// hasAcknowledged may err toward yes, since a position says nothing of the history that it is in.
func (e *excuses) hasAcknowledged(id wire.NodeID, frame wire.LogID, exceptIn wire.Term) bool {
	for by, match := range e.acknowledged {
		if by.id == id && by.term != exceptIn && by.term >= frame.Term && match >= frame.End {
			return true
		}
	}
	return false
}

// explainsLoss reports whether an election may have lost a frame in favour of another.
func (e *excuses) explainsLoss(term wire.Term, lost, kept wire.LogID, wasCommittedFirst bool) bool {
	if term < min(lost.Term, kept.Term) {
		return false // Both were sealed in later terms. Its log lacks them, as it lacks all that came after.
	}
	won := e.elections[term]
	tookOtherSide := lost.Term != term && won.log.Lacks(lost) && (kept.Term >= term || !won.log.Lacks(kept))
	wasForgotten := slices.ContainsFunc(won.oldVoters, func(id wire.NodeID) bool { return e.hasAcknowledged(id, lost, term) })
	wasKnown := won.heard >= lost.End || slices.ContainsFunc(won.inReach, func(log wire.LogSummary) bool { return !log.Lacks(lost) })
	return won.isUnconfirmed && tookOtherSide && wasForgotten && !(wasCommittedFirst && wasKnown)
}

// excusingTerm is the latest term that excuses two committed frames in one place, or 0. The rival was committed first.
func (e *excuses) excusingTerm(frame, rival wire.LogID) (latest wire.Term, cause ledger.Cause) {
	for term := range e.elections {
		if e.explainsLoss(term, rival, frame, true) || e.explainsLoss(term, frame, rival, false) {
			latest, cause = max(latest, term), ledger.LaxRollback
		}
	}
	for id, term := range e.unwarned {
		if term >= min(frame.Term, rival.Term) && (e.hasAcknowledged(id, frame, 0) || e.hasAcknowledged(id, rival, 0)) {
			latest, cause = max(latest, term), ledger.UnwarnedRevert
		}
	}
	return latest, cause
}
