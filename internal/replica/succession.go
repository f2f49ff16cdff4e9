package replica

import (
	"fmt"
	"time"

	"tideline/internal/notice"
)

// succession is what a replica goes by when another cluster says that it carries on from this one.
type succession struct {
	hadLeader  bool          // At any time in this run.
	ledAt      time.Duration // When it last had one, or else when it started.
	nextWarnAt time.Duration
}

func (r *Replica) noteLeader() {
	if r.node.Leader() != 0 {
		r.succession.hadLeader, r.succession.ledAt = true, r.now
	}
}

// hearOfSuccessor halts the replica if its own cluster is dead. The other's word does not show that, since the rehearsal of a
// restore says just the same. A cluster that has a leader has a majority, and keeps all its promises, whatever was copied from it.
// A successor with no leader saves nothing, so there is no hurry to stop for it.
func (r *Replica) hearOfSuccessor(news Superseded) {
	s := &r.succession
	// By then an election among restarted replicas is over.
	isLeaderless := r.now-s.ledAt > 3*r.config.Timing.Grace
	if isLeaderless && (news.HasLeader || !s.hadLeader) {
		r.halt = fmt.Errorf("%w: %s. Found this replica again from that cluster's seed", ErrSuperseded, news.Detail)
		return
	}
	if s.hadLeader && r.now >= s.nextWarnAt {
		s.nextWarnAt = r.now + time.Minute
		r.board.Warn(notice.SuccessorIgnored, "%s, but this cluster seems to be alive, and this replica goes on. If the other "+
			"is a rehearsal, stop it now. If it is real, stop this cluster now: what is appended here will not be there", news.Detail)
	}
}
