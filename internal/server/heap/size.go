package heap

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
)

const (
	// The whole log passes through the heap, so at Go's usual 100% it would be collected several times a second.
	leastGrowth, mostGrowth = 50, 400
	// busyBytes is how large the heap may grow between collections, unless leastGrowth needs more. With the stacks and the
	// runtime's own tables, that keeps a replica at Harrowgate's load under 1 GiB.
	busyBytes = 750 << 20
	// UsualAim is for all of Go's memory. With the program's code and the disk's buffers, it keeps a replica under 1 GiB.
	UsualAim = 900 << 20
	// UsualCeiling is for all of Go's memory. With the program's code, it keeps a replica under 1.5 GiB.
	UsualCeiling = 1300 << 20
)

// Policy is how much memory the process aims to use.
type Policy struct {
	// Aim, unless it is zero, is a lower ceiling that gives way sooner: it always leaves room for a quarter of what is live.
	Aim int64
	// Ceiling is where the collector works harder rather than let memory grow. It gives way when nearly all of that is
	// live, or a replica with a large state would collect without pause.
	Ceiling int64
	// Limit is a container's or an operator's, and never gives way.
	Limit int64
	// KeepGOGC leaves that as the operator has set it.
	KeepGOGC bool
}

var short atomic.Bool

// Short reports whether so much is live that the users who hold most must make do with less. Each quota bounds one
// thing, and this bounds their sum.
func Short() bool { return short.Load() }

// FollowLoad tunes the collector after each collection. A small heap may grow several times over, and a large one by
// half, but not beyond the ceiling.
func FollowLoad(policy Policy) {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"},
		{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/objects:bytes"},
		{Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
	}
	metrics.Read(samples)
	live, scanned, stacks := samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64()
	if !policy.KeepGOGC {
		debug.SetGCPercent(growthFor(live + scanned))
	}
	needed := int64(live + stacks)
	overhead := int64(samples[3].Value.Uint64() - stacks)
	for _, sample := range samples[4:] {
		overhead -= int64(sample.Value.Uint64())
	}
	debug.SetMemoryLimit(policy.limitFor(needed, overhead))
	short.Store(policy.isShort(needed, Short()))
	// The cleanup runs once the next collection has found this garbage. An object with a pointer is never batched with others.
	runtime.AddCleanup(new(*byte), FollowLoad, policy)
}

// growthFor is the percentage by which the heap may grow before the next collection.
func growthFor(liveBytes uint64) int {
	toBusy := int(100*busyBytes/max(liveBytes, 1<<20)) - 100
	return min(max(toBusy, leastGrowth), mostGrowth)
}

// limitFor always leaves room for some garbage. Overhead is the runtime's own tables, and the gaps between live objects.
// Those count against the limit too, and no collection frees them.
func (p Policy) limitFor(needed, overhead int64) int64 {
	ceiling := p.Ceiling
	if p.Aim != 0 {
		ceiling = min(max(p.Aim, needed+overhead+needed/4), ceiling)
	}
	return min(max(ceiling, needed+needed/5, needed+overhead+needed/8), p.Limit)
}

// isShort ends well below where it begins, since the quotas that it restores are soon used.
func (p Policy) isShort(needed int64, wasShort bool) bool {
	if wasShort {
		return needed > p.Ceiling/100*45
	}
	return needed > p.Ceiling/100*55
}
