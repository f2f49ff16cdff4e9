package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tideline/client"
)

func newRestartCommand() *cobra.Command {
	var cluster connection
	var wait time.Duration
	command := &cobra.Command{
		Use:   "restart --addr A,B -- COMMAND [ARGUMENT]...",
		Short: "Restart or upgrade the cluster, one node at a time",
		Long: `Restart or upgrade the cluster, one node at a time, while it serves.

COMMAND restarts one node. It runs here, with no shell, once for each replica and relay, with {id}, {host} and {addr}
replaced by that node's. The leader goes last, and hands over first. Before and after each, every replica must answer,
count, have caught up and have nothing to fill in.
If that takes too long, or COMMAND fails, no further node is touched.

With security, relays are restarted only with --relays.`,
		Example: `  tideline restart --addr 10.0.0.1:7100 -- ssh {host} sudo systemctl restart tideline@{id}
  tideline restart --addr 10.0.0.1:7100 -- ./upgrade-one {host} {id}`,
		RunE: func(command *cobra.Command, template []string) error {
			switch {
			case command.ArgsLenAtDash() != 0 || len(template) == 0:
				return usageErrorf("give the command that restarts one node, after --")
			case !slices.ContainsFunc(template, func(word string) bool { return fillIn(word, client.Member{}) != word }):
				return usageErrorf("the command needs {id}, {host} or {addr}, or it would do the same for every node")
			case wait <= 0:
				return usageErrorf("--wait must be more than zero")
			}
			return cluster.with(func(log *client.Client) error {
				restart := rollingRestart{log, template, wait, command.OutOrStdout(), command.ErrOrStderr()}
				return restart.run(command.Context())
			})
		},
	}
	cluster.addFlags(command, "how long each request may take")
	command.Flags().DurationVar(&wait, "wait", 10*time.Minute, "how long a node may take to come back and catch up")
	return command
}

// restarter is the part of a client that a rolling restart uses.
type restarter interface {
	Status(context.Context) (client.Status, error)
	Handover(ctx context.Context, to int) (leader int, err error)
}

type rollingRestart struct {
	log           restarter
	template      []string
	wait          time.Duration
	out, progress io.Writer
}

func (r rollingRestart) run(ctx context.Context) error {
	status, err := r.awaitHealth(ctx, nil)
	if err != nil {
		return exitError{exitRefused, fmt.Errorf("nothing was restarted: %w", err)}
	}
	// A relay that does not answer weakens no majority, so it holds nothing up.
	left := slices.DeleteFunc(slices.Clone(status.Nodes), func(node client.Node) bool {
		if node.Status == nil {
			fmt.Fprintf(r.progress, "relay %d is left out: %v\n", node.ID, node.Err)
		}
		return node.Status == nil
	})
	for total := len(left); len(left) > 0; {
		next := max(0, slices.IndexFunc(left, func(node client.Node) bool { return node.ID != status.Leader }))
		node := left[next]
		if now := nodeIn(status, node.ID); now != nil && now.Status != nil {
			node = *now // It may have restarted by itself since the first look.
		}
		if status, err = r.restart(ctx, node, status); err != nil {
			return exitError{exitFailed, fmt.Errorf("stopped at node %d, after %d of %d: %w", node.ID, total-len(left), total, err)}
		}
		left = slices.Delete(left, next, next+1)
		fmt.Fprintf(r.out, "node %d is back (%d of %d)\n", node.ID, total-len(left), total)
	}
	return nil
}

// handOver has a node give up the lead, if it has that. SIGTERM would too, but the command may not send it.
// A leader gives its successor little time, which a busy machine can miss, so one failure does not end the restart.
func (r rollingRestart) handOver(ctx context.Context, node client.Node, status client.Status) error {
	const mostTries = 10
	otherVoter := func(member client.Member) bool { return member.ID != node.ID && !member.Learner }
	for tries := 1; node.ID == status.Leader && slices.ContainsFunc(node.Status.Members, otherVoter); tries++ {
		_, err := r.log.Handover(ctx, 0)
		if err == nil || tries == mostTries || errors.Is(err, client.ErrDenied) || ctx.Err() != nil {
			return err
		}
		fmt.Fprintln(r.progress, "waiting to hand over again:", err)
		if status, err = r.awaitHealth(ctx, nil); err != nil {
			return err
		}
	}
	return nil
}

func (r rollingRestart) restart(ctx context.Context, node client.Node, status client.Status) (client.Status, error) {
	if err := r.handOver(ctx, node, status); err != nil {
		return status, err
	}
	var words []string
	for _, word := range r.template {
		words = append(words, fillIn(word, node.Member))
	}
	if err := ctx.Err(); err != nil {
		return status, err
	}
	// An interruption does not kill it, since it may have stopped the node, and have yet to start it.
	command := exec.Command(words[0], words[1:]...)
	command.Stdout, command.Stderr = r.progress, r.progress
	if err := command.Run(); err != nil {
		return status, fmt.Errorf("%s: %w", strings.Join(words, " "), err)
	}
	return r.awaitHealth(ctx, node.Status)
}

func fillIn(word string, member client.Member) string {
	host, _, _ := net.SplitHostPort(member.Addr)
	return strings.NewReplacer("{id}", strconv.Itoa(member.ID), "{host}", host, "{addr}", member.Addr).Replace(word)
}

// awaitHealth waits until one more node may go. stopped, if not nil, is a run that must have given way to a new one.
func (r rollingRestart) awaitHealth(ctx context.Context, stopped *client.ReplicaStatus) (client.Status, error) {
	const lookEvery, reportEvery = 100 * time.Millisecond, 2 * time.Second
	ctx, cancel := context.WithTimeout(ctx, r.wait)
	defer cancel()
	// Under load no follower ever has all that the leader has, so each must reach what the leader had at the last look.
	var goal *uint64
	reportedAt, trouble := time.Now(), errors.New("no replica answers")
	for {
		status, err := r.log.Status(ctx)
		if ctx.Err() != nil {
			return status, trouble
		}
		if trouble = err; err == nil {
			trouble = checkHealth(status, stopped, goal)
		}
		if trouble == nil {
			return status, nil
		}
		if leader := nodeIn(status, status.Leader); leader != nil && leader.Status != nil {
			goal = &leader.Status.Entries
		}
		if time.Since(reportedAt) >= reportEvery {
			fmt.Fprintln(r.progress, "waiting:", trouble)
			reportedAt = time.Now()
		}
		select {
		case <-time.After(lookEvery):
		case <-ctx.Done():
		}
	}
}

func checkHealth(status client.Status, stopped *client.ReplicaStatus, goal *uint64) error {
	leader := nodeIn(status, status.Leader)
	if leader == nil || leader.Status == nil || leader.Status.Leader != leader.ID || goal == nil {
		return errors.New("there is no leader")
	}
	if stopped != nil {
		switch node := nodeIn(status, stopped.ID); {
		case node == nil || node.Status == nil:
			return fmt.Errorf("node %d does not answer", stopped.ID)
		case node.Status.Run == stopped.Run:
			return fmt.Errorf("node %d has not restarted", stopped.ID)
		case node.Status.Leader != leader.ID:
			return fmt.Errorf("node %d does not follow the leader yet", stopped.ID)
		}
	}
	for _, member := range leader.Status.Members {
		switch node := nodeIn(status, member.ID); {
		case node == nil || node.Status == nil:
			return fmt.Errorf("replica %d does not answer at %s", member.ID, member.Addr)
		case node.Status.Standing != "proven":
			return fmt.Errorf("replica %d is %s", node.ID, node.Status.Standing)
		case node.Status.DiskFull:
			return fmt.Errorf("replica %d has a full disk", node.ID)
		case node.Status.Leader != leader.ID || node.Status.Entries < *goal:
			return errors.New(describeCatchUp(node, leader))
		case node.Status.MissingBytes > 0: // It votes already, but the next node may have the last good copy of what it lacks.
			return fmt.Errorf("replica %d has %s to fill in", node.ID, megabytes(node.Status.MissingBytes))
		}
	}
	return nil
}
