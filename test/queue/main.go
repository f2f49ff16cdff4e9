// Queue is the whole check. It runs single tests and chunks of seeds as jobs, longest first, on all the cores that it is
// given. Run it from the module's root, after `make build`:
//
//	go run ./test/queue [flags] [part]...
//
// The parts are unit, race, clients, browser, installs, lint, deploy, sweep and mutants, and the default is all of them.
// Every job runs exactly once: nothing is retried, and no result is kept. See journal/decisions/testing/one-queue.md.
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

var allParts = []string{"unit", "race", "clients", "browser", "installs", "lint", "deploy", "sweep", "mutants"}

var (
	list     = flag.Bool("list", false, "print each job, what it is given and its command, and run none")
	only     = flag.String("run", "", "take only the jobs whose names match this `regexp`, such as 'test/kafka TestGroup'")
	verbose  = flag.Bool("v", false, "print every job's output, with the logs of the tests that pass")
	record   = flag.Bool("record", false, "write the times of the jobs that pass to "+timesFile)
	seeds    = flag.String("seeds", "", "the fixed seeds, as `A..B`; by default a hundred for each core")
	newSeeds = flag.String("new-seeds", "", "the further seeds, as `A..B`; by default 64 that are drawn from the simulator's source")
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	err := run(ctx)
	if stop(); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// check is what one run consists of.
type check struct {
	parts   []string
	only    *regexp.Regexp
	machine machine
	scratch scratch
	times   times
}

func run(ctx context.Context) (err error) {
	began := time.Now()
	c := check{parts: flag.Args(), machine: thisMachine()}
	if len(c.parts) == 0 {
		c.parts = allParts
	}
	for _, part := range c.parts {
		if !slices.Contains(allParts, part) {
			return fmt.Errorf("there is no part %q: choose among %s", part, strings.Join(allParts, ", "))
		}
	}
	if c.only, err = regexp.Compile(*only); err != nil {
		return err
	}
	if c.times, err = readTimes(timesFile); err != nil {
		return err
	}
	if c.scratch, err = newScratch(len(c.machine.cores)); err != nil {
		return err
	}
	defer c.scratch.remove()
	if *list {
		return c.list(ctx)
	}
	fmt.Printf("== %v; the data of real replicas goes in %s\n", c.machine, c.scratch.memory)
	results, err := c.run(ctx)
	if err != nil {
		return err
	}
	if *record {
		if err := c.times.write(timesFile, results, flag.NArg() == 0 && *only == ""); err != nil {
			return err
		}
	}
	return sumUp(os.Stdout, results, time.Since(began))
}

func (c check) has(part string) bool { return slices.Contains(c.parts, part) }

// chosen leaves out the jobs that were not asked for, and gives the rest their weights.
func (c check) chosen(jobs []*job) []*job {
	jobs = slices.DeleteFunc(jobs, func(j *job) bool { return !c.only.MatchString(j.name) })
	for _, j := range jobs {
		c.times.weigh(j)
	}
	return jobs
}

// run starts with the simulator, which needs nothing more, so that no core waits while the tests are compiled.
func (c check) run(ctx context.Context) ([]result, error) {
	sweeps, err := c.sweeps(ctx)
	if err != nil {
		return nil, err
	}
	batches := make(chan []*job, 2)
	batches <- c.simulatorJobs(sweeps)
	preparing, wanted := errgroup.WithContext(ctx)
	var results []result
	preparing.Go(func() error {
		defer close(batches)
		jobs, err := c.prepare(wanted)
		batches <- jobs
		return err
	})
	preparing.Go(func() error {
		q := queue{machine: c.machine, execute: c.execute, ended: func(r result) { r.print(os.Stdout, *verbose) }}
		results = q.run(wanted, batches)
		return nil
	})
	if err := preparing.Wait(); err != nil {
		return nil, err
	}
	for _, s := range sweeps {
		if len(s.chunks) > 0 && ctx.Err() == nil {
			sum := c.execute(ctx, s.sum(), nil)
			sum.print(os.Stdout, true)
			results = append(results, sum)
		}
	}
	return results, ctx.Err()
}

func (c check) list(ctx context.Context) error {
	sweeps, err := c.sweeps(ctx)
	if err != nil {
		return err
	}
	jobs, err := c.prepare(ctx)
	if err != nil {
		return err
	}
	jobs = append(jobs, c.simulatorJobs(sweeps)...)
	slices.SortStableFunc(jobs, longestFirst)
	for _, j := range jobs {
		fmt.Println(strings.ReplaceAll(j.String(), c.scratch.disk+"/", ""))
	}
	return nil
}
