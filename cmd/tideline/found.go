package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"tideline/internal/server/config"
	"tideline/internal/server/host"
)

func newFoundCommand() *cobra.Command {
	var seed string
	var trustUnchecked bool
	command := withConfig(&cobra.Command{
		Use:   "found --config FILE [--seed FILE]",
		Short: "Prepare an empty directory as a first member of a new cluster",
		Long: "Prepare an empty directory as a first member of a new cluster. Run it once on each of the [[members]],\n" +
			"before any of them serves.\n\n" +
			"Never run it for a cluster that has served, and never from a start-up script. A replica that has lost its\n" +
			"disk needs only 'tideline serve'. Founders that reach neither the cluster nor its archive would begin a second log.\n\n" +
			"With --seed, the new cluster carries on from a dead one, and the directory may also be a survivor of that.\n" +
			"See 'tideline restore' and 'tideline force-restart'.",
		Example: "  tideline found --config /etc/tideline.toml",
	}, func(command *cobra.Command, settings config.Config) (err error) {
		switch {
		case seed != "":
			err = host.Plant(settings, seed, trustUnchecked)
		case trustUnchecked:
			err = usageErrorf("--trust-unchecked goes with --seed")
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
		if key, err := host.DrawArchiveKey(settings); err != nil {
			fmt.Fprintf(command.ErrOrStderr(), "It will sign nothing in the archive until %s has 26 or more random characters: %v\n", key, err)
		} else if key != "" {
			fmt.Fprintf(command.OutOrStdout(), "It signs the archive with %s. Keep a copy with the config: a restore needs it.\n", key)
		}
		return describeAnchor(command.OutOrStdout(), settings)
	})
	command.Flags().StringVar(&seed, "seed", "", "start from this file, which restore or force-restart made")
	// Keeps a survivor that would be refused. Off, since its frames may be of the other side of a fork. Use it only if you
	// know that it was never reverted or forked. See journal/bugs/recovery/L22-reverted-with-its-memory.md.
	command.Flags().BoolVar(&trustUnchecked, "trust-unchecked", false, "found a survivor though some of its frames cannot be shown to be the seed's")
	return command
}

func newMarkArchiveCommand() *cobra.Command {
	return withConfig(&cobra.Command{
		Use:   "mark-archive --config FILE",
		Short: "Make the config's [archive] one that a cluster which is already founded may use",
		Long: "Make the config's [archive] one that a cluster which is already founded may use. Run it once, on any machine\n" +
			"where the archive is mounted. 'tideline found' does the same for a new cluster. Replicas never do, since an\n" +
			"empty mount point looks like a new archive.\n\n" +
			"If the place has the cluster's log and has lost its marker, this puts the same marker back.",
		Example: "  tideline mark-archive --config /etc/tideline.toml",
	}, func(command *cobra.Command, settings config.Config) error {
		id, isNew, err := host.MarkArchive(settings)
		if err != nil {
			return err
		}
		format := "That is archive %v already.\n"
		if isNew {
			format = "That is now archive %v. Replicas that are configured with it need no restart.\n"
		}
		format += "A cluster that has adopted an archive with another ID will not use it, and 'tideline status' then says so.\n"
		_, err = fmt.Fprintf(command.OutOrStdout(), format, id)
		return err
	})
}

// describeAnchor leaves an anchor of this cluster as it is, since it may be all that knows of the replica's earlier life.
func describeAnchor(out io.Writer, settings config.Config) error {
	anchor, err := host.InspectAnchor(settings)
	if err != nil {
		return fmt.Errorf("%w. The directory is founded, and then needs only 'tideline serve'", err)
	}
	if anchor.HasServed {
		fmt.Fprintf(out, "But its anchor, %s, shows that it has served in this cluster before. So it counts as a lost disk, "+
			"and waits for the others to rebuild it. For a new, empty log, choose another cluster ID.\n", anchor.Path)
	}
	if anchor.SharesDevice {
		fmt.Fprintf(out, "Its anchor, %s, shares a device with the data. %s\n", anchor.Path, sharedAnchorAdvice)
	}
	return nil
}

const sharedAnchorAdvice = "A snapshot of that device would roll back both unnoticed: set anchor_file to a file on another."
