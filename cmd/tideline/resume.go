package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"tideline/client"
	"tideline/internal/core/wire"
)

func newResumeCommand() *cobra.Command {
	const word, deviceWord = "no-machine-was-restored", "no-device-was-restored"
	var cluster connection
	var isGiven, coversDevices bool
	command := &cobra.Command{
		Use:   "resume --addr A,B --" + word,
		Short: "End a wait after reboots, on your word that no machine was restored",
		Long: `A machine that was restored from an image looks just like one that rebooted. So when too few replicas can
prove that their disks are current, the cluster waits for every voter. Bringing the absent ones back, or starting empty
replicas in their places, ends that wait at no risk. This command ends it on your word instead.

IF A WAITING REPLICA'S MACHINE WAS RESTORED FROM AN IMAGE OR A SNAPSHOT, ACKNOWLEDGED ENTRIES CAN BE LOST.
A machine counts as restored if both its data and its anchor were put back, by any means.

The word covers only the processes that are in touch now, and ends at the next commit. It needs the admin right.
Without the flag, the command says what it would do.

Exit codes: 0 the cluster resumed, or was not waiting; 3 refused, and nothing has changed; 4 it may yet resume.`,
		Example: "  tideline resume --addr 127.0.0.1:7100 --" + word,
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return cluster.with(func(log *client.Client) error {
				ctx, cancel := context.WithTimeout(command.Context(), cluster.config.Timeout)
				defer cancel()
				status, err := awaitVerdict(ctx, log.Status, min(meetingTime, cluster.config.Timeout/4))
				out, wait := command.OutOrStdout(), status.Wait
				switch {
				case err != nil:
					return err
				case wait == nil:
					fmt.Fprintf(out, "nothing is waiting: replica %d leads\n", status.Leader)
					return nil
				case !wait.Resumable:
					return exitError{exitRefused, fmt.Errorf("refused: a resume cannot end this wait: %v", wait)}
				case !isGiven:
					return exitError{exitRefused, fmt.Errorf("refused: %v.\nIf you are sure that no machine of %s was restored, add --%s.\n"+
						"That also trusts their disks to have kept their last writes before the reboot.",
						wait, wire.NameReplicas(wait.InTouch), word)}
				case len(wait.OneDevice) > 0 && !coversDevices:
					return exitError{exitRefused, fmt.Errorf("refused: replicas %v have one_device, so they would not notice that a snapshot "+
						"of their data's device was put back.\nEmpty any that had one. If you are sure that none did, add --%s.",
						wait.OneDevice, deviceWord)}
				}
				wait.NoDeviceWasRestored = coversDevices
				if err := log.Resume(ctx, wait); err != nil {
					return err
				}
				fmt.Fprintf(out, "resumed with %s, on your word that no machine of theirs was restored.\n"+
					"If one was, acknowledged entries may be lost: watch for recovery.forked as the others return.\n",
					wire.NameReplicas(wait.InTouch))
				return nil
			})
		},
	}
	cluster.addFlags(command, "how long it may take")
	// Ends the wait without the absent voters. Off, since a false word can lose acknowledged entries. Give it when you know how
	// the waiting machines came back. See journal/decisions/recovery/resume.md.
	command.Flags().BoolVar(&isGiven, word, false, "your word that no waiting replica's machine was restored from an image or a snapshot")
	command.Flags().BoolVar(&coversDevices, deviceWord, false, "your word that no disk of a waiting replica with one_device was restored either")
	return command
}

// meetingTime is ample for a replica that has just started to be heard by the others. One that is cut off from them never is.
const meetingTime = 2 * time.Second

// awaitVerdict gives replicas that have only just started the time to meet and elect a leader, or to say why they do not.
func awaitVerdict(ctx context.Context, ask func(context.Context) (client.Status, error), patience time.Duration) (client.Status, error) {
	undecided := exitError{exitRefused, errors.New("refused: the replicas have no leader, and report no wait. See 'tideline status'")}
	metBy := time.Now().Add(patience)
	for asked := false; ; asked = true {
		status, err := ask(ctx)
		leads := func(node client.Node) bool {
			return node.Status != nil && node.Status.Leader != 0 && node.Status.Standing == wire.Proven.String()
		}
		switch {
		case asked && ctx.Err() != nil:
			return status, undecided
		case err == nil && awaitsOneThatAnswers(status) && time.Now().Before(metBy):
		case err != nil || status.Wait != nil || slices.ContainsFunc(status.Nodes, leads):
			return status, err
		}
		time.Sleep(100 * time.Millisecond)
	}
}

// awaitsOneThatAnswers reports whether the cluster's wait may be out of date.
func awaitsOneThatAnswers(status client.Status) bool {
	return status.Wait != nil && slices.ContainsFunc(status.Nodes, func(node client.Node) bool {
		return node.Status != nil && slices.Contains(status.Wait.For, node.ID)
	})
}
