package bench

import (
	"cmp"
	"math/bits"
	"slices"

	"tideline/internal/audit"
	"tideline/internal/bench/workload"
	"tideline/internal/wire"
)

// outage is a time in which a replica could not count toward promise 5.
type outage struct {
	replica wire.NodeID
	audit.Span
}

// outages lists what the faults did. A replica that lost its disk is out until it has been rebuilt.
func (in *injector) outages() (outages []outage) {
	for _, f := range in.faults {
		if f.Do == workload.Handover {
			continue
		}
		for _, id := range f.targets {
			until := f.undone
			if f.LosesDisk() {
				level, _ := in.run.watch.levelAt(id, f.undone)
				until = cmp.Or(level, in.run.now())
			}
			outages = append(outages, outage{id, audit.Span{From: f.fired, Until: until}})
		}
	}
	return outages
}

// connectedSpans finds each longest span in which some one majority had no outage.
func connectedSpans(replicas []wire.NodeID, outages []outage, whole audit.Span) (spans []audit.Span) {
	slices.SortFunc(outages, func(a, b outage) int { return cmp.Compare(a.From, b.From) })
	for majority := range uint(1) << len(replicas) {
		if bits.OnesCount(majority) != len(replicas)/2+1 {
			continue
		}
		from := whole.From
		for _, out := range outages {
			if majority>>slices.Index(replicas, out.replica)&1 == 1 {
				spans = append(spans, audit.Span{From: from, Until: out.From})
				from = max(from, out.Until)
			}
		}
		spans = append(spans, audit.Span{From: from, Until: whole.Until})
	}
	slices.SortFunc(spans, func(a, b audit.Span) int {
		return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(b.Until, a.Until))
	})
	covered := whole.From
	return slices.DeleteFunc(spans, func(span audit.Span) bool {
		redundant := span.Until <= max(covered, span.From)
		if !redundant {
			covered = span.Until
		}
		return redundant
	})
}
