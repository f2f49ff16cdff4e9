package main

import (
	"context"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"tideline/assay/fleet"
)

func fleetCommand() *cobra.Command {
	var hosts string
	var count, port, share, shares int
	var clusters []fleet.Cluster
	command := &cobra.Command{
		Use:   "fleet",
		Short: "Audit many small clusters, whose replicas are spread over many machines",
		PersistentPreRunE: func(*cobra.Command, []string) error {
			list, err := os.ReadFile(hosts)
			if err != nil {
				return err
			}
			clusters, err = fleet.Lay(strings.Fields(string(list)), count, port)
			clusters = slices.DeleteFunc(clusters, func(c fleet.Cluster) bool { return c.Number%max(shares, 1) != share })
			return err
		},
	}
	flags := command.PersistentFlags()
	flags.StringVar(&hosts, "hosts", "hosts.txt", "the machines that hold replicas, in the same order everywhere")
	flags.IntVar(&count, "clusters", 200, "how many clusters there are in all")
	flags.IntVar(&port, "port", 7400, "the first of each machine's ports")
	command.AddCommand(fleetServeCommand(&clusters))
	for _, shared := range []*cobra.Command{fleetRecordCommand(&clusters), fleetCheckCommand(&clusters)} {
		shared.Flags().IntVar(&shares, "shares", 1, "how many machines record")
		shared.Flags().IntVar(&share, "share", 0, "which of them this is, from 0")
		command.AddCommand(shared)
	}
	return command
}

func fleetServeCommand(clusters *[]fleet.Cluster) *cobra.Command {
	var machine fleet.Machine
	var found bool
	command := &cobra.Command{
		Use:   "serve --host H --data D",
		Short: "Run one machine's replicas",
		RunE: func(command *cobra.Command, _ []string) error {
			ctx, stop := signal.NotifyContext(command.Context(), os.Interrupt, syscall.SIGTERM)
			defer stop()
			if found {
				if err := machine.Found(ctx, *clusters); err != nil {
					return err
				}
			}
			return machine.Serve(ctx, *clusters)
		},
	}
	flags := command.Flags()
	flags.StringVar(&machine.Host, "host", "", "this machine, as the list of hosts has it")
	flags.StringVar(&machine.Binary, "tideline", "tideline", "the program")
	flags.StringVar(&machine.DataDir, "data", "", "where the replicas keep their data, as an absolute path")
	flags.StringVar(&machine.LogDir, "logs", "logs", "where to write their configurations and logs")
	flags.BoolVar(&machine.DirectIO, "direct-io", true, "their direct_io")
	// Makes new clusters. Off, since a restart must never found again. No gain to measure. See journal/L11-founded-again.md.
	flags.BoolVar(&found, "found", false, "found the clusters first: only at this machine's first start")
	command.MarkFlagRequired("host")
	command.MarkFlagRequired("data")
	return command
}

func fleetRecordCommand(clusters *[]fleet.Cluster) *cobra.Command {
	var dir string
	var duration time.Duration
	command := &cobra.Command{
		Use:   "record",
		Short: "Load a share of the clusters, and record all that is sent and answered",
		RunE: func(command *cobra.Command, _ []string) error {
			ctx, cancel := context.WithTimeout(command.Context(), duration)
			defer cancel()
			return fleet.Record(ctx, *clusters, dir)
		},
	}
	command.Flags().StringVar(&dir, "dir", "history", "where to write the histories")
	command.Flags().DurationVar(&duration, "duration", 3*time.Minute, "how long to append")
	return command
}

func fleetCheckCommand(clusters *[]fleet.Cluster) *cobra.Command {
	return judgeCommand("fleet.Fault", func(dir string, faults []fleet.Fault, skew time.Duration) (any, bool, error) {
		report, err := fleet.Check(*clusters, dir, faults, skew)
		return report, len(report.Failed) == 0, err
	})
}
