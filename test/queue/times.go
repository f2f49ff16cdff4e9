package main

import (
	"fmt"
	"maps"
	"math"
	"os"
	"slices"
	"strings"
	"time"
)

const timesFile = "test/queue/times.txt"

// timing is what a job took when it was recorded, in seconds.
type timing struct{ elapsed, spent float64 }

// times decide only when a test starts and on how many cores. A test that has none still runs.
type times map[string]timing

// weigh gives a test in real time twice the cores that it used on average, and one more, since its work comes in bursts.
func (t times) weigh(j *job) {
	const mostCores = 8
	took, isRecorded := t[j.name]
	if test, hasRace := strings.CutPrefix(j.name, "race "); hasRace && !isRecorded && j.clock == realTime {
		took, isRecorded = t["unit "+test]
		took.elapsed, took.spent = 1.5*took.elapsed, 2.5*took.spent // That is about what the detector adds.
	}
	if !isRecorded || j.isFixed {
		return
	}
	used := took.spent / took.elapsed
	if j.clock == virtualTime {
		j.cores, j.expected = min(max(int(math.Round(used)), 1), virtualThreads), seconds(took.spent)
		return
	}
	j.cores, j.expected = min(max(int(math.Ceil(2*used+1)), 2), mostCores), seconds(took.elapsed)
}

func seconds(count float64) time.Duration { return time.Duration(count * float64(time.Second)) }

func readTimes(path string) (times, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	t := times{}
	for line := range strings.Lines(string(text)) {
		if strings.HasPrefix(line, "#") {
			continue
		}
		name, numbers, _ := strings.Cut(line, "\t")
		var took timing
		if _, err := fmt.Sscan(numbers, &took.elapsed, &took.spent); err != nil || took.elapsed <= 0 {
			return nil, fmt.Errorf("%s: cannot read %q", path, line)
		}
		t[name] = took
	}
	return t, nil
}

// write keeps the times of the jobs that did not run, unless this was the whole check, in which case they are gone.
func (t times) write(path string, results []result, isWhole bool) error {
	const shortest = time.Second // Thousands of tests take less, and it matters little when they start.
	kept := maps.Clone(t)
	if isWhole {
		kept = times{}
	}
	for _, r := range results {
		old, wasRecorded := t[r.job.name]
		length := r.elapsed
		if r.job.clock == virtualTime {
			length = r.spent
		}
		switch {
		case r.err != nil && wasRecorded:
			kept[r.job.name] = old
		case r.err != nil || r.job.isFixed || length < shortest:
			delete(kept, r.job.name)
		default:
			kept[r.job.name] = timing{max(r.elapsed.Seconds(), 0.1), r.spent.Seconds()}
		}
	}
	text := []byte("# Each test's seconds by the clock, and of processor time. `go run ./test/queue -record` writes this.\n")
	for _, name := range slices.Sorted(maps.Keys(kept)) {
		text = fmt.Appendf(text, "%s\t%.1f %.1f\n", name, kept[name].elapsed, kept[name].spent)
	}
	return os.WriteFile(path, text, 0o644)
}
