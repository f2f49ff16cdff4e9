package perf_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"tideline/internal/tools/bench/report"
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

// Sources used to deal frames again faster than their links could carry, and no late relay gained on the log.
func TestRelaysThatReturnLateHoldUpNeitherOthersNorAppends(t *testing.T) {
	t.Parallel()
	const fault = "[[faults]]\nat_s = 0.5\ndo = 'pause'\ntarget = 'tenth_of_relays'\nfor_s = 2\n"
	load := strings.Replace(teamsLoad, "seconds = 2", "seconds = 6", 1) + strings.Repeat(fault, 3)
	result := passes(t, options(t, parse(t, load), 40, "rack", "network.link_mb_s=8"))
	within(t, "the appends' p99", result.AppendP99, 0, 500)
	for _, f := range result.Faults {
		within(t, "the time that the frozen took to catch up", f.LevelAfter, 1, 8000)
	}
	for _, relay := range result.Replicas[5:] {
		if !slices.ContainsFunc(result.Faults, func(f report.Fault) bool { return slices.Contains(f.Replicas, relay.ID) }) {
			within(t, fmt.Sprint("the seconds of log that ", relay.ID, " lacked"), float64(relay.GreatestLag)/200, 0, 1)
		}
	}
}
