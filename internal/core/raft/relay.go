package raft

import (
	"slices"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/wire"
)

// relay is the one role of a node whose ID is a relay's. It takes only committed frames, so any node that has them will
// do as its source, it never truncates, and nothing that it forgets matters to anyone. Its roster holds those that it
// visits, and the replicas' rosters never hold it.
//
// A gateway is a relay that asks its source for no frames. All that it takes from there is who leads and who the members are.
type relay struct {
	*Node
	sourcing
	beacon  wire.Beacon   // The source's latest.
	members []wire.Member // What a gateway has been told.
	removed []wire.NodeID

	attempt uint64
	told    wire.Position // What the source last heard that this relay has taken.
	visitAt time.Duration // Of the source.
	early   earlyFrames
	news    relayNews

	// It keeps up if it reaches, in good time, what its source says is committed.
	chased       debt
	currentUntil time.Duration
	// admission is a linearizable read that began with this run. The relay answers readers once that is ready.
	admission ReadTicket
}

func (n *Node) becomeRelay() {
	n.log.commitTo(n.log.Last().End)
	n.role = &relay{Node: n, admission: n.BeginRead(), sourcing: sourcing{prospects: map[wire.NodeID]prospect{}}}
}

// receiveRelaying takes an envelope to or from a relay. Only the bodies listed here pass, so none from a relay can
// touch a term or a commit. For its one effect on votes, see witness.go.
func (n *Node) receiveRelaying(envelope *wire.Envelope) bool {
	if slices.Contains(n.Removed(), envelope.From) {
		return false
	}
	if visit, isVisit := envelope.Body.(*wire.Visit); isVisit && envelope.From.IsRelay() {
		n.receiveVisit(envelope, visit)
		return false
	}
	r, isRelay := n.role.(*relay)
	if _, isBeacon := envelope.Body.(*wire.Beacon); isBeacon && isRelay && envelope.ToBoot == 0 && !envelope.From.IsRelay() {
		r.caller = envelope.From // See relay_recall.go. The relay will visit it, and all else follows from the answer.
	}
	if forThisRun := envelope.ToBoot == n.config.Boot; !forThisRun {
		return false
	}
	switch body := envelope.Body.(type) {
	case *wire.ReadQuery:
		n.receiveRelayQuery(envelope, body.Number)
	case *wire.Fetch:
		return n.visitor(envelope.From) != nil
	case *wire.SnapshotAck:
		v := n.visitor(envelope.From)
		if v != nil && body.IsRequest() {
			v.newsAfter, v.newsAskedAt = body.Mark.End, n.now
			return false
		}
		return v != nil
	case *wire.Forward:
		return !isRelay
	case *wire.Forwarded:
		if isRelay && !envelope.From.IsRelay() {
			r.keepProof(body.Proof)
		}
		return isRelay
	case *wire.Beacon, *wire.Replicate, *wire.ReadAnswer, *wire.Expel, *wire.SnapshotChunk, *wire.Fetched:
		if from := n.find(envelope.From); isRelay && from != nil {
			r.receive(from, envelope)
			return true
		}
	}
	return false
}

func (r *relay) isGateway() bool { return r.config.ID.IsGateway() }

// Members is the latest list of replicas that this node knows. The caller must not change it.
func (n *Node) Members() []wire.Member {
	if r, isRelay := n.role.(*relay); isRelay && r.isGateway() {
		return r.members
	}
	return n.log.Membership().Members
}

// Removed lists the replicas whose removal this node knows to be committed. The caller must not change it.
func (n *Node) Removed() []wire.NodeID {
	if r, isRelay := n.role.(*relay); isRelay && r.isGateway() {
		return r.removed
	}
	return n.log.committedMembership.Removed
}

func (r *relay) receive(from *peer, envelope *wire.Envelope) {
	switch body := envelope.Body.(type) {
	case *wire.Beacon:
		r.receiveBeacon(from, envelope, body)
	case *wire.Replicate:
		if from.id == r.source {
			r.keepProof(body.Proof)
			r.early.release(r.Node, r.receiveFrames)
			r.early.receiveOrHold(r.Node, body, r.receiveFrames)
		}
	case *wire.SnapshotChunk:
		if from.id == r.source {
			r.keepProof(body.Proof)
			r.suppliedAt = r.now
		}
	case *wire.ReadAnswer:
		if r.stopIfForked(body.Commit) {
			return
		}
		r.reads.answer(*body)
		r.confirmedAt = r.now
	case *wire.Expel:
		r.expelled = &wire.Expel{}
	}
}

func (r *relay) receiveBeacon(from *peer, envelope *wire.Envelope, beacon *wire.Beacon) {
	if beacon.Full {
		warnOfTooManyRelays(r.Node, r.config.ID, from.id)
		return
	}
	r.noteProspect(from, envelope, beacon)
	if beacon.FalseProof && !from.id.IsRelay() {
		r.proofs.latest = "" // The source's next message replaces it, on the disk too.
	}
	if beacon.Leader != 0 && envelope.Term > r.hard.Term {
		r.enterTerm(envelope.Term, 0)
	}
	if len(beacon.Relays) > 0 && (r.source == 0 || from.id == r.source) {
		r.setRelays(beacon.Relays)
	}
	if from.id != r.source {
		return
	}
	if r.fit(from.id) && r.stopIfForked(beacon.Commit) {
		return
	}
	r.beacon = *beacon
	r.keepProof(beacon.Proof)
	if r.isGateway() {
		r.currentUntil = r.now + r.timers.ElectionTimeout
		if len(beacon.Members) > 0 && r.fit(from.id) {
			r.members, r.removed = beacon.Members, beacon.Removed
		}
		return
	}
	if r.chased.end <= r.log.Commit().End {
		r.chased = debt{end: beacon.Commit.End, at: r.now}
	}
}

// stopIfForked halts the relay if its log contradicts what its source has committed. That covers a relay which is level
// with its source or ahead of it. One that is behind is checked by the source (see receiveVisit).
func (r *relay) stopIfForked(sourceCommit wire.Tip) bool {
	forked := r.log.contradicts(sourceCommit)
	if forked {
		r.expelled = &wire.Expel{}
	}
	return forked
}

func (r *relay) receiveFrames(message *wire.Replicate) {
	if !r.log.Passes(message.After) {
		if message.Attempt == r.attempt && !r.awaitsFile() { // Some were lost. Later messages of the same attempt say nothing new.
			r.attempt, r.visitAt = r.attempt+1, r.now
		}
		return
	}
	for _, frame := range message.Frames {
		if frame.After() != r.log.Last() || !r.storage.HasRoomFor(frame) {
			continue
		}
		if !frame.Follows(r.log.lastTip()) || frame.FirstIndex() != r.log.entries() { // A fork that the source missed.
			r.expelled = &wire.Expel{}
			return
		}
		if frame.Term() > r.hard.Term {
			r.enterTerm(frame.Term(), 0)
		}
		r.log.append(frame)
		r.log.commitTo(frame.End())
		r.storage.Append(frame)
		r.suppliedAt = r.now
	}
}

func (r *relay) advance() {
	if r.chased.at != 0 && r.chased.end <= r.log.Commit().End {
		r.currentUntil = r.chased.at + r.timers.Patience
	}
	r.early.release(r.Node, r.receiveFrames)
	r.chooseSource()
	if !r.isGateway() && r.hard.Standing != wire.Proven && r.ReadsReady() >= r.admission {
		r.board.Info(notice.Admitted, "caught up at %v: this relay now answers readers", r.log.Commit())
		r.setStanding(wire.Proven)
		r.tourAt = r.now
	}
}

// leader is 0 while the relay is not keeping up, which sends its readers and its own followers elsewhere.
func (r *relay) leader() wire.NodeID {
	if r.now >= r.currentUntil {
		return 0
	}
	return r.beacon.Leader
}

func (r *relay) emit() {
	touring := r.now >= r.tourAt
	if touring {
		r.tourAt = r.now + r.tourPause()
		r.reviseProspects()
	}
	// The source's window reopens with each visit.
	hungry := r.told < r.log.CacheStart() || r.log.bytesFrom(r.told) >= r.config.WindowBytes/4
	for _, p := range r.peers {
		follows := p.id == r.source
		if !touring && !p.owedPulse && !(follows && (hungry || r.now >= r.visitAt)) {
			continue
		}
		if p.owedPulse = false; follows {
			r.told, r.visitAt = r.log.Last().End, r.now+2*r.timers.Heartbeat
		}
		r.SendTo(p.id, p.boot, &wire.Visit{
			Self: r.config.Self, Reading: r.hard.Standing == wire.Proven && r.leader() != 0, Taken: r.log.commitTip(),
			Readers: uint64(r.Conditions.Readers), Proof: r.CommitProof(),
			Follows: follows && !r.isGateway(), Attempt: r.attempt, Curious: touring && (follows || r.source == 0),
			KnownRelays: r.relaysDigest,
		})
	}
	if touring {
		r.askForNews()
	}
}

// Source is where this node gets the log from: a relay's source, or else the leader. It is 0 if there is none.
func (n *Node) Source() wire.NodeID {
	if r, isRelay := n.role.(*relay); isRelay {
		return r.source
	}
	return n.Leader()
}

// leaderBoot is the run of the leader that this node knows of, or 0.
func (n *Node) leaderBoot() wire.Boot {
	switch role := n.role.(type) {
	case *relay:
		return role.beacon.LeaderBoot
	case *leader:
		return n.config.Boot
	case *follower:
		if n.Leader() != 0 {
			return role.leaderBoot
		}
	}
	return 0
}
