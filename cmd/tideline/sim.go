package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tideline/internal/input"
	"tideline/internal/server/heap"
	"tideline/internal/sim/plan"
	"tideline/internal/sim/scenario"
	"tideline/internal/sim/sweep"
	"tideline/internal/sim/trace"
)

type simFlags struct {
	seed, seeds, scenario string
	json, trace, plan     bool
	kafka, rescues        bool
	mistakes              bool
	workers, stopAfter    int
	html, keep            string
	shrink                time.Duration
	workload              workloadFlags
}

func newSimCommand() *cobra.Command {
	var flags simFlags
	command := &cobra.Command{
		Use:   "sim",
		Short: "Try to break the promises in a deterministic simulation",
		Long: "Runs a whole cluster and its clients in virtual time, under faults, and checks every promise.\n" +
			"A seed draws a plan, and a plan always gives the same run. Exits 1 on a broken promise.\n\n" +
			"With --workload it measures instead: it runs a benchmark on modelled machines, as docs/sizing.md explains.\n\n" +
			"Scenarios are hand-written plans:\n  " + strings.Join(scenario.Names(), "\n  "),
		Example: "  tideline sim --seeds 1..1000\n" +
			"  tideline sim --seed 7 --trace\n" +
			"  tideline sim --scenario unwinnable --html unwinnable.html\n" +
			"  tideline sim --seed 7 --plan > my.plan && tideline sim --scenario my.plan\n" +
			"  tideline sim --workload workloads/harrowgate.toml --profile zones --relays 4 --seconds 3 --warmup 1",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return flags.run(command) },
	}
	set := command.Flags()
	set.StringVar(&flags.seed, "seed", "", "run one seed")
	set.StringVar(&flags.seeds, "seeds", "", "run the seeds `A..B`, both included")
	set.StringVar(&flags.scenario, "scenario", "", "run a scenario, or a `file` ending in .plan, under any seeds given")
	// Checks the Kafka door too. Off, since it makes another run of each seed. Use it after a change to the door; `make
	// sweep` does. Its gain was not measured apart. See journal/decisions/kafka/kafka-door.md.
	set.BoolVar(&flags.kafka, "kafka", false, "add Kafka clients to each seed's plan")
	// Aims at promise 5: 21 of 10,000 such seeds once failed. Off, since its plans test little else. Use it after a change to
	// elections or timers. See journal/decisions/consensus/far-apart-and-lossy.md.
	set.BoolVar(&flags.rescues, "rescues", false, "draw plans that test promise 5 alone, with worse outsiders")
	// Finds what ordinary faults cannot, such as L37 in 3 of its first 1,500 seeds. Off, since its runs are judged by outcome
	// only. Use it after a change to recovery. See journal/reviews/fifth-recovery-review.md and
	// journal/bugs/recovery/L37-a-replaced-machine-restarts.md.
	set.BoolVar(&flags.mistakes, "mistakes", false, "draw an operator's mistakes: twins, foundings, reverts and uneven settings")
	set.BoolVar(&flags.json, "json", false, "print the result as one JSON object")
	set.BoolVar(&flags.trace, "trace", false, "print every event")
	set.BoolVar(&flags.plan, "plan", false, "print the plan instead of running it")
	set.IntVar(&flags.workers, "workers", runtime.GOMAXPROCS(0), "how many seeds to run at once")
	// Saves the rest of a red sweep, by a time that was not measured. Off, so that failures are all counted. Use it when one
	// is enough.
	set.IntVar(&flags.stopAfter, "stop-after", 0, "stop once this many seeds have failed")
	set.StringVar(&flags.html, "html", "", "draw the run as a page, in this `file`")
	set.DurationVar(&flags.shrink, "shrink", 30*time.Second,
		"how long to spend shrinking the first failure; 0 for not at all, which is the default with --json or --trace")
	set.StringVar(&flags.keep, "keep", filepath.Join(os.TempDir(), "tideline-sim"),
		"the `folder` for a failure's shrunken plan and its page")
	flags.workload.addTo(command)
	command.AddCommand(newExploreCommand(), newSoakCommand(), newSumCommand(), newWorkerCommand())
	command.MarkFlagsOneRequired("seed", "seeds", "scenario", "workload")
	for _, other := range []string{"seeds", "scenario", "kafka", "rescues", "mistakes", "plan", "workers", "stop-after", "shrink", "keep"} {
		command.MarkFlagsMutuallyExclusive("workload", other)
	}
	for _, pair := range [][]string{
		{"seed", "seeds"}, {"seeds", "trace"}, {"seeds", "plan"}, {"seeds", "html"}, {"plan", "html"}, {"json", "trace"},
		{"plan", "json"}, {"plan", "trace"},
		{"kafka", "scenario"}, {"rescues", "scenario"}, {"rescues", "kafka"},
		{"mistakes", "scenario"}, {"mistakes", "kafka"}, {"mistakes", "rescues"},
	} {
		command.MarkFlagsMutuallyExclusive(pair...)
	}
	return command
}

func newWorkerCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "worker",
		Short:   "Run the plans that a sweep hands over",
		Example: "  tideline sim worker   # a sweep starts one for each core",
		Hidden:  true,
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			heap.PreferHugePages(sweep.WorkerHeapBytes) // On a VM that saves a tenth of the processor time.
			return sweep.Serve(command.InOrStdin(), command.OutOrStdout())
		},
	}
}

func (f *simFlags) run(command *cobra.Command) error {
	if f.workload.path != "" {
		return f.runWorkload(command)
	}
	for _, name := range workloadOnlyFlags {
		if command.Flags().Changed(name) {
			return exitError{exitUsage, fmt.Errorf("--%s needs --workload", name)}
		}
	}
	options, err := f.options()
	if err != nil {
		return exitError{exitUsage, err}
	}
	out := command.OutOrStdout()
	if f.plan {
		_, err := fmt.Fprint(out, options.Plan(options.First))
		return err
	}
	if f.trace {
		options.Observer = trace.Printer(out)
	}
	if program, err := os.Executable(); err == nil && options.Last > options.First {
		options.Command = []string{program, "sim", "worker"}
	}
	defer sweep.TuneCollector(options.Plan(options.First), options.Workers)()
	options.Progress = showSweepProgress(command.ErrOrStderr(), options.Last-options.First+1)
	report := sweep.Run(command.Context(), options)
	return errors.Join(printReport(command, report, f.json), f.explain(command, options, report), command.Context().Err())
}

func (f *simFlags) options() (options sweep.Options, err error) {
	options = sweep.Options{Plan: plan.Draw, Workers: max(f.workers, 1), StopAfter: f.stopAfter}
	if f.kafka {
		options.Plan, options.Arguments = plan.DrawWithKafka, "--kafka "
	}
	if f.rescues {
		options.Plan, options.Arguments = plan.DrawRescues, "--rescues "
	}
	if f.mistakes {
		options.Plan, options.Arguments = plan.DrawMistakes, "--mistakes "
	}
	if f.scenario != "" {
		written, err := loadScenario(f.scenario)
		if err != nil {
			return options, err
		}
		options.First, options.Last = written.Seed, written.Seed
		options.Plan, options.Arguments = written.WithSeed, "--scenario "+f.scenario+" "
	}
	switch {
	case f.seed != "":
		options.First, options.Last, err = parseSeeds(f.seed + ".." + f.seed)
	case f.seeds != "":
		options.First, options.Last, err = parseSeeds(f.seeds)
	}
	return options, err
}

func loadScenario(name string) (*plan.Plan, error) {
	if !strings.HasSuffix(name, ".plan") {
		return scenario.Load(name)
	}
	text, err := input.ReadFile(name)
	if err != nil {
		return nil, err
	}
	return plan.Parse(string(text))
}

func parseSeeds(text string) (first, last uint64, err error) {
	from, to, _ := strings.Cut(text, "..")
	first, firstErr := strconv.ParseUint(from, 10, 64)
	last, lastErr := strconv.ParseUint(to, 10, 64)
	if firstErr != nil || lastErr != nil || last < first {
		return 0, 0, errors.New("a seed is a whole number, and a range of them is like 1..1000")
	}
	return first, last, nil
}

// showSweepProgress names each failure at once and prints a line every few seconds, which suits a terminal and
// a log alike.
func showSweepProgress(out io.Writer, total uint64) func(*sweep.Report) {
	const every = 5 * time.Second
	began, shown, told := time.Now(), time.Now(), 0
	return func(report *sweep.Report) {
		for ; total > 1 && told < len(report.Failed); told++ {
			fmt.Fprintf(out, "seed %d broke: %s\n", report.Failed[told].Seed, report.Failed[told].Check)
		}
		if time.Since(shown) < every {
			return
		}
		shown = time.Now()
		elapsed := shown.Sub(began)
		left := elapsed / time.Duration(report.Seeds) * time.Duration(total-uint64(report.Seeds))
		fmt.Fprintf(out, "%d of %d seeds, %d failed, %.1f million events a second, %v to go\n",
			report.Seeds, total, report.Failures, float64(report.Events)/elapsed.Seconds()/1e6, left.Round(time.Second))
	}
}
