package raft

import "tideline/internal/core/wire"

// A follower with no room takes no frames, so it never applies the record that would let it drop old segments. It can ask the
// leader for a snapshot only to read that there. It goes on following by frames: see upkeep/news.go.
//
// A relay with no room has left its source, so it asks whichever node would do as one.

// LeaderCommit is how far the leader that this node follows has said that the log is committed, or 0.
// A relay goes by the nodes that it visits.
func (n *Node) LeaderCommit() wire.Position {
	if uplink := n.tree.Uplink(); uplink != nil && !n.config.ID.IsGateway() {
		return uplink.HeardCommit()
	}
	if f, following := n.role.(*follower); following && n.Leader() != 0 {
		return f.leaderCommit
	}
	return 0
}

// AskForNews asks the leader for a snapshot that reaches a position. 0 withdraws the request, and so does a change of leader.
func (s *Snapshots) AskForNews(after wire.Position) {
	switch role := s.role.(type) {
	case *follower:
		role.newsAfter = after
	case *copier:
		if role.newsAfter = after; after == 0 {
			role.newsFrom = 0
		}
	}
}

// WantsOnlyNews reports whether the snapshot that this node asks for is only to be read. One that it needs comes first.
func (s *Snapshots) WantsOnlyNews() bool {
	if r, isRelay := s.role.(*copier); isRelay {
		return r.newsFrom != 0
	}
	f, following := s.role.(*follower)
	return following && f.newsAfter != 0 && s.request.after == 0
}

// asked is the replica that this one asks for a snapshot, and how far that must reach.
func (s *Snapshots) asked() (source wire.NodeID, after wire.Position) {
	if s.WantsOnlyNews() {
		return s.Leader(), s.role.(*follower).newsAfter
	}
	return s.request.source, s.request.after
}

// LatestFrame is the last frame that this node knows to exist. It need not be committed, nor be in this node's log.
func (n *Node) LatestFrame() wire.LogID {
	last := n.log.Last()
	if uplink := n.tree.Uplink(); uplink != nil && uplink.SourceCommit().Compare(last) > 0 {
		return uplink.SourceCommit()
	}
	return last
}
