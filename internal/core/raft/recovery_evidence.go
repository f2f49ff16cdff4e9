package raft

import (
	"slices"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/wire"
)

// Peer statuses, requests for votes and a leader's messages say how far their sender knows the log to be committed. So do the proofs
// that clients and relays show (see recovery_witness.go). That is evidence, and it stays true whatever becomes of the sender. A replica
// keeps the furthest evidence that it has heard, passes it on in its own peer statuses, and saves it with its sightings.
//
// In plain Raft this would add nothing, because a candidate that lacks a committed frame cannot get a majority. After a
// rollback it can. So no replica votes for, leads with or follows a log that lacks a frame which the evidence covers.
// That costs promise 5 nothing: three intact disks hold every committed frame between them.

// alarmInterval is how often a warning about evidence is repeated while its cause lasts.
const alarmInterval = time.Minute

// Evidence is what this replica has heard of commits beyond its own, and of who holds them.
type Evidence struct {
	*Node
	furthest  wire.LogSummary
	testimony wire.CommitProof // The witness's proof on which that rests, if it does on one.
	tip       wire.Tip         // The furthest committed frame whose digest a peer has told. See recovery_rival.go.
	// wanted is the latest result of wantedCommit, and wantedSince when it last changed.
	wanted      wire.LogID
	wantedSince time.Duration
	// shortQuorum is the peers that, with this replica, were seen at shortQuorumAt to be a majority that lacks committed frames.
	shortQuorum       []wire.NodeID
	shortQuorumAt     time.Duration
	nextForkAlarmAt   time.Duration
	nextHolderAlarmAt time.Duration
	// ranAt is when this replica last looked for a missing holder, and wokeAt when it last did so after a pause.
	ranAt, wokeAt time.Duration
}

// Furthest describes the longest committed log that this replica has heard of. It is zero if the replica's own commit
// position has reached that. The caller must not change it.
func (e *Evidence) Furthest() wire.LogSummary { return e.furthest }

// IsUrgent reports whether the evidence should be saved at once, because it may be all that keeps this replica from
// electing a log that lacks committed frames. Under a leader it changes with every peer status, and is saved only now and then.
func (e *Evidence) IsUrgent() bool {
	return e.Leader() == 0 && e.lacksCommittedFrames()
}

// Record takes note of how far another log is known to be committed.
func (e *Evidence) Record(other *wire.LogSummary) { e.record(other, "") }

// Testimony is the witness's proof on which Furthest rests, if it does on one.
func (e *Evidence) Testimony() wire.CommitProof { return e.testimony }

// Adopt takes in the Furthest and the Testimony of a peer, or of an earlier run.
func (e *Evidence) Adopt(furthest *wire.LogSummary, testimony wire.CommitProof) {
	if testimony == "" {
		e.Record(furthest)
	} else if !e.Proofs.mayBeForged(testimony) {
		e.record(new(testimony.LogSummary()), testimony)
	}
}

func (e *Evidence) forget() { e.furthest, e.testimony = wire.LogSummary{}, "" }

func (e *Evidence) record(other *wire.LogSummary, testimony wire.CommitProof) {
	if e.hasForkedFrom(other) {
		e.reportFork(other.Commit)
		return
	}
	if other.Commit.End > max(e.furthest.Commit.End, e.log.Commit().End) {
		e.furthest, e.testimony = other.Committed(), testimony
	} else if other.Commit == e.furthest.Commit && testimony == "" {
		e.testimony = "" // A replica's word outlasts any key.
	}
}

// hasForkedFrom reports whether this log and another have committed different frames at the same position.
func (e *Evidence) hasForkedFrom(other *wire.LogSummary) bool {
	if other.Commit.End <= e.log.Commit().End {
		return !e.log.Passes(other.Commit)
	}
	return other.Lacks(e.log.Commit())
}

// reportFork raises the alarm for evidence that has come too late. The cluster goes on, and its leader tells the bearer
// of the evidence to stop (see receiveReject).
func (e *Evidence) reportFork(other wire.LogID) {
	e.Proofs.latest = "" // It may be of the other history.
	if e.now < e.nextForkAlarmAt {
		return
	}
	e.nextForkAlarmAt = e.now + alarmInterval
	e.board.Warn(notice.HistoryForked, "acknowledged entries have been lost: this log is committed to %v, and a different "+
		"one to %v. The cluster resumed unconfirmed while a disk was rolled back. See 'A forked replica' in the runbook",
		e.log.Commit(), other)
}

// expire drops evidence that this replica's own commit position has reached, or has contradicted.
func (e *Evidence) expire() {
	if e.furthest.Commit.End == 0 {
		return
	}
	evidence := e.furthest
	if e.hasForkedFrom(&evidence) || e.log.contradicts(e.testimony.Tip()) {
		e.reportFork(evidence.Commit)
		e.forget()
	} else if evidence.Commit.End <= e.log.Commit().End {
		e.forget()
	}
}

// reportMissingHolder tells the operator why a connected majority elects nobody.
func (e *Evidence) reportMissingHolder() {
	if e.config.ID.IsRelay() {
		return // It elects nobody, though beside a sole voter it counts itself a majority.
	}
	// A running replica advances for every peer status. Time in which it did not run, and so heard nobody, is no stall.
	if e.now-e.ranAt > e.timers.ElectionTimeout {
		e.wokeAt = e.now
	}
	e.ranAt = e.now
	stalled := e.now-max(e.stalledSince, e.wokeAt) > e.timers.Grace
	if !stalled || e.now < e.nextHolderAlarmAt {
		return
	}
	if !(diagnosis{e.Node}).lacksHolder() {
		return
	}
	commit, _ := e.wantedCommit()
	if e.Leader() != 0 && commit.Term == e.Term() {
		return // The leader wrote that frame. A replica that wakes from a pause may not have its peer status yet.
	}
	e.nextHolderAlarmAt = e.now + alarmInterval
	e.board.Warn(notice.HolderAwaited, "the log is known to be committed to %v, and no replica in touch has that much. "+
		"Waiting for one that does: see 'Waiting for a holder' in the runbook", commit)
}

// rulesOut reports whether a candidate's log lacks a frame that is known to be committed. If that log has
// committed something else in its place, the cluster has already resumed without the frame, and must go on.
func (e *Evidence) rulesOut(candidate *wire.LogSummary) bool {
	return candidate.Lacks(e.furthest.Commit) && !e.furthest.Lacks(candidate.Commit)
}

// lacksCommittedFrames is evidenceRulesOut for this replica's own log.
func (e *Evidence) lacksCommittedFrames() bool {
	return !e.holdsFurthest() && !e.hasForkedFrom(&e.furthest)
}

func (e *Evidence) holdsFurthest() bool {
	return e.log.Passes(e.furthest.Commit) && !e.log.hasRivalOf(e.testimony.Tip())
}

// contradicts reports whether some other frame is known to be committed at this one's position.
func (e *Evidence) contradicts(frame wire.Frame) bool {
	return frame.Start() < e.furthest.Commit.End && e.furthest.Lacks(frame.LogID())
}

// contradictsPrefix reports whether this log, up to a position, has parted from one that is known to be committed.
func (e *Evidence) contradictsPrefix(end wire.Position) bool {
	if end <= e.log.Commit().End {
		return false
	}
	if end >= e.furthest.Commit.End {
		return !e.holdsFurthest()
	}
	return e.furthest.Lacks(e.log.markAt(end))
}

// commitCovered commits the frames of this log that the evidence covers. It is called before any frame is dropped,
// so that a replica never discards what it knows to be committed.
func (e *Evidence) commitCovered() {
	if e.log.hasRivalOf(e.testimony.Tip()) {
		return // There is no telling where the two logs part.
	}
	for _, frame := range e.log.framesFrom(e.log.Commit().End) {
		if e.furthest.TermStarts.Passes(frame.LogID(), e.furthest.Commit.End) {
			e.log.commitTo(frame.End())
		}
	}
}

// setAside keeps a copy of frames that are about to be dropped, if an unconfirmed election may be the cause. They are not
// known to be committed, but their clients may have been told that they are saved.
//
// The caller gives the term of what replaces them, and says whether that records such an election. The record may also
// come later in the new log, and the terms have then leapt since.
func (n *Node) setAside(dropped []wire.Frame, replacement wire.Term, unconfirmed bool) {
	leapt := n.hard.Term >= replacement+leastTermLeap
	if len(dropped) == 0 || !unconfirmed && !leapt {
		return
	}
	first, last := dropped[0], dropped[len(dropped)-1]
	name := n.storage.SetAside(dropped)
	n.board.Warn(notice.FramesSetAside, "an unconfirmed election has replaced %d entries from index %d, which this replica "+
		"did not know to be committed. They are kept in %s: see 'Entries that were set aside' in the runbook",
		wire.Distance(first.FirstIndex(), last.EndIndex()), first.FirstIndex(), name)
}

func recordsUnconfirmed(frame wire.Frame) (found bool) {
	_ = frame.Commands(func(command wire.Command) { // The frame has passed its checksum.
		_, isRecord := command.(*wire.Unconfirmed)
		found = found || isRecord
	})
	return found
}

// endsAtSnapshot reports whether this replica has taken a snapshot, and no frame since. It then knows what the committed
// frames imply, but it is no holder of them, and does not stand for election. Otherwise a quorum with a rolled-back disk
// could meet the evidence with a snapshot, and resume without the frames and without whatever their holder has beyond them.
// Among three intact disks there is always one that took those frames as frames, and it can win.
func (n *Node) endsAtSnapshot() bool { return n.joinedAt != 0 && n.joinedAt == n.log.Last().End }

// wantedCommit is the committed log that this replica needs some other to hold, if there is one.
func (e *Evidence) wantedCommit() (commit wire.LogID, wanted bool) {
	if e.lacksCommittedFrames() {
		return e.furthest.Commit, true
	}
	return e.log.Commit(), e.endsAtSnapshot()
}

func holds(p *peer, commit wire.LogID) bool {
	return !p.peerStatus.AtSnapshot && !p.peerStatus.Lacks(commit)
}

// isSoleHolder reports whether this replica lacks committed frames that only one replica in touch has. Any majority of
// intact disks must then include that replica.
func (e *Evidence) isSoleHolder(holder *peer) bool {
	commit, wanted := e.wantedCommit()
	return wanted && !slices.ContainsFunc(e.Roster.peers, func(p *peer) bool {
		return p != holder && e.Roster.heardWithin(p, e.timers.Grace) && holds(p, commit)
	})
}

// noteSoleHolder keeps track of a replica that every majority of intact disks must include.
//
// If a whole majority has been seen to lack committed frames, one of its disks was rolled back. Promise 5 then owes that
// majority nothing, even once it has been sent those frames. So their holder keeps its turn for the rest of its log, until
// some other replica is heard.
func (e *Evidence) noteSoleHolder() {
	if e.shortQuorumAt <= e.stalledSince {
		e.shortQuorum = nil
	}
	commit, _ := e.wantedCommit()
	if commit != e.wanted {
		e.wanted = commit
		e.wantedSince = e.now
	}
	stalled := e.now-e.stalledSince > e.timers.Grace
	// A peer status may be late, and older than the commit. It shows a lack only if it was sent after we knew of that commit.
	lacks := func(p *peer) bool { return p.peerStatusSentAfter > e.wantedSince && !holds(p, commit) }
	var others []*peer
	for _, p := range e.Roster.peers {
		if holds(p, commit) && e.isSoleHolder(p) {
			p.neededAt = e.now
			if stalled && e.Roster.majorityAmong(lacks) {
				e.noteShortQuorum(p)
			}
		}
		if e.Roster.heardWithin(p, e.timers.Grace) && !slices.Contains(e.shortQuorum, p.id) {
			others = append(others, p)
		}
	}
	if e.shortQuorum != nil && len(others) == 1 {
		others[0].neededAt = e.now
	}
}

func (e *Evidence) noteShortQuorum(holder *peer) {
	e.shortQuorumAt = e.now
	e.shortQuorum = nil
	for _, p := range e.Roster.peers {
		if p != holder && e.now < p.countsUntil {
			e.shortQuorum = append(e.shortQuorum, p.id)
		}
	}
}

// Take takes in whatever a message from another replica says of commits. That is true whichever run or term the
// message was meant for. Receive calls it, so it is needed only for an envelope that is held back.
func (e *Evidence) Take(envelope *wire.Envelope) {
	if envelope.From.IsRelay() || e.config.ID.IsRelay() {
		return
	}
	switch body := envelope.Body.(type) {
	case *wire.Heartbeat:
		e.Proofs.trust(body.Proof)
	case *wire.Replicate:
		e.Proofs.trust(body.Proof)
	case *wire.Forwarded:
		e.Proofs.trust(body.Proof)
	case *wire.VoteRequest:
		e.Record(&body.LogSummary)
		e.RecordTip(body.Committed)
	case *wire.VoteResponse:
		e.RecordTip(body.Committed)
	case *wire.PeerStatus:
		e.RecordTip(body.Committed)
	}
}
