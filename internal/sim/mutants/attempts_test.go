package main

import (
	"slices"
	"testing"

	"tideline/internal/sim/mutants/bugs"
)

func TestAStaleSeedsPlanIsTriedAgainAndNoSeedIsLeftOut(t *testing.T) {
	const plans = "-sweep=kafka"
	attempts := attemptsFor(bugs.Bug{Area: "kafka"}, attempt{seed: 90, luck: 3}, 200)
	if want := []attempt{{plans, 90, 3}, {plans, 90, 4}, {plans, 1, 0}, {plans, 90, 5}, {plans, 2, 0}}; !slices.Equal(attempts[:5], want) {
		t.Errorf("the first attempts are %v, and not %v", attempts[:5], want)
	}
	for seed := 1; seed <= 200; seed++ {
		if !slices.Contains(attempts, attempt{plans, seed, 0}) {
			t.Errorf("seed %d is not tried", seed)
		}
	}
}

func TestTheSweepBacksUpAScenario(t *testing.T) {
	attempts := attemptsFor(bugs.Bug{Area: "storage", Scenario: "story"}, attempt{}, 200)
	if attempts[0] != (attempt{"-scenario=story", 1, 0}) || slices.Index(attempts, attempt{"-sweep=plain", 1, 0}) < 100 {
		t.Errorf("the attempts are %v", attempts)
	}
}
