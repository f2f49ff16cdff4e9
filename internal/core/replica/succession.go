package replica

import (
	"fmt"
	"time"

	"tideline/internal/core/base/notice"
)

// succession is what a replica goes by when another cluster says that it carries on from this one.
type succession struct {
	hadLeader  bool // At any time in this run.
	nextWarnAt time.Duration
}

// hearOfSuccessor halts the replica for a successor that has a leader, even if this cluster has one too: the successor
// would never have what is acknowledged here. A rehearsal never says that it is a successor (see Forebears). One with no
// leader saves nothing, so it stops only a replica that has never found a leader either.
func (r *Replica) hearOfSuccessor(news Superseded) {
	// By then an election among restarted replicas is over.
	foundNoLeader := !r.succession.hadLeader && r.now > 3*r.config.Timing.Grace
	if news.HasLeader || foundNoLeader {
		r.halt = fmt.Errorf("%w: %s. Found this replica again from that cluster's seed", ErrSuperseded, news.Detail)
		return
	}
	if r.succession.hadLeader && r.now >= r.succession.nextWarnAt {
		r.succession.nextWarnAt = r.now + time.Minute
		r.board.Warn(notice.SuccessorIgnored, "%s, but has no leader. This replica goes on until it has one. If it is meant as a "+
			"rehearsal, stop it now, and make its seed with --rehearsal. If not, stop this cluster now", news.Detail)
	}
}
