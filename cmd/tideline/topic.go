package main

import (
	"context"

	"github.com/spf13/cobra"

	"tideline/client"
	"tideline/internal/core/wire"
)

func newTopicCommand() *cobra.Command {
	return withVerbs(&cobra.Command{
		Use:   "topic",
		Short: "Create, grow or delete a topic",
		Long:  "Create, grow or delete a topic. 'tideline topics' lists them, and 'tideline configure' changes one's settings.",
	}, newCreateTopicCommand(), newGrowTopicCommand(), newDeleteTopicCommand())
}

func newCreateTopicCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "create TOPIC [NAME=VALUE...]",
		Short:   "Create a topic, with any settings",
		Example: "  tideline topic create positions --partitions 12 retention.ms=604800000",
		Args:    cobra.MinimumNArgs(1),
	}
	partitions := command.Flags().Int("partitions", 1, "how many it has")
	return new(connection).changing(command, func(ctx context.Context, log *client.Client, arguments []string) (changed, error) {
		settings, err := wire.ParseSettings(arguments[1:])
		if err != nil && len(arguments) > 1 {
			return changed{}, usageErrorf("%w", err)
		}
		return changed{object: map[string]any{"name": arguments[0], "partitions": *partitions, "settings": settings}},
			log.CreateTopic(ctx, arguments[0], *partitions, settings)
	})
}

func newGrowTopicCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "grow TOPIC --partitions N",
		Short:   "Give a topic more partitions, which changes where keys go",
		Example: "  tideline topic grow positions --partitions 24",
		Args:    cobra.ExactArgs(1),
	}
	partitions := command.Flags().Int("partitions", 0, "how many it has afterwards")
	command.MarkFlagRequired("partitions")
	return new(connection).changing(command, func(ctx context.Context, log *client.Client, names []string) (changed, error) {
		return changed{object: map[string]any{"name": names[0], "partitions": *partitions}}, log.GrowTopic(ctx, names[0], *partitions)
	})
}

func newDeleteTopicCommand() *cobra.Command {
	return new(connection).changing(&cobra.Command{
		Use:     "delete TOPIC",
		Short:   "Remove a topic and all of its entries, for good",
		Example: "  tideline topic delete positions",
		Args:    cobra.ExactArgs(1),
	}, func(ctx context.Context, log *client.Client, names []string) (changed, error) {
		return deleted(names[0]), log.DeleteTopic(ctx, names[0])
	})
}

func newConfigureCommand() *cobra.Command {
	return new(connection).changing(&cobra.Command{
		Use:   "configure TOPIC NAME=VALUE...",
		Short: "Change a topic's settings, such as its retention",
		Long: "Change a topic's settings, all together or not at all. An empty value restores the default. 'tideline topics' shows them.\n" +
			"The name _all stands for the defaults of all topics that were created or configured.",
		Example: "  tideline configure positions retention.ms=604800000 retention.bytes=",
		Args:    cobra.MinimumNArgs(2),
	}, func(ctx context.Context, log *client.Client, arguments []string) (changed, error) {
		settings, err := wire.ParseSettings(arguments[1:])
		if err != nil {
			return changed{}, usageErrorf("%w", err)
		}
		return changed{object: map[string]any{"name": arguments[0], "settings": settings}}, log.Configure(ctx, arguments[0], settings)
	})
}
