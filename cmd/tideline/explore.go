package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"tideline/internal/sim/explore"
)

func newExploreCommand() *cobra.Command {
	var (
		bounds explore.Bounds
		asJSON bool
	)
	command := &cobra.Command{
		Use:   "explore",
		Short: "Try every order of events for three replicas, within bounds",
		Long: "Elects a first leader among three replicas of the real consensus code, and then tries every order of\n" +
			"elections, entries, disk writes, messages and power losses that the bounds allow. Exits 1 on a broken rule.\n" +
			"The default bounds take about ten minutes and 13 GB, and each further event multiplies that. With --entries 1\n" +
			"--elections 1 it takes seconds.",
		Example: "  tideline sim explore\n  tideline sim explore --entries 1 --power-losses 0 --rollbacks 1",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := bounds.Check(); err != nil {
				return exitError{exitUsage, err}
			}
			shown := time.Now()
			report := explore.Run(command.Context(), bounds, func(sofar explore.Report) {
				if time.Since(shown) > 10*time.Second {
					shown = time.Now()
					fmt.Fprintf(command.ErrOrStderr(), "%d products so far\n", sofar.Products)
				}
			})
			var err error
			if asJSON {
				err = json.NewEncoder(command.OutOrStdout()).Encode(report)
			} else {
				writeExploration(command.OutOrStdout(), report)
			}
			if report.Broken != "" {
				return errors.New("a rule was broken")
			}
			return errors.Join(err, command.Context().Err())
		},
	}
	set := command.Flags()
	set.IntVar(&bounds.Elections, "elections", 2, "elections after the first")
	set.IntVar(&bounds.Entries, "entries", 2, "entries proposed")
	set.IntVar(&bounds.PowerLosses, "power-losses", 1, "restarts that lose unsynced writes")
	set.IntVar(&bounds.Rollbacks, "rollbacks", 0, "restarts that lose everything, unnoticed")
	set.BoolVar(&bounds.Proofs, "proofs", false, "have leaders hand out proofs of their commits, which takes up to ten times as long")
	set.BoolVar(&bounds.Anchors, "anchors", false, "make each write to the anchor an event of its own, which takes far longer")
	set.BoolVar(&asJSON, "json", false, "print the result as one JSON object")
	return command
}

func writeExploration(out io.Writer, report explore.Report) {
	b := report.Bounds
	fmt.Fprintf(out, "Bounds: 3 replicas; after the first leader, %d elections, %d entries, %d power losses, %d rollbacks.\n",
		b.Elections, b.Entries, b.PowerLosses, b.Rollbacks)
	fmt.Fprintf(out, "Ran %d distinct states of one replica, and %d distinct envelopes.\n",
		report.ReplicaStates, report.Envelopes)
	fmt.Fprintf(out, "Checked %d products of those, which hold %d states of the cluster, counting overlaps.\n",
		report.Products, report.States)
	for i, line := range report.Story {
		fmt.Fprintf(out, "%4d. %s\n", i+1, line)
	}
	switch {
	case report.Broken != "":
		fmt.Fprintln(out, "Broken:", report.Broken)
	case report.Complete:
		fmt.Fprintln(out, "That is every state within the bounds, and none breaks a rule.")
	default:
		fmt.Fprintln(out, "Stopped before the end.")
	}
}
