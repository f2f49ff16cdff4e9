package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"tideline/internal/core/base/assert"
	"tideline/internal/sim/failure"
	"tideline/internal/sim/mutants/bugs"
)

const probePackage = "tideline/internal/sim/mutants/probe"

// hunt is a search for a seed that fails with a bug, and passes without it.
type hunt struct {
	*lab
	bug     bugs.Bug
	variant variant
	first   attempt // The recorded one, if it is to be tried.
	limit   int

	probe, control probe

	seeds    int     // How many it took.
	caughtBy attempt // Its seed is 0 if the bug survived.
	failure  *failure.Failure
	cost     time.Duration
	elapsed  time.Duration
}

// variant is what is taken away besides the bug's being planted.
type variant struct{ unmasked, noAssertions bool }

// change is a set of edits. Two with the same name have the same edits.
type change struct {
	name  string
	edits []bugs.Edit
}

func (h *hunt) withoutBug() (c change) {
	if h.variant.unmasked {
		c = change{"-unmask-" + h.bug.Name, slices.Clone(h.bug.Unmask)}
	}
	if h.variant.noAssertions {
		c = change{c.name + "-no-assertions", append(c.edits, bugs.NoAssertions)}
	}
	return c
}

func (h *hunt) withBug() change {
	c := h.withoutBug()
	return change{h.bug.Name + c.name, slices.Concat(h.bug.Edits, c.edits)}
}

func (h *hunt) hasCaught() bool { return h.caughtBy.seed != 0 }

// assertion is the rule of the production assertion that caught the bug, if it was one.
func (h *hunt) assertion() (rule string, fired bool) {
	if !h.hasCaught() || h.failure.Check != failure.NoPanic {
		return "", false
	}
	line, _, _ := strings.Cut(h.failure.Evidence, "\n")
	return strings.CutPrefix(line, assert.Failure("").Error())
}

func (h *hunt) search(ctx context.Context) (err error) {
	if h.probe, err = h.probeFor(ctx, h.withBug()); err != nil {
		return err
	}
	if h.probe.path != h.shared {
		defer os.Remove(h.probe.path)
	}
	defer func(began time.Time) { h.elapsed = time.Since(began) }(time.Now())
	attempts := attemptsFor(h.bug, h.first, h.limit)
	if h.first.seed != 0 { // It usually catches the bug, so nothing is started beside it.
		err, attempts = h.try(ctx, attempts[:1]), attempts[1:]
	}
	if err == nil && !h.hasCaught() {
		err = h.try(ctx, attempts)
	}
	return err
}

// try makes attempts, and counts them up to the first that catches the bug. It starts more of them ahead the
// longer it goes on and the fewer other hunts there are, so that a long seed leaves no core idle.
func (h *hunt) try(ctx context.Context, attempts []attempt) error {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	var ahead []func() (run, error)
	for at, a := range attempts {
		wanted := min(max(1+h.seeds/4, cap(h.cores)/int(h.hunting.Load())), 8*cap(h.cores))
		for next := at + len(ahead); len(ahead) < wanted && next < len(attempts); next = at + len(ahead) {
			result := sync.OnceValues(func() (run, error) { return h.run(ctx, h.probe, attempts[next]) })
			running.Go(func() { _, _ = result() })
			ahead = append(ahead, result)
		}
		outcome, err := ahead[0]()
		if ahead = ahead[1:]; err != nil {
			return err
		}
		if h.seeds, h.cost = h.seeds+1, h.cost+outcome.cost; outcome.failure == nil {
			continue
		}
		if passes, err := h.passesWithoutBug(ctx, a); err != nil {
			return err
		} else if passes {
			h.caughtBy, h.failure = a, outcome.failure
			break
		}
	}
	return nil
}

// passesWithoutBug keeps a real bug, or the lack of a second defence, from being taken for a catch.
func (h *hunt) passesWithoutBug(ctx context.Context, a attempt) (passes bool, err error) {
	if h.control.path == "" {
		if h.control, err = h.probeFor(ctx, h.withoutBug()); err != nil {
			return false, err
		}
	}
	outcome, err := h.runOnce(ctx, h.control, a)
	if outcome.failure != nil && !h.variant.unmasked {
		fmt.Fprintf(os.Stderr, "%v fails with no bug planted, so it catches none: %s\n", a.arguments(), outcome.failure.Check)
	}
	return outcome.failure == nil, err
}
