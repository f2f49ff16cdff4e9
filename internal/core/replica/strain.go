package replica

import "tideline/internal/core/strain"

// observeStrain gives the gauge what this node sees, and what its leader has said.
func observeStrain(r *Replica) {
	log := r.node.Log()
	reading := strain.Reading{
		Last: log.Last().End, Commit: log.Commit().End, Entries: r.state.Entries(),
		WriteLatency: r.router.writes.latency.current(r.now), LeadersBacklog: r.node.LeadersBacklog(), TailIsLate: r.node.TailIsLate(),
	}
	if r.node.Baseline().Sync > 0 || r.config.Node.IsRelay() && reading.WriteLatency > 0 { // Idle disks report no time.
		reading.PathTime = r.node.WriteTime()
	}
	r.gauge.Observe(r.now, reading)
}
