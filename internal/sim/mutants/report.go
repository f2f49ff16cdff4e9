package main

import (
	"fmt"
	"os"
	"strings"
	"time"

	"tideline/internal/sim/mutants/bugs"
)

const (
	seedsFile = "internal/sim/mutants/seeds.txt"
	heading   = "| area | bug | seeds | seconds | core-seconds | caught by |\n| --- | --- | ---: | ---: | ---: | --- |"
)

// finding is the hunts for one bug.
type finding struct {
	bug   bugs.Bug
	hunts []*hunt
	err   error
}

// catch is the first hunt that caught the bug, or nil.
func (f *finding) catch() *hunt {
	for _, h := range f.hunts {
		if h.hasCaught() {
			return h
		}
	}
	return nil
}

// row describes a hunt, as a line of a Markdown table.
func (h *hunt) row() string {
	name := h.bug.Name
	if h.variant.unmasked {
		name += ", second defence off"
	}
	if h.variant.noAssertions {
		name += ", assertions off"
	}
	var verdict string
	switch rule, asserted := h.assertion(); {
	case asserted:
		verdict = "*assertion:* " + rule
	case h.hasCaught():
		verdict = string(h.failure.Check)
	case h.variant.noAssertions:
		verdict = "nothing else"
	case h.bug.MaskedBy != "" && !h.variant.unmasked:
		verdict = "*masked:* " + h.bug.MaskedBy
	default:
		verdict = "**SURVIVED**"
	}
	return fmt.Sprintf("| %s | %s | %d | %.1f | %.1f | %s |",
		h.bug.Area, name, h.seeds, h.elapsed.Seconds(), h.cost.Seconds(), verdict)
}

// sumUp prints the totals, and returns an error unless every bug was caught.
func sumUp(findings []*finding) error {
	var masked, asserted, stale, seeds int
	var cost time.Duration
	var trouble []string
	for _, f := range findings {
		h := f.catch()
		if f.err != nil {
			trouble = append(trouble, fmt.Sprintf("%s: %v", f.bug.Name, f.err))
			continue
		} else if h == nil {
			trouble = append(trouble, fmt.Sprintf("%s survived, so the simulator needs work. %s", f.bug.Name, f.bug.What))
			continue
		}
		if seeds, cost = seeds+h.seeds, cost+h.cost; h.variant.unmasked {
			masked++
		}
		if _, fired := h.assertion(); fired {
			asserted++
		}
		if h.first.seed != 0 && h.seeds > 1 {
			stale++
		}
		if h.caughtBy.plans != plansFor(f.bug) {
			fmt.Printf("the scenario %s no longer catches %s soon, and needs mending\n", f.bug.Scenario, f.bug.Name)
		}
	}
	fmt.Printf("\n%d of %d bugs caught, in %d seeds and %.0f core-seconds: %d by an assertion, %d with a second defence off\n",
		len(findings)-len(trouble), len(findings), seeds, cost.Seconds(), asserted, masked)
	if stale > 0 {
		fmt.Printf("%d recorded seeds have gone stale; `make mutant-seeds` records fresh ones\n", stale)
	}
	if len(trouble) > 0 {
		return fmt.Errorf("%s", strings.Join(trouble, "\n"))
	}
	return nil
}

// readSeeds reads lines of a bug's name and its seed, which a second number follows if the plan needs other luck.
func readSeeds() (map[string]attempt, error) {
	text, err := os.ReadFile(seedsFile)
	seeds := map[string]attempt{}
	for line := range strings.Lines(string(text)) {
		var name string
		var a attempt
		if _, err := fmt.Sscan(line+" 0", &name, &a.seed, &a.luck); err != nil {
			return nil, fmt.Errorf("%s: %q: %w", seedsFile, line, err)
		}
		seeds[name] = a
	}
	return seeds, err
}

// writeSeeds keeps the recorded seed of any bug that has no new one.
func writeSeeds(all []bugs.Bug, seeds map[string]attempt, findings []*finding) error {
	for _, f := range findings {
		if h := f.catch(); h != nil && h.caughtBy.plans == plansFor(f.bug) {
			seeds[f.bug.Name] = h.caughtBy
		}
	}
	var text strings.Builder
	for _, bug := range all {
		if a := seeds[bug.Name]; a.luck != 0 {
			fmt.Fprintln(&text, bug.Name, a.seed, a.luck)
		} else if a.seed != 0 {
			fmt.Fprintln(&text, bug.Name, a.seed)
		}
	}
	return os.WriteFile(seedsFile, []byte(text.String()), 0o644)
}
