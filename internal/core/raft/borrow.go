package raft

import (
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/wire"
)

// A holder of the last frames before a crash may not have heard that they were committed. Nothing then obliges the others to
// wait for it for long, and it may be unable to win an election in that time: its link is slow, or its disk is slow, full or Lost.
// So a voter does not only wait for a better log. It also fetches it, which takes one round trip and no write by the holder.
// Once a single voter of a quorum has a frame, that quorum elects no log without it.
//
// A loan is part of the log of a leader whose term is no earlier than the borrower's last frame. It is as if that leader's message
// had come late, except that nothing is acknowledged. So no commit can rest on it, and none is undone by it.

// borrow asks each replica with a better log for the next part of it.
func (n *Node) borrow() {
	if !n.mayBorrow() {
		return
	}
	for _, p := range n.peers {
		if !n.heardWithin(p, n.timers.Grace) || n.now < p.borrowAt || n.now >= n.borrowingEnd(p) {
			continue
		}
		if after, isBetter := n.sharedWith(p); isBetter && p.peerStatus.CacheStart <= after.End {
			p.borrowAt = n.now + n.timers.Grace
			n.send(p, &wire.Borrow{After: after})
		}
	}
}

// sharedWith is the last mark that this log shares with a peer's, if that is a better one to borrow from. A Lost
// replica's may extend this log, but replaces none of it.
func (n *Node) sharedWith(p *peer) (shared wire.LogID, isBetter bool) {
	shared = n.log.Commit()
	if p.peerStatus.Last.Compare(n.log.Last()) <= 0 || p.peerStatus.Lacks(shared) {
		return shared, false
	}
	for _, frame := range n.log.framesFrom(shared.End) {
		if p.peerStatus.Lacks(frame.LogID()) {
			return shared, p.standing != wire.Lost
		}
		shared = frame.LogID()
	}
	return shared, true
}

// mayBorrow reports whether this replica is waiting for an election that the Proven replicas cannot decide.
func (n *Node) mayBorrow() bool {
	stalled := n.Leader() == 0 && n.now-n.stalledSince >= n.timers.Grace/2
	if !stalled || n.config.ID.IsRelay() || !n.mayStand() || n.hasProvenMajority() {
		return false
	}
	if n.voteResponseUnsent() {
		return false // The vote response speaks for the log as it is.
	}
	_, stands := n.role.(*candidate)
	return !stands || n.trial != nil // Until an election has timed out, its voters are judging the log as it is.
}

// borrowingEnd is when the logs must stand still for an unconfirmed election. A broken replica could otherwise keep every
// candidate a frame behind some voter. It follows betterLogWaitEnd, but starts none of that function's clocks.
func (n *Node) borrowingEnd(lender *peer) time.Duration {
	if n.config.StrictRecovery {
		return never
	}
	sharedEnd := max(n.firstInStall(n.comparedAt), n.quorateSince+n.timers.Grace) + n.timers.BetterLogWait
	end := max(sharedEnd, n.deliveryTurnEnd(lender, sharedEnd))
	if lender.standing != wire.Lost {
		end = max(end, n.firstInStall(lender.awaitedAt)+n.timers.LateLogWait)
	}
	return end - n.timers.PreVoteLead
}

func (n *Node) hasProvenMajority() bool {
	count := 0
	if n.hard.Standing == wire.Proven || n.claim().isHeirIn(n.log) {
		count++
	}
	for _, p := range n.peers {
		if n.inTouch(p) && (p.standing == wire.Proven || p.claim().isHeirIn(n.log)) && n.log.Membership().IsVoter(p.id) {
			count++
		}
	}
	return count >= majority(len(n.log.seats))
}

func (n *Node) lend(to *peer, after wire.LogID) {
	isCached := after.End >= n.log.base.End && after.End < n.log.Last().End
	if isCached && n.log.Passes(after) && n.Role() != wire.Leader {
		frames := n.log.batch(after.End, n.log.Last().End, n.config.MessageBytes)
		n.send(to, &wire.Loan{AfterDigest: n.log.digestEnding(after.End), Frames: frames})
	}
}

func (n *Node) takeLoan(from *peer, loan *wire.Loan) {
	if !n.mayBorrow() || n.now >= n.borrowingEnd(from) || len(loan.Frames) == 0 {
		return
	}
	// Frames that extend another log would hide the difference for good, since a leader compares only the last digest.
	if _, found := n.findReusedMark(wire.Tip{LogID: loan.Frames[0].After(), Digest: loan.AfterDigest}, loan.Frames); found {
		return
	}
	for _, frame := range loan.Frames {
		if !n.log.Passes(frame.LogID()) && !n.takeLent(from, frame) {
			return
		}
	}
	from.borrowAt = n.now
}

// takeLent puts a frame in the log, in place of anything that is there.
func (n *Node) takeLent(from *peer, frame wire.Frame) bool {
	if !n.log.Passes(frame.After()) || n.evidenceContradicts(frame) || !n.storage.HasRoom(frame.Start()) {
		return false
	}
	if frame.After() != n.log.Last() && !n.makeWayFor(from, frame) {
		return false
	}
	_, follows := n.role.(*follower)
	isLaterTerm := frame.Term() > n.hard.Term
	if isLaterTerm {
		n.enterTerm(frame.Term(), 0)
	}
	if isLaterTerm || !follows {
		n.becomeFollowerKeepingDeadline()
	}
	n.log.append(frame)
	n.storage.Append(frame)
	return true
}

// makeWayFor drops a tail that a later leader's log has replaced. It first leaves the present term, since that term's leader may
// have been told that this disk has the tail.
func (n *Node) makeWayFor(from *peer, frame wire.Frame) bool {
	n.commitByEvidence()
	shared, isBetter := n.sharedWith(from)
	if !isBetter || shared != frame.After() || from.peerStatus.Lacks(frame.LogID()) {
		return false
	}
	n.enterTerm(max(n.hard.Term+1, from.peerStatus.Last.Term), 0)
	n.becomeFollowerKeepingDeadline()
	n.setAside(n.log.framesFrom(frame.Start()), frame.Term(), recordsUnconfirmed(frame))
	n.board.Info(notice.SuffixTruncated, "dropping uncommitted frames from %v to %v", frame.After(), n.log.Last())
	n.log.truncate(frame.After())
	n.storage.Truncate(frame.After())
	return true
}
