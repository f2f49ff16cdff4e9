package sim

import (
	"fmt"

	"tideline/internal/notice"
	"tideline/internal/sim/conduct"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/failure"
	"tideline/internal/sim/ledger"
	"tideline/internal/sim/place"
	"tideline/internal/sim/plan"
	"tideline/internal/store"
	"tideline/internal/wire"
)

// promises are what a replica has told the others, and so what its disk must keep.
//
// A real power loss seldom lands in the instant that would show a missing sync, and it ends that process's story.
// A rehearsal recovers from a copy of the disk instead, so that one run can try a hundred such instants.
type promises struct {
	acked wire.Mark // The term of its latest acknowledgement, and the position.
	voted candidacy

	scarred      bool       // A block has been damaged, so a rehearsal could be right to find fault.
	forgetful    bool       // Its directory is empty or a copy, and it has not been Proven since.
	rolledBackTo *wire.Mark // A sighting beyond this must give it away.
}

type candidacy struct {
	term      wire.Term
	candidate wire.NodeID
}

// replaced frees a replica from its promises when a fault has taken its directory.
func (w *world) replaced(n *node, how plan.Verb) {
	n.promises = promises{scarred: n.scarred, forgetful: how == plan.Wipe || how == plan.CopyBack}
	if how == plan.RollBack && !n.scarred {
		if recovered, _, err := w.recoverCopy(n); err == nil {
			n.rolledBackTo = &recovered.Hard.Reached
		}
	}
}

func (w *world) checkPromises(n *node, round conduct.Round) {
	if w.ledger.Forked() {
		return
	}
	w.checkNoticed(n, round)
	for _, envelope := range round.Sent {
		switch body := envelope.Body.(type) {
		case *wire.Ack:
			n.acked = wire.Mark{Term: envelope.Term, End: body.Match}
			if w.plan.Rehearse && !w.ledger.Synced(n.Place, envelope.Term, body.Match) { // It may have a snapshot instead.
				w.rehearse(n)
			}
		case *wire.VoteRequest:
			if own := (candidacy{body.Term, envelope.From}); !body.Trial && n.voted != own {
				n.voted, w.candidacies[own] = own, body.Last
				w.rehearse(n)
			}
		case *wire.Ballot:
			if body.Granted && !body.Trial {
				n.voted = candidacy{body.Term, envelope.To}
				w.checkVotersLog(n, envelope.Standing, w.rehearse(n))
			}
		}
	}
}

// checkNoticed sees that a replica which has forgotten something knows it, wherever the design says that it can.
func (w *world) checkNoticed(n *node, round conduct.Round) {
	status := round.After
	if status.Standing != wire.Unproven {
		n.rolledBackTo, n.forgetful = nil, n.forgetful && status.Standing == wire.Lost
	}
	if round.Before == nil {
		// Two damaged blocks can hide each other, as the two copies of a manifest do.
		excused := status.Standing == wire.Lost || w.ledger.RolledBack.Has(n.Place) || len(n.damage) > 1
		if has := (wire.Mark{Term: status.Term, End: status.Durable}); excused {
			n.acked, n.voted = wire.Mark{}, candidacy{}
		} else if has.Compare(n.acked) < 0 {
			failure.Raise(failure.LossNoticed, "replica %v acknowledged %v, and starts %v at %v", n.Place, n.acked, status.Standing, has)
		}
	}
	if n.forgetful && status.Standing == wire.Unproven {
		failure.Raise(failure.LossNoticed, "replica %v trusts a directory that was empty or a copy", n.Place)
	}
	for i := 0; n.rolledBackTo != nil && i < len(round.Heard); i++ {
		if pulse, isPulse := round.Heard[i].Body.(*wire.Pulse); isPulse && w.ledger.Steady().Has(place.Place(round.Heard[i].From)) {
			for _, sighting := range pulse.Sightings {
				if sighting.Node == status.Node && sighting.Reached.Compare(*n.rolledBackTo) > 0 {
					failure.Raise(failure.LossNoticed, "replica %v was rolled back to %v, and ignores a sighting at %v",
						n.Place, *n.rolledBackTo, sighting.Reached)
				}
			}
		}
	}
}

// checkVotersLog compares logs as a ballot leaves. Only a snapshot, or a leader of the new term, can have changed the
// voter's since it decided.
func (w *world) checkVotersLog(n *node, standing wire.Standing, saved *store.Manifest) {
	if saved == nil || standing == wire.Lost || n.Status.Role == wire.Learner || w.ledger.LeaderOf(n.voted.term) != 0 {
		return
	}
	if last := w.candidacies[n.voted]; saved.Floor != saved.Checkpoint.Mark && saved.Floor.Compare(last) > 0 {
		failure.Raise(failure.VotesForLog, "replica %v, with its log at %v, voted for %d at %v",
			n.Place, saved.Floor, n.voted.candidate, last)
	}
}

// rehearseSometimes favours the rare operations over the stream of appends.
func (w *world) rehearseSometimes(n *node, job string, operation disk.Operation) {
	const rareOneIn, appendOneIn = 48, 600
	if job == "found" || operation.Verb != disk.Write && operation.Verb != disk.Sync && operation.Verb != disk.Remove {
		return
	}
	oneIn := rareOneIn
	if _, isSegment := ledger.SegmentOf(operation.Name); isSegment && job == store.JobFlush.String() {
		oneIn = appendOneIn
	}
	if w.rehearsals.OneIn(oneIn) {
		w.rehearse(n)
	}
}

func (w *world) recoverCopy(n *node) (recovered *store.Manifest, copied *disk.Disk, err error) {
	copied = n.Disk.AfterPowerLoss(w.rehearsals.Uint64())
	found, err := store.Recover(copied, store.Owner{Cluster: cluster, Node: n.Place.Node()}, 1, new(notice.Board))
	if err != nil {
		return nil, nil, err
	}
	return &found.Manifest, copied, nil
}

// rehearse returns the manifest that a restart after a power loss might begin with, or nil if it cannot be judged.
func (w *world) rehearse(n *node) *store.Manifest {
	if !w.plan.Rehearse || n.scarred || n.foreign || w.ledger.Forked() {
		return nil
	}
	m, copied, err := w.recoverCopy(n)
	if err == nil {
		err = w.judgeRecovery(n, m, copied)
	}
	if err != nil {
		failure.Raise(failure.Recoverable, "replica %v: %v", n.Place, err)
	}
	return m
}

func (w *world) judgeRecovery(n *node, m *store.Manifest, copied *disk.Disk) error {
	switch hard, has := m.Hard, (wire.Mark{Term: m.Hard.Term, End: m.Floor.End}); {
	case hard.Standing == wire.Lost && !(w.ledger.Impaired | w.newborn).Has(n.Place):
		return fmt.Errorf("its intact disk would be Lost, with the log at %v", m.Floor)
	case has.Compare(n.acked) < 0:
		return fmt.Errorf("it acknowledged %v, and would be at %v", n.acked, has)
	case hard.Term < n.voted.term || hard.Term == n.voted.term && hard.Vote != n.voted.candidate:
		return fmt.Errorf("it voted for %d in term %d, and would remember %d in term %d",
			n.voted.candidate, n.voted.term, hard.Vote, hard.Term)
	}
	claimed := store.Ranges{}.With(store.Range{From: m.First.Start(), To: m.Commit})
	for _, missing := range m.Missing {
		claimed = claimed.Without(missing)
	}
	for _, held := range claimed {
		if frame, found := w.ledger.Lacks(copied, held.From, held.To); found {
			return fmt.Errorf("it would lack the frame %v, and not know", frame)
		}
	}
	return nil
}
