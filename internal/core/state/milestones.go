package state

import (
	"sort"

	"tideline/internal/core/wire"
)

// milestonePrecision makes an entry seem at most a 32nd younger than it is. Ten years then take under a thousand milestones.
const milestonePrecision = 32

// Milestones dates the log: closely near its end, and more and more loosely further back. Its times rise. It is never changed in place.
type Milestones []wire.Milestone

// With adds the latest. That supersedes any with a later time, which clocks that ran ahead have left.
func (ms Milestones) With(latest wire.Milestone) Milestones {
	earlier := ms[:sort.Search(len(ms), func(i int) bool { return ms[i].Time >= latest.Time })]
	kept := make(Milestones, 0, len(earlier)+1)
	for i, one := range earlier {
		if len(kept) > 0 && i+1 < len(earlier) {
			next := earlier[i+1].Time
			if next-kept[len(kept)-1].Time <= (latest.Time-next)/milestonePrecision {
				continue
			}
		}
		kept = append(kept, one)
	}
	return append(kept, latest)
}

// At says how far the log is known to have come by a time.
func (ms Milestones) At(time int64) wire.Milestone {
	if count := sort.Search(len(ms), func(i int) bool { return ms[i].Time > time }); count > 0 {
		return ms[count-1]
	}
	return wire.Milestone{}
}
