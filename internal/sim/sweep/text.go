package sweep

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/sim/failure"
)

// Write describes a finished report to a person.
func (r *Report) Write(out io.Writer) {
	r.writeFailures(out)
	faults := 0
	for _, count := range r.Faults {
		faults += count
	}
	fmt.Fprintf(out, "runs         %d, of which %d failed\n", r.Seeds, r.Failures)
	fmt.Fprintf(out, "events       %d in %s of virtual time, trace hash %v\n", r.Events, r.virtualTime(), r.TraceHash)
	fmt.Fprintf(out, "work         %d appends saved through %d faults; %d histories also judged by porcupine\n",
		r.Saved, faults, r.SecondOpinions)
	if d := r.Resumptions; d.Count > 0 {
		fmt.Fprintf(out, "promise 5    appends resumed %d times: median %d ms, p90 %d ms, p99 %d ms, longest %d ms (seed %d)\n",
			d.Count, d.Median, d.P90, d.P99, d.Longest, r.Slowest[0].Seed)
	}
	fmt.Fprintf(out, "rollbacks    %d unconfirmed elections, %d losses excused\n", r.Unconfirmed, r.Excused)
	for _, cause := range slices.Sorted(maps.Keys(r.ExcusedBy)) {
		fmt.Fprintf(out, "ENTRIES LOST in %d of the runs, by %s\n", r.ExcusedBy[cause], cause)
	}
	r.writeStates(out)
	for _, gap := range r.Gaps {
		fmt.Fprintf(out, "NOT TESTED   %s\n", gap)
	}
}

func (r *Report) virtualTime() string {
	const year = 365 * 24 * time.Hour
	if years := float64(r.VirtualMillis) / float64(year.Milliseconds()); years >= 0.1 {
		return fmt.Sprintf("%.2f years", years)
	}
	return (time.Duration(r.VirtualMillis) * time.Millisecond).Round(time.Second).String()
}

func (r *Report) writeStates(out io.Writer) {
	const rarestShown = 4
	names := notice.All()
	slices.SortStableFunc(names, func(a, b notice.Name) int { return cmp.Compare(r.Notices[a], r.Notices[b]) })
	reached := 0
	for _, name := range names {
		if r.Notices[name] > 0 {
			reached++
		}
	}
	fmt.Fprintf(out, "states       %d of %d reached", reached, len(names))
	if r.Seeds > 1 {
		fmt.Fprint(out, "; the rarest:")
		for _, name := range names[:rarestShown] {
			fmt.Fprintf(out, " %s (%d)", name, r.Notices[name])
		}
	}
	fmt.Fprintln(out)
}

// writeFailures gives the first failure of each check in full, and the seeds of a few more.
func (r *Report) writeFailures(out io.Writer) {
	const seedsShown = 12
	var checks []failure.Check
	for _, first := range r.Failed {
		if slices.Contains(checks, first.Check) {
			continue
		}
		checks = append(checks, first.Check)
		fmt.Fprintf(out, "BROKEN  %s\n%s\nreplay: %s\n", first.Check, strings.TrimSpace(first.Evidence), first.Replay)
		var others []uint64
		for _, other := range r.Failed {
			if other.Check == first.Check && other.Seed != first.Seed {
				others = append(others, other.Seed)
			}
		}
		if len(others) > 0 {
			fmt.Fprintf(out, "and %d more seeds, such as %v\n", len(others), others[:min(len(others), seedsShown)])
		}
		fmt.Fprintln(out)
	}
}
