package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"tideline/internal/sim/sweep"
)

func newSoakCommand() *cobra.Command {
	var soak sweep.Soak
	var length time.Duration
	command := &cobra.Command{
		Use:   "soak",
		Short: "Sweep fresh seeds in every mode on idle cores, and save each failure as a plan",
		Long: "Runs seeds from a random start at the lowest priority, until it is interrupted or its time is up. They take turns\n" +
			"at being plain, --kafka, --rescues and --mistakes. Exits 1 if any of them broke a promise.",
		Example: "  tideline sim soak --for 1h --keep failures",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			program, err := os.Executable()
			if err != nil {
				return err
			}
			ctx, cancel := context.WithCancel(command.Context())
			defer cancel()
			if length > 0 {
				defer time.AfterFunc(length, cancel).Stop()
			}
			soak.First, soak.Command = rand.Uint64N(1<<40), []string{"nice", "-n", "19", program, "sim", "worker"}
			soak.Modes, soak.Workers = sweep.Modes, max(soak.Workers, 1)
			failures, err := soak.Run(ctx, command.OutOrStdout())
			if err == nil && failures > 0 {
				err = fmt.Errorf("%d seeds failed, and their plans are in %s", failures, soak.Folder)
			}
			return err
		},
	}
	set := command.Flags()
	set.DurationVar(&length, "for", 0, "stop after this long; 0 to go on until interrupted")
	set.IntVar(&soak.Workers, "workers", runtime.GOMAXPROCS(0), "how many seeds to run at once")
	set.StringVar(&soak.Folder, "keep", "failures", "the `folder` for the plans that fail")
	return command
}
