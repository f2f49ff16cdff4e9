package raft

import (
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/wire"
)

// A peer that has been out of touch cannot tell this replica that it was reverted meanwhile (see recovery_reverted.go). But the archive's copy
// of the anchor can. So when such a peer comes back, a Proven replica reads that copy, and until then holds back whatever could make
// a majority of the two: requests for votes, votes, and answers to heartbeats. If that peer leads, it also gets no answers or acknowledgements.
//
// Promise 5 cannot wait for the archive, so it gets only as long as a restarted replica gives its peers to accuse it.

// Recall is that reading of the copy.
type Recall struct {
	*Node
	isWanted  bool
	isReading bool
	holdUntil time.Duration
	waiting   []*wire.Envelope
}

// Begin reports whether the caller should read the copy now. It must then call Finish.
func (r *Recall) Begin() bool {
	begins := r.isWanted
	r.isWanted = false
	return begins
}

// Finish takes how far the copy says that this replica has acknowledged, which is zero if no signed copy could be read.
func (r *Recall) Finish(reached wire.LogID) {
	r.isReading, r.holdUntil = false, 0
	// What this run knew at its start may be of a history that has come to nothing.
	isNews := reached.Compare(r.config.Anchored) > 0
	if r.parting == nil && r.hard.Standing == wire.Proven && isNews && r.memory.hasForgottenAck(reached) {
		r.board.Warn(notice.DiskRolledBack, "this machine was reverted together with its memory, or another process has been admitted "+
			"as this replica: the archive's copy of its anchor is at %v, which it does not remember acknowledging. It will stop", reached)
		r.stopAsReverted()
	}
	for _, p := range r.Roster.peers {
		p.isRecalled = true
	}
}

// startFor reports whether the copy has yet to be read since a peer came back, and sees that it will be.
func (r *Recall) startFor(returned *peer) bool {
	if !r.config.AnchorIsArchived || r.hard.Standing != wire.Proven { // The copy was read at the start.
		returned.isRecalled = true
	}
	if !returned.isRecalled && !r.isReading {
		r.isWanted, r.isReading, r.holdUntil = true, true, r.now+r.timers.ElectionTimeout
	}
	return !returned.isRecalled
}

// awaits reports whether this replica must not yet make a majority with a peer. Nothing waits for a reading that has outlasted its time.
func (r *Recall) awaits(p *peer) bool { return r.startFor(p) && r.now < r.holdUntil }

// holds reports whether it has kept an envelope for later.
func (r *Recall) holds(from *peer, envelope *wire.Envelope) bool {
	var makesMajority bool
	switch body := envelope.Body.(type) {
	case *wire.VoteRequest:
		makesMajority = !r.judge.defendsLeader(body)
	case *wire.VoteResponse, *wire.HeartbeatReply:
		makesMajority = true
	}
	if !makesMajority || !r.awaits(from) {
		return false
	}
	if len(r.waiting) < 4*maxPeers {
		r.waiting = append(r.waiting, envelope)
	}
	return true
}

func (r *Recall) release() {
	if r.now < r.holdUntil {
		return
	}
	for _, envelope := range r.waiting {
		if from := r.Roster.find(envelope.From); from != nil && from.incarnation == envelope.FromIncarnation && r.parting == nil {
			r.dispatch(from, envelope)
		}
	}
	r.waiting = nil
}
