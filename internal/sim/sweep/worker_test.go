package sweep_test

import (
	"encoding/json"
	"log"
	"os"
	"slices"
	"testing"

	"tideline/internal/sim/plan"
	"tideline/internal/sim/sweep"
)

func TestMain(m *testing.M) {
	if slices.Contains(os.Args, "die") {
		log.Fatal("this worker dies on purpose")
	} else if !slices.Contains(os.Args, "serve") {
		m.Run()
	} else if err := sweep.Serve(os.Stdin, os.Stdout); err != nil {
		log.Fatal(err)
	}
}

func TestProcessesReportWhatThreadsDo(t *testing.T) {
	failing, err := plan.Parse("expect no append in 1s")
	if err != nil {
		t.Fatal(err)
	}
	options := sweep.Options{First: 1, Last: 3, Workers: 2, Plan: func(seed uint64) *plan.Plan {
		return []*plan.Plan{failing, plan.Draw(seed), plan.DrawWithKafka(seed)}[seed%3]
	}}
	threads := sweep.Run(t.Context(), options)
	options.Command = []string{os.Args[0], "serve"}
	want, _ := json.Marshal(threads)
	if got, _ := json.Marshal(sweep.Run(t.Context(), options)); string(got) != string(want) || threads.Failures != 1 {
		t.Errorf("processes report\n%s\nand threads, on which one seed should fail,\n%s", got, want)
	}
}

func TestASeedWhoseProcessDiesFails(t *testing.T) {
	options := sweep.Options{First: 1, Last: 3, Workers: 2, Plan: plan.Draw, Command: []string{os.Args[0], "die"}}
	if report := sweep.Run(t.Context(), options); report.Seeds != 3 || report.Failures != 3 {
		t.Errorf("%d of %d seeds failed", report.Failures, report.Seeds)
	}
}
