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
		r.halt = news.Explain(r)
		return
	}
	if r.succession.hadLeader && r.now >= r.succession.nextWarnAt {
		r.succession.nextWarnAt = r.now + time.Minute
		r.board.Warn(notice.SuccessorIgnored, "%s, but has no leader. This replica goes on until it has one. If it is meant as a "+
			"rehearsal, stop it now, and make its seed with --rehearsal. If not, stop this cluster now", news.Detail)
	}
}

// Explain is why a replica stops, and what its successor lacks. It counts the replica's whole log, since the leader may have
// acknowledged more than this replica knows to be committed.
func (news Superseded) Explain(r *Replica) error {
	const advice = "found this replica again from that cluster's seed"
	end := r.state.Rescues.Rewind(r.node.Log().Entries())
	lacking := r.state.Rescues.Between(news.Parting, end)
	if lacking == 0 {
		return fmt.Errorf("%w: %s. That cluster has all of this replica's entries, so %s", ErrSuperseded, news.Detail, advice)
	}
	acknowledged := r.state.Rescues.Between(news.Parting, min(end, r.state.Entries()))
	return fmt.Errorf("%w: %s. That cluster may lack the %d entries from index %d before index %d, of which at least %d were "+
		"acknowledged. Another replica may have more. Export them with `tideline inspect DATA_DIR --entries --from %[4]d`, and only "+
		"then %[7]s", ErrSuperseded, news.Detail, lacking, news.Parting, end, acknowledged, advice)
}
