package localtest

import (
	"context"
	"slices"
	"testing"

	"tideline/internal/tools/local"
)

// HandOver asks for a handover until one is reported to have worked, since a busy machine can miss the little time that a
// successor gets. One to a replica that leads already proves nothing, so the lead is first taken from it. A successor can
// take over just after its handover was given up, but if that keeps happening the reports are wrong, and the test fails.
func HandOver(t testing.TB, cluster *local.Cluster, successor *local.Node, ask func(to *local.Node) (hasWorked bool)) {
	t.Helper()
	const mostUnreported = 10
	ctx, cancel := context.WithTimeout(t.Context(), Patience)
	defer cancel()
	leads := func() bool {
		leader, err := cluster.Settle(ctx)
		if err != nil || ctx.Err() != nil {
			t.Fatalf("gave up handing over to %v: %v", successor, err)
		}
		return leader == successor
	}
	nodes := cluster.Nodes()
	other := nodes[slices.IndexFunc(nodes, func(node *local.Node) bool { return node != successor && node.Reachable() })]
	for unreported := 0; unreported < mostUnreported; {
		if leads() {
			ask(other)
		} else if ask(successor) {
			return
		} else if leads() {
			unreported++
		}
	}
	t.Fatalf("%v took over %d times, and no handover was said to have worked", successor, mostUnreported)
}
