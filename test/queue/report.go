package main

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"
)

func (r result) String() string {
	return fmt.Sprintf("%s (%.0f s, %.0f core-seconds)", r.job.name, r.elapsed.Seconds(), r.spent.Seconds())
}

// print shows a failed job's output whole and unindented, as go test would. Of the thousands that pass it names only the long.
func (r result) print(out io.Writer, isVerbose bool) {
	const long = time.Minute
	verdict := "ok"
	if r.err != nil {
		verdict = fmt.Sprintf("FAILED, with %v", r.err)
	}
	isScript := !r.job.isTest && r.job.stdout == ""
	if r.err != nil || isVerbose || isScript {
		fmt.Fprintf(out, "== %v: %s\n%s\n", r, verdict, bytes.TrimRight(r.output, "\n"))
	} else if r.elapsed >= long {
		fmt.Fprintf(out, "== %v: %s\n", r, verdict)
	}
}

// sumUp prints the ten longest jobs and then every one that failed. It returns an error unless all passed.
func sumUp(out io.Writer, results []result, elapsed time.Duration) error {
	if len(results) == 0 {
		return errors.New("no job was chosen")
	}
	slices.SortFunc(results, func(a, b result) int { return cmp.Compare(b.elapsed, a.elapsed) })
	fmt.Fprintln(out, "== The longest jobs:")
	for _, r := range results[:min(len(results), 10)] {
		fmt.Fprintf(out, "   %v\n", r)
	}
	var spent time.Duration
	var failed int
	for _, r := range results {
		if spent += r.spent; r.err != nil {
			failed++
			fmt.Fprintf(out, "== FAILED: %v\n", r)
		}
	}
	totals := fmt.Sprintf("in %v and %.0f core-seconds", elapsed.Round(time.Second), spent.Seconds())
	if failed > 0 {
		return fmt.Errorf("== %d of %d jobs FAILED, %s", failed, len(results), totals)
	}
	fmt.Fprintf(out, "== All %d jobs passed, %s\n", len(results), totals)
	return nil
}
