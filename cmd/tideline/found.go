package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"tideline/internal/config"
	"tideline/internal/host"
)

func newFoundCommand() *cobra.Command {
	return withConfig(&cobra.Command{
		Use:   "found --config FILE",
		Short: "Prepare an empty directory as a first member of a new cluster",
		Long: "Prepare an empty directory as a first member of a new cluster. Run it once on each of the [[members]],\n" +
			"before any of them serves.\n\n" +
			"Never run it for a cluster that has served, and never from a start-up script. A replica that has lost its\n" +
			"disk needs only 'tideline serve'. Founding it again would let it vote as if it had forgotten nothing.",
		Example: "  tideline found --config /etc/tideline.toml",
	}, func(command *cobra.Command, settings config.Config) error {
		if err := host.Found(settings); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "%s is now replica %d of the %d that found cluster %v.\n",
			settings.DataDir, settings.ID, len(settings.Members), settings.Cluster)
		return nil
	})
}
