package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"tideline/internal/config"
	"tideline/internal/host"
)

func newFoundCommand() *cobra.Command {
	var seed string
	command := withConfig(&cobra.Command{
		Use:   "found --config FILE [--seed FILE]",
		Short: "Prepare an empty directory as a first member of a new cluster",
		Long: "Prepare an empty directory as a first member of a new cluster. Run it once on each of the [[members]],\n" +
			"before any of them serves.\n\n" +
			"Never run it for a cluster that has served, and never from a start-up script. A replica that has lost its\n" +
			"disk needs only 'tideline serve'. Founding it again would let it vote as if it had forgotten nothing.\n\n" +
			"With --seed, the new cluster carries on from a dead one, and the directory may also be a survivor of that.\n" +
			"See 'tideline restore' and 'tideline force-restart'.",
		Example: "  tideline found --config /etc/tideline.toml",
	}, func(command *cobra.Command, settings config.Config) (err error) {
		switch {
		case seed != "":
			err = host.Plant(settings, seed)
		case config.IsSeeded(settings.Cluster):
			err = usageErrorf("cluster %v starts from a seed: give it with --seed", settings.Cluster)
		default:
			err = host.Found(settings)
		}
		if err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "%s is now replica %d of the %d that found cluster %v.\n",
			settings.DataDir, settings.ID, len(settings.Members), settings.Cluster)
		return nil
	})
	command.Flags().StringVar(&seed, "seed", "", "start from this file, which restore or force-restart made")
	return command
}
