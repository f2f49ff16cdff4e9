package raft

import (
	"tideline/internal/core/base/notice"
	"tideline/internal/core/relay"
	"tideline/internal/core/wire"
)

// copier is the one role of a node whose ID is a relay's. It takes only committed frames, from the source that package relay
// has chosen, so it never truncates, and nothing that it forgets matters to anyone. Its roster is empty, and no replica's holds it.
type copier struct {
	*Node
	uplink  *relay.Uplink
	early   earlyFrames
	strands strands
	// newsAfter, if not 0, is how far a snapshot from newsFrom must reach. See news.go.
	newsAfter wire.Position
	newsFrom  wire.NodeID
	// admission is a linearizable read that began with this run. The relay answers readers once that is ready.
	admission ReadTicket
	// admittedAt is the first answer to that read, or 0. All that was confirmed before this run lies before it.
	admittedAt wire.Position
}

func newCopier(n *Node) *copier {
	n.log.commitTo(n.log.Last().End)
	return &copier{Node: n, uplink: n.tree.Uplink(), admission: n.BeginRead()}
}

// CaughtUpSource is the source if that has all that was confirmed before this run began, and otherwise 0. An edge answers
// from its source's log, so this is what catching up means for it.
func (n *Node) CaughtUpSource() wire.NodeID {
	if r, isRelay := n.role.(*copier); isRelay && r.admittedAt != 0 && r.uplink.SourceHas(r.admittedAt) {
		return r.uplink.Source()
	}
	return 0
}

func (r *copier) receive(_ *peer, envelope *wire.Envelope) {
	fromSource := envelope.From == r.uplink.Source()
	switch body := envelope.Body.(type) {
	case *wire.Beacon:
		r.receiveBeacon(envelope, body)
	case *wire.Replicate:
		if r.uplink.PassOn(envelope.From, body); fromSource {
			r.receiveInOrder(body)
		}
	case *wire.SnapshotChunk:
		if fromSource {
			r.keepProof(body.Proof)
			r.uplink.Supplied()
		}
	case *wire.ReadIndexResponse:
		if r.stopIfForked(body.Commit) {
			return
		}
		r.reads.answer(*body)
		if r.admittedAt == 0 && r.reads.answered >= r.admission {
			r.admittedAt = body.Commit.End
		}
		r.uplink.Confirmed()
	case *wire.Expel:
		r.expelled = &wire.Expel{}
	}
}

func (r *copier) receiveBeacon(envelope *wire.Envelope, beacon *wire.Beacon) {
	r.uplink.ReceiveBeacon(envelope, beacon)
	if beacon.FalseProof && !envelope.From.IsRelay() {
		r.Proofs.latest = "" // The source's next message replaces it, on the disk too.
	}
	if beacon.Leader != 0 && envelope.Term > r.hard.Term {
		r.enterTerm(envelope.Term, 0)
	}
	if envelope.From == r.uplink.Source() && !(r.uplink.SourceIsFit() && r.stopIfForked(beacon.Commit)) {
		r.keepProof(beacon.Proof)
	}
}

// stopIfForked halts the relay if its log contradicts what its source has committed. That covers a relay which is level
// with its source or ahead of it. One that is behind is checked by the source, when it visits.
func (r *copier) stopIfForked(sourceCommit wire.Tip) bool {
	forked := r.log.contradicts(sourceCommit)
	if forked {
		r.expelled = &wire.Expel{}
	}
	return forked
}

func (r *copier) receiveInOrder(message *wire.Replicate) {
	r.keepProof(message.Proof)
	r.early.release(r.Node, r.receiveFrames)
	r.takeStrands()
	// To a team, an empty message speaks only of what came before it on the same connection.
	mayOvertake := r.uplink.IsDistant() || r.uplink.IsInTeam() && len(message.Frames) > 0
	if mayOvertake && message.After.End > r.log.Last().End {
		r.uplink.FramesArrived()
		r.strands.hold(r.now, message, 2*relay.DistantWindows*r.config.WindowBytes)
	} else {
		r.early.receiveOrHold(r.Node, message, r.receiveFrames)
	}
}

func (r *copier) receiveFrames(message *wire.Replicate) {
	if !r.log.Passes(message.After) {
		if !r.awaitsFile() {
			r.uplink.FramesLost(message.Attempt)
		}
		return
	}
	for _, frame := range message.Frames {
		if frame.After() != r.log.Last() || !r.storage.HasRoomFor(frame) {
			continue
		}
		if !frame.Follows(r.log.LastTip()) || frame.FirstIndex() != r.log.Entries() { // A fork that the source missed.
			r.expelled = &wire.Expel{}
			return
		}
		if frame.Term() > r.hard.Term {
			r.enterTerm(frame.Term(), 0)
		}
		r.log.append(frame)
		r.log.commitTo(frame.End())
		r.storage.Append(frame)
		r.uplink.Supplied()
	}
}

func (r *copier) advance() {
	r.early.release(r.Node, r.receiveFrames)
	r.takeStrands()
	source := r.uplink.Source()
	willSoonHaveRoom := r.Conditions.Rationed && !r.Conditions.DiskHung
	r.uplink.Advance(relay.Conditions{
		NoRoom: !r.storage.HasRoom(r.log.Last().End) && !willSoonHaveRoom,
		HasGap: r.Conditions.HasGap, Waiting: r.reads.answered < r.reads.wanted, Readers: r.Conditions.Readers,
		Beyond: r.beyond(),
	})
	if r.uplink.Source() != source {
		r.early, r.strands = earlyFrames{}, strands{}
		r.reads.askAgain()
	}
	if !r.config.ID.IsGateway() && r.hard.Standing != wire.Proven && r.ReadsReady() >= r.admission {
		r.board.Info(notice.Admitted, "caught up at %v: this relay now answers readers", r.log.Commit())
		r.disk.setStanding(wire.Proven)
		r.uplink.Admitted()
	}
}

// emit repeats any request for news, which a node forgets after a few tours.
func (r *copier) emit() {
	if touring := r.uplink.Emit(); touring && r.newsAfter != 0 {
		r.newsFrom = r.uplink.Informant(r.newsFrom)
		r.Send(r.newsFrom, wire.RequestSnapshot(r.newsAfter))
	}
}
