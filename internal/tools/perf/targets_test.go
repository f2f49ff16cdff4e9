//go:build !race

package perf_test

import (
	"fmt"
	"strings"
	"testing"

	"tideline/internal/tools/bench/report"
)

// These hold the design's use of links and disks to its targets. They say nothing of processors, whose costs are constants here.
// They run on one thread, so the race detector would only make them ten times slower.

func TestHarrowgateOnOneRack(t *testing.T) {
	t.Parallel()
	w := load(t, "../../../workloads/harrowgate.toml")
	w.Warmup = 0.5
	w.SetSeconds(0.5)
	result := passes(t, options(t, w, 0, "rack"))
	within(t, "the rate", result.EntriesPerSecond, 148e3, 152e3)
	within(t, "the append p99", result.AppendP99, 2, 4.5)
	within(t, "the delivery p99", result.DeliveryP99, 2, result.AppendP99+20)
}

// smallHarrowgate has a fifteenth of the rate at which slow machines are judged, so 20 Mbit/s stand for 300.
const smallHarrowgate = `
seconds = 5
warmup_seconds = 1
streams = { count = 50, zipf = 1.0 }
producers = [{ count = 150, rate = 7000, zipf = 0.7 }]
consumers = [{ count = 2, streams = "all" }, { count = 100, streams = 1 }]
`

var waysToBeSlow = []string{
	"do = 'slow_network', mbit_s = 20",
	"do = 'slow_network', delay_ms = 100",
	"do = 'slow_network', loss_percent = 2",
	"do = 'slow_cpu', cpu_percent = 10",
	"do = 'slow_disk', fsync_ms = 200",
}

func TestASlowFollowerCostsAProducerOneSync(t *testing.T) {
	t.Parallel()
	for _, way := range waysToBeSlow {
		for _, alwaysProxy := range []bool{true, false} {
			t.Run(fmt.Sprintf("%s, always by proxy: %t", way, alwaysProxy), func(t *testing.T) {
				t.Parallel()
				fault := fmt.Sprintf("faults = [{ at_s = 2, target = 'follower', %s }]", way)
				run := options(t, parse(t, smallHarrowgate+fault), 0, "rack")
				run.AlwaysProxy = alwaysProxy
				result := passes(t, run)
				most := result.UsualP99 + oneMoreSync
				if alwaysProxy && strings.Contains(way, "loss") {
					most = 14 // Some writers stay with that proxy, and wait for its lost packets.
				}
				within(t, "the append p99 from a second into the fault", result.Faults[0].SlowAppendP99, 2, most)
			})
		}
	}
}

func TestALeaderThatLosesPacketsIsReplacedWithinTwoSeconds(t *testing.T) {
	t.Parallel()
	const fault = "faults = [{ at_s = 2, target = 'leader', do = 'slow_network', loss_percent = 2 }]"
	result := passes(t, options(t, parse(t, smallHarrowgate+fault), 0, "rack"))
	leader := result.Replicas[result.Faults[0].Replicas[0]-1]
	within(t, "the time for which the lossy machine led, from 2 s before the fault,", 5*leader.Led, 2, 4)
}

// The leader's link can carry 8,000 of these appends a second to four followers, if it must send their bytes itself.
func TestWritersUseProxiesOnlyWhenTheLeaderCannotCarryThem(t *testing.T) {
	t.Parallel()
	run := func(rate int) (result *report.Report, tookAtFollowers float64) {
		text := fmt.Sprintf("seconds = 2\nwarmup_seconds = 3\nproducers = [{ count = 300, rate = %d }]", rate)
		result = passes(t, options(t, parse(t, text), 0, "rack", "network.link_mb_s=37"))
		for _, replica := range result.Replicas {
			if replica.Led < 0.5 {
				tookAtFollowers += replica.Took
			}
		}
		return result, tookAtFollowers
	}
	_, atFollowers := run(4000)
	within(t, "the share of a light load that followers take", atFollowers, 0, 0.01)
	heavy, atFollowers := run(15000)
	within(t, "their share of a heavy one", atFollowers, 0.4, 1)
	within(t, "the append p99 under a heavy one", heavy.AppendP99, 2, 30)
}

// A full link delays pings, so the leader, which was pinged while all was quiet, seems much nearer than any proxy.
func TestAFloodDoesNotDriftBackToTheLeader(t *testing.T) {
	t.Parallel()
	const flood = "seconds = 2\nwarmup_seconds = 2\nproducers = [{ count = 20, in_flight = 25 }]"
	result := passes(t, options(t, parse(t, flood), 0, "rack", "network.link_mb_s=10"))
	within(t, "the rate", result.EntriesPerSecond, 6000, 10000)
}
