package raft

import "tideline/internal/core/wire"

// A replica that has another frame than its leader under one mark must stop (see reverted.go). What that means depends on where the
// logs part. If it has committed that frame, the cluster has lost it. If not, it is most likely the reverted leader itself, and nobody
// was ever told of the frame. The first difference that is found may lie in the uncommitted tail in either case. So the leader has it
// compare its last committed frame too, before it tells it to stop.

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
