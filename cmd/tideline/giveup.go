package main

import (
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"tideline/client"
	"tideline/internal/core/storage/rescue"
	"tideline/internal/core/wire"
)

func newGiveUpCommand() *cobra.Command {
	const risk = "lose-acknowledged-appends"
	var cluster connection
	var accepted bool
	command := &cobra.Command{
		Use:   "give-up --addr A,B [--" + risk + "]",
		Short: "Stop waiting for a part of the log of which no copy is left",
		Long: "Stop waiting for a part of the log that no replica and no archive has, as after a rescue from a damaged disk.\n" +
			"Until then no replica can be rebuilt or replaced, and nothing after it is archived.\n\n" +
			"THE ENTRIES THERE ARE LOST FOR GOOD. A read of them fails. Without the flag, this only lists what would be given up.",
		Example: "  tideline give-up --addr 127.0.0.1:7100",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return cluster.with(func(log *client.Client) error {
				status, err := log.Status(command.Context())
				if err != nil {
					return err
				}
				out, losses := command.OutOrStdout(), status.Losses()
				if len(losses) == 0 {
					return errors.New("there is nothing that every replica has looked for in vain; 'tideline status' shows who is filling in")
				}
				if at := slices.IndexFunc(losses, status.UnaskedRelayHolds); at >= 0 {
					return exitError{exitRefused, fmt.Errorf("refused: the replicas have heard that a relay has some of %v, and --relays would ask which. "+
						"Stop it, and run 'tideline mend' with its config. If that fails, repeat this while it is stopped", losses[at])}
				}
				for _, node := range status.Nodes {
					if at := slices.IndexFunc(losses, node.Holds); at >= 0 && isRelay(node) {
						return exitError{exitRefused, fmt.Errorf("refused: relay %d has some of %v. Stop it, and run 'tideline mend' with its "+
							"config. If that fails, repeat this while it is stopped", node.ID, losses[at])}
					}
					if id := wire.NodeID(node.ID); node.Status == nil && !id.IsGateway() && !errors.Is(node.Err, client.ErrRelayAvoided) {
						fmt.Fprintf(out, "%s does not answer, and may have a copy\n", rescue.Name(id))
					} else if node.Status == nil && !id.IsGateway() {
						fmt.Fprintf(out, "%s was not asked, and has told the replicas of no copy\n", rescue.Name(id))
					}
				}
				for _, disk := range status.Archive.Disks {
					if disk.Removed && len(disk.Damaged) > 0 {
						fmt.Fprintf(out, "the disk of the removed replica %d may have a copy: see 'tideline mend'\n", disk.ID)
					} else if disk.Removed && !disk.Disposable {
						fmt.Fprintf(out, "the disk of the removed replica %d may have a copy: see 'tideline force-restart'\n", disk.ID)
					}
				}
				for i, loss := range losses {
					if !accepted {
						fmt.Fprintf(out, "%v cannot be found; --%s gives it up\n", loss, risk)
					} else if err := log.GiveUp(command.Context(), loss); err != nil && i > 0 {
						return partlyDone("some was given up", err)
					} else if err != nil {
						return err
					} else {
						fmt.Fprintf(out, "%v is given up\n", loss)
					}
				}
				return nil
			})
		},
	}
	cluster.addFlags(command, "how long the change may take")
	// Lets rebuilds and archiving go on. Off, since the entries are lost for good. Use it once no copy can come back. See
	// journal/bugs/archive/H3-giving-up-a-lost-range.md.
	command.Flags().BoolVar(&accepted, risk, false, "give the entries up for good")
	return command
}
