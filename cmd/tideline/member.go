package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"tideline/client"
	"tideline/internal/core/wire"
	"tideline/internal/server/config"
)

func newMemberCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "member",
		Short: "Add, remove or replace a replica",
		Long: `Add, remove or replace a replica, while the cluster runs. Each of these is safe to repeat.

A new replica needs a configuration file with the cluster's ID, an ID of its own that was never used, and some of the
present replicas as [[members]]. Start it with 'tideline serve' on an empty directory, and do not run 'tideline found'.
It joins as a learner, and the leader gives it a vote once it has caught up.

The disk of a replica that leaves may have the last good copy of something that is damaged in the archive. So the cluster
reads all of that back, and 'remove' and 'replace' succeed only once the old disk may go.
Before 'remove' changes anything, the other voters read and repair their copies of what is not archived.`,
		Example: "  tideline member replace 2 --addr 127.0.0.1:7100 --config node-6.toml",
		Args:    cobra.NoArgs,
		RunE:    func(*cobra.Command, []string) error { return usageErrorf("say what to do: add, remove or replace") },
	}
	command.AddCommand(
		withJoining(&cobra.Command{
			Use:     "add --addr A,B --config F",
			Short:   "Add a replica, and wait until it votes",
			Example: "  tideline member add --addr 127.0.0.1:7100 --config node-6.toml",
			Args:    cobra.NoArgs,
		}),
		withJoining(&cobra.Command{
			Use:     "replace OLD --addr A,B --config F",
			Short:   "Add a replica, and remove the old one when the new one is ready to vote",
			Example: "  tideline member replace 2 --addr 127.0.0.1:7100 --config node-6.toml",
			Args:    cobra.ExactArgs(1),
		}),
		newMemberRemoveCommand(),
	)
	return command
}

// changeFlags are the flags of every change of members.
type changeFlags struct{ mayFork bool }

func (f *changeFlags) add(command *cobra.Command) {
	// Allows growth that is otherwise refused. Off, since old disks could then fork the log. Use it only if you can keep them
	// from returning. See journal/bugs/recovery/12-strict-growth.md.
	command.Flags().BoolVar(&f.mayFork, "may-fork-if-old-disks-return", false,
		"allow growth that is safe only if no removed replica starts again, and no disk is rolled back to before now")
}

func (f *changeFlags) options() []client.ChangeOption {
	if f.mayFork {
		return []client.ChangeOption{client.MayForkIfOldDisksReturn}
	}
	return nil
}

func newMemberRemoveCommand() *cobra.Command {
	var cluster connection
	var change changeFlags
	var noWait bool
	command := &cobra.Command{
		Use:     "remove ID --addr A,B",
		Short:   "Remove a replica for good, unless that would lose the majority, or retire a stopped relay",
		Example: "  tideline member remove 2 --addr 127.0.0.1:7100",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			id, err := parseReplicaID(arguments[0])
			if err != nil {
				return err
			}
			return cluster.with(func(log *client.Client) error {
				if wire.NodeID(id).IsRelay() {
					return retireRelay(command, &cluster, log, id)
				}
				if err := removeMember(command, log, id, noWait, change.options()); err != nil {
					return err
				}
				fmt.Fprintf(command.OutOrStdout(), "replica %d is not a member now\n", id)
				reportKey(command, &cluster, log, id)
				return reportOldDisk(command, log, id, noWait)
			})
		},
	}
	cluster.addFlags(command, "how long the change may take")
	change.add(command)
	// Saves waiting for the archive to be read back, which takes hours for terabytes. Off, since success should mean that the
	// disk may go. Use it for a long log, and watch `status`. See journal/decisions/archive/one-scrubber.md.
	command.Flags().BoolVar(&noWait, "no-wait", false, "remove it without checking the other copies, and return at once; its disk must be kept")
	return command
}

func retireRelay(command *cobra.Command, cluster *connection, log *client.Client, id int) error {
	ctx, cancel := context.WithTimeout(command.Context(), cluster.config.Timeout)
	defer cancel()
	if err := log.RetireRelay(ctx, id); err != nil {
		return err
	}
	_, err := fmt.Fprintf(command.OutOrStdout(), "relay %d is retired: erasures no longer wait for it, so destroy its disk\n", id)
	return err
}

func removeMember(command *cobra.Command, log *client.Client, id int, noWait bool, options []client.ChangeOption) error {
	if !noWait {
		fmt.Fprintln(command.ErrOrStderr(), "the other voters are checking their copies of what is not archived")
		options = append(options, client.CheckOtherCopies)
	}
	err := log.RemoveMember(command.Context(), id, options...)
	if errors.Is(err, client.ErrNoOtherCopy) {
		return fmt.Errorf("nothing was changed, since replica %d may have the last good copy of some entries. "+
			"To remove it anyway, add --no-wait and keep its disk: %w", id, err)
	}
	return err
}

// reportKey says whether a removed replica's key still opens any node.
func reportKey(command *cobra.Command, cluster *connection, log *client.Client, id int) {
	if cluster.config.TLS == nil {
		return
	}
	ctx, cancel := context.WithTimeout(command.Context(), min(cluster.config.Timeout, 10*time.Second))
	defer cancel()
	unsure, err := log.AwaitRevocation(ctx)
	if len(unsure) > 0 {
		err = fmt.Errorf("nodes %v have not shown that they saved its removal", unsure)
	}
	if err != nil {
		fmt.Fprintf(command.ErrOrStderr(), "The key of replica %d may NOT be revoked everywhere yet: %v.\n"+
			"To check again: tideline member remove %[1]d --relays\n", id, err)
		return
	}
	fmt.Fprintf(command.ErrOrStderr(), "The key of replica %d is revoked: every node has saved its removal.\n", id)
}

func reportOldDisk(command *cobra.Command, log *client.Client, id int, noWait bool) error {
	if noWait {
		_, err := fmt.Fprintln(command.ErrOrStderr(), keepAdvice(id))
		return err
	}
	return awaitDisposable(command.Context(), log, id, command.ErrOrStderr())
}

func parseReplicaID(text string) (int, error) {
	id, err := strconv.ParseInt(text, 10, 32)
	if err != nil || id < 1 {
		return 0, usageErrorf("a replica's ID is a number from 1, not %q", text)
	}
	return int(id), nil
}

// withJoining makes a command add the replica in --config, in place of the one in its argument if it has one.
func withJoining(command *cobra.Command) *cobra.Command {
	var cluster connection
	var path string
	var noWait bool
	var change changeFlags
	change.add(command)
	cluster.addFlags(command, "how long joining as a learner may take; catching up has no limit")
	command.Flags().StringVar(&path, "config", "", "the new replica's configuration file (required)")
	// Saves waiting for the copy, by a time that was not measured. Off, since success should mean that the replica votes. Use
	// it for a long log, and watch `status`.
	command.Flags().BoolVar(&noWait, "no-wait", false, "return once the replica is a learner")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if path == "" {
			return usageErrorf("--config is required: give the new replica's configuration file")
		}
		joiner, err := config.Load(path)
		if err != nil {
			return err
		}
		member := client.Member{
			ID: int(joiner.ID), Addr: joiner.Addr, Peer: joiner.Peer, Kafka: joiner.Kafka, HTTP: joiner.HTTP,
		}
		if len(arguments) > 0 {
			if member.Replaces, err = parseReplicaID(arguments[0]); err != nil {
				return err
			}
		}
		cluster.config.Cluster = joiner.Cluster.String()
		return cluster.with(func(log *client.Client) error {
			ctx, state := command.Context(), "is a member"
			err := log.AddMember(ctx, member, change.options()...)
			if err == nil && !noWait {
				state, err = "votes", awaitVote(ctx, log, member.ID, command.ErrOrStderr())
			}
			if err == nil {
				_, err = fmt.Fprintf(command.OutOrStdout(), "replica %d %s\n", member.ID, state)
			}
			if err == nil && member.Replaces != 0 {
				reportKey(command, &cluster, log, member.Replaces)
				err = reportOldDisk(command, log, member.Replaces, noWait)
			}
			return err
		})
	}
	return command
}

// awaitVote believes only the leader's own list of members, and outlasts any trouble in getting it.
func awaitVote(ctx context.Context, log *client.Client, id int, progress io.Writer) error {
	const lookEvery, reportEvery = 100 * time.Millisecond, 2 * time.Second
	var reportedAt time.Time
	for {
		status, _ := log.Status(ctx)
		leader, learner := nodeIn(status, status.Leader), nodeIn(status, id)
		report := "waiting for a leader"
		if leader != nil && leader.Status != nil && leader.Status.Leader == leader.ID {
			switch {
			case learner == nil:
				return fmt.Errorf("replica %d was removed before it could vote", id)
			case !learner.Learner && learner.Replaces == 0:
				return nil
			}
			report = describeCatchUp(learner, leader)
			if learner.Status != nil && learner.Status.Leader == 0 {
				if err := log.Introduce(ctx, leader.ID, id); err != nil {
					report += fmt.Sprintf(". It could not be told to trust replica %d: %v", leader.ID, err)
				}
			}
		}
		if time.Since(reportedAt) >= reportEvery {
			fmt.Fprintln(progress, report)
			reportedAt = time.Now()
		}
		select {
		case <-time.After(lookEvery):
		case <-ctx.Done():
			return fmt.Errorf("stopped waiting; replica %d will still get its vote, as 'tideline status' will show", id)
		}
	}
}

func nodeIn(status client.Status, id int) *client.Node {
	if at := slices.IndexFunc(status.Nodes, func(node client.Node) bool { return node.ID == id }); at >= 0 {
		return &status.Nodes[at]
	}
	return nil
}

func describeCatchUp(learner, leader *client.Node) string {
	if learner.Status == nil {
		return fmt.Sprintf("replica %d does not answer at %s: start it with 'tideline serve'", learner.ID, learner.Addr)
	}
	// The two answer at different moments, so the learner can seem to be ahead.
	end := max(leader.Status.Entries, learner.Status.Entries)
	return fmt.Sprintf("replica %d is catching up: at entry %d of %d, with %s to fill in",
		learner.ID, learner.Status.Entries, end, megabytes(learner.Status.MissingBytes))
}
