package bench

import (
	"slices"
	"testing"
	"time"

	"tideline/internal/audit"
	"tideline/internal/wire"
)

func TestConnectedSpansNeedTheSameMajorityThroughout(t *testing.T) {
	span := func(from, until time.Duration) audit.Span { return audit.Span{From: from, Until: until} }
	for _, test := range []struct {
		outages []outage
		want    []audit.Span
	}{
		{[]outage{{1, span(10, 20)}, {2, span(15, 90)}}, []audit.Span{span(0, 100)}},
		{[]outage{{1, span(10, 20)}, {2, span(10, 30)}, {3, span(10, 40)}}, []audit.Span{span(0, 10), span(20, 100)}},
		{[]outage{{1, span(10, 20)}, {2, span(30, 40)}, {3, span(50, 60)}}, []audit.Span{span(0, 50), span(20, 100)}},
	} {
		if got := connectedSpans([]wire.NodeID{1, 2, 3, 4, 5}, test.outages, span(0, 100)); !slices.Equal(got, test.want) {
			t.Errorf("outages %v leave %v, want %v", test.outages, got, test.want)
		}
	}
}
