package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"tideline/client"
)

func newTrimCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "trim NAME --before OFFSET [--partition N]",
		Short:   "Remove the oldest entries of a stream, or of a topic's partition, for good",
		Example: "  tideline trim orders --before 1000\n  tideline trim shipments --partition 3 --before 1000",
		Args:    cobra.ExactArgs(1),
	}
	before := command.Flags().Uint64("before", 0, "the offset of the first entry to keep")
	partition := command.Flags().Int("partition", 0, "the partition, if NAME is a topic")
	return new(connection).changing(command, func(ctx context.Context, log *client.Client, names []string) (_ changed, err error) {
		var start uint64
		switch {
		case !command.Flags().Changed("before"):
			err = usageErrorf("--before is required: the offset of the first entry to keep")
		case command.Flags().Changed("partition"):
			start, err = log.TrimPartition(ctx, names[0], *partition, *before)
		default:
			start, err = log.Trim(ctx, names[0], *before)
		}
		return changed{fmt.Sprintf("it starts at offset %d", start), map[string]any{"name": names[0], "first_offset": start}}, err
	})
}

func newEndStreamCommand(verb, short string, end func(*client.Client, context.Context, string, uint64) error) *cobra.Command {
	command := &cobra.Command{
		Use: verb + " STREAM --next-offset OFFSET", Short: short, Args: cobra.ExactArgs(1),
		Example: fmt.Sprintf("  tideline %s shipment/4711 --next-offset 20", verb),
	}
	next := command.Flags().Uint64("next-offset", 0, "do it only if the stream ends at this offset")
	return new(connection).changing(command, func(ctx context.Context, log *client.Client, names []string) (changed, error) {
		if !command.Flags().Changed("next-offset") {
			return changed{}, usageErrorf("--next-offset is required: where the stream ends, which 'tideline streams %s' shows", names[0])
		}
		return changed{object: client.Stream{Name: names[0], NextOffset: *next}}, end(log, ctx, names[0], *next)
	})
}
