package main

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"tideline/client"
	"tideline/internal/core/wire"
)

func newUpgradeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "upgrade",
		Short: "End an upgrade to a new release",
		Long: `A new release joins the cluster of the one before, a node at a time: see 'tideline restart'. It writes nothing that
the old one cannot read, so any node can go back, until the upgrade is finalized.`,
		Example: "  tideline upgrade finalize --addr 127.0.0.1:7100",
	}
	command.AddCommand(newFinalizeCommand())
	return command
}

func newFinalizeCommand() *cobra.Command {
	var cluster connection
	command := &cobra.Command{
		Use:   "finalize --addr A,B",
		Short: "Have the cluster use the new release's format, with no way back",
		Long: `Have the cluster use the new release's format. The old release can then never run on any of its nodes again.
It is refused while a replica, relay or gateway runs the old release, or a replica or relay is silent.`,
		Example: "  tideline upgrade finalize --addr 127.0.0.1:7100",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return cluster.with(func(log *client.Client) error {
				status, err := log.Status(command.Context())
				if err != nil {
					return err
				}
				present, newest := status.Formats()
				if left := nodesLacking(present, status); len(left) > 0 {
					return exitError{exitRefused, errors.New(describeLeftBehind(present, left))}
				}
				if old := nodesLacking(newest, status); len(old) > 0 { // The leader hears of a relay's restart only after a moment.
					return exitError{exitRefused, fmt.Errorf("nothing was finalized: %s", describeOld(old))}
				}
				if err := log.Finalize(command.Context(), newest); err != nil {
					return err
				}
				outcome := "finalized: the cluster now has format %d\n"
				if present == newest {
					outcome = "nothing to finalize: the cluster has format %d, the newest that its nodes know\n"
				}
				_, err = fmt.Fprintf(command.OutOrStdout(), outcome, newest)
				return err
			})
		},
	}
	cluster.addFlags(command, "how long each request may take")
	return command
}

func nodesLacking(format int, status client.Status) (ids []int) {
	for _, node := range status.Nodes {
		if node.Status != nil && node.Status.NewestFormat < format {
			ids = append(ids, node.ID)
		}
	}
	return ids
}

func describeOld(ids []int) string { return fmt.Sprintf("the old release still runs on %v", ids) }

func describeLeftBehind(format int, ids []int) string {
	return fmt.Sprintf("the upgrade to format %d has been finalized, but %s, which can serve nobody: start the new one there", format, describeOld(ids))
}

func printUpgrade(output io.Writer, status client.Status) {
	present, newest := status.Formats()
	switch left, old := nodesLacking(present, status), nodesLacking(newest, status); {
	case len(left) > 0:
		fmt.Fprintf(output, "\nNote that %s.\n", describeLeftBehind(present, left))
	case present == newest:
	case len(old) > 0:
		fmt.Fprintf(output, "\nAn upgrade from format %d to %d is under way: %s. Any node can go back.\n", present, newest, describeOld(old))
	default:
		fmt.Fprintf(output, "\nThe cluster still has format %d. To go on to %d, with no way back, run 'tideline upgrade finalize'.\n", present, newest)
	}
}

func describeFormats() string {
	if wire.OldestFormat == wire.NewestFormat {
		return fmt.Sprintf("format %d", wire.NewestFormat)
	}
	return fmt.Sprintf("formats %d and %d", wire.OldestFormat, wire.NewestFormat)
}
