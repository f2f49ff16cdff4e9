package sim

import (
	"fmt"
	"slices"

	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/conduct"
	"tideline/internal/sim/failure"
	"tideline/internal/sim/place"
	"tideline/internal/sim/plan"
)

// promises are what a replica has told the others, and so what its disk must keep.
type promises struct {
	acked wire.LogID // The term of its latest acknowledgement, and the position.
	wrote wire.LogID // The same, of what it has only said is written. Nothing but damage or a rollback may take that.
	voted candidacy
	// The sightings in its latest peer status, those as it was last asked to shut down, and those once it had done so.
	told, parting, bequeathed []wire.Sighting

	judged store.Checkpoint // The latest that a rehearsal has read.

	scarred       bool        // A block has been damaged, so a rehearsal could be right to find fault.
	forgetful     bool        // It is empty, a copy or Lost by its own word, and has not been admitted since.
	onlyMarkTells bool        // It is forgetful, and no start has yet had the time to save what its memory mark shows.
	admitted      bool        // In this run.
	leavesHeir    bool        // See checkInheritance.
	rolledBackTo  *wire.LogID // A sighting beyond this must give it away.
}

type candidacy struct {
	term      wire.Term
	candidate wire.NodeID
}

// replaced frees a replica from its promises when a fault has taken its directory.
func (w *world) replaced(n *node, how plan.Verb) {
	wrote := w.ledger.MarkAt(n.wrote.Term, n.wrote.End)
	if wrote.Term != n.wrote.Term {
		wrote = wire.LogID{} // No commit rests on a frame of an earlier term.
	}
	n.promises = promises{scarred: n.scarred, forgetful: how == plan.Wipe || how == plan.CopyBack}
	if how == plan.Wipe {
		n.overwritten = nil // Or a blank block of the new disk could pass for one that damage had blanked.
	}
	if how == plan.RollBackDisk {
		n.forgetful = n.isBehind(n.Anchor())
	} else if how == plan.RollBackVolumes {
		n.forgetful = n.isBehind(store.Anchor{Reached: n.MemoryMark().Reached, Held: n.MemoryMark().Held}.Holding(wrote))
		n.onlyMarkTells = n.forgetful && !n.isBehind(n.SyncedAnchor())
	}
	if (how == plan.RollBack || how == plan.RollBackDisk) && !n.scarred {
		if recovered, err := w.rehearsals.recoverFrom(n.Disk.AfterPowerLoss(0), n); err == nil {
			n.rolledBackTo = new(recovered.Manifest.Hard.Reached)
		}
	}
}

func (w *world) checkPromises(n *node, round conduct.Round) {
	if w.ledger.Forked() {
		return
	}
	w.checkNoticed(n, round)
	n.written = wire.LogID{Term: round.After.Term, End: round.After.Durable}
	for _, envelope := range round.Sent {
		switch body := envelope.Body.(type) {
		case *wire.Ack:
			if acked := (wire.LogID{Term: envelope.Term, End: body.Match}); acked.Compare(n.acked) > 0 {
				n.acked = acked
			}
			if wrote := (wire.LogID{Term: envelope.Term, End: body.Furthest()}); wrote.Compare(n.wrote) > 0 {
				n.wrote = wrote
			}
			n.forgetful = envelope.Standing == wire.Lost && !n.admitted
			if w.plan.Rehearse && !w.ledger.Copies.Synced(n.Place, envelope.Term, body.Match) { // It may have a snapshot instead.
				w.rehearsals.rehearse(n)
			}
		case *wire.PeerStatus:
			if has := (wire.LogID{Term: envelope.Term, End: body.Last.End}); has.Compare(n.acked) < 0 {
				failure.Raise(failure.KeepsAcked, "replica %v acknowledged %v, and is back at %v", n.Place, n.acked, has)
			}
			w.checkMemory(n, body)
		case *wire.VoteRequest:
			if own := (candidacy{body.Term, envelope.From}); !body.Trial && n.voted != own {
				n.voted, w.candidacies[own] = own, body.Last
				w.rehearsals.rehearse(n)
			}
		case *wire.VoteResponse:
			if body.Granted && !body.Trial {
				n.voted = candidacy{body.Term, envelope.To}
				w.checkVotersLog(n, envelope.Standing, w.rehearsals.rehearse(n))
				w.rehearsals.damage(n, false)
			}
		}
	}
}

// checkNoticed sees that a replica which has forgotten something knows it, wherever the design says that it can.
func (w *world) checkNoticed(n *node, round conduct.Round) {
	status := round.After
	if n.admitted = round.Admitted || n.admitted && round.Before != nil; status.Standing != wire.Unproven {
		n.rolledBackTo, n.forgetful = nil, n.forgetful && status.Standing == wire.Lost && !n.admitted
	}
	if round.Before == nil {
		n.told, n.parting, n.onlyMarkTells = nil, nil, false
		// Two damaged blocks can hide each other, as the two copies of a manifest do.
		excused := status.Standing == wire.Lost || w.ledger.RolledBack.Has(n.Place) || len(n.damage) > 1
		if has := (wire.LogID{Term: status.Term, End: status.Durable}); excused {
			n.acked, n.voted = wire.LogID{}, candidacy{}
		} else if has.Compare(n.acked) < 0 || has.Compare(n.wrote) < 0 && (!n.scarred || !round.Rebooted) {
			failure.Raise(failure.LossNoticed, "replica %v acknowledged %v, had written %v, and starts %v at %v",
				n.Place, n.acked, n.wrote, status.Standing, has)
		}
		n.wrote = n.acked
	}
	if n.forgetful && status.Standing == wire.Unproven {
		failure.Raise(failure.LossNoticed, "replica %v trusts a directory that was empty, a copy, behind its anchor, without one, or Lost", n.Place)
	}
	for i := 0; n.rolledBackTo != nil && !round.Halted && i < len(round.Heard); i++ {
		peerStatus, isPeerStatus := round.Heard[i].Body.(*wire.PeerStatus)
		if isPeerStatus && w.ledger.Steady().Has(place.Place(round.Heard[i].From)) {
			for _, sighting := range peerStatus.Sightings {
				if sighting.Node == status.Node && sighting.Reached.Compare(*n.rolledBackTo) > 0 {
					failure.Raise(failure.LossNoticed, "replica %v was rolled back to %v, and ignores a sighting at %v",
						n.Place, *n.rolledBackTo, sighting.Reached)
				}
			}
		}
	}
}

// checkMemory sees that a witness still knows what it did before an orderly shutdown.
func (w *world) checkMemory(n *node, peerStatus *wire.PeerStatus) {
	for _, old := range n.bequeathed {
		kept := func(s wire.Sighting) bool { return s.Node == old.Node && s.Reached.Compare(old.Reached) >= 0 }
		if !n.scarred && w.ledger.Steady().Has(place.Place(old.Node)) && !slices.ContainsFunc(peerStatus.Sightings, kept) {
			failure.Raise(failure.Witnessed, "replica %v has forgotten that %d reached %v", n.Place, old.Node, old.Reached)
		}
	}
	n.told, n.bequeathed = peerStatus.Sightings, nil
}

// checkVotersLog compares logs as a vote response leaves. Only a snapshot, or a leader of the new term, can have changed the
// voter's since it decided.
func (w *world) checkVotersLog(n *node, standing wire.Standing, saved *store.Manifest) {
	if saved == nil || standing == wire.Lost || n.Status.Role == wire.Learner || w.ledger.LeaderOf(n.voted.term) != 0 {
		return
	}
	last := w.candidacies[n.voted]
	if saved.Floor != saved.Checkpoint.LogID && saved.Floor.Compare(last) > 0 && !w.ledger.Overrules(last, saved.Floor) {
		failure.Raise(failure.VotesForLog, "replica %v, with its log at %v, voted for %d at %v",
			n.Place, saved.Floor, n.voted.candidate, last)
	}
}

func (p *promises) keptBy(m *store.Manifest, acked wire.LogID) error {
	switch hard, has := m.Hard, (wire.LogID{Term: m.Hard.Term, End: m.Floor.End}); {
	case p.forgetful && !p.onlyMarkTells && hard.Standing != wire.Lost:
		return fmt.Errorf("it is Lost, and would be %v", hard.Standing)
	case has.Compare(acked) < 0:
		return fmt.Errorf("it acknowledged %v, and would be at %v", acked, has)
	case hard.Term < p.voted.term || hard.Term == p.voted.term && hard.Vote != p.voted.candidate:
		return fmt.Errorf("it voted for %d in term %d, and would remember %d in term %d",
			p.voted.candidate, p.voted.term, hard.Vote, hard.Term)
	}
	return nil
}
