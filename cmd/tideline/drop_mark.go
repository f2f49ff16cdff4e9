package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"tideline/internal/server/config"
	"tideline/internal/server/mark"
)

func newDropMarkCommand() *cobra.Command {
	return withConfig(&cobra.Command{
		Use:   "drop-mark --config FILE",
		Short: "Delete a stopped replica's memory mark, before a snapshot of the machine's memory",
		Long: "Delete a stopped replica's memory mark, as a reboot would. Run it as root or as the replica's user.\n\n" +
			"The mark lets a restarted replica vote at once. A snapshot of memory would bring it back together with an old\n" +
			"disk. So stop the replica and run this before you take one. See docs/recovery.md.",
		Example: "  tideline drop-mark --config /etc/tideline.toml",
	}, func(command *cobra.Command, settings config.Config) error {
		dropped, err := mark.DefaultPlaces.Drop(settings)
		for _, path := range dropped {
			fmt.Fprintln(command.OutOrStdout(), "Deleted", path)
		}
		if err == nil {
			_, err = fmt.Fprintf(command.OutOrStdout(), "Replica %d has no memory mark. Its next start counts as a reboot.\n", settings.ID)
		}
		return err
	})
}
