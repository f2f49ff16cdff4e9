package heap

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

const (
	// The whole log passes through the heap, so at Go's usual 100% it would be collected several times a second.
	leastGrowth, mostGrowth = 50, 400
	// busyBytes is how large the heap may grow between collections, unless leastGrowth needs more. With the stacks and the
	// runtime's own tables, that keeps a replica at Harrowgate's load under 1 GiB.
	busyBytes = 750 << 20
)

// FollowLoad sets Go's GOGC after each collection, so that a small heap may grow several times over and a large one by half.
func FollowLoad() {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}}
	metrics.Read(live)
	debug.SetGCPercent(growthFor(live[0].Value.Uint64() + live[1].Value.Uint64()))
	// The cleanup runs once the next collection has found this garbage. An object with a pointer is never batched with others.
	runtime.AddCleanup(new(*byte), func(struct{}) { FollowLoad() }, struct{}{})
}

// growthFor is the percentage by which the heap may grow before the next collection.
func growthFor(liveBytes uint64) int {
	toBusy := int(100*busyBytes/max(liveBytes, 1<<20)) - 100
	return min(max(toBusy, leastGrowth), mostGrowth)
}
