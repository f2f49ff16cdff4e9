package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"tideline/client"
	"tideline/internal/core/wire"
)

func newConfigureCommand() *cobra.Command {
	var cluster connection
	command := &cobra.Command{
		Use:     "configure TOPIC NAME=VALUE...",
		Short:   "Change a topic's settings, such as its retention",
		Long:    "Change a topic's settings, all together or not at all. An empty value restores the default. 'tideline topics' shows them.",
		Example: "  tideline configure positions retention.ms=604800000 retention.bytes=",
		Args:    cobra.MinimumNArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			settings, err := wire.ParseSettings(arguments[1:])
			if err != nil {
				return usageErrorf("%w", err)
			}
			return cluster.with(func(log *client.Client) error { return log.Configure(command.Context(), arguments[0], settings) })
		},
	}
	cluster.addFlags(command, "how long to wait for the answer")
	return command
}

func newTrimCommand() *cobra.Command {
	var cluster connection
	var before uint64
	var partition int
	command := &cobra.Command{
		Use:     "trim NAME --before OFFSET [--partition N]",
		Short:   "Remove the oldest entries of a stream, or of a topic's partition, for good",
		Example: "  tideline trim orders --before 1000\n  tideline trim shipments --partition 3 --before 1000",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, names []string) error {
			if !command.Flags().Changed("before") {
				return usageErrorf("--before is required: the offset of the first entry to keep")
			}
			return cluster.with(func(log *client.Client) (err error) {
				var start uint64
				if command.Flags().Changed("partition") {
					start, err = log.TrimPartition(command.Context(), names[0], partition, before)
				} else {
					start, err = log.Trim(command.Context(), names[0], before)
				}
				if err == nil {
					_, err = fmt.Fprintf(command.OutOrStdout(), "it starts at offset %d\n", start)
				}
				return err
			})
		},
	}
	cluster.addFlags(command, "how long to wait for the answer")
	command.Flags().Uint64Var(&before, "before", 0, "the offset of the first entry to keep")
	command.Flags().IntVar(&partition, "partition", 0, "the partition, if NAME is a topic")
	return command
}

func newEndStreamCommand(verb, short string, end func(*client.Client, context.Context, string, uint64) error) *cobra.Command {
	var cluster connection
	var next uint64
	command := &cobra.Command{
		Use: verb + " STREAM --next-offset OFFSET", Short: short, Args: cobra.ExactArgs(1),
		Example: fmt.Sprintf("  tideline %s shipment/4711 --next-offset 20", verb),
		RunE: func(command *cobra.Command, names []string) error {
			if !command.Flags().Changed("next-offset") {
				return usageErrorf("--next-offset is required: where the stream ends, which 'tideline streams %s' shows", names[0])
			}
			return cluster.with(func(log *client.Client) error { return end(log, command.Context(), names[0], next) })
		},
	}
	cluster.addFlags(command, "how long to wait for the answer")
	command.Flags().Uint64Var(&next, "next-offset", 0, "do it only if the stream ends at this offset")
	return command
}
