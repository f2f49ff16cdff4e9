package raft

import "tideline/internal/wire"

// A follower with no room takes no frames, so it never applies the record that would let it drop old segments. It can ask the
// leader for a snapshot only to read that there. It goes on following by frames: see upkeep/news.go.

// LeaderCommit is how far the leader that this node follows has said that the log is committed, or 0.
func (n *Node) LeaderCommit() wire.Position {
	if f, following := n.role.(*follower); following && n.Leader() != 0 {
		return f.leaderCommit
	}
	return 0
}

// AskForNews asks the leader for a snapshot that reaches a position. 0 withdraws the request, and so does a change of leader.
func (n *Node) AskForNews(after wire.Position) {
	if f, following := n.role.(*follower); following {
		f.newsAfter = after
	}
}

// WantsOnlyNews reports whether the snapshot that this node asks for is only to be read. One that it needs comes first.
func (n *Node) WantsOnlyNews() bool {
	f, following := n.role.(*follower)
	return following && f.newsAfter != 0 && n.request.after == 0
}

// snapshotAsked is the replica that this one asks for a snapshot, and how far that must reach.
func (n *Node) snapshotAsked() (source wire.NodeID, after wire.Position) {
	if n.WantsOnlyNews() {
		return n.Leader(), n.role.(*follower).newsAfter
	}
	return n.request.source, n.request.after
}
