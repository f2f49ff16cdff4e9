package main

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"tideline/internal/sim"
	"tideline/internal/sim/diagram"
	"tideline/internal/sim/failure"
	"tideline/internal/sim/plan"
	"tideline/internal/sim/shrink"
	"tideline/internal/sim/sweep"
)

// explain draws the run that --html asks for, and shrinks and draws the first failure.
func (f *simFlags) explain(command *cobra.Command, options sweep.Options, report *sweep.Report) error {
	if len(report.Failed) > 0 && report.Failed[0].Check == failure.Ends {
		return nil // Running it again would take as long again.
	}
	if f.html != "" {
		replay := fmt.Sprintf("tideline sim %s--seed %d --trace", options.Arguments, options.First)
		if err := drawRun(f.html, options.Plan(options.First), replay); err != nil {
			return err
		}
	}
	unasked := (f.json || f.trace) && !command.Flags().Changed("shrink")
	if len(report.Failed) == 0 || f.shrink <= 0 || unasked || command.Context().Err() != nil {
		return nil
	}
	return f.shrinkAndDraw(command, options.Plan(report.Failed[0].Seed))
}

func (f *simFlags) shrinkAndDraw(command *cobra.Command, failing *plan.Plan) error {
	out := command.OutOrStdout()
	if f.json {
		out = command.ErrOrStderr()
	}
	fmt.Fprintf(out, "\nShrinking seed %d for up to %v (--shrink 0 skips this).\n", failing.Seed, f.shrink)
	run := func(p *plan.Plan) *sim.Outcome { return sim.Run(p, nil) }
	outcome := run(failing)
	if outcome.Failure == nil {
		return fmt.Errorf("seed %d passed when it was run again, so something is not deterministic", failing.Seed)
	}
	ctx, cancel := context.WithTimeout(command.Context(), f.shrink)
	defer cancel()
	short := shrink.Plan(ctx, failing, outcome, shrink.Options{Run: run, Workers: max(f.workers, 1)})

	name := fmt.Sprintf("seed-%d", failing.Seed)
	if f.scenario != "" {
		name = strings.TrimSuffix(filepath.Base(f.scenario), ".plan") + "-" + name
	}
	planFile, pageFile := filepath.Join(f.keep, name+".plan"), filepath.Join(f.keep, name+".html")
	text := fmt.Sprintf("# This broke: %s.\n%v", outcome.Failure.Check, short.Plan)
	replay := "tideline sim --scenario " + planFile + " --trace"
	fmt.Fprintf(out, "From %d steps and %d events to %d and %d, in %d runs:\n\n%s\n%s\n\n",
		len(failing.Steps), outcome.Events, len(short.Plan.Steps), short.Outcome.Events, short.Runs, text,
		strings.TrimSpace(short.Outcome.Failure.Evidence))
	if short.OtherSeeds > 0 {
		fmt.Fprintf(out, "luck:   it also fails under %d of the next %d seeds\n", short.Recurrences, short.OtherSeeds)
	}
	if !short.Finished {
		fmt.Fprintf(out, "shrink further: tideline sim --scenario %s --shrink 5m\n", planFile)
	}
	if err := os.MkdirAll(f.keep, 0o755); err != nil {
		return err
	}
	if err := os.WriteFile(planFile, []byte(text), 0o644); err != nil {
		return err
	}
	fmt.Fprintf(out, "replay: %s\nkeep:   cp %s internal/sim/scenario/plans/\npage:   %s\n", replay, planFile, pageFile)
	return drawRun(pageFile, short.Plan, replay)
}

func drawRun(file string, p *plan.Plan, replay string) error {
	var page bytes.Buffer
	if err := diagram.Draw(&page, p, replay); err != nil {
		return err
	}
	return os.WriteFile(file, page.Bytes(), 0o644)
}
