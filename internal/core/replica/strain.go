package replica

import (
	"time"

	"tideline/internal/core/strain"
)

// SlowDiskBytes is what may be uncommitted, and in flight to a follower, on slow disks. It is 0 if they get no more than others.
func (l Limits) SlowDiskBytes() int {
	// An erasure seals every segment that may be uncommitted, and small ones are allocated too slowly to gain.
	if !l.WidensForSlowDisks || l.SegmentBytes < l.UncommittedBytes {
		return 0
	}
	return 2 * l.UncommittedBytes
}

func (l Limits) mostUncommitted() int { return max(l.UncommittedBytes, l.SlowDiskBytes()) }

// slowDiskBytes is 0 unless a majority's syncs are so slow that the usual windows would bound the rate, and not the disks.
// It waits for format 9, since an erasure allows for all that a deposed leader may have had uncommitted.
func slowDiskBytes(p *parts) int {
	const slowSync = 50 * time.Millisecond
	if p.node.Baseline().Sync < slowSync || p.formats.current < 9 {
		return 0
	}
	return p.config.Limits.SlowDiskBytes()
}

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
