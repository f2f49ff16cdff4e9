package explore

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/base/timing"
	"tideline/internal/core/raft"
	"tideline/internal/core/wire"
)

const (
	replicas = 3
	// mostRepeats stops a bug that would give a replica states without end. Correct code needs two more elections for
	// each time that it writes a frame again.
	mostRepeats = 3
)

type eventKind uint8

const (
	arrive eventKind = iota // Of an envelope.
	anchor                  // Of the oldest frame that is only written.
	sync                    // Of the oldest unfinished write.
	propose
	stand
	losePower
	rollBack
	eventKinds
)

// event happens to one replica.
type event struct {
	kind     eventKind
	envelope *letter
}

// replica is the real consensus code, on a disk that the search controls.
type replica struct {
	id   wire.NodeID
	node *raft.Node
	disk disk
	// runs has this replica's boot number, and the newest that it has heard of each peer. They count from 1.
	runs [replicas + 1]wire.Incarnation
	// said is what it has sent in this run and term. The network keeps everything, so a repeat is no news.
	said []*letter
	// heardCommit is the furthest that a vote or a proof has told it in this run. Only a check reads it, so no state differs by it.
	heardCommit wire.Position

	// The checks remember these through any restart.
	led   uint64 // A bit for each term.
	claim claim  // Its latest.
}

// claim is a leader's belief that a log is committed.
type claim struct {
	log  history
	end  wire.Position
	term wire.Term
}

func newReplica(id wire.NodeID, anchorLags bool) *replica {
	r := &replica{id: id, disk: foundingDisk(anchorLags)}
	for peer := 1; peer <= replicas; peer++ {
		r.runs[peer] = 1
	}
	r.start()
	return r
}

func (r *replica) start() {
	// The log starts as one that the cluster has already written to. A rollback to a newly founded disk would be noticed.
	base := raft.Base{History: wire.History{{Cluster: 1}}}
	for id := wire.NodeID(1); id <= replicas; id++ {
		base.Membership = base.Membership.With(wire.Member{ID: id})
	}
	r.said, r.disk.pending, r.disk.hard = nil, nil, r.disk.hard.Restarted(r.disk.last())
	r.heardCommit, r.disk.unanchored = 0, 0 // A start raises the anchor.
	config := raft.Config{
		Cluster: 1, ID: r.id, Incarnation: r.runs[r.id], StrictRecovery: true,
		SegmentBytes: 1 << 30, WindowBytes: 1 << 30, MessageBytes: 1, // One frame a message, so that each can be lost alone.
		Timers: timing.For,
		// The statuses that would bring the key are left out, and a replica that made its own would forget the proof that it had.
		ProofKeys: wire.ProofKeys{}.Replaced(wire.ProofKey{}, 0),
	}
	r.node = raft.New(config, r.disk.hard, nil, raft.NewLog(base, r.disk.frames, 0), &r.disk, new(notice.Board),
		rand.New(rand.NewPCG(1, 1)))
	for _, peer := range r.peers() {
		standing := wire.Unproven
		if r.runs[r.id] > 1 && r.runs[peer] == 1 {
			standing = wire.Proven // As any envelope from it would say.
		}
		r.node.Receive(greeting(peer, r.runs[peer], r.id, standing))
	}
}

func (r *replica) peers() [replicas - 1]wire.NodeID {
	return [...]wire.NodeID{r.id%replicas + 1, (r.id+1)%replicas + 1}
}

// greeting is a peer status that says nothing but its sender's boot number and standing.
func greeting(from wire.NodeID, boot wire.Incarnation, to wire.NodeID, standing wire.Standing) *wire.Envelope {
	return &wire.Envelope{From: from, FromIncarnation: boot, To: to, Standing: standing, Body: &wire.PeerStatus{}}
}

// apply carries out an event, and returns what the real code sends. It panics if the replica breaks a rule by itself.
func (r *replica) apply(e event) (sent []*wire.Envelope) {
	term, led := r.node.Term(), r.node.Role() == wire.Leader
	switch e.kind {
	case arrive:
		if from, boot := e.envelope.From, e.envelope.FromIncarnation; boot > r.runs[from] {
			r.runs[from] = boot
			r.node.Receive(greeting(from, boot, r.id, wire.Unproven)) // Without it, all that differs is that votes wait.
		}
		r.heardCommit = max(r.heardCommit, commitToldBy(e.envelope.Body))
		r.node.Receive(e.envelope.Envelope)
	case stand:
		// An order to take over starts an election at once. A candidate takes orders only after a leader's heartbeat.
		for _, body := range []wire.Body{&wire.Heartbeat{}, &wire.TimeoutNow{}} {
			order := greeting(r.peers()[0], r.runs[r.peers()[0]], r.id, wire.Unproven)
			order.ToIncarnation, order.Term, order.Body = r.runs[r.id], term, body
			r.node.Receive(order)
		}
	case propose:
		r.node.Propose(nil, 1)
	case sync:
		r.disk.finishWrite()
	case anchor:
		r.disk.unanchored--
	case losePower, rollBack:
		if r.runs[r.id]++; e.kind == rollBack {
			r.disk = foundingDisk(r.disk.anchorLags)
		}
		r.start()
	}
	r.node.Advance()
	if r.node.Term() != term {
		r.said, led = nil, false
	}
	if r.node.Expelled() != nil {
		panic("it finds that the cluster has lost what it had committed")
	}
	if r.disk.repeats() > mostRepeats {
		panic("repeated envelopes make it write the same thing again and again")
	}
	if r.node.Role() == wire.Leader {
		r.noteLeading(!led)
		r.node.Proofs.Latest() // It keeps the proof that it makes, which must not depend on whether a message was due.
	}
	return r.node.Emit()
}

func (r *replica) noteLeading(elected bool) {
	term := r.node.Term()
	if elected && r.led>>term&1 != 0 {
		panic("it leads the same term twice")
	}
	if !historyOf(r.frames(), r.claim.end).startsWith(r.claim.log) {
		panic("it leads without a frame that it once committed")
	}
	r.led |= 1 << term
	if end := r.node.Log().Commit().End; end > r.claim.end {
		r.claim = claim{historyOf(r.frames(), end), end, term}
	}
}

func (r *replica) frames() (frames []wire.Frame) {
	log := r.node.Log()
	for frame := log.FrameAt(0); frame != nil; frame = log.FrameAt(frame.End()) {
		frames = append(frames, frame)
	}
	return frames
}

// offers is everything that the replica may be taken to have sent, given what the real code has just sent.
func (r *replica) offers(sent []*wire.Envelope, restarted, hasProofs bool) (offers []*wire.Envelope) {
	for _, envelope := range sent {
		switch body := envelope.Body.(type) {
		case *wire.PeerStatus, *wire.HeartbeatReply, *wire.Reject, *wire.Forward, *wire.Forwarded:
			continue // They serve timers, reads and resending.
		case *wire.VoteResponse:
			if !body.Granted {
				continue // A refusal can only stop what would happen if it were lost.
			}
		case *wire.Ack:
			offers = append(offers, r.acknowledgements(envelope, body)...)
			continue
		case *wire.Replicate:
			if body.Attempt, body.Commit, body.Proof = 0, 0, ""; len(body.Frames) == 0 {
				continue // A frame that the follower already has does the same.
			}
		case *wire.Heartbeat:
			if envelope.Standing, *body = wire.Unproven, (wire.Heartbeat{Admit: body.Admit}); !body.Admit {
				continue // It is among those below.
			}
		}
		offers = append(offers, envelope)
	}
	for _, peer := range r.peers() {
		if restarted {
			offers = append(offers, greeting(r.id, r.runs[r.id], peer, wire.Unproven))
		}
		if r.node.Role() != wire.Leader {
			continue
		}
		bodies := []wire.Body{&wire.Heartbeat{}}
		if proof := r.node.Proofs.Latest(); hasProofs && proof != "" {
			bodies = append(bodies, &wire.Heartbeat{Proof: proof}) // A frame with a proof does the same as this and then the frame.
		}
		for _, frame := range r.frames() {
			bodies = append(bodies, &wire.Replicate{After: frame.After(), Frames: []wire.Frame{frame}})
		}
		for _, body := range bodies {
			envelope := greeting(r.id, r.runs[r.id], peer, r.node.Standing())
			envelope.ToIncarnation, envelope.Term, envelope.Body = r.runs[peer], r.node.Term(), body
			offers = append(offers, envelope)
		}
	}
	known := max(r.node.Log().Commit().End, r.heardCommit)
	if slices.ContainsFunc(offers, func(offer *wire.Envelope) bool { return commitToldBy(offer.Body) > known }) {
		panic("it tells of a commit that it has neither made nor heard of")
	}
	return offers
}

// commitToldBy is how far an envelope's evidence says that the log is committed. Its receiver takes that on trust.
func commitToldBy(body wire.Body) wire.Position {
	switch body := body.(type) {
	case *wire.VoteRequest:
		return max(body.Committed.End, body.Commit.End)
	case *wire.VoteResponse:
		return body.Committed.End
	case *wire.Heartbeat:
		return body.Proof.Commit().End
	}
	return 0
}

// acknowledgements adds to an Ack those of every shorter log. The first frame's matters only to the founding, after
// which it is committed, and lies before any frame that could admit a replica.
func (r *replica) acknowledgements(ack *wire.Envelope, body *wire.Ack) (acks []*wire.Envelope) {
	for _, frame := range r.frames() {
		if frame.End() <= body.Furthest() && (frame.Start() > 0 || r.runs[r.id] == 1 && ack.Term == 1) {
			lesser := *ack
			if lesser.Body = (&wire.Ack{Match: frame.End()}); frame.End() > body.Match {
				lesser.Body = &wire.Ack{Written: frame.End()}
			}
			acks = append(acks, &lesser)
		}
	}
	return acks
}

// history is a log, with a number for each frame.
type history []uint64

// identify stands for a frame and those before it. It leaves out their commands, and the commit positions in their headers.
func identify(frame wire.Frame) uint64 {
	previous := frame.Previous().Digest
	sum := mix(mix(binary.LittleEndian.Uint64(previous[:]), uint64(frame.End())), uint64(frame.Term()))
	return mix(mix(sum, uint64(frame.FirstIndex())), uint64(frame.EndIndex()))
}

// digestByIdentity overwrites a frame's digest. One frame stands for all that have its identity, so replicas that compared true
// digests would find forks that no run has, and refuse frames that every run accepts.
func digestByIdentity(frame wire.Frame) {
	old, digest := frame.Digest(), wire.Digest128{}
	binary.LittleEndian.PutUint64(digest[:], identify(frame))
	copy(frame[bytes.Index(frame, old[:]):], digest[:])
}

func historyOf(frames []wire.Frame, end wire.Position) (h history) {
	for _, frame := range frames {
		if frame.End() <= end {
			h = append(h, identify(frame))
		}
	}
	return h
}

func (h history) startsWith(prefix history) bool {
	return len(h) >= len(prefix) && slices.Equal(h[:len(prefix)], prefix)
}

// view is what the search and its checks need to know of a replica.
type view struct {
	id        wire.NodeID
	role      wire.Role
	term      wire.Term
	accepting bool
	runs      [replicas + 1]wire.Incarnation
	writing   bool
	led       uint64

	log, committed, synced, anchored history
}

func (r *replica) view() view {
	frames, log := r.frames(), r.node.Log()
	return view{
		id: r.id, role: r.node.Role(), term: r.node.Term(), accepting: r.node.Accepting(), runs: r.runs,
		writing: len(r.disk.pending) > 0, led: r.led,
		log: historyOf(frames, log.Last().End), committed: historyOf(frames, log.Commit().End),
		synced: historyOf(r.disk.frames, r.disk.last().End), anchored: historyOf(r.disk.frames, r.disk.anchoredEnd()),
	}
}

// allows reports whether an event can happen. An envelope cannot arrive between runs that have parted.
func (v *view) allows(e event) bool {
	switch e.kind {
	case arrive:
		return e.envelope.FromIncarnation >= v.runs[e.envelope.From] && (e.envelope.ToIncarnation == 0 || e.envelope.ToIncarnation == v.runs[v.id])
	case anchor:
		return len(v.anchored) < len(v.synced)
	case sync:
		return v.writing
	case propose:
		return v.accepting
	case stand:
		return v.role != wire.Leader
	}
	return true
}
