package caller

import (
	"slices"
	"time"

	"tideline/internal/core/wire"
)

// standby is a busy writer's idle connection to the replica that is next in line to lead. When the leader changes, thousands of
// clients would otherwise dial, log in and go through proxies, just as the cluster has their backlogs to save.
type standby struct {
	peer     *peer
	saved    int           // Writes since the last review.
	reviewAt time.Duration // 0 if the leader has changed since.
}

const (
	// busyWrites between two reviews earn a standby.
	busyWrites = 4
	// The first review under a leader is within these, so that clients do not dial together, or while a backlog drains.
	firstReviewFrom, firstReviewUntil = 1500 * time.Millisecond, 4 * time.Second
	// electionAllowance and shortestStall together cover the replacement of a silent leader.
	electionAllowance = 400 * time.Millisecond
)

// tendStandby is called for each saved write. An unused connection lingers for longer than the time between reviews.
func (r *route) tendStandby() {
	s := &r.standby
	if s.reviewAt == 0 {
		s.reviewAt = r.now + firstReviewFrom + time.Duration(r.caller.writeRank("")%uint64(firstReviewUntil-firstReviewFrom))
	}
	if s.saved++; r.now < s.reviewAt {
		return
	}
	busy := s.saved >= busyWrites
	*s = standby{reviewAt: r.now + linger/2}
	if busy && r.peer != nil && r.peer.leads() {
		s.peer = r.nextInLine()
	}
	if s.peer != nil {
		r.caller.visit(s.peer)
	}
}

func (r *route) hasStandby() bool { return r.takesWrites(r.standby.peer) && !r.avoids(r.standby.peer) }

// nextInLine is the voter that would stand first if the leader failed, as far as this client can tell.
func (r *route) nextInLine() (next *peer) {
	leader := r.peer
	if leader.welcome == nil {
		return nil
	}
	for _, p := range r.caller.peers {
		votes := slices.ContainsFunc(leader.welcome.Members, func(m wire.Member) bool { return m.ID == p.node && !m.Learner })
		if votes && p.node != leader.node && r.mayAnswer(p) && (next == nil || p.node.PlaceAfter(leader.node) < next.node.PlaceAfter(leader.node)) {
			next = p
		}
	}
	return next
}
