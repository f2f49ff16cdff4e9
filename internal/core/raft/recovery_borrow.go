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

// loans asks for, gives and takes them.
type loans struct{ *Node }

// borrow asks each replica with a better log for the next part of it.
func (l *loans) borrow() {
	// The Proven replicas get the first chance, since a log that grows can cost a candidate its election.
	if !l.mayBorrow() || l.Roster.hasProvenMajority() && !l.judge.stallIsLong() {
		return
	}
	for _, p := range l.Roster.peers {
		if !l.Roster.heardWithin(p, l.timers.Grace) || l.now < p.borrowAt || l.now >= l.borrowingEnd(p) {
			continue
		}
		if after, isBetter := l.sharedWith(p); isBetter && p.peerStatus.CacheStart <= after.End {
			p.borrowAt = l.answerDueAt(p)
			l.send(p, &wire.Borrow{After: after})
		}
	}
}

// answerDueAt is soon on a link that loses messages, where one lost request would otherwise use up the whole wait for a better log.
// On any other a late loan is only slow, and a second copy would delay the next.
func (l *loans) answerDueAt(lender *peer) time.Duration {
	if lender.link.Reliable(l.now, &l.timers) {
		return l.now + l.timers.Grace
	}
	return min(l.after(l.timers.PreVoteRetry)+2*lender.link.UsualRoundTrip(), l.now+l.timers.Grace)
}

// noteArriving puts off the next request while a long message, which may be the loan, is coming from a peer.
func (l *loans) noteArriving(from wire.NodeID) {
	if lender := l.Roster.find(from); lender != nil && l.now < lender.borrowAt {
		lender.borrowAt = max(lender.borrowAt, l.now+l.timers.ElectionTimeout)
	}
}

// sharedWith is the last mark that this log shares with a peer's, if that is a better one to borrow from. A Lost
// replica's may extend this log, but replaces none of it.
func (l *loans) sharedWith(p *peer) (shared wire.LogID, isBetter bool) {
	shared = l.log.Commit()
	if p.peerStatus.Last.Compare(l.log.Last()) <= 0 || p.peerStatus.Lacks(shared) {
		return shared, false
	}
	for _, frame := range l.log.framesFrom(shared.End) {
		if p.peerStatus.Lacks(frame.LogID()) {
			return shared, p.standing != wire.Lost
		}
		shared = frame.LogID()
	}
	return shared, true
}

// mayBorrow reports whether this replica has been waiting for an election for a while, and its log may change.
func (l *loans) mayBorrow() bool {
	stalled := l.Leader() == 0 && l.now-l.stalledSince >= l.timers.Grace/2
	if !stalled || l.config.ID.IsRelay() || !l.elector.mayStand() {
		return false
	}
	if l.elector.voteUnsent() {
		return false // The vote response speaks for the log as it is.
	}
	_, stands := l.role.(*candidate)
	return !stands || l.elector.trial != nil // Until an election has timed out, its voters are judging the log as it is.
}

// borrowingEnd is when the logs must stand still for an unconfirmed election. A broken replica could otherwise keep every
// candidate a frame behind some voter. It follows betterLogWaitEnd, but starts none of that function's clocks.
func (l *loans) borrowingEnd(lender *peer) time.Duration {
	if l.config.StrictRecovery {
		return never
	}
	sharedEnd := max(l.bet.firstInStall(l.bet.comparedAt), l.quorateSince+l.timers.Grace) + l.timers.BetterLogWait
	end := max(sharedEnd, l.bet.deliveryTurnEnd(lender, sharedEnd))
	if lender.standing != wire.Lost {
		end = max(end, l.bet.firstInStall(lender.awaitedAt)+l.timers.LateLogWait)
	}
	return end - l.timers.PreVoteLead
}

func (l *loans) lend(to *peer, after wire.LogID) {
	isCached := after.End >= l.log.base.End && after.End < l.log.Last().End
	if isCached && l.log.Passes(after) && l.Role() != wire.Leader {
		frames := l.log.batch(after.End, l.log.Last().End, l.config.MessageBytes)
		l.send(to, &wire.Loan{AfterDigest: l.log.digestEnding(after.End), Frames: frames})
	}
}

func (l *loans) take(from *peer, loan *wire.Loan) {
	if !l.mayBorrow() || l.now >= l.borrowingEnd(from) || len(loan.Frames) == 0 {
		return
	}
	// Frames that extend another log would hide the difference for good, since a leader compares only the last digest.
	if _, found := l.memory.findReusedMark(wire.Tip{LogID: loan.Frames[0].After(), Digest: loan.AfterDigest}, loan.Frames); found {
		return
	}
	for _, frame := range loan.Frames {
		if !l.log.Passes(frame.LogID()) && !l.takeLent(from, frame) {
			return
		}
	}
	from.borrowAt = l.now
}

// takeLent puts a frame in the log, in place of anything that is there.
func (l *loans) takeLent(from *peer, frame wire.Frame) bool {
	if !l.log.Passes(frame.After()) || l.Evidence.contradicts(frame) || !l.storage.HasRoom(frame.Start()) {
		return false
	}
	if frame.After() != l.log.Last() && !l.makeWayFor(from, frame) {
		return false
	}
	_, follows := l.role.(*follower)
	isLaterTerm := frame.Term() > l.hard.Term
	if isLaterTerm {
		l.enterTerm(frame.Term(), 0)
	}
	if isLaterTerm || !follows {
		l.becomeFollowerKeepingDeadline()
	}
	l.log.append(frame)
	l.storage.Append(frame)
	return true
}

// makeWayFor drops a tail that a later leader's log has replaced. It first leaves the present term, since that term's leader may
// have been told that this disk has the tail.
func (l *loans) makeWayFor(from *peer, frame wire.Frame) bool {
	l.Evidence.commitCovered()
	shared, isBetter := l.sharedWith(from)
	if !isBetter || shared != frame.After() || from.peerStatus.Lacks(frame.LogID()) {
		return false
	}
	l.enterTerm(max(l.hard.Term+1, from.peerStatus.Last.Term), 0)
	l.becomeFollowerKeepingDeadline()
	l.setAside(l.log.framesFrom(frame.Start()), frame.Term(), recordsUnconfirmed(frame))
	l.board.Info(notice.SuffixTruncated, "dropping uncommitted frames from %v to %v", frame.After(), l.log.Last())
	l.log.truncate(frame.After())
	l.storage.Truncate(frame.After())
	return true
}
