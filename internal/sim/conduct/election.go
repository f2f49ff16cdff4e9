package conduct

import (
	"slices"
	"time"

	"tideline/internal/core/wire"
	"tideline/internal/sim/failure"
	"tideline/internal/sim/ledger"
	"tideline/internal/sim/place"
)

// voteResponse is a vote that was granted in an election, or from a Lost replica, an abstention.
type voteResponse struct {
	from      *run
	to        wire.NodeID
	standing  wire.Standing
	remembers bool // It is Lost, and says that the log is as good as its own was. That counts only in an election by all.
}

func (m *Monitor) vote(r *run, number wire.Term, candidate wire.NodeID) {
	if earlier := m.votes[r.place][number]; earlier != 0 && earlier != candidate {
		failure.Raise(failure.OneVote, "replica %v voted for %d and for %d in term %d", r.place, earlier, candidate, number)
	}
	m.votes[r.place][number] = candidate
}

func (m *Monitor) stand(r *run, envelope *wire.Envelope, request *wire.VoteRequest) {
	if envelope.Standing == wire.Lost {
		failure.Raise(failure.Mandated, "replica %v is Lost, and stands for term %d", r.place, request.Term)
	}
	if !request.Trial {
		m.vote(r, request.Term, envelope.From)
		m.term(request.Term).stoodWith[r.place] = request.Last.Term
	}
}

func (m *Monitor) voteResponse(r *run, envelope *wire.Envelope, granted *wire.VoteResponse) {
	number := granted.Term
	m.vote(r, number, envelope.To)
	t := m.term(number)
	t.voteResponses = append(t.voteResponses, voteResponse{r, envelope.To, envelope.Standing, granted.Remembers})
}

// checkMandate judges an election once the leader's first frame shows who the voters are, and what it claims.
func (m *Monitor) checkMandate(leader *run, status *wire.Status) {
	t := m.term(status.Term)
	sides, unconfirmed, opened := m.ledger.Opening(status.Term)
	if t.judged || !opened {
		return
	}
	t.judged = true
	voters := sides[0] | sides[1]
	var heard, intact, proven, remembering place.Set
	for _, b := range append(slices.Clip(t.voteResponses), voteResponse{leader, status.Node, status.Standing, false}) {
		if from := place.SetOf(b.from.place) & voters; b.to == status.Node {
			if heard |= from; b.standing != wire.Lost {
				intact |= from
			}
			if b.remembers {
				remembering |= from
			}
			if b.standing == wire.Proven || b.standing == wire.Unproven && b.from.isHeir {
				proven |= from
			}
		}
	}
	if unconfirmed && m.ledger.IsStrict() {
		m.checkWord(leader, status)
	}
	if t.byAll = heard == voters; t.byAll {
		intact |= remembering
	}
	if !sides.HaveMajorityIn(proven) && (!sides.HaveMajorityIn(intact) || heard != voters && !unconfirmed) {
		failure.Raise(failure.Mandated, "replica %v leads term %d (unconfirmed: %t). Of the voters {%v}, {%v} granted; "+
			"{%v} of those were not Lost, and {%v} Proven", leader.place, status.Term, unconfirmed, voters, heard, intact, proven)
	}
}

// checkWord sees that every run which some resume named has voted for a leader.
func (m *Monitor) checkWord(leader *run, status *wire.Status) {
	withheld := func(named wire.Run) bool {
		granted := func(b voteResponse) bool { return b.from.boot == named.Incarnation && b.to == status.Node }
		return named.Incarnation != leader.boot && !slices.ContainsFunc(m.term(status.Term).voteResponses, granted)
	}
	if !slices.ContainsFunc(m.ledger.Words, func(word wire.Runs) bool { return !slices.ContainsFunc(word, withheld) }) {
		failure.Raise(failure.StrictWaits, "replica %v leads term %d without the vote of some run that the operator named", leader.place, status.Term)
	}
}

// checkWaited judges a voter's word, in a trial, that no better log has come forward. It knows only that the wait
// began no sooner than the run.
func (m *Monitor) checkWaited(r *run, voteResponse *wire.Envelope, round Round) {
	running := round.Clock - r.startedAt
	if running < m.grace {
		failure.Raise(failure.Patient, "replica %v says that it has waited, and has run for %v", r.place, running)
	}
	if running >= m.grace+m.betterLogWait(r) || len(round.Heard) != 1 { // In a longer round, a peer status may have come after the request.
		return
	}
	request, asked := round.Heard[0].Body.(*wire.VoteRequest)
	for other := range (place.Machines &^ place.SetOf(voteResponse.To) &^ m.ledger.Removed()).All() {
		if p := &r.peers[other]; asked && !p.lost && round.Clock-p.statusAt < m.grace &&
			p.last.Compare(request.Last) > 0 && !m.ledger.Overrules(request.Commit, p.last) {
			failure.Raise(failure.Patient, "replica %v would settle for a log at %v, and has just heard of %v from replica %v",
				r.place, request.Last, p.last, other)
		}
	}
}

// betterLogWait is what a better log is owed after the grace period. That is a second grace period, except between sites so
// far apart that promise 5 cannot spare one.
func (m *Monitor) betterLogWait(r *run) time.Duration {
	const farApart, costPerMillisecond = 100 * time.Millisecond, 14
	excess := max(r.roundTrip, m.configuredRoundTrip, farApart) - farApart
	return max(m.grace-costPerMillisecond*excess, m.grace/2)
}

// checkAnswered is check-quorum (see section 6.2 of the Raft dissertation). The followers replace an isolated leader in any
// case, so no promise shows whether it steps down. But until it does, it keeps its clients' writes waiting.
func (m *Monitor) checkAnswered(leader *run, round Round) {
	justElected := round.Before == nil || round.Before.Role != wire.Leader || round.Before.Term != round.After.Term
	answered := slices.ContainsFunc(round.Heard, func(envelope *wire.Envelope) bool {
		_, isReply := envelope.Body.(*wire.HeartbeatReply)
		return isReply
	})
	voters, _ := ledger.SplitMembers(round.After.Members)
	alone := voters&^place.SetOf(leader.place) == 0
	if justElected || answered || alone || round.Halted {
		leader.answeredAt = round.Clock
	}
	limit := 2*time.Second + 4*max(m.configuredRoundTrip, leader.longestRoundTrip) // Twice the replicas' own.
	if silence := round.Clock - leader.answeredAt; silence > limit {
		failure.Raise(failure.StepsDown, "replica %v still leads term %d, and nobody has answered it for %v", leader.place, round.After.Term, silence)
	}
}

// checkMembers sees that a replica goes by the latest membership in its log.
func (m *Monitor) checkMembers(peerStatus *wire.PeerStatus, status *wire.Status) {
	voters, learners := ledger.SplitMembers(status.Members)
	wantVoters, wantLearners, seen := m.ledger.MembersAt(peerStatus.Last)
	if seen && (voters != wantVoters || learners != wantLearners) {
		failure.Raise(failure.MembersByLog, "replica %d has voters {%v} and learners {%v}, and its log, at %v, {%v} and {%v}",
			status.Node, voters, learners, peerStatus.Last, wantVoters, wantLearners)
	}
}
