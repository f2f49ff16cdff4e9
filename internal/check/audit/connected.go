package audit

import (
	"cmp"
	"math/bits"
	"slices"

	"tideline/internal/core/wire"
)

// Outage is a time in which a node could not count toward promise 5.
type Outage struct {
	Node wire.NodeID
	Span
}

// ConnectedSpans finds each longest span in which some one majority had no outage.
func ConnectedSpans(replicas []wire.NodeID, outages []Outage, whole Span) (spans []Span) {
	slices.SortFunc(outages, func(a, b Outage) int { return cmp.Compare(a.From, b.From) })
	for majority := range uint(1) << len(replicas) {
		if bits.OnesCount(majority) != len(replicas)/2+1 {
			continue
		}
		from := whole.From
		for _, out := range outages {
			position := slices.Index(replicas, out.Node) // A relay has none.
			if position >= 0 && majority>>position&1 == 1 {
				spans = append(spans, Span{From: from, Until: out.From})
				from = max(from, out.Until)
			}
		}
		spans = append(spans, Span{From: from, Until: whole.Until})
	}
	slices.SortFunc(spans, func(a, b Span) int {
		return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(b.Until, a.Until))
	})
	covered := whole.From
	return slices.DeleteFunc(spans, func(span Span) bool {
		redundant := span.Until <= max(covered, span.From)
		if !redundant {
			covered = span.Until
		}
		return redundant
	})
}
