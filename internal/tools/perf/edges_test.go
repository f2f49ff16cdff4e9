package perf_test

import (
	"fmt"
	"testing"
)

func TestEdgesTakeInTheLogOnceBetweenThemAndServeAllOfTheReaders(t *testing.T) {
	for _, relays := range []int{1, 3} {
		t.Run(fmt.Sprint(relays, " relays"), func(t *testing.T) { checkEdgesShares(t, relays) })
	}
}

func checkEdgesShares(t *testing.T, relays int) {
	t.Parallel()
	const load = "seconds = 1\nwarmup_seconds = 2\n[streams]\ncount = 40\n[[producers]]\ncount = 10\nrate = 1000\nsizes = [[5000, 1]]\n" +
		"[[consumers]]\ncount = 400\nstreams = 1\n"
	const logMBPerS, readMBPerS = 5, 50
	run := options(t, parse(t, load), relays, "rack")
	run.Edges = 8
	var in, out, toPeers float64
	result := passes(t, run)
	for i, edge := range result.Simulated.Nodes[5+relays:] {
		written := result.Replicas[5+relays+i].Took * logMBPerS // Which it sends on to the replicas.
		in, out = in+edge.InMBPerS-written, out+edge.OutMBPerS-edge.ToPeersMBPerS
		toPeers += edge.ToPeersMBPerS
	}
	within(t, "the copies of the log that the edges send to each replica and relay", toPeers/logMBPerS/float64(5+relays), 0, 1.15)
	within(t, "the copies of the log that the edges take in", in/logMBPerS, 0.9, 1.3)
	within(t, "their share of what is read", out/readMBPerS, 0.9, 1.3)
}

func TestEdgesTakeTheWritesWhereThereAreNoGateways(t *testing.T) {
	t.Parallel()
	// A writer asks for news of the nodes every five seconds.
	const load = "seconds = 0.5\nwarmup_seconds = 8\n[streams]\ncount = 10\n[[producers]]\ncount = 40\nrate = 200\n" +
		"[[consumers]]\ncount = 40\nstreams = 1\n"
	for _, size := range []struct{ relays, edges int }{{0, 4}, {2, 40}} {
		run := options(t, parse(t, load), size.relays, "rack")
		run.Edges = size.edges
		var took float64
		for _, edge := range passes(t, run).Replicas[5+size.relays:] {
			took += edge.Took
		}
		within(t, fmt.Sprintf("the edges' share of the writes, with %+v", size), took, 0.9, 1.01)
	}
}

func TestReadersGoOnWhenATenthOfALargeClusterIsCutOff(t *testing.T) {
	t.Parallel()
	const load = "seconds = 3\nwarmup_seconds = 3\n[streams]\ncount = 10\n[[producers]]\ncount = 10\nrate = 100\n" +
		"[[consumers]]\ncount = 500\nstreams = 1\n[[faults]]\nat_s = 0.5\ndo = 'isolate'\ntarget = 'tenth_of_relays'\n"
	run := options(t, parse(t, load), 60, "rack")
	run.Edges = 60
	within(t, "the longest delivery", passes(t, run).Deliveries.Worst, 0, 1500)
}
