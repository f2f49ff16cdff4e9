package sweep

import (
	"context"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"time"

	"tideline/internal/sim/plan"
)

// Mode is one way to draw a plan from a seed.
type Mode struct {
	Name string
	Draw func(seed uint64) *plan.Plan
}

// Modes are all the ways. Each but the first is named after its flag of `tideline sim`.
var Modes = []Mode{{"plain", plan.Draw}, {"kafka", plan.DrawWithKafka}, {"rescues", plan.DrawRescues}, {"mistakes", plan.DrawMistakes}}

// Soak is a sweep with no last seed, in which the modes take turns. It saves the plan of each seed that fails, because
// a change to how plans are drawn would give that seed another.
type Soak struct {
	First   uint64
	Modes   []Mode
	Folder  string
	Workers int
	Command []string // As in Options.
}

// Run goes on until the context ends, or until so many seeds have failed that more would tell nothing.
func (s Soak) Run(ctx context.Context, out io.Writer) (failures int, err error) {
	if err := os.MkdirAll(s.Folder, 0o755); err != nil {
		return 0, err
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	fmt.Fprintf(out, "sweeping from seed %d\n", s.First)
	saved, shown := 0, time.Now()
	count := func(report *Report) { fmt.Fprintf(out, "%d seeds, %d failed\n", report.Seeds, report.Failures) }
	report := Run(ctx, Options{
		First: s.First, Last: math.MaxUint64, Workers: s.Workers, Command: s.Command, StopAfter: mostFailuresKept,
		Plan: func(seed uint64) *plan.Plan { return s.mode(seed).Draw(seed) },
		Progress: func(report *Report) {
			for ; err == nil && saved < len(report.Failed); saved++ {
				if err = s.save(report.Failed[saved], out); err != nil {
					stop()
				}
			}
			if time.Since(shown) > time.Minute {
				shown = time.Now()
				count(report)
			}
		},
	})
	count(report)
	return report.Failures, err
}

func (s Soak) mode(seed uint64) Mode { return s.Modes[seed%uint64(len(s.Modes))] }

func (s Soak) save(failed Failed, out io.Writer) error {
	mode := s.mode(failed.Seed)
	file := filepath.Join(s.Folder, fmt.Sprintf("%s-%d.plan", mode.Name, failed.Seed))
	if err := os.WriteFile(file, fmt.Appendf(nil, "# This broke: %s.\n%v", failed.Check, mode.Draw(failed.Seed)), 0o644); err != nil {
		return err
	}
	fmt.Fprintf(out, "%s seed %d broke: %s\n  replay and shrink: tideline sim --scenario %s\n", mode.Name, failed.Seed, failed.Check, file)
	return nil
}
