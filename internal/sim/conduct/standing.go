package conduct

import (
	"cmp"
	"slices"

	"tideline/internal/core/wire"
	"tideline/internal/sim/failure"
	"tideline/internal/sim/ledger"
	"tideline/internal/sim/place"
)

func (r *run) checkAddressed(reply *wire.Envelope) {
	if !r.addressed.Has(place.Place(reply.To)) {
		failure.Raise(failure.OwnMail, "replica %v sent a %T to %d, which has asked this run nothing",
			r.place, reply.Body, reply.To)
	}
}

func (m *Monitor) checkCaughtUp(r *run) {
	if fresh, committed := m.ledger.CommittedAfter(r.before); !committed || r.acked < fresh {
		failure.Raise(failure.Admitted, "replica %v has acknowledged %v. A frame has committed since it started: %t, at %v",
			r.place, r.acked, committed, fresh)
	}
}

// checkAdmission judges the round in which a run is admitted. A gap that it leaves unchanged was there throughout.
func (m *Monitor) checkAdmission(r *run, round Round) {
	m.checkCaughtUp(r)
	if before := round.Before; before != nil && before.Standing == wire.Lost && before.MissingBytes > 0 &&
		round.After.MissingBytes == before.MissingBytes {
		if !round.HasArchive {
			failure.Raise(failure.Admitted, "replica %v was Lost, and still lacks %d bytes", r.place, before.MissingBytes)
		}
		if lacked := m.ledger.Copies.FirstMissing(r.place, 0); lacked < min(before.Commit, before.Durable) && !round.Damaged {
			failure.Raise(failure.Admitted, "replica %v was Lost, and lacks the frame at %v, which is not archived", r.place, lacked)
		}
	}
}

// checkHeardWitnesses sees that a restarted replica gives its peers a chance to accuse it before it votes.
func (m *Monitor) checkHeardWitnesses(r *run, round Round) {
	if round.After.Standing != wire.Unproven || round.Clock-r.startedAt >= m.hearing {
		return
	}
	voters, _ := ledger.SplitMembers(round.After.Members)
	for witness := range (voters & m.ledger.Steady() &^ place.SetOf(r.place)).All() {
		if r.peers[witness].statusAt == 0 {
			failure.Raise(failure.LossNoticed, "replica %v votes %v after it started, and has not heard from %v",
				r.place, round.Clock-r.startedAt, witness)
		}
	}
}

// witness notes a Proven replica's acknowledgement to this run, if it is news to the leader of its term.
func (m *Monitor) witness(from *peer, envelope *wire.Envelope, round Round) {
	ack, isAck := envelope.Body.(*wire.Ack)
	if !isAck {
		return
	}
	if reached := (wire.LogID{Term: envelope.Term, End: ack.Match}); reached.Compare(from.acked) > 0 {
		from.acked = reached
		if envelope.Standing == wire.Proven && round.After.Role == wire.Leader && round.After.Term == envelope.Term {
			from.witnessed = m.markAt(reached.Term, reached.End)
		}
	}
}

// checkSightings sees that a peer status tells its receiver how far it was seen to come: no less, and nothing made up.
func (m *Monitor) checkSightings(r *run, envelope *wire.Envelope, peerStatus *wire.PeerStatus, status *wire.Status) {
	sighting, to := wire.Sighting{Node: envelope.To}, place.Place(envelope.To)
	if at := slices.IndexFunc(peerStatus.Sightings, func(s wire.Sighting) bool { return s.Node == envelope.To }); at >= 0 {
		if sighting = peerStatus.Sightings[at]; !m.acks[sighting] && m.ledger.LeaderOf(sighting.Reached.Term) != to {
			failure.Raise(failure.Witnessed, "replica %v says that %v acknowledged %v, which it never did",
				r.place, to, sighting.Reached)
		}
	}
	voters, _ := ledger.SplitMembers(status.Members) // The ledger may not yet have seen a removal.
	if seen := r.peers[to].witnessed; sighting.Reached.Compare(seen) < 0 && (m.ledger.Steady() & voters).Has(to) {
		failure.Raise(failure.Witnessed, "replica %v saw %v acknowledge %v, and tells it of %v",
			r.place, to, seen, sighting.Reached)
	}
}

// unheardRun stands for the boot number of a sole voter that has had nobody to send it to. Real ones are odd.
const unheardRun wire.Incarnation = 2

// checkHeir sees that a run claims only the name of the last one that was admitted on its machine, with no reboot or verdict of
// Lost since.
func (r *run) checkHeir(round Round) {
	for _, envelope := range round.Sent {
		if envelope.HeirOf == 0 || r.isHeir {
			continue
		}
		if r.isHeir = true; envelope.HeirOf != r.name && r.name != unheardRun {
			failure.Raise(failure.Mandated, "replica %v counts as run %x, and may count only as %x", r.place, envelope.HeirOf, r.name)
		}
	}
	switch round.After.Standing {
	case wire.Proven:
		r.name = cmp.Or(r.boot, unheardRun)
	case wire.Lost:
		r.name = 0
	}
}
