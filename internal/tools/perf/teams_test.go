package perf_test

import (
	"fmt"
	"slices"
	"testing"
)

// The log is 3.2 MB/s, and each link carries twice that.
const (
	teamsLoad = "seconds = 2\nwarmup_seconds = 3\n[streams]\ncount = 100\n[[producers]]\ncount = 200\nrate = 200\nsizes = [[16000, 1]]\n" +
		"[[consumers]]\ncount = 100\nstreams = 1\n"
	teamsLink = "network.link_mb_s=6.4"
)

func TestNoRelayMovesMoreThanTwoAndAHalfTimesTheLog(t *testing.T) {
	t.Parallel()
	nodes := passes(t, options(t, parse(t, teamsLoad), 60, "rack", teamsLink)).Simulated.Nodes
	log := nodes[len(nodes)-1].InMBPerS
	for _, node := range nodes[5:] {
		within(t, fmt.Sprint("the copies of the log that ", node.Machine, " sends its peers"), node.ToPeersMBPerS/log, 0, 1.5)
	}
}

func TestAFrozenTenthOfTheRelaysHoldsUpNoOthersOnLinksWithLittleToSpare(t *testing.T) {
	t.Parallel()
	const fault = "[[faults]]\nat_s = 0.2\ndo = 'pause'\ntarget = 'tenth_of_relays'\n"
	result := passes(t, options(t, parse(t, teamsLoad+fault), 60, "rack", teamsLink))
	for _, relay := range result.Replicas[5:] {
		if slices.Contains(result.Faults[0].Replicas, relay.ID) {
			continue
		}
		within(t, fmt.Sprint("the seconds of log that ", relay.ID, " lacked"), float64(relay.GreatestLag)/200, 0, 1)
	}
}
