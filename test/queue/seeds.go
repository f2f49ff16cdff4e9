package main

import (
	"cmp"
	"context"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

const simulator = "bin/tideline"

// mode is a way to draw plans, and about what one of its seeds costs.
type mode struct {
	name string
	cost time.Duration
}

var (
	plain    = mode{"plain", 1500 * time.Millisecond}
	kafka    = mode{"kafka", 3500 * time.Millisecond}
	rescues  = mode{"rescues", 400 * time.Millisecond}
	mistakes = mode{"mistakes", 500 * time.Millisecond}
)

// sweep is a range of seeds in one mode, cut into jobs.
type sweep struct {
	name   string
	chunks []*job
}

func (c check) sweeps(ctx context.Context) (sweeps []sweep, err error) {
	if !c.has("sweep") {
		return nil, nil
	}
	fixed, drawn := cmp.Or(*seeds, fmt.Sprintf("1..%d", 100*len(c.machine.cores))), *newSeeds
	if drawn == "" {
		if drawn, err = seedsFromSource(ctx); err != nil {
			return nil, err
		}
	}
	for i, each := range []struct {
		mode
		seeds string
	}{{plain, drawn}, {kafka, drawn}, {rescues, "1..1000"}, {mistakes, "1..1000"}, {plain, fixed}, {kafka, fixed}} {
		s, err := each.cut(each.seeds, filepath.Join(c.scratch.disk, fmt.Sprintf("sweep-%d", i)))
		if err != nil {
			return nil, err
		}
		s.chunks = c.chosen(s.chunks)
		sweeps = append(sweeps, s)
	}
	return sweeps, nil
}

// cut makes chunks of about the same cost, whose reports go to files that begin with the prefix.
func (m mode) cut(seeds, prefix string) (sweep, error) {
	const chunkCost = 20 * time.Second
	var first, last uint64
	if _, err := fmt.Sscanf(seeds, "%d..%d", &first, &last); err != nil || last < first {
		return sweep{}, fmt.Errorf("%q is not a range of seeds, like 1..1000", seeds)
	}
	s, size := sweep{name: "sweep " + m.name + " " + seeds}, uint64(chunkCost/m.cost)
	for from := first; from <= last; from += size {
		chunk := fmt.Sprintf("%d..%d", from, min(from+size-1, last))
		j := &job{
			name: "sweep " + m.name + " " + chunk, command: []string{simulator, "sim", "--json", "--workers", "1", "--seeds", chunk},
			env: []string{"GOMAXPROCS=1"}, stdout: prefix + "-" + chunk + ".json", clock: virtualTime, cores: 1, isFixed: true,
			// The seeds that cost most also vary most, so they go first.
			expected: chunkCost + m.cost,
		}
		if m != plain {
			j.command = append(j.command, "--"+m.name)
		}
		s.chunks = append(s.chunks, j)
	}
	return s, nil
}

// sum is the job that judges the chunks as one sweep, which must among other things have reached every named state.
func (s sweep) sum() *job {
	j := &job{name: "the sum of " + s.name, command: []string{simulator, "sim", "sum"}, isFixed: true}
	for _, chunk := range s.chunks {
		j.command = append(j.command, chunk.stdout)
	}
	return j
}

// seedsFromSource depends only on the code that a seed runs. So a run here predicts one elsewhere, and a change to a
// document or a test draws no new seeds.
func seedsFromSource(ctx context.Context) (string, error) {
	const count = 64
	const format = `{{if and .Module .Module.Main}}{{range .GoFiles}}{{$.Dir}}/{{.}}{{"\n"}}{{end}}{{end}}`
	listed, err := output(ctx, "", nil, "go", "list", "-deps", "-f", format, "./internal/sim/sweep")
	if err != nil {
		return "", err
	}
	sum := crc32.NewIEEE()
	for _, file := range slices.Sorted(strings.Lines(listed)) {
		source, err := os.ReadFile(strings.TrimSuffix(file, "\n"))
		if err != nil {
			return "", err
		}
		sum.Write(source)
	}
	before := uint64(sum.Sum32()) * count
	return fmt.Sprintf("%d..%d", before+1, before+count), nil
}

func (c check) simulatorJobs(sweeps []sweep) (jobs []*job) {
	if c.has("mutants") {
		// It may use every core, so that a search for stale seeds is not left running alone at the end.
		jobs = c.chosen([]*job{{
			name: "mutants", command: []string{"go", "run", "./internal/sim/mutants", "-replay"},
			clock: virtualTime, cores: (len(c.machine.cores) + 1) / 2, expected: time.Hour, isFixed: true,
		}})
	}
	for _, s := range sweeps {
		jobs = append(jobs, s.chunks...)
	}
	return jobs
}
