package sim

import (
	"slices"

	"tideline/internal/core/replica"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/failure"
)

// checkFetches sees that a replica at least looks on its disk for what a peer asks. One that wrongly turns fetches away
// is hidden by the other sources, until the day that it has the only copy.
func (w *world) checkFetches(n *node, before *wire.Status, events []replica.Event, effects *replica.Effects) {
	for _, envelope := range effects.ToPeers {
		refusal, answers := envelope.Body.(*wire.Fetched)
		if !answers || len(refusal.Frames) > 0 || before == nil || n.isReading(events, effects) {
			continue
		}
		if settled := min(before.Commit, before.Durable, n.Status.Durable); refusal.From < settled &&
			refusal.From.Segment() >= n.Status.FirstLocal {
			failure.Raise(failure.Shares, "replica %v is idle, has the log to %v, and gives %d nothing from %v",
				n.Place, settled, envelope.To, refusal.From)
		}
	}
}

// isReading reports whether a job for a fetch was running at any moment of a round.
func (n *node) isReading(events []replica.Event, effects *replica.Effects) bool {
	reads := func(job *store.Job) bool { return job.Kind == store.JobFetch }
	ended := func(event replica.Event) bool {
		done, isJob := event.(replica.JobDone)
		return isJob && reads(done.Job)
	}
	return n.Busy(store.JobFetch) || slices.ContainsFunc(effects.Jobs, reads) || slices.ContainsFunc(events, ended)
}
