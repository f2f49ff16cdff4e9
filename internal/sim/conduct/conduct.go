// Package conduct checks what replicas say to one another against the rules of the protocol, at the instant they say it.
//
// Most mistakes in consensus lose an entry only if several more faults then line up, which may take a million seeds.
// But the mistake itself shows at once: a vote that is not yet on disk, a commit that no majority acknowledged, a read
// that no majority confirmed. The rules here are those that journal/decisions/recovery/recovery-protocol.md argues from. They are judged
// from envelopes alone, and share no code with package raft.
package conduct

import (
	"time"

	"tideline/internal/core/wire"
	"tideline/internal/sim/ledger"
	"tideline/internal/sim/place"
)

// Monitor watches one cluster.
type Monitor struct {
	ledger              *ledger.Ledger
	grace, hearing      time.Duration
	configuredRoundTrip time.Duration

	runs   [place.Limit]*run // The latest of each replica.
	byBoot map[wire.Incarnation]*run
	terms  map[wire.Term]*term
	acks   map[wire.Sighting]bool // Every acknowledgement that was sent.
	votes  [place.Limit]map[wire.Term]wire.NodeID

	moment     Moment
	answeredAt [place.Limit]Moment // When each replica last answered a leader.
	answers    map[forwarded]bool
}

// run is one process of a replica.
type run struct {
	place     place.Place
	boot      wire.Incarnation
	startedAt time.Duration // By its own clock.
	before    int           // How many frames the ledger had seen when it started.
	admitted  bool
	proven    bool // By its own word.
	isHeir    bool // The same, though checkHeir has judged that.
	// name is the run that an heir of this one may count as, or 0.
	name      wire.Incarnation
	acked     wire.Position
	addressed place.Set // Those that have sent this very run something other than a peer status.
	peers     [place.Limit]peer

	answeredAt time.Duration // While it leads: when another replica last answered a heartbeat, or else when it began to lead.

	longestRoundTrip time.Duration // That any peer status to it has shown.
	clockOrigin      time.Duration // What its machine's clock read when the times in its messages were 0.
	roundTrip        time.Duration // To a majority, by its own latest peer status, as far as that can be true.
}

// peer is what a run has heard from another replica.
type peer struct {
	boot wire.Incarnation
	// The latest peer status, and when that came.
	last     wire.LogID
	statusAt time.Duration
	lost     bool
	// The latest acknowledgement, and the latest that makes this run a witness.
	acked, witnessed wire.LogID
}

// term is what was said in one term.
type term struct {
	voteResponses  []voteResponse
	judged         bool // Its election has been checked.
	byAll          bool // Every voter granted or abstained.
	acked, written map[*run]wire.Position

	stoodWith [place.Limit]wire.Term // The term of each candidate's last frame.
}

// Round is one round of a replica: what it was given, and what came of it.
type Round struct {
	Clock         time.Duration // The replica's own.
	Before, After *wire.Status  // Before is nil in a run's first round.
	Admitted      bool          // It took a leader's admission. If it was Lost, it says that it still is until its disk knows.
	Rebooted      bool          // The machine has lost its memory since its last round.
	Halted        bool          // It stopped for good, perhaps before it had taken in all that it was given.
	HasArchive    bool
	Damaged       bool // A block of its disk is, so it may lack a frame and not know.
	Heard, Sent   []*wire.Envelope
}

// New returns a monitor. The grace period is the replicas', and so is the time for which one that has restarted listens
// for its witnesses.
func New(ledger *ledger.Ledger, grace, hearing, configuredRoundTrip time.Duration) *Monitor {
	return &Monitor{
		ledger: ledger, grace: grace, hearing: hearing, configuredRoundTrip: configuredRoundTrip,
		byBoot: map[wire.Incarnation]*run{}, terms: map[wire.Term]*term{},
		acks: map[wire.Sighting]bool{}, answers: map[forwarded]bool{},
	}
}

// Check judges a round. The ledger must have been told of it first.
func (m *Monitor) Check(round Round) {
	if m.ledger.Forked() {
		return
	}
	where, status := place.Place(round.After.Node), round.After
	if round.Before == nil {
		started := &run{place: where, startedAt: round.Clock, before: m.ledger.Seen()}
		if earlier := m.runs[where]; earlier != nil && !round.Rebooted {
			started.name = earlier.name
		}
		m.runs[where] = started
		if m.votes[where] == nil || m.ledger.Impaired.Has(where) {
			m.votes[where] = map[wire.Term]wire.NodeID{}
		}
	}
	r := m.runs[where]
	if r.boot == 0 && len(round.Sent) > 0 {
		r.boot = round.Sent[0].FromIncarnation
		m.byBoot[r.boot] = r
	}
	for _, envelope := range round.Heard {
		m.hear(r, envelope, round)
	}
	if status.Role == wire.Leader {
		r.acked = max(r.acked, status.Durable)
	}
	if r.proven = status.Standing == wire.Proven; (r.proven || round.Admitted) && !r.admitted {
		r.admitted = true
		m.checkAdmission(r, round)
	}
	r.checkHeir(round)
	for _, envelope := range round.Sent {
		m.checkSent(r, envelope, round)
	}
	if status.Role == wire.Leader {
		m.checkMandate(r, status)
		m.checkCommit(r, round)
		m.checkAnswered(r, round)
	}
}

func (m *Monitor) hear(r *run, envelope *wire.Envelope, round Round) {
	from := &r.peers[envelope.From]
	if from.boot != envelope.FromIncarnation {
		from.boot, from.last = envelope.FromIncarnation, wire.LogID{}
	}
	from.lost = from.lost || envelope.Standing == wire.Lost
	if peerStatus, isPeerStatus := envelope.Body.(*wire.PeerStatus); isPeerStatus {
		from.last, from.statusAt = peerStatus.Last, round.Clock
		if envelope.ToIncarnation == r.boot && peerStatus.Echo != 0 {
			roundTrip := round.Clock - r.clockOrigin - time.Duration(peerStatus.Echo+peerStatus.EchoHeld)
			r.longestRoundTrip = max(r.longestRoundTrip, roundTrip)
		}
	} else if envelope.ToIncarnation == r.boot {
		r.addressed |= place.SetOf(envelope.From)
		m.witness(from, envelope, round)
	}
}

func (m *Monitor) checkSent(r *run, envelope *wire.Envelope, round Round) {
	switch body := envelope.Body.(type) {
	case *wire.PeerStatus:
		r.clockOrigin = round.Clock - time.Duration(body.SentAt)
		r.roundTrip = min(time.Duration(body.RoundTrip), r.longestRoundTrip)
		m.checkMembers(body, round.After)
		m.checkSightings(r, envelope, body, round.After)
	case *wire.VoteRequest:
		m.stand(r, envelope, body)
	case *wire.VoteResponse:
		if r.checkAddressed(envelope); body.Granted {
			m.checkHeardWitnesses(r, round)
		}
		if body.Granted && !body.Trial {
			m.voteResponse(r, envelope, body)
		} else if body.Granted && body.Waited {
			m.checkWaited(r, envelope, round)
		}
	case *wire.Ack:
		m.answer(r, envelope)
		m.checkAck(r, envelope, body)
	case *wire.HeartbeatReply:
		m.answer(r, envelope)
	case *wire.Heartbeat:
		if admitted := m.byBoot[envelope.ToIncarnation]; body.Admit && admitted != nil {
			m.checkCaughtUp(admitted)
		}
	case *wire.Forwarded:
		m.checkAnsweredOnce(envelope, body)
	}
}

func (m *Monitor) term(number wire.Term) *term {
	if m.terms[number] == nil {
		m.terms[number] = &term{acked: map[*run]wire.Position{}, written: map[*run]wire.Position{}}
	}
	return m.terms[number]
}

// RunOf is a replica's latest run. Its incarnation is 0 until it has sent something.
func (m *Monitor) RunOf(where place.Place) wire.Run {
	latest := wire.Run{Node: where.Node()}
	if r := m.runs[where]; r != nil {
		latest.Incarnation = r.boot
	}
	return latest
}
