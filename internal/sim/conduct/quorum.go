package conduct

import (
	"slices"

	"tideline/internal/core/wire"
	"tideline/internal/sim/failure"
	"tideline/internal/sim/place"
)

// Moment orders requests and the answers to leaders, however close in time they are.
type Moment uint64

// Now is the present moment.
func (m *Monitor) Now() Moment { return m.moment }

func (m *Monitor) answer(r *run, envelope *wire.Envelope) {
	r.checkAddressed(envelope)
	m.moment++
	m.answeredAt[r.place] = m.moment
}

// Confirmed judges an answer that claims to be current: a majority must have answered a leader since it was asked.
func (m *Monitor) Confirmed(by place.Place, asked Moment, answer wire.Message) {
	var since place.Set
	for where := range place.Machines.All() {
		if m.answeredAt[where] > asked {
			since |= place.SetOf(where)
		}
	}
	for leader := range place.Machines.All() {
		if m.ledger.Forked() || m.ledger.IsMajority(since|place.SetOf(leader)) {
			return
		}
	}
	failure.Raise(failure.Confirmed, "replica %v gave a %T, and only {%v} have answered a leader since it was asked for",
		by, answer, since)
}

func (m *Monitor) checkAck(r *run, envelope *wire.Envelope, ack *wire.Ack) {
	if leader := m.ledger.LeaderOf(envelope.Term); leader.Node() != envelope.To {
		failure.Raise(failure.Acknowledged, "replica %v follows %d in term %d, which is not its leader",
			r.place, envelope.To, envelope.Term)
	}
	if ack.Written != 0 && !m.ledger.Impaired.Has(r.place) && !m.ledger.Copies.Synced(r.place, envelope.Term, ack.Written) {
		failure.Raise(failure.Acknowledged, "replica %v says that it has written %v, which its disk has not synced", r.place, ack.Written)
	}
	t := m.term(envelope.Term)
	t.acked[r], t.written[r], r.acked = max(t.acked[r], ack.Match), max(t.written[r], ack.Furthest()), max(r.acked, ack.Match)
	m.acks[wire.Sighting{Node: envelope.From, Reached: m.markAt(envelope.Term, ack.Match)}] = true
}

// markAt is the mark at a position in the log of a term's leader. An older frame can be acknowledged before the ledger has seen
// any of that term, and is then found in the log that the leader stood with.
func (m *Monitor) markAt(number wire.Term, end wire.Position) wire.LogID {
	if mark := m.ledger.MarkAt(number, end); mark != (wire.LogID{}) {
		return mark
	}
	return m.ledger.MarkAt(m.term(number).stoodWith[m.ledger.LeaderOf(number)], end)
}

// checkCommit requires acknowledgements in this term from a majority of runs that are Proven, or that elected the leader
// by all, or on a bet that the committed log records. It takes frames that are only written from no fewer than all the voters.
func (m *Monitor) checkCommit(leader *run, round Round) {
	before, after := round.Before, round.After
	// A leader is its own witness.
	m.acks[wire.Sighting{Node: after.Node, Reached: m.markAt(after.Term, after.Durable)}] = true
	if before == nil || before.Role != wire.Leader || before.Term != after.Term || before.Commit == after.Commit {
		return
	}
	t := m.term(after.Term)
	var counted, written place.Set
	if after.Durable >= after.Commit {
		counted = place.SetOf(leader.place)
	}
	if m.ledger.Impaired.Has(leader.place) || m.ledger.Copies.Synced(leader.place, after.Term, after.Commit) {
		written = place.SetOf(leader.place)
	}
	vouched := t.byAll || m.ledger.UnconfirmedBy(after.Term, after.Commit)
	for r, acked := range t.acked {
		elected := func(b voteResponse) bool {
			return vouched && b.from == r && (b.standing != wire.Lost || t.byAll && b.remembers)
		}
		if t.written[r] >= after.Commit && (r.proven || r.isHeir || slices.ContainsFunc(t.voteResponses, elected)) {
			if written |= place.SetOf(r.place); acked >= after.Commit {
				counted |= place.SetOf(r.place)
			}
		}
	}
	if !m.ledger.MayCommit(after.Term, after.Commit, counted) && !m.ledger.Copies.MayCommitWritten(after.Term, before.Commit, after.Commit, written) {
		failure.Raise(failure.Acknowledged, "replica %v committed %v in term %d, and of those that count only {%v} had it, and {%v} had written it",
			leader.place, after.Commit, after.Term, counted, written)
	}
}

// forwarded names a write that a follower passed on.
type forwarded struct {
	by, via wire.Incarnation
	id      wire.RequestID
}

func (m *Monitor) checkAnsweredOnce(envelope *wire.Envelope, answer *wire.Forwarded) {
	for _, result := range answer.Results {
		write := forwarded{envelope.FromIncarnation, envelope.ToIncarnation, result.ID}
		if m.answers[write] {
			failure.Raise(failure.DecidedOnce, "replica %d answered write %d of proxy %d twice", envelope.From, write.id, envelope.To)
		}
		m.answers[write] = true
	}
}
