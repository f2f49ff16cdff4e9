package sim

import (
	"slices"

	"tideline/internal/core/storage/store"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/failure"
	"tideline/internal/sim/ledger"
)

// The simulator does not count memory. But a flush takes all that is waiting for the disk, so its size shows whether
// that queue is bounded.

func (n *node) noteFlush(jobs []*store.Job) {
	if slices.ContainsFunc(jobs, func(job *store.Job) bool { return job.Kind == store.JobFlush }) {
		n.flushed = 0
	}
}

// checkBacklog allows about twice what the limits do, and a large frame.
func (w *world) checkBacklog(n *node, job string, operation disk.Operation) {
	const largeFrame = 128 << 10
	if job != store.JobFlush.String() || operation.Verb != disk.Write {
		return
	}
	if _, isSegment := ledger.SegmentOf(operation.Name); isSegment {
		n.flushed += operation.Length
	}
	if limits := &w.plan.Replica.Limits; n.flushed > 4*max(limits.UncommittedBytes, limits.WindowBytes)+largeFrame {
		failure.Raise(failure.Bounded, "replica %v had %d bytes or more waiting", n.Place, n.flushed)
	}
}
