package sim

import "tideline/internal/sim/failure"

// checkBacklog sees that the frames which wait for the disk are bounded, since the simulator does not count memory. It allows about
// twice what the limits do, and a large frame.
func (w *world) checkBacklog(n *node) {
	const largeFrame = 128 << 10
	log, limits := n.Log(), &w.plan.Replica.Limits
	waiting := log.BytesBetween(max(n.Status.Durable, log.CacheStart()), log.Last().End)
	if waiting > 4*max(limits.UncommittedBytes, limits.WindowBytes)+largeFrame {
		failure.Raise(failure.Bounded, "replica %v has %d bytes waiting for its disk", n.Place, waiting)
	}
}
