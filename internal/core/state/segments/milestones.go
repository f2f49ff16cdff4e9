package segments

import (
	"sort"

	"tideline/internal/core/wire"
)

// milestonePrecision makes an entry seem at most a 32nd younger than it is. Ten years then take under a thousand milestones.
const milestonePrecision = 32

// Milestones dates the log: closely near its end, and more and more loosely further back. Neither its times nor its uptimes
// ever fall. It is never changed in place.
type Milestones []wire.Milestone

// With adds the latest. If that has an earlier time than others, either the clocks ran ahead then or they are behind now.
// The others take its time, so that they pin nothing, and their uptimes keep them from aging anything.
func (ms Milestones) With(latest wire.Milestone) Milestones {
	earlier := ms
	if latest.IsV1() { // It superseded them.
		earlier = ms[:sort.Search(len(ms), func(i int) bool { return ms[i].Time >= latest.Time })]
	}
	latest = wire.Milestone{Moment: latest.Moment, Entries: latest.Entries, Segment: latest.Segment}
	latest.Uptime = max(latest.Uptime, earlier.Last().Uptime)
	kept := make(Milestones, 0, len(earlier)+1)
	for i, one := range earlier {
		if len(kept) > 0 && i+1 < len(earlier) {
			next := earlier[i+1].Uptime
			if next-kept[len(kept)-1].Uptime <= (latest.Uptime-next)/milestonePrecision {
				continue
			}
		}
		one.Time = min(one.Time, latest.Time)
		kept = append(kept, one)
	}
	return append(kept, latest)
}

// Last is zero if there is none.
func (ms Milestones) Last() wire.Milestone {
	if len(ms) == 0 {
		return wire.Milestone{}
	}
	return ms[len(ms)-1]
}

// Ago says how far the log is known to have come so many milliseconds before the present, by both measures of time.
func (ms Milestones) Ago(present wire.Moment, ago int64) wire.Milestone {
	if present.Time <= ago {
		return wire.Milestone{}
	}
	isYounger := func(i int) bool { return ms[i].Time > present.Time-ago || ms[i].Uptime > present.Uptime-ago }
	return ms[:sort.Search(len(ms), isYounger)].Last()
}

func (ms *Milestones) Code(c *wire.Codec) {
	wire.Each(c, (*[]wire.Milestone)(ms), func(c *wire.Codec, m *wire.Milestone) { m.CodeAs(c, !c.Since(7)) })
}
