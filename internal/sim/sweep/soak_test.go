package sweep_test

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tideline/internal/sim"
	"tideline/internal/sim/plan"
	"tideline/internal/sim/sweep"
)

// stopAtFailure ends a soak when it names a failure.
type stopAtFailure struct{ stop func() }

func (s stopAtFailure) Write(text []byte) (int, error) {
	if strings.Contains(string(text), "broke") {
		s.stop()
	}
	return len(text), nil
}

func TestASoakSavesAFailureAsAPlanThatFailsAgain(t *testing.T) {
	passing, failing := mustParse(t, "expect 1 appends"), mustParse(t, "expect no append in 1s")
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	soak := sweep.Soak{First: 10, Folder: t.TempDir(), Workers: 1,
		Modes: []sweep.Mode{{Name: "good", Draw: passing.WithSeed}, {Name: "bad", Draw: failing.WithSeed}}}
	if failures, err := soak.Run(ctx, stopAtFailure{stop}); failures != 1 || err != nil {
		t.Fatalf("%d failures, and %v", failures, err)
	}
	text, err := os.ReadFile(filepath.Join(soak.Folder, "bad-11.plan"))
	if err != nil {
		t.Fatal(err)
	}
	if saved := mustParse(t, string(text)); saved.Seed != 11 || sim.Run(saved, nil).Failure == nil {
		t.Errorf("this is not the plan that failed:\n%s", text)
	}
}

func mustParse(t *testing.T, text string) *plan.Plan {
	t.Helper()
	parsed, err := plan.Parse(text)
	if err != nil {
		t.Fatal(err)
	}
	return parsed
}
