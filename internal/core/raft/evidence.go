package raft

import (
	"slices"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/wire"
)

// Peer statuses, requests for votes and a leader's messages say how far their sender knows the log to be committed. So do the proofs
// that clients and relays show (see witness.go). That is evidence, and it stays true whatever becomes of the sender. A replica
// keeps the furthest evidence that it has heard, passes it on in its own peer statuses, and saves it with its sightings.
//
// In plain Raft this would add nothing, because a candidate that lacks a committed frame cannot get a majority. After a
// rollback it can. So no replica votes for, leads with or follows a log that lacks a frame which the evidence covers.
// That costs promise 5 nothing: three intact disks hold every committed frame between them.

// alarmInterval is how often a warning about evidence is repeated while its cause lasts.
const alarmInterval = time.Minute

// Evidence log summaries the longest committed log that this replica has heard of. It is zero if the replica's own commit
// position has reached that. The caller must not change it.
func (n *Node) Evidence() wire.LogSummary { return n.evidence }

// EvidenceIsUrgent reports whether the evidence should be saved at once, because it may be all that keeps this replica from
// electing a log that lacks committed frames. Under a leader it changes with every peer status, and is saved only now and then.
func (n *Node) EvidenceIsUrgent() bool {
	return n.Leader() == 0 && n.lacksCommittedFrames()
}

// RecordEvidence takes note of how far another log is known to be committed.
func (n *Node) RecordEvidence(other *wire.LogSummary) {
	if n.hasForkedFrom(other) {
		n.reportFork(other.Commit)
		return
	}
	if other.Commit.End > max(n.evidence.Commit.End, n.log.Commit().End) {
		n.evidence = other.Committed()
	}
}

// hasForkedFrom reports whether this log and another have committed different frames at the same position.
func (n *Node) hasForkedFrom(other *wire.LogSummary) bool {
	if other.Commit.End <= n.log.Commit().End {
		return !n.log.Passes(other.Commit)
	}
	return other.Lacks(n.log.Commit())
}

// reportFork raises the alarm for evidence that has come too late. The cluster goes on, and its leader tells the bearer
// of the evidence to stop (see receiveReject).
func (n *Node) reportFork(other wire.LogID) {
	n.proofs.latest = "" // It may be of the other history.
	if n.now < n.nextForkAlarmAt {
		return
	}
	n.nextForkAlarmAt = n.now + alarmInterval
	n.board.Warn(notice.HistoryForked, "acknowledged entries have been lost: this log is committed to %v, and a different "+
		"one to %v. The cluster resumed unconfirmed while a disk was rolled back. See 'A forked replica' in the runbook",
		n.log.Commit(), other)
}

// expireEvidence drops evidence that this replica's own commit position has reached, or has contradicted.
func (n *Node) expireEvidence() {
	if n.evidence.Commit.End == 0 {
		return
	}
	evidence := n.evidence
	if n.hasForkedFrom(&evidence) {
		n.reportFork(evidence.Commit)
		n.evidence = wire.LogSummary{}
	} else if evidence.Commit.End <= n.log.Commit().End {
		n.evidence = wire.LogSummary{}
	}
}

// reportMissingHolder tells the operator why a connected majority elects nobody.
func (n *Node) reportMissingHolder() {
	if n.config.ID.IsRelay() {
		return // It elects nobody, though beside a sole voter it counts itself a majority.
	}
	stalled := n.now-n.stalledSince > n.timers.Grace
	if !stalled || n.now < n.nextHolderAlarmAt {
		return
	}
	if !(diagnosis{n}).lacksHolder() {
		return
	}
	commit, _ := n.wantedCommit()
	n.nextHolderAlarmAt = n.now + alarmInterval
	n.board.Warn(notice.HolderAwaited, "the log is known to be committed to %v, and no replica in touch has that much. "+
		"Waiting for one that does: see 'Waiting for a holder' in the runbook", commit)
}

// evidenceRulesOut reports whether a candidate's log lacks a frame that is known to be committed. If that log has
// committed something else in its place, the cluster has already resumed without the frame, and must go on.
func (n *Node) evidenceRulesOut(candidate *wire.LogSummary) bool {
	return candidate.Lacks(n.evidence.Commit) && !n.evidence.Lacks(candidate.Commit)
}

// lacksCommittedFrames is evidenceRulesOut for this replica's own log.
func (n *Node) lacksCommittedFrames() bool {
	return !n.log.Passes(n.evidence.Commit) && !n.hasForkedFrom(&n.evidence)
}

// evidenceContradicts reports whether some other frame is known to be committed at this one's position.
func (n *Node) evidenceContradicts(frame wire.Frame) bool {
	return frame.Start() < n.evidence.Commit.End && n.evidence.Lacks(frame.LogID())
}

// evidenceContradictsPrefix reports whether this log, up to a position, has parted from one that is known to be committed.
func (n *Node) evidenceContradictsPrefix(end wire.Position) bool {
	if end <= n.log.Commit().End {
		return false
	}
	if end >= n.evidence.Commit.End {
		return !n.log.Passes(n.evidence.Commit)
	}
	return n.evidence.Lacks(n.log.markAt(end))
}

// commitByEvidence commits the frames of this log that the evidence covers. It is called before any frame is dropped,
// so that a replica never discards what it knows to be committed.
func (n *Node) commitByEvidence() {
	for _, frame := range n.log.framesFrom(n.log.Commit().End) {
		if n.evidence.TermStarts.Passes(frame.LogID(), n.evidence.Commit.End) {
			n.log.commitTo(frame.End())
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
		last.EndIndex()-first.FirstIndex(), first.FirstIndex(), name)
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
func (n *Node) wantedCommit() (commit wire.LogID, wanted bool) {
	if n.lacksCommittedFrames() {
		return n.evidence.Commit, true
	}
	return n.log.Commit(), n.endsAtSnapshot()
}

func holds(p *peer, commit wire.LogID) bool {
	return !p.peerStatus.AtSnapshot && !p.peerStatus.Lacks(commit)
}

// isSoleHolder reports whether this replica lacks committed frames that only one replica in touch has. Any majority of
// intact disks must then include that replica.
func (n *Node) isSoleHolder(holder *peer) bool {
	commit, wanted := n.wantedCommit()
	return wanted && !slices.ContainsFunc(n.peers, func(p *peer) bool {
		return p != holder && n.heardWithin(p, n.timers.Grace) && holds(p, commit)
	})
}

// noteSoleHolder keeps track of a replica that every majority of intact disks must include.
//
// If a whole majority has been seen to lack committed frames, one of its disks was rolled back. Promise 5 then owes that
// majority nothing, even once it has been sent those frames. So their holder keeps its turn for the rest of its log, until
// some other replica is heard.
func (n *Node) noteSoleHolder() {
	if n.shortQuorumAt <= n.stalledSince {
		n.shortQuorum = nil
	}
	commit, _ := n.wantedCommit()
	if commit != n.wanted {
		n.wanted = commit
		n.wantedSince = n.now
	}
	stalled := n.now-n.stalledSince > n.timers.Grace
	// A peer status may be late, and older than the commit. It shows a lack only if it was sent after we knew of that commit.
	lacks := func(p *peer) bool { return p.peerStatusSentAfter > n.wantedSince && !holds(p, commit) }
	var others []*peer
	for _, p := range n.peers {
		if holds(p, commit) && n.isSoleHolder(p) {
			p.neededAt = n.now
			if stalled && n.majorityAmong(lacks) {
				n.noteShortQuorum(p)
			}
		}
		if n.heardWithin(p, n.timers.Grace) && !slices.Contains(n.shortQuorum, p.id) {
			others = append(others, p)
		}
	}
	if n.shortQuorum != nil && len(others) == 1 {
		others[0].neededAt = n.now
	}
}

func (n *Node) noteShortQuorum(holder *peer) {
	n.shortQuorumAt = n.now
	n.shortQuorum = nil
	for _, p := range n.peers {
		if p != holder && n.now < p.countsUntil {
			n.shortQuorum = append(n.shortQuorum, p.id)
		}
	}
}
