package main

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"tideline/internal/config"
	"tideline/internal/host"
	"tideline/internal/rescue"
)

const seedHelp = `

Give it a config with the dead cluster's ID and the new cluster's [[members]]. It changes no replica and nothing in the
archive. It says what is kept and what is lost, writes a seed for a cluster with a new ID, and prints the next steps.
docs/runbook.md has the whole procedure.`

func newRestoreCommand() *cobra.Command {
	return withSeed(&cobra.Command{
		Use:   "restore --config FILE --seed FILE",
		Short: "Begin a new cluster from the archive of one that has lost every disk",
		Long: "Begin a new cluster from the archive of one that has lost every disk. Entries that had not reached the\n" +
			"archive are lost. If any replica's disk survives, 'tideline force-restart' loses less." + seedHelp,
		Example: "  tideline restore --config /etc/tideline.toml --seed new.seed",
	}, host.SalvageArchive)
}

func newForceRestartCommand() *cobra.Command {
	const risk = "may-lose-acknowledged-appends"
	command := withSeed(&cobra.Command{
		Use:   "force-restart --config FILE --seed FILE --" + risk,
		Short: "Begin a new cluster from the best survivor of one that has lost a majority of its disks",
		Long: "Begin a new cluster from the best survivor of one that has lost a majority of its disks. Run it on that\n" +
			"survivor, with every replica stopped. Appends that only the lost disks held are lost." + seedHelp,
		Example: "  tideline force-restart --config /etc/tideline.toml --seed new.seed --" + risk,
	}, host.SalvageSurvivor)
	accepted := command.Flags().Bool(risk, false, "accept the risk (required)")
	command.PreRunE = func(*cobra.Command, []string) error {
		if !*accepted {
			return usageErrorf("this may lose appends that clients were told were saved. If the missing disks can come "+
				"back, wait for them. If not, add --%s", risk)
		}
		return nil
	}
	return command
}

// withSeed completes a command that salvages a log and writes the seed of a new cluster.
func withSeed(command *cobra.Command, find func(config.Config) (*rescue.Salvage, error)) *cobra.Command {
	path := command.Flags().String("seed", "", "the file to write, which must not exist")
	command.MarkFlagRequired("seed")
	despite := command.Flags().Bool("despite-damage", false, "go on even if the disk or the archive is damaged")
	return withConfig(command, func(command *cobra.Command, settings config.Config) error {
		salvage, err := find(settings)
		if err != nil {
			return err
		}
		describeLoss(command.OutOrStdout(), salvage)
		if len(salvage.Damage) > 0 && !*despite {
			return errors.New("no seed was written, because of the damage: mend it, or add --despite-damage")
		}
		seed := salvage.Seed(config.NewSeededID(), settings.WireMembers())
		if err := writeNew(*path, seed.Encode()); err != nil {
			return err
		}
		describeNextSteps(command.OutOrStdout(), *path, seed, settings)
		return nil
	})
}

// writeNew never replaces a seed, which some replicas may already have been founded from.
func writeNew(path string, data []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Sync(), file.Close())
}

func describeLoss(out io.Writer, salvage *rescue.Salvage) {
	log := salvage.State
	fmt.Fprintf(out, "Cluster %v was read from %s.\n\n", salvage.Cluster, salvage.Source)
	fmt.Fprintf(out, "KEPT     the first %d entries, to term %d and position %v.\n", log.Entries(), log.Mark.Term, log.Mark.End)
	if salvage.Uncertain > 0 {
		fmt.Fprintf(out, "         The last %d of them may never have been acknowledged.\n", salvage.Uncertain)
	}
	fmt.Fprintf(out, `LOST     every entry from index %d on, if there were any, even those that were acknowledged and read.
         Their indexes and offsets will be given to other entries.
CLIENTS  of the old cluster must be restarted. Native ones are turned away; Kafka's cannot be, so stop them first.
         Every issued client ID has expired. A named ID goes on from the last of its numbers that was kept.
`, log.Entries())
	for _, damage := range salvage.Damage {
		fmt.Fprintf(out, "DAMAGE   %s\n", damage)
	}
}

func describeNextSteps(out io.Writer, path string, seed *rescue.Seed, settings config.Config) {
	fmt.Fprintf(out, "\nNothing has changed yet. To go on, copy %s to each of\n\n", path)
	for _, member := range settings.Members {
		fmt.Fprintf(out, "  replica %d at %s\n", member.ID, member.Addr)
	}
	var certify string
	if settings.Security != nil {
		certify = ", and give it a certificate for that ID with 'tideline certify'"
	}
	fmt.Fprintf(out, `
and on each of them:

  1. put cluster = %q in its config%s
  2. tideline found --config FILE --seed %s
  3. tideline serve --config FILE
`, seed.Cluster, certify, path)
}
