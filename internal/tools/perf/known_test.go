//go:build !race

package perf_test

import (
	"os"
	"testing"

	"tideline/internal/check/knownbug"
	"tideline/internal/tools/bench/report"
)

// The leader stops for 75 ms in every 100.
func TestALeaderStarvedOfItsProcessorIsReplacedWithinTwoSeconds(t *testing.T) {
	t.Parallel()
	const starved = `
seconds = 8
warmup_seconds = 1
streams = { count = 50, zipf = 1.0 }
producers = [{ count = 150, rate = 7000, zipf = 0.7 }]
faults = [{ at_s = 2, target = 'leader', do = 'slow_cpu', cpu_percent = 25 }]
`
	result := passes(t, options(t, parse(t, starved), 0, "rack"))
	leader := result.Replicas[result.Faults[0].Replicas[0]-1]
	if led := 8*leader.Led - 2; led > 2 {
		t.Errorf("the starved machine went on leading for %.1f s", led)
	}
}

// The log takes half of each disk, and the reader starts 300 MB back, outside every cache.
func TestAReaderCatchesUpOnBusyDisks(t *testing.T) {
	t.Parallel()
	bug := knownbug.Sometimes(t, "K45")
	// It shows an open outage, and is off for the memory. Set it after a change to reads from disk. See
	// journal/bugs/overload/H7-what-is-left.md.
	if os.Getenv("TIDELINE_OUTAGES") == "" {
		t.Skip("NOT RUN: it needs 3 GB of memory: set TIDELINE_OUTAGES=1")
	}
	const replay = `
seconds = 12
warmup_seconds = 1
prefill_entries = 30000
streams = { count = 50 }
producers = [{ count = 20, rate = 1000, sizes = [[10000, 1]] }]
consumers = [{ count = 1, streams = "all", from = "start", start_s = 2 }]
`
	result := passes(t, options(t, parse(t, replay), 0, "rack", "disk.mb_s=20"))
	for _, group := range result.Groups {
		if group.Kind == report.Delivery && group.PerSecond < 300 {
			t.Errorf("the reader got %.0f entries a second, which is worse than the known bug", group.PerSecond)
		}
		if group.Kind != report.CatchUp {
			continue
		}
		if group.Never > 0 {
			bug.Errorf("the reader never came level with the log")
		}
		return
	}
	t.Error("no reader tried to catch up")
}

// The disks carry the load, with little to spare.
func TestAFailoversBacklogDrainsOnNearlyBusyDisks(t *testing.T) {
	t.Parallel()
	bug := knownbug.Sometimes(t, "K43")
	const load = `
seconds = 7
warmup_seconds = 2
streams = { count = 20 }
producers = [{ count = 20, rate = 1000, sizes = [[10000, 1]] }]
faults = [{ at_s = 1, do = "isolate", for_s = 1 }]
`
	result := passes(t, options(t, parse(t, load), 0, "rack", "disk.mb_s=11.2", "archive.mb_s=0"))
	within(t, "the longest pause", result.LongestPause, 0, 5000)
	within(t, "the longest wait", result.Appends.Worst, 0, 5000)
	first, last := result.Timeline.Appends[0], result.Timeline.Appends[len(result.Timeline.Appends)-1]
	if last.P50 > 3*first.P50 {
		bug.Errorf("6 s after the fault the median wait is %v, against %v before", last.P50, first.P50)
	}
}
