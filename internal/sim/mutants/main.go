// Mutants measures the simulator. It plants the bugs of package bugs one at a time, and runs the ordinary sweep from
// seed 1 until a seed fails that passes without the bug. Run it from the module's root:
//
//	go run ./internal/sim/mutants [flags] [bug or area]...
//
// A bug that a second defence masks is hunted again with that defence off. One that a production assertion catches is
// hunted again with assertions off, to show what the simulator would have seen by itself. One that takes over a
// minute while others are being hunted is timed again alone.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tideline/internal/sim/mutants/bugs"
)

var (
	cores = flag.Int("cores", runtime.GOMAXPROCS(0), "how many cores to use")
	limit = flag.Int("limit", 6000, "the seeds after which a bug has survived; the default is about a minute of 32 cores")
	aside = flag.Int("aside", 100, "the limit for a masked bug with its defence on, and for any with assertions off")
	// Saves the search. Off, since it does not show how soon a bug is caught. CI uses it. See journal/decisions/testing/planted-bugs.md.
	replay = flag.Bool("replay", false, "only see that each bug is caught, trying its recorded seed first")
	// Keeps later replays short. Off, since it rewrites seeds.txt. Use it after a change that reshuffles the seeds.
	// See journal/decisions/testing/one-build-for-all-bugs.md.
	record = flag.Bool("record", false, "record the seeds that catch the bugs")
	// Shows how soon the ordinary sweep would find a bug that has a scenario. Off, since that takes thousands of seeds. Use it
	// after a change to how plans are drawn. See journal/decisions/testing/stale-seeds.md.
	drawn = flag.Bool("drawn", false, "hunt in drawn plans only, and not in scenarios")
	plant = flag.String("plant", "", "hunt nothing, and build tideline as this `file` with the named bugs in it")
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := measure(ctx)
	if stop(); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func measure(ctx context.Context) error {
	all, err := bugs.Load()
	if err != nil {
		return err
	}
	chosen, err := choose(all, flag.Args())
	if err != nil {
		return err
	}
	if *drawn && (*replay || *record) {
		return errors.New("-drawn cannot use or replace the recorded seeds, some of which are of scenarios")
	} else if *drawn {
		for i := range chosen {
			chosen[i].Scenario = ""
		}
	}
	seeds, err := readSeeds()
	if err != nil {
		return err
	}
	l := &lab{cores: make(chan struct{}, max(*cores, 1))}
	if l.root, err = os.Getwd(); err != nil {
		return err
	}
	if l.scratch, err = os.MkdirTemp("", "tideline-mutants-"); err != nil {
		return err
	}
	defer os.RemoveAll(l.scratch)
	if *plant != "" {
		return l.plant(ctx, chosen)
	}
	if err := l.share(ctx, chosen); err != nil {
		return err
	}
	findings := l.huntAll(ctx, chosen, seeds)
	if !*replay {
		l.huntSlowAgain(ctx, findings)
	}
	if *record {
		if err := writeSeeds(all, seeds, findings); err != nil {
			return err
		}
	}
	return sumUp(findings)
}

func choose(all []bugs.Bug, names []string) (chosen []bugs.Bug, err error) {
	if len(names) == 0 {
		return all, nil
	}
	for _, name := range names {
		named := slices.DeleteFunc(slices.Clone(all), func(bug bugs.Bug) bool { return bug.Name != name && bug.Area != name })
		if len(named) == 0 {
			return nil, fmt.Errorf("there is no bug or area %q in internal/sim/mutants/bugs", name)
		}
		chosen = append(chosen, named...)
	}
	return chosen, nil
}

func (l *lab) plant(ctx context.Context, chosen []bugs.Bug) error {
	var edits []bugs.Edit
	for _, bug := range chosen {
		edits = slices.Concat(edits, bug.Edits, bug.Unmask)
	}
	program, err := l.build(ctx, "tideline/cmd/tideline", edits)
	if err != nil {
		return err
	}
	content, err := os.ReadFile(program)
	if err != nil {
		return err
	}
	return os.WriteFile(*plant, content, 0o755)
}

// huntAll prints each bug's rows as soon as it has them.
func (l *lab) huntAll(ctx context.Context, chosen []bugs.Bug, seeds map[string]attempt) (findings []*finding) {
	var hunters errgroup.Group
	var printing sync.Mutex
	hunters.SetLimit(cap(l.cores))
	fmt.Println(heading)
	for _, bug := range chosen {
		f := &finding{bug: bug}
		findings = append(findings, f)
		hunters.Go(func() error {
			l.hunting.Add(1)
			f.err = l.investigate(ctx, f, seeds[bug.Name])
			l.hunting.Add(-1)
			printing.Lock()
			defer printing.Unlock()
			for _, h := range f.hunts {
				fmt.Println(h.row())
			}
			return nil
		})
	}
	_ = hunters.Wait() // Each error is in its finding.
	return findings
}

// huntSlowAgain gives all the cores to each bug that took long while it shared them.
func (l *lab) huntSlowAgain(ctx context.Context, findings []*finding) {
	l.hunting.Store(1)
	for _, f := range findings {
		if h := f.catch(); h != nil && h.elapsed > time.Minute && len(findings) > 1 {
			again := &hunt{lab: l, bug: f.bug, variant: h.variant, limit: h.caughtBy.seed}
			again.bug.Name += ", alone"
			if f.err = again.search(ctx); f.err == nil {
				fmt.Println(again.row())
			}
		}
	}
}

func (l *lab) investigate(ctx context.Context, f *finding, recorded attempt) error {
	search := func(v variant, first attempt, limit int) error {
		h := &hunt{lab: l, bug: f.bug, variant: v, first: first, limit: limit}
		err := h.search(ctx)
		if err == nil {
			f.hunts = append(f.hunts, h)
		}
		return err
	}
	masked := f.bug.MaskedBy != ""
	if *replay {
		return search(variant{unmasked: masked}, recorded, *limit)
	}
	if masked {
		if err := search(variant{}, attempt{}, *aside); err != nil {
			return err
		} else if f.catch() != nil {
			return fmt.Errorf("seed %d catches it as it is, so it is not masked", f.catch().caughtBy.seed)
		}
	}
	if err := search(variant{unmasked: masked}, attempt{}, *limit); err != nil || f.catch() == nil {
		return err
	}
	if _, fired := f.catch().assertion(); fired && *aside > 0 {
		return search(variant{unmasked: masked, noAssertions: true}, attempt{}, *aside)
	}
	return nil
}
