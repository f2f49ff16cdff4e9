package raft

import (
	"slices"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/wire"
)

// A virtual machine can be reverted together with its memory. Its replica does not restart, so it stays Proven although it has
// forgotten votes and acknowledgements. If it led, it goes on to seal other frames under marks that it has used before.
//
// Only a peer can know, or the archive (recovery_recall.go).
// So every envelope echoes the time of the last peer status that its sender had from the receiver. A replica that
// does not remember sending that peer status has been reverted. It checks that first, so it acts on no word of a peer that knows better.
// Times are in nanoseconds, so it is caught whether its clock went back with it, has since caught up, or leapt ahead.
// A peer that has restarted has nothing to echo, but it has saved its sightings, and those are checked too.
// Other envelopes are echoed too (recovery_reminder.go). And since a replica may restart before anyone can tell it, frames are compared by digests.

// rememberedPeerStatuses covers several minutes. An echo from before them is taken on trust.
const rememberedPeerStatuses = 4096

// memory is what this run remembers having sent.
type memory struct {
	*Node
	statusTimes sendingTimes
	stampTimes  sendingTimes // See recovery_reminder.go.
	stamps      madeStamps
	lastLed     wire.Term  // The latest term that this run has led.
	furthestAck wire.LogID // The term and position of its furthest acknowledgement.
	isReverted  bool
}

// recollection is what a replica knows that a peer may have forgotten.
type recollection struct {
	echo uint64 // The SentAt of one of the peer's peer statuses.
	// silentSince is when a silence began in which the peer may have been reverted, until it has seen the echo. Otherwise it is 0.
	silentSince time.Duration
	doubtedTerm wire.Term // The last that it had led by then.
}

func (m *memory) noteStatusSent() { m.statusTimes.add(m.now, rememberedPeerStatuses) }

// noteSilence is called as a peer is heard, and before that is recorded.
func (m *memory) noteSilence(p *peer) {
	if m.now-p.heardAt <= m.timers.Lapse {
		return
	}
	if p.hasStatus && p.silentSince == 0 {
		p.silentSince, p.doubtedTerm = p.heardAt, p.ledTerm
	}
	m.noteReturn(p)
}

// noteSilenceToldOf looks whether a peer status's sender has just had a silence of this replica's, which a reverted clock would hide.
// Such a sender has no recent peer status to echo, or is keeping its old echo.
func (m *memory) noteSilenceToldOf(from *peer, envelope *wire.Envelope, peerStatus *wire.PeerStatus) {
	if time.Duration(peerStatus.EchoHeld) > m.timers.Lapse || envelope.Echo != peerStatus.Echo {
		m.noteReturn(from)
	}
}

// noteReturn is for a peer that has been out of touch, and so could not tell if this leader has been reverted meanwhile.
// It gets no frames until a majority has had the chance to.
func (m *memory) noteReturn(returned *peer) {
	returned.isRecalled = false
	if l, leads := m.role.(*leader); leads {
		if p := l.progressOf(returned.id); p != nil {
			l.awaitNextRound(p)
		}
	}
}

func (l *leader) awaitNextRound(p *progress) {
	if l.round > 0 { // Otherwise a majority has just voted.
		p.awaitedRound = l.round + 1
		l.heartbeatAt = l.now
	}
}

// hasAnswered reports whether a majority of the voters, of any standing, have answered a round of heartbeats.
func (l *leader) hasAnswered(round uint64) bool {
	return l.countSeats(l.log.seats, func(p *progress) bool { return p.round >= round }) >= majority(len(l.log.seats))
}

// noteLapse keeps the old echo if a new peer status remembers less than the last one did. Its sender may have been reverted too briefly
// for a silence, and this peer status would otherwise replace the echo that shows it.
func (m *memory) noteLapse(from *peer, peerStatus *wire.PeerStatus, knowsThisRun bool) {
	const firstPeerStatuses = 3 // A sender forgets this run, and counts from 1 again, whenever it hears a late envelope of an earlier one.
	last := &from.peerStatus
	isNew := peerStatus.SentAt > last.SentAt && peerStatus.Number > firstPeerStatuses
	hasForgotten := !knowsThisRun || peerStatus.Echo < last.Echo || peerStatus.Echo == last.Echo && peerStatus.Number <= last.Number
	if isNew && hasForgotten && from.silentSince == 0 {
		from.silentSince, from.doubtedTerm = m.now, from.ledTerm
	}
}

// advanceEcho takes a new peer status. After a silence the old echo stays until the peer shows that it has had a peer status that carried it.
func (r *recollection) advanceEcho(peerStatus *wire.PeerStatus) {
	if r.silentSince == 0 || time.Duration(peerStatus.Echo) > r.silentSince {
		*r = recollection{echo: peerStatus.SentAt}
	}
}

// mayReuseMarks reports whether an envelope has frames from a leader that fell silent, and may have been reverted meanwhile.
// It has not yet had the chance to find that out.
func (r *recollection) mayReuseMarks(envelope *wire.Envelope) bool {
	_, hasFrames := envelope.Body.(*wire.Replicate)
	return hasFrames && r.isDoubtedIn(envelope.Term)
}

func (r *recollection) isDoubtedIn(term wire.Term) bool {
	return r.silentSince != 0 && term == r.doubtedTerm
}

// echoesForgottenStatus reports whether an envelope shows that this run has been reverted.
func (m *memory) echoesForgottenStatus(envelope *wire.Envelope) bool {
	isForThisRun := envelope.ToIncarnation == m.config.Incarnation
	peerStatus, isPeerStatus := envelope.Body.(*wire.PeerStatus) // Its own echo is the latest, even while the envelope keeps an old one.
	return isForThisRun && (m.hasForgottenStatus(envelope.Echo) || isPeerStatus && m.hasForgottenStatus(peerStatus.Echo) ||
		slices.ContainsFunc(envelope.Reminder.Echoes, m.hasForgottenStamp))
}

func (m *memory) hasForgottenStatus(sentAt uint64) bool {
	return m.statusTimes.lacks(sentAt, rememberedPeerStatuses)
}

// showsForgottenAck reports whether an envelope says that this Proven run has acknowledged more than it remembers.
func (m *memory) showsForgottenAck(envelope *wire.Envelope) bool {
	isForAnotherRun := envelope.ToIncarnation != 0 && envelope.ToIncarnation != m.config.Incarnation
	if isForAnotherRun || m.hard.Standing != wire.Proven {
		return false
	}
	isForgotten := func(s wire.Sighting) bool { return s.Node == m.config.ID && m.hasForgottenAck(s.Reached) }
	switch body := envelope.Body.(type) {
	case *wire.PeerStatus:
		return slices.ContainsFunc(body.Sightings, isForgotten)
	case *wire.Heartbeat: // Once its sighting is recorded, the same one in a peer status is no news.
		return isForgotten(wire.Sighting{Node: m.config.ID, Reached: body.Reached})
	}
	return false
}

func (m *memory) hasForgottenAck(reached wire.LogID) bool {
	// Beyond a leap, it may be a sighting of an earlier run, in a history that has come to nothing.
	isOfThisRun := reached.Term < m.hard.Term+leastTermLeap
	return isOfThisRun && reached.Compare(m.furthestAck) > 0 && reached.Compare(m.disk.sightingOf(m.config.ID)) > 0
}

// showsForgottenFrame reports whether a peer has a frame of this leader's own term, beyond the end of its log.
func (m *memory) showsForgottenFrame(envelope *wire.Envelope) bool {
	if _, leads := m.role.(*leader); !leads {
		return false
	}
	var held wire.LogID
	switch body := envelope.Body.(type) {
	case *wire.PeerStatus:
		held = body.Last
	case *wire.Ack:
		held = wire.LogID{Term: envelope.Term, End: body.Furthest()}
	}
	return held.Term == m.hard.Term && held.End > m.log.Last().End
}

// findReusedMark looks among some frames, and the one that they follow, for one that is not this log's own of the same term.
func (m *memory) findReusedMark(after wire.Tip, frames []wire.Frame) (reused wire.LogID, found bool) {
	if !after.Digest.IsZero() && m.log.hasOtherFrameAt(after) {
		return after.LogID, true
	}
	for _, frame := range frames {
		if previous := frame.Previous(); !previous.Digest.IsZero() && m.log.hasOtherFrameAt(previous) {
			return previous.LogID, true
		}
		own := m.log.FrameAt(frame.Start())
		if own != nil && own.Term() == frame.Term() && own.Digest() != frame.Digest() {
			return frame.LogID(), true
		}
	}
	return wire.LogID{}, false
}

// mayLackFrameOf reports whether a voter's log ends in another frame than this log has under that mark. The voter granted its
// vote by the marks alone, and its frame may be the committed one, unless this log's is known to be.
func (m *memory) mayLackFrameOf(voter wire.Tip) bool {
	return voter.End > m.log.Commit().End && m.log.hasOtherFrameAt(voter)
}

func (m *memory) reportContest(voter wire.NodeID, tip wire.Tip) {
	if m.now < m.Evidence.nextHolderAlarmAt {
		return
	}
	m.Evidence.nextHolderAlarmAt = m.now + alarmInterval
	m.board.Warn(notice.HolderAwaited, "replica %d has another frame than this one at %v, and either may be committed. The leader "+
		"of that term was reverted with its memory: see 'Two frames under one mark' in the runbook", voter, tip.LogID)
}

// reusedMarkIn finds, in a follower's answer, a mark of this log where that follower has another frame.
func (l *leader) reusedMarkIn(body wire.Body) (reused wire.LogID, found bool) {
	switch body := body.(type) {
	case *wire.Reject:
		return body.Reused, body.Reused.End != 0
	case *wire.Ack:
		if reused, found = l.log.differsFrom(body.Match, body.Digest); !found {
			return l.log.differsFrom(body.Written, body.WrittenDigest)
		}
	}
	return reused, found
}

// differsFrom reports whether this log has a frame with some other digest at a position, and gives its mark.
func (l *Log) differsFrom(end wire.Position, digest wire.Digest128) (mark wire.LogID, differs bool) {
	if digest.IsZero() || end > l.Last().End {
		return wire.LogID{}, false
	}
	mark = l.markAt(end)
	return mark, l.differsAt(wire.Tip{LogID: mark, Digest: digest})
}

// settleReusedMark stops this leader if it sealed both frames. If an earlier one did, it stops the follower (see recovery_rival.go).
func (l *leader) settleReusedMark(p *progress, reused wire.LogID, answer wire.Body) {
	switch reject, isReject := answer.(*wire.Reject); {
	case reused.Term == l.hard.Term:
		l.memory.endRevertedRun(p.id)
	case isReject && l.mustCompareCommit(p, reject):
		l.SendTo(p.id, p.incarnation, l.replicateAfter(p, reject.Commit))
	case l.established():
		l.SendTo(p.id, p.incarnation, &wire.Expel{MembershipAge: l.log.committedMembership.Age()})
	}
}

func (m *memory) endRevertedRun(witness wire.NodeID) {
	// A sighting names no run, so that of a machine which has replaced this one looks the same as a forgotten one.
	m.board.Warn(notice.DiskRolledBack, "this machine was reverted together with its memory, or another process has been admitted "+
		"as this replica: replica %d has had a message in its name that it does not remember sending. It will stop", witness)
	m.stopAsReverted()
}

// stopAsReverted makes the disk Lost and ends the run. It takes back the frames that it has sealed under marks which may have been used.
func (n *Node) stopAsReverted() {
	n.memory.isReverted = true
	n.stopAsLost(&wire.Expel{})
	// What it has sealed since would pass for the frames that it had sealed before.
	if commit := n.log.Commit(); n.log.Last().Term == n.memory.lastLed && n.log.Last() != commit {
		n.storage.Erase(n.log.framesFrom(commit.End))
		n.log.truncate(commit)
		n.storage.Truncate(commit)
		n.storage.SaveState(n.hard) // This is durable only after the cut is.
	}
}

// StopAsLoaded ends a run whose machine was loaded from a snapshot of its memory. It may only have been saved and resumed, so
// nothing is known against its disk. The node is silent from now on, and is expelled once its state is durable.
func (n *Node) StopAsLoaded() {
	if n.parting == nil {
		n.fallSilent(&wire.Expel{})
	}
}

// checkWhileParting still lets a peer show such a run that it was reverted. No later run is sent those echoes.
func (m *memory) checkWhileParting(envelope *wire.Envelope) {
	// The peer need not be in the roster: it may have joined since the snapshot.
	isFromPeer := !envelope.From.IsRelay() && !slices.Contains(m.Removed(), envelope.From)
	if m.hard.Standing != wire.Lost && isFromPeer && m.echoesForgottenStatus(envelope) {
		m.endRevertedRun(envelope.From)
	}
}
