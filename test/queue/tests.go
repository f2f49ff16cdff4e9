package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// realThreads is what a replica takes on a large machine. It has fewer cores here, but with fewer threads it would also
	// have one poller, and the race detector would see less.
	realThreads = 16
	// virtualThreads is the most that one test in virtual time runs at once.
	virtualThreads = 8
)

// prepare installs the tools and compiles each test's program once. It returns the jobs that had to wait for that.
func (c check) prepare(ctx context.Context) ([]*job, error) {
	began := time.Now()
	packages, err := testPackages(ctx)
	if err != nil {
		return nil, err
	}
	steps, ctx := errgroup.WithContext(ctx)
	if tools := c.tools(); len(tools) > 0 && !*list {
		steps.Go(func() error {
			_, err := output(ctx, "", nil, append([]string{"make"}, tools...)...)
			return err
		})
	}
	found := make([][]*job, len(suites))
	for i, s := range suites {
		if c.has(s.part) {
			steps.Go(func() (err error) {
				found[i], err = c.testJobs(ctx, s, s.packages(packages))
				return err
			})
		}
	}
	if err := steps.Wait(); err != nil {
		return nil, err
	}
	jobs := c.chosen(slices.Concat(append(found, c.scriptJobs())...))
	if !*list && len(jobs) > 0 {
		fmt.Printf("== %d more jobs were ready after %v\n", len(jobs), time.Since(began).Round(time.Second))
	}
	return jobs, nil
}

// tools are the Makefile's targets that install what the chosen parts need.
func (c check) tools() (targets []string) {
	if c.has("clients") || c.has("installs") {
		targets = append(targets, "client-tools")
	}
	if c.has("browser") {
		targets = append(targets, "browser-tools")
	}
	if c.has("deploy") || c.has("installs") {
		targets = append(targets, "deploy-tools")
	}
	return targets
}

func (c check) scriptJobs() []*job {
	return slices.DeleteFunc([]*job{
		{name: "lint", command: []string{"make", "lint"}, clock: virtualTime, cores: 4, expected: time.Hour, isFixed: true},
		{name: "deploy", command: []string{"deploy/check"}, clock: virtualTime, cores: 4, expected: time.Hour, isFixed: true},
		{name: "installs", command: []string{"deploy/check-installs"}, clock: realTime, cores: 6, expected: time.Hour, isFixed: true},
	}, func(j *job) bool { return !c.has(j.name) })
}

// testJobs asks each program for its tests, so that one which has no recorded time is found too.
func (c check) testJobs(ctx context.Context, s suite, packages []testPackage) (jobs []*job, err error) {
	if s.hasRace {
		if cgo, err := output(ctx, "", nil, "go", "env", "CGO_ENABLED"); err != nil {
			return nil, err
		} else if strings.TrimSpace(cgo) != "1" {
			fmt.Println("NOT RUN: the race detector needs a C compiler")
			return nil, nil
		}
	}
	if s.only != nil && len(packages) != len(s.only) {
		return nil, fmt.Errorf("a package of the part %s was not found, as happens if all its tests have the tag", s.part)
	}
	programs, env, err := c.compile(ctx, s, packages)
	if err != nil {
		return nil, err
	}
	var listing errgroup.Group
	var adding sync.Mutex
	listing.SetLimit(len(c.machine.cores))
	for _, p := range packages {
		listing.Go(func() error {
			listed, err := output(ctx, p.folder, env, programs[p], "-test.list="+cmp.Or(s.only[p.folder], "."))
			tests := testName.FindAllString(listed, -1)
			if err == nil && len(tests) == 0 && s.only != nil {
				return fmt.Errorf("%s has no test that matches %s", p.folder, s.only[p.folder])
			}
			adding.Lock()
			defer adding.Unlock()
			for _, test := range tests {
				jobs = append(jobs, c.testJob(s, p, programs[p], test, env))
			}
			return err
		})
	}
	err = listing.Wait()
	slices.SortFunc(jobs, func(a, b *job) int { return cmp.Compare(a.name, b.name) })
	return jobs, err
}

// testName leaves out benchmarks, as go test does. A fuzz test runs its corpus.
var testName = regexp.MustCompile(`(?m)^(Test|Fuzz|Example)\S*$`)

// testJob gives a test what suits one that has no recorded time. It starts early, since it may be long.
func (c check) testJob(s suite, p testPackage, program, test string, env []string) *job {
	j := &job{
		name: s.part + " " + p.folder + " " + test, dir: p.folder, isTest: true, inMemory: !onDisk.MatchString(p.folder + " " + test),
		clock: p.clock(), cores: 2, expected: time.Minute,
	}
	threads, timeout := realThreads, 15*time.Minute
	if p.startsReplicas || s.tags != "" {
		j.clock, j.cores = realTime, 4
	} else if j.clock == virtualTime {
		// It gets only the cycles that others leave, so the clock says little of whether it is stuck.
		j.cores, threads, timeout = 1, virtualThreads, 80*time.Minute
	}
	j.env = append(slices.Clone(env), fmt.Sprintf("GOMAXPROCS=%d", min(threads, len(c.machine.cores))))
	j.command = []string{program, "-test.run=^" + test + "$", "-test.paniconexit0", "-test.timeout=" + timeout.String()}
	if s.hasRace {
		j.command = append(j.command, "-test.short")
	}
	if *verbose {
		j.command = append(j.command, "-test.v")
	}
	return j
}

// compile builds a suite's programs, and the tideline that they start. It returns the environment that they need.
func (c check) compile(ctx context.Context, s suite, packages []testPackage) (programs map[testPackage]string, env []string, err error) {
	race := fmt.Sprintf("-race=%t", s.hasRace)
	tideline := filepath.Join(c.scratch.disk, s.part, "tideline")
	if env = []string{"TIDELINE_PROGRAM=" + tideline}; s.hasRace {
		// By default the detector maps its records afresh for each large buffer, and the page faults that follow took a third
		// of a VM's working time. It also sleeps for a second at each exit, and the tests run hundreds of commands.
		env = append(env, "GORACE="+strings.TrimSpace(os.Getenv("GORACE")+" clear_shadow_mmap_threshold=134217728 atexit_sleep_ms=0"))
	}
	if _, err := output(ctx, "", nil, "go", "build", race, "-pgo=off", "-buildvcs=false", "-o", tideline, "./cmd/tideline"); err != nil {
		return nil, nil, err
	}
	programs = map[testPackage]string{}
	steps, ctx := errgroup.WithContext(ctx)
	for i, batch := range compileBatches(packages) {
		folder := filepath.Join(c.scratch.disk, s.part, fmt.Sprint(i))
		words := []string{"go", "test", "-c", race, "-tags=" + s.tags, "-ldflags=-w", "-o", folder + "/"}
		for _, p := range batch {
			words = append(words, "./"+strings.TrimPrefix(p.folder, strings.TrimPrefix(p.module, ".")))
			programs[p] = filepath.Join(folder, path.Base(p.folder)+".test")
		}
		steps.Go(func() error {
			_, err := output(ctx, batch[0].module, nil, words...)
			return err
		})
	}
	return programs, env, steps.Wait()
}

// compileBatches groups packages for go test -c, which takes one module at a time, and no two packages of the same name.
func compileBatches(packages []testPackage) (batches [][]testPackage) {
	for _, p := range packages {
		clashes := func(other testPackage) bool {
			return other.module != p.module || path.Base(other.folder) == path.Base(p.folder)
		}
		if at := slices.IndexFunc(batches, func(batch []testPackage) bool { return !slices.ContainsFunc(batch, clashes) }); at >= 0 {
			batches[at] = append(batches[at], p)
		} else {
			batches = append(batches, []testPackage{p})
		}
	}
	return batches
}
