package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"tideline/internal/server/config"
	"tideline/internal/server/host"
)

func newVouchCommand() *cobra.Command {
	const risk = "may-lose-acknowledged-appends"
	command := withConfig(&cobra.Command{
		Use:   "vouch --config FILE --" + risk,
		Short: "Let a disk whose anchor is missing vote again, on your word that it is not old",
		Long: "Let a disk whose anchor is missing vote again, on your word that it is not old. Run it on the stopped\n" +
			"replica. It is needed only when so many anchors are missing that no leader can be elected: otherwise the\n" +
			"leader admits the replica by itself. It does the same for a disk that logs recovery.may-be-a-backup.\n\n" +
			"If the disk was restored from a snapshot or a backup after all, acknowledged appends may be lost, and the log\n" +
			"may fork. See 'A missing anchor' in docs/runbook.md.",
		Example: "  tideline vouch --config /etc/tideline.toml --" + risk,
	}, func(command *cobra.Command, settings config.Config) error {
		path, err := host.Vouch(settings)
		if err != nil {
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "%s now anchors %s. Start the replica.\n", path, settings.DataDir)
		return err
	})
	// Lets a cluster that lacks too many anchors elect again. Off, since an old disk could then lose appends. Use it only if
	// you know that this disk was not restored. See journal/reviews/anchor-review.md.
	accepted := command.Flags().Bool(risk, false, "accept the risk (required)")
	command.PreRunE = func(*cobra.Command, []string) error {
		if !*accepted {
			return usageErrorf("if this disk is older than the replica's last run, this may lose appends that clients were "+
				"told were saved. If the anchor can be put back, do that. If not, add --%s", risk)
		}
		return nil
	}
	return command
}
