//go:build !race

package perf_test

import (
	"fmt"
	"os"
	"strconv"
	"testing"

	"tideline/internal/check/knownbug"
	"tideline/internal/tools/bench/report"
	"tideline/internal/tools/bench/score"
)

// These hold package strain's policy to its targets, with one resource after another made scarce. `make overload` runs them on
// 200 fresh seeds, and plants bugs in the policy.

// isThorough adds the workloads that move many bytes.
func isThorough() bool { return os.Getenv("TIDELINE_OVERLOAD_SEEDS") != "" }

// onEachSeed runs a workload under seed 1, or under those that TIDELINE_OVERLOAD_SEEDS counts from TIDELINE_OVERLOAD_FIRST.
func onEachSeed(t *testing.T, name, text string, settings []string, check func(*testing.T, *report.Report)) {
	count, _ := strconv.ParseUint(os.Getenv("TIDELINE_OVERLOAD_SEEDS"), 10, 64)
	first, _ := strconv.ParseUint(os.Getenv("TIDELINE_OVERLOAD_FIRST"), 10, 64)
	for i := range max(count, 1) {
		run := options(t, parse(t, text), 0, "rack", settings...)
		run.Seed = max(first, 1) + i
		t.Run(fmt.Sprintf("%s, seed %d", name, run.Seed), func(t *testing.T) {
			t.Parallel()
			result := passes(t, run)
			if result.ElectionsWithoutFault > 0 {
				t.Errorf("there were %d elections", result.ElectionsWithoutFault)
			}
			check(t, result)
		})
	}
}

// savedIn is the mean rate from one second of the run until another.
func savedIn(result *report.Report, from, until int) (perSecond float64) {
	for _, second := range result.Timeline.Appends[from:until] {
		perSecond += second.PerSecond / float64(until-from)
	}
	return perSecond
}

func worstP99(seconds []score.Stretch) (worst score.Milliseconds) {
	for _, second := range seconds {
		worst = max(worst, second.P99)
	}
	return worst
}

func TestAFloodKeepsThePeakRateAndLightWritersAreServed(t *testing.T) {
	t.Parallel()
	const flood = `
seconds = 3
warmup_seconds = 1
streams = { count = 20 }
producers = [
	{ count = 20, rate = 200 },
	{ count = 100, rate = %d, zipf = 0.7, sizes = [[%d, 1]], timeout_s = 1, burst = { every_s = 10, for_s = 3, times = %d } },
]`
	for _, scarce := range []struct {
		name        string
		settings    []string
		bytes, peak int // The peak is what closed loops of writers get.
		lightP99    score.Milliseconds
	}{
		{"thread", []string{"processor.order_us=100"}, 1024, 9700, 100},
		// Light writers share these queues with the flood, behind the fair one.
		{"disk", []string{"disk.mb_s=100", "archive.mb_s=0"}, 10000, 9200, 300},
		{"links", []string{"network.link_mb_s=100"}, 10000, 7000, 500},
	} {
		for _, times := range []int{2, 5} {
			if scarce.name != "thread" && !isThorough() {
				continue
			}
			text := fmt.Sprintf(flood, scarce.peak/4, scarce.bytes, 4*times)
			onEachSeed(t, fmt.Sprintf("%d times the %s", times, scarce.name), text, scarce.settings, func(t *testing.T, result *report.Report) {
				within(t, "the share of the peak that is saved", savedIn(result, 1, 3)/float64(scarce.peak), 0.9, 1.5)
				within(t, "the light writers' p99", worstP99(result.Groups[0].Seconds[1:]), 0, scarce.lightP99)
			})
		}
	}
}

func TestWritesThatAreVeryCostlyDeposeNobody(t *testing.T) {
	t.Parallel()
	for _, cost := range []int{1000, 2000} {
		onEachSeed(t, fmt.Sprint(cost, " µs"), saturating, []string{fmt.Sprint("processor.order_us=", cost)}, func(t *testing.T, result *report.Report) {
			within(t, "the share of the thread that saves appends", result.EntriesPerSecond*float64(cost)/1e6, 0.9, 1.05)
		})
	}
}

// steady takes 40% of a leader that needs 100 µs for each append.
const steady = `
seconds = 8
warmup_seconds = 1
streams = { count = 20 }
producers = [{ count = 100, rate = 3900, zipf = 0.7 }]
`

func TestAQuotaOnEveryReplicaCostsOnlyWhatItTakes(t *testing.T) {
	t.Parallel()
	const quota = "faults = [{ at_s = 0, do = 'slow_cpu', target = 'all', cpu_percent = 20, for_s = 4 }]"
	const severe = "faults = [{ at_s = 0, do = 'slow_cpu', target = 'all', cpu_percent = 5, for_s = 4 }]"
	onEachSeed(t, "a twentieth is left", steady+severe, []string{"processor.order_us=100"}, func(t *testing.T, result *report.Report) {
		within(t, "the rate meanwhile", savedIn(result, 1, 4), 0.8*9700/20, 3900)
	})
	onEachSeed(t, "a fifth is left", steady+quota, []string{"processor.order_us=100"}, func(t *testing.T, result *report.Report) {
		within(t, "the rate meanwhile", savedIn(result, 1, 4), 0.8*9700/5, 3900)
		within(t, "the share of the spare capacity that drains the backlog", (savedIn(result, 4, 5)-3900)/(9700-3900), 0.8, 1.2)
		within(t, "the p99 at the end", result.Timeline.Appends[7].P99, 0, 30)
	})
}

func TestSlowSyncsOnEveryDiskCostOnlyTheirTime(t *testing.T) {
	t.Parallel()
	const syncs = `
seconds = 9
warmup_seconds = 1
streams = { count = 20 }
producers = [{ count = 100, rate = 3900, zipf = 0.7, sizes = [[4000, 1]] }]
faults = [{ at_s = 0, do = 'slow_disk', target = 'all', fsync_ms = 300, for_s = 6 }]`
	onEachSeed(t, "300 ms", syncs, []string{"processor.order_us=100"}, func(t *testing.T, result *report.Report) {
		within(t, "the rate as they begin", savedIn(result, 0, 2), 0.5*3900, 3900)
		within(t, "the rate meanwhile", savedIn(result, 2, 6), 0.8*3900, 2*3900)
		within(t, "the p99 at the end", result.Timeline.Appends[8].P99, 0, 30)
	})
}

// A message costs so much that the readers take most of the followers' cores.
func TestReadersYieldToAppendsWhenCoresAreTakenAway(t *testing.T) {
	t.Parallel()
	const crowd = `
seconds = 6
warmup_seconds = 1
streams = { count = 10 }
producers = [{ count = 20, rate = 1000 }]
consumers = [{ count = 1200, streams = 1 }]
faults = [{ at_s = 0, do = 'fewer_cores', target = 'all', cpu_percent = 25, for_s = 4 }]`
	onEachSeed(t, "a quarter is left", crowd, []string{"processor.socket_us=200"}, func(t *testing.T, result *report.Report) {
		within(t, "the append p99 meanwhile", worstP99(result.Timeline.Appends[2:4]), 0, 200)
		within(t, "the append median meanwhile", result.Timeline.Appends[3].P50, 0, 40)
		within(t, "the delivery p99 meanwhile", worstP99(result.Timeline.Deliveries[2:4]), 0, 400)
		within(t, "the append p99 at the end", result.Timeline.Appends[5].P99, 0, 30)
	})
}

func TestAnArchivesBacklogYieldsToAppends(t *testing.T) {
	t.Parallel()
	if !isThorough() {
		t.Skip("NOT RUN: it moves 1.6 GB: run make overload")
	}
	const outage = `
seconds = 16
warmup_seconds = 1
streams = { count = 10 }
producers = [{ count = 20, rate = 1000, sizes = [[100000, 1]] }]
faults = [{ at_s = 0, do = 'no_archive', target = 'all', for_s = 8 }]`
	onEachSeed(t, "8 s", outage, []string{"disk.mb_s=400"}, func(t *testing.T, result *report.Report) {
		within(t, "the append p99 after its return", worstP99(result.Timeline.Appends[8:]), 0, 3*worstP99(result.Timeline.Appends[2:8]))
	})
}

// Each message costs so much that the clients' sockets fill the one core that is left to the leader. Any other would fare the same.
func TestALeaderWhoseLastCoreIsFilledByItsClientsIsKept(t *testing.T) {
	t.Parallel()
	const text = `
seconds = 6
warmup_seconds = 1
streams = { count = 20 }
producers = [{ count = 400, rate = 12000, zipf = 0.7, sizes = [[100, 1]] }]
faults = [{ at_s = 1, do = 'fewer_cores', target = 'all', cpu_percent = 7, for_s = 5 }]`
	bug, result := knownbug.Sometimes(t, "starved-1"), passes(t, options(t, parse(t, text), 0, "rack", "processor.socket_us=50"))
	within(t, "the rate meanwhile", savedIn(result, 1, 6), 0.9*12000, 1.1*12000)
	if result.ElectionsWithoutFault > 0 {
		bug.Errorf("there were %d elections", result.ElectionsWithoutFault)
	}
}
