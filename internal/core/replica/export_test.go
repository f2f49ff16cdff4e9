package replica

import (
	"time"

	"tideline/internal/core/state"
	"tideline/internal/core/wire"
)

// LoosePointers is how much of a stream's index is in memory.
func (r *Replica) LoosePointers(stream string) int {
	tree := r.state.Stream(stream)
	return tree.Loose()
}

// CachedBytes is how much of the log is in memory.
func (r *Replica) CachedBytes() int {
	log := r.node.Log()
	return log.BytesBetween(log.CacheStart(), log.Last().End)
}

// CheckpointBytes is the size of the state when it was last saved.
func (r *Replica) CheckpointBytes() int { return int(r.store.Manifest().Checkpoint.Length) }

// ForgetSizes makes the state like one from a release that recorded no sizes of segments.
func (r *Replica) ForgetSizes() { r.state.Sizes = state.Sizes{} }

// KeepLateID gives the replica an ID as if that had come too late for a relay.
func (r *Replica) KeepLateID(id string) {
	r.router.proxying.SetSyncTime(time.Minute)
	r.router.proxying.KeepIDFromRelay(r.now, time.Minute, &wire.Result{Client: id})
}

// QueuedWrites is how many have yet to be decided.
func (r *Replica) QueuedWrites() int { return r.router.writes.queue.count }

// ForgetRecentPages empties the cache of the latest pages of hashes.
func (r *Replica) ForgetRecentPages() { r.state.Hashes.Recent = nil }
