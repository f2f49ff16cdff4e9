package raft

import (
	"slices"
	"time"

	"tideline/internal/core/relay"
	"tideline/internal/core/wire"
)

// treeHost is a node as package relay sees it.
type treeHost struct{ *Node }

// Tree is this node's part in the tree of relays.
func (n *Node) Tree() *relay.Tree { return n.tree }

// receive takes an envelope to or from a relay. Only the bodies listed here pass, so none from a relay can
// touch a term or a commit. For its one effect on votes, see recovery_witness.go.
func (h treeHost) receive(envelope *wire.Envelope) bool {
	if slices.Contains(h.Removed(), envelope.From) {
		return false
	}
	if visit, isVisit := envelope.Body.(*wire.Visit); isVisit && envelope.From.IsRelay() {
		h.tree.ReceiveVisit(envelope, visit)
		return false
	}
	r, isRelay := h.role.(*copier)
	if _, isBeacon := envelope.Body.(*wire.Beacon); isBeacon && isRelay && envelope.ToIncarnation == 0 && !envelope.From.IsRelay() {
		r.uplink.Called(envelope.From)
	}
	if frames, isReplicate := envelope.Body.(*wire.Replicate); isReplicate && isRelay && r.uplink.IsFromTeam(frames) {
		r.receiveInOrder(frames)
		return false
	}
	if forThisRun := envelope.ToIncarnation == h.config.Incarnation; !forThisRun {
		return false
	}
	switch body := envelope.Body.(type) {
	case *wire.ReadIndexRequest:
		h.tree.ReceiveQuery(envelope, body.Number)
	case *wire.UsersReport:
		return isRelay
	case *wire.Fetch, *wire.RowsFetch, *wire.UsersQuery:
		return h.tree.IsVisitedBy(envelope.From)
	case *wire.SnapshotAck:
		if body.IsRequest() {
			h.tree.AskedForNews(envelope.From, body.LogID.End)
			return false
		}
		return h.tree.IsVisitedBy(envelope.From)
	case *wire.Tunnel:
		if !h.config.ID.IsEdge() {
			return h.tree.FeedsEdge(envelope.From)
		}
		h.tree.Uplink().PartArrived(envelope.From)
		if envelope.From == h.Source() && body.Proof.Supersedes(h.Proofs.latest) {
			h.Proofs.latest = body.Proof // Only for its readers. It holds nothing that it must prove after a restart.
		}
		return true
	case *wire.Forward:
		return !isRelay
	case *wire.Forwarded:
		if isRelay && !envelope.From.IsRelay() {
			r.keepProof(body.Proof)
		}
		return isRelay
	case *wire.Beacon, *wire.Replicate, *wire.ReadIndexResponse, *wire.Expel, *wire.SnapshotChunk, *wire.Fetched, *wire.RowsFetched:
		if isRelay && r.uplink.Visits(envelope.From) {
			r.receive(nil, envelope)
			return true
		}
	}
	return false
}

func (h treeHost) Beacon() *wire.Beacon {
	beacon := &wire.Beacon{
		Commit: h.log.commitTip(), Leader: h.Leader(), LeaderRun: h.leaderRun(), Behind: h.Behind() || h.Conditions.HasGap,
		WriteTime: h.WriteTime(), Lag: h.lag(), Removed: h.Removed(),
	}
	if h.Stalled() {
		beacon.Leader, beacon.LeaderRun = 0, 0 // Or a relay that is level with this log would take itself to be current.
	}
	return beacon
}

// lag is how long ago this node last knew that it had all that was committed. If it cannot tell, it is the age of this run.
func (h treeHost) lag() time.Duration {
	switch role := h.role.(type) {
	case *copier:
		return role.uplink.Lag()
	case *leader:
		return 0
	case *follower:
		if role.leader != 0 {
			return h.now - min(role.heardAt, role.chased.at)
		}
	}
	return h.now
}

func (h treeHost) CommitProof() wire.CommitProof         { return h.Proofs.Latest() }
func (h treeHost) HearProof(proof wire.CommitProof) bool { return h.Proofs.HearWitness(proof) == False }
func (h treeHost) BeginQuery() uint64                    { return uint64(h.BeginRead()) }
func (h treeHost) QueriesReady() uint64                  { return uint64(h.ReadsReady()) }
func (h treeHost) Commit() wire.Tip                      { return h.log.commitTip() }
func (h treeHost) CacheStart() wire.Position             { return h.log.CacheStart() }
func (h treeHost) Contradicts(tip wire.Tip) bool         { return h.log.contradicts(tip) }

func (h treeHost) BytesBetween(from, to wire.Position) int { return h.log.BytesBetween(from, to) }

func (h treeHost) Supersedes(mark wire.LogID) bool {
	commit := h.log.Commit()
	return commit.Term > mark.Term && !h.log.history.Passes(mark, commit.End)
}

func (h treeHost) FramesAfter(mark wire.LogID, bytes int) []wire.Frame {
	until := h.log.Commit().End
	if mark.End >= until || !h.log.Passes(mark) {
		return nil
	}
	return h.log.batch(mark.End, until, min(bytes, h.config.MessageBytes))
}

// Members is the latest list of replicas that this node knows. The caller must not change it.
func (n *Node) Members() []wire.Member {
	if n.config.ID.IsGateway() {
		return n.tree.Uplink().Membership().Members
	}
	return n.log.Membership().Members
}

// Removed lists the replicas whose removal this node knows to be committed. The caller must not change it.
func (n *Node) Removed() []wire.NodeID {
	if n.config.ID.IsGateway() {
		return n.tree.Uplink().Membership().Removed
	}
	return n.log.committedMembership.Removed
}

// Source is where this node gets the log from: a relay's source, or else the leader. It is 0 if there is none.
func (n *Node) Source() wire.NodeID {
	if uplink := n.tree.Uplink(); uplink != nil {
		return uplink.Source()
	}
	return n.Leader()
}

// leaderRun is the run of the leader that this node knows of, or 0.
func (n *Node) leaderRun() wire.Incarnation {
	switch role := n.role.(type) {
	case *copier:
		return role.uplink.Beacon().LeaderRun
	case *leader:
		return n.config.Incarnation
	case *follower:
		if n.Leader() != 0 {
			return role.leaderRun
		}
	}
	return 0
}
