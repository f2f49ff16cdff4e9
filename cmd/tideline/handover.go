package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"tideline/client"
)

func newHandoverCommand() *cobra.Command {
	var cluster connection
	var to int
	command := &cobra.Command{
		Use:   "handover --addr A,B [--to N]",
		Short: "Move leadership to another replica",
		Long:  "Move leadership to another replica, for example before its machine is serviced. No append fails.",
		Example: `  tideline handover --addr 127.0.0.1:7100
  tideline handover --addr 127.0.0.1:7100 --to 3`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if command.Flags().Changed("to") && to < 1 {
				return usageErrorf("--to is a replica's ID, from 1")
			}
			return cluster.with(func(log *client.Client) error {
				leader, err := log.Handover(command.Context(), to)
				if err == nil {
					_, err = fmt.Fprintf(command.OutOrStdout(), "replica %d leads\n", leader)
				}
				return err
			})
		},
	}
	cluster.addFlags(command, "how long the handover may take")
	command.Flags().IntVar(&to, "to", 0, "the replica to lead (default: the leader's choice)")
	return command
}
