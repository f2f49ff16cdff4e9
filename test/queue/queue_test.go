package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func runAll(ctx context.Context, q queue, batches ...[]*job) []result {
	channel := make(chan []*job, len(batches))
	for _, batch := range batches {
		channel <- batch
	}
	close(channel)
	q.ended = func(result) {}
	return q.run(ctx, channel)
}

func TestEveryJobRunsOnceAndNoCoreIsGivenTwice(t *testing.T) {
	for _, cores := range [][]int{{0, 1}, {3, 5, 6, 7, 8, 9, 20, 21, 22, 23}} {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(1, 2))
			var jobs []*job
			for i := range 300 {
				jobs = append(jobs, &job{name: fmt.Sprint(i), clock: clock(i % 2), cores: 1 + random.IntN(8), expected: seconds(random.Float64())})
			}
			var mutex sync.Mutex
			runs, taken := map[*job]int{}, map[string]bool{}
			q := queue{machine: machine{cores: cores, canDivide: true}}
			q.execute = func(_ context.Context, j *job, prefix []string) result {
				mutex.Lock()
				defer mutex.Unlock()
				var own []string
				if runs[j]++; j.clock == realTime {
					own = strings.Split(prefix[2], ",")
				}
				for _, core := range own {
					if taken[core] || len(own) != j.cores {
						t.Errorf("a job that needs %d cores got %v, while these were taken: %v", j.cores, own, taken)
					}
					taken[core] = true
				}
				mutex.Unlock()
				time.Sleep(j.expected)
				mutex.Lock()
				for _, core := range own {
					delete(taken, core)
				}
				return result{job: j, err: errors.New("a failure stops no other job, and is not tried again")}
			}
			results := runAll(t.Context(), q, jobs[:100], jobs[100:])
			if len(results) != len(jobs) || slices.ContainsFunc(jobs, func(j *job) bool { return runs[j] != 1 }) {
				t.Errorf("%d jobs gave %d results, and %d of them ran", len(jobs), len(results), len(runs))
			}
		})
	}
}

func TestTheLongestGoFirstAndSpareJobsRunBeneathTheOthers(t *testing.T) {
	for canDivide, want := range map[bool]string{true: "long 0s, spare 0s, wide 3s, short 5s", false: "spare 0s, long 4s, wide 7s, short 9s"} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			q := queue{machine: machine{cores: []int{0, 1}, canDivide: canDivide}, execute: func(_ context.Context, j *job, _ []string) result {
				defer time.Sleep(j.expected)
				return result{job: j, output: fmt.Appendf(nil, "%s %v", j.name, time.Since(began))}
			}}
			var starts []string
			for _, r := range runAll(t.Context(), q, []*job{
				{name: "short", cores: 1, expected: time.Second}, {name: "wide", cores: 8, expected: 2 * time.Second},
				{name: "long", cores: 1, expected: 3 * time.Second}, {name: "spare", cores: 2, expected: 4 * time.Second, clock: virtualTime},
			}) {
				starts = append(starts, string(r.output))
			}
			if got := strings.Join(starts, ", "); got != want {
				t.Errorf("got %s, want %s", got, want)
			}
		})
	}
}

func TestChunksHoldEachSeedOnce(t *testing.T) {
	for _, m := range []mode{plain, kafka, rescues, mistakes} {
		s, err := m.cut("7..1000", "report")
		if err != nil {
			t.Fatal(err)
		}
		next := 7
		for _, chunk := range s.chunks {
			var first, last int
			fmt.Sscanf(chunk.command[slices.Index(chunk.command, "--seeds")+1], "%d..%d", &first, &last)
			if first != next || !slices.Contains(s.sum().command, chunk.stdout) || slices.Contains(chunk.command, "--"+m.name) == (m == plain) {
				t.Fatalf("after seed %d comes %v", next-1, chunk)
			}
			next = last + 1
		}
		if next != 1001 {
			t.Errorf("%s ends at seed %d", s.name, next-1)
		}
	}
}

func TestAFailureIsShownAsGoTestShowsItAndNamedLast(t *testing.T) {
	c := check{scratch: scratch{disk: t.TempDir()}}
	var results []result
	var printed strings.Builder
	for name, script := range map[string]string{
		"good": "echo PASS", "bad": "echo '--- FAIL: TestBad (0.00s)'; exit 1", "empty": "echo 'testing: warning: no tests to run'; echo PASS",
	} {
		r := c.execute(t.Context(), &job{name: name, command: []string{"sh", "-c", script}, isTest: true}, nil)
		r.print(&printed, false)
		results = append(results, r)
	}
	err := sumUp(&printed, results, time.Second)
	for _, line := range []string{"\n--- FAIL: TestBad", "\n== FAILED: bad", "\n== FAILED: empty"} {
		if !strings.Contains(printed.String(), line) {
			t.Errorf("%q is not in:\n%s", line, &printed)
		}
	}
	if err == nil || !strings.Contains(err.Error(), "2 of 3") {
		t.Errorf("the verdict is %v", err)
	}
}

func TestRecordedTimesGiveABusyTestMoreCores(t *testing.T) {
	path := filepath.Join(t.TempDir(), "times.txt")
	busy, unknown := &job{name: "unit test TestBusy", cores: 4}, &job{name: "unit test TestNew", cores: 4, expected: time.Minute}
	if err := (times{}).write(path, []result{{job: busy, elapsed: 10 * time.Second, spent: 18 * time.Second}}, true); err != nil {
		t.Fatal(err)
	}
	recorded, err := readTimes(path)
	if err != nil {
		t.Fatal(err)
	}
	recorded.weigh(busy)
	if recorded.weigh(unknown); busy.cores != 5 || busy.expected != 10*time.Second || unknown.cores != 4 || unknown.expected != time.Minute {
		t.Errorf("got %v and %v", busy, unknown)
	}
	if _, err := readTimes(filepath.Base(timesFile)); err != nil {
		t.Error(err)
	}
}

func TestEveryFolderWithTestsIsFound(t *testing.T) {
	t.Chdir("../..")
	packages, err := testPackages(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	compiled := slices.Concat(compileBatches(suites[0].packages(packages))...)
	for _, tree := range []string{"client", "cmd", "examples", "internal", "test"} {
		err := filepath.WalkDir(tree, func(path string, entry os.DirEntry, err error) error {
			if err == nil && entry.Name() == "testdata" {
				return filepath.SkipDir
			}
			isCompiled := slices.ContainsFunc(compiled, func(p testPackage) bool { return p.folder == filepath.Dir(path) })
			if strings.HasSuffix(path, "_test.go") && !isCompiled {
				t.Errorf("%s is in no job", path)
			}
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
}
