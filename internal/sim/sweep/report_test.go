package sweep_test

import (
	"encoding/json"
	"strings"
	"testing"

	"tideline/internal/sim/plan"
	"tideline/internal/sim/scenario"
	"tideline/internal/sim/sweep"
)

func TestSplitSweepSumsToTheWhole(t *testing.T) {
	written, err := plan.Parse("expect 5 appends\ncrash leader\nheal\nexpect appends to resume\nexpect 1 to be leader")
	if err != nil {
		t.Fatal(err)
	}
	run := func(first, last uint64) (report *sweep.Report) {
		text, err := json.Marshal(sweep.Run(t.Context(), sweep.Options{
			First: first, Last: last, Plan: written.WithSeed, Workers: 2,
		}))
		if err != nil || json.Unmarshal(text, &report) != nil {
			t.Fatalf("%s does not survive as JSON: %v", text, err)
		}
		return report
	}
	whole := run(1, 6)
	want, _ := json.Marshal(whole)
	if got, _ := json.Marshal(sweep.Sum(run(5, 6), run(1, 4))); string(got) != string(want) || whole.Failures == 0 {
		t.Errorf("the parts sum to\n%s\nand the whole, in which some seeds should fail, is\n%s", got, want)
	}
}

func TestAnExcusedLossIsReportedAsALoss(t *testing.T) {
	written, err := scenario.Load("unwinnable")
	if err != nil {
		t.Fatal(err)
	}
	var text strings.Builder
	sweep.Run(t.Context(), sweep.Options{First: 1, Last: 1, Plan: written.WithSeed, Workers: 1}).Write(&text)
	if !strings.Contains(text.String(), "ENTRIES LOST in 1 of the runs, by a rollback") {
		t.Errorf("the report hides the loss:\n%s", &text)
	}
}
