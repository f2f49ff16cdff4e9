package main

import (
	"fmt"

	"tideline/internal/sim/mutants/bugs"
)

// attempt is one run.
type attempt struct {
	plans string // The probe's argument for where its plan comes from.
	seed  int
	luck  int // Unless it is 0, the seed only draws the plan, and this decides what the plan leaves to chance.
}

func (a attempt) arguments() []string {
	return []string{a.plans, fmt.Sprintf("-seed=%d", a.seed), fmt.Sprintf("-luck=%d", a.luck)}
}

// plansFor is where a bug's recorded seed comes from.
func plansFor(bug bugs.Bug) string {
	if bug.Scenario != "" {
		return "-scenario=" + bug.Scenario
	}
	return sweepFor(bug)
}

func sweepFor(bug bugs.Bug) string {
	switch bug.Area {
	case "kafka", "cursors", "transactions", "users", "tickets", "erasures", "trail":
		return "-sweep=kafka"
	case "mistakes":
		return "-sweep=mistakes"
	}
	return "-sweep=plain"
}

// attemptsFor lists the runs that may catch a bug, the likeliest first. The recorded one has seed 0 if there is none.
//
// A change to the core changes every run's luck, but a plan that caught a bug once usually does so again under other luck.
// So the recorded plan takes turns with the first seeds. See journal/decisions/testing/stale-seeds.md.
func attemptsFor(bug bugs.Bug, recorded attempt, limit int) (attempts []attempt) {
	const leastLucks, mostLucks, scenarioAlone = 3, 24, 100
	if recorded.plans = plansFor(bug); recorded.seed != 0 {
		attempts = append(attempts, recorded)
	}
	for seed := 1; seed <= limit; seed++ {
		// A bug that an early seed caught is likely to be as easily found afresh, so its plan gets fewer turns.
		if bug.Scenario == "" && recorded.seed != 0 && seed <= min(leastLucks+recorded.seed/4, mostLucks) {
			attempts = append(attempts, attempt{recorded.plans, recorded.seed, recorded.luck + seed})
		}
		if next := (attempt{plans: recorded.plans, seed: seed}); next != recorded {
			attempts = append(attempts, next)
		}
		if bug.Scenario != "" && seed > scenarioAlone { // The scenario may no longer reach the bug's case.
			attempts = append(attempts, attempt{plans: sweepFor(bug), seed: seed - scenarioAlone})
		}
	}
	return attempts
}
