package raft

import (
	"tideline/internal/core/base/notice"
	"tideline/internal/core/wire"
)

// A replica that has another frame than its leader under one mark must stop (see recovery_reverted.go). What that means depends on where the
// logs part. If it has committed that frame, the cluster has lost it. If not, it is most likely the reverted leader itself, and nobody
// was ever told of the frame. The first difference that is found may lie in the uncommitted tail in either case. So the leader has it
// compare its last committed frame too, before it tells it to stop.
//
// Only a leader that has committed in its own term may do that. Until there is one, a rival would pass for the committed frame in an
// election, and its holders may be needed for that first commit. So a replica drops an uncommitted frame as soon as it learns that
// another is committed there. It then lacks that one by its marks too, and the rules of recovery_evidence.go apply.
//
// A witness's word makes nobody drop a frame, or a thief of the key could destroy entries. The rival's holders only count as lacking
// the committed frame, until a replica that has that one confirms it.

// Rival is a frame of this log that is not known to be committed, under a mark where a committed history has another.
type Rival struct {
	LogID wire.LogID
	// CommitAgrees says that this log's last committed frame is in that history. Otherwise the two could not be compared.
	CommitAgrees bool
}

// comparison is what a follower has found out about the log that a peer leads in one term, once the two have differed.
type comparison struct {
	term     wire.Term
	reused   wire.LogID    // The earliest where they are known to differ.
	agreedTo wire.Position // They are known to have the same frame that ends here.
}

// Rival is not nil if that, and no committed frame, is why the replica must stop.
func (n *Node) Rival() *Rival { return n.rival }

func (c *comparison) noteReused(term wire.Term, reused wire.LogID) {
	if c.term != term {
		*c = comparison{term: term, reused: reused}
	}
	if reused.End < c.reused.End {
		c.reused = reused
	}
}

// noteAgreement is for a tip of the leader's log that this log passes through.
func (f *follower) noteAgreement(c *comparison, tip wire.Tip) {
	if c.term == f.hard.Term && !tip.Digest.IsZero() && tip.Digest == f.log.digestEnding(tip.End) {
		c.agreedTo = max(c.agreedTo, tip.End)
	}
}

// rivalOf explains an order to stop that a peer gave in a term. It is nil if committed frames differ.
func (n *Node) rivalOf(leader *peer, term wire.Term) *Rival {
	c, commit := leader.compared, n.log.Commit()
	if c.term != term || c.reused.End <= commit.End || n.Evidence.hasForkedFrom(&leader.peerStatus.LogSummary) {
		return nil
	}
	return &Rival{LogID: c.reused, CommitAgrees: c.agreedTo >= commit.End}
}

// mustCompareCommit reports whether a follower has found a reused mark only beyond its commit position, and can still be shown
// this log's frame at that position. It answers that with an Ack, or with a Reject of that frame, so it is asked only until then.
func (l *leader) mustCompareCommit(p *progress, reject *wire.Reject) bool {
	commit := reject.Commit
	return reject.Reused.End > commit.End && p.match < commit.End && l.log.Passes(commit) && !l.log.digestEnding(commit.End).IsZero()
}

// RecordTip takes in the FurthestTip of a peer, or of an earlier run.
func (e *Evidence) RecordTip(committed wire.Tip) {
	if committed.End > e.tip.End && !committed.Digest.IsZero() {
		e.tip = committed
	}
}

// FurthestTip is the furthest committed frame whose digest this replica knows.
func (e *Evidence) FurthestTip() wire.Tip {
	if e.tip.End > e.log.Commit().End {
		return e.tip
	}
	return e.log.commitTip()
}

// hasRivalOf reports whether the log has another, uncommitted frame under a committed one's mark.
func (l *Log) hasRivalOf(committed wire.Tip) bool {
	return committed.End > l.commit.End && l.hasOtherFrameAt(committed)
}

// confirmTestimony commits the very frame that a witness has proved, in a stall that its rivals may be causing. Their holders
// then hear of it from a replica.
func (e *Evidence) confirmTestimony() {
	tip := e.testimony.Tip()
	if !tip.Digest.IsZero() && e.Leader() == 0 && e.judge.stallIsLong() && e.log.Passes(tip.LogID) && !e.log.differsAt(tip) {
		e.log.commitTo(tip.End)
	}
}

// dropRivalOfTip first leaves the present term, since that term's leader may have been told that this disk has the rival.
func (e *Evidence) dropRivalOfTip() {
	switch {
	case e.parting != nil || !e.log.hasRivalOf(e.tip):
	case e.tip.Term == e.memory.lastLed:
		e.board.Warn(notice.DiskRolledBack, "this machine was reverted together with its memory: a frame that it does not remember "+
			"sealing is committed at %v. It will stop", e.tip.LogID)
		e.stopAsReverted()
	default:
		e.enterTerm(e.hard.Term+1, 0)
		e.becomeFollowerKeepingDeadline()
		e.dropRivalOf(e.tip.LogID)
	}
}

// makesWayFor drops the rival of a frame that the leader knows to be committed, if that leader has yet to commit in its own term.
func (f *follower) makesWayFor(leader *peer, message *wire.Replicate, reused wire.LogID) bool {
	commit := leader.peerStatus.Commit
	isEstablished := commit.Term == f.hard.Term || message.Commit > commit.End
	if isEstablished || reused.End > message.Commit || min(reused.End, f.log.Last().End) <= max(f.log.Commit().End, f.matched) {
		return false
	}
	f.dropRivalOf(reused)
	return true
}

// dropRivalOf drops the last frame that starts before a committed mark, and all after it. The log is known to differ from the
// committed one by then. Earlier frames stay until they too are compared, since a commit may rest on this copy of them.
func (n *Node) dropRivalOf(committed wire.LogID) {
	kept := n.log.markBefore(n.log.search(min(committed.End, n.log.Last().End) - 1))
	dropped := n.log.framesFrom(kept.End)
	n.board.Warn(notice.FramesSetAside, "another frame than this replica's is committed at %v, so the leader of that term was reverted "+
		"with its memory. The frames from index %d are kept in %s: see 'Two frames under one mark' in the runbook",
		committed, dropped[0].FirstIndex(), n.storage.SetAside(dropped))
	n.storage.Erase(dropped)
	n.log.truncate(kept)
	n.storage.Truncate(kept)
}
