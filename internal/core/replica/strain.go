package replica

import (
	"time"

	"tideline/internal/core/strain"
)

// observeStrain gives the gauge what this node sees, and what its leader has said.
func observeStrain(r *Replica) {
	log := r.node.Log()
	r.gauge.Observe(r.now, strain.Reading{
		Last: log.Last().End, Commit: log.Commit().End, Entries: r.state.Entries(),
		Backlog: max(r.node.Conditions.Backlog, r.node.LeadersBacklog()), TailIsLate: r.node.TailIsLate(),
	})
}

// backlog is how much longer this node's writes have lately taken than to wait for one commit and then for their own.
func (r *router) backlog() time.Duration {
	return max(r.writes.latency.current(r.now)-2*r.node.WriteTime(), 0)
}
