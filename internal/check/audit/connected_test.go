package audit_test

import (
	"slices"
	"testing"
	"time"

	"tideline/internal/check/audit"
	"tideline/internal/core/wire"
)

func TestConnectedSpansNeedTheSameMajorityThroughout(t *testing.T) {
	span := func(from, until time.Duration) audit.Span { return audit.Span{From: from, Until: until} }
	out := func(node wire.NodeID, from, until time.Duration) audit.Outage {
		return audit.Outage{Node: node, Span: span(from, until)}
	}
	for _, test := range []struct {
		outages []audit.Outage
		want    []audit.Span
	}{
		{[]audit.Outage{out(1, 10, 20), out(2, 15, 90)}, []audit.Span{span(0, 100)}},
		{[]audit.Outage{out(1, 10, 20), out(2, 10, 30), out(3, 10, 40)}, []audit.Span{span(0, 10), span(20, 100)}},
		{[]audit.Outage{out(1, 10, 20), out(2, 30, 40), out(3, 50, 60)}, []audit.Span{span(0, 50), span(20, 100)}},
	} {
		if got := audit.ConnectedSpans([]wire.NodeID{1, 2, 3, 4, 5}, test.outages, span(0, 100)); !slices.Equal(got, test.want) {
			t.Errorf("outages %v leave %v, want %v", test.outages, got, test.want)
		}
	}
}
