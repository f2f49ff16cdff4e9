package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"tideline/client"
	"tideline/internal/core/wire"
	"tideline/internal/server/api/web"
	"tideline/internal/tools/verify"
)

// hashPatience bounds one stretch of entries, which may be 64 GB in an archive.
const hashPatience = time.Hour

func newVerifyCommand() *cobra.Command {
	var cluster connection
	var wanted verify.Range
	var entry uint64
	command := &cobra.Command{
		Use:   "verify --addr A,B",
		Short: "Check that the replicas hold the same entries",
		Long: `Compare the replicas' copies while they run, and name the first index where they differ, if any.

Each replica hashes its own entries, and answers through its HTTP door. The whole log takes as long as reading it, and
loads the disks as a reader would. Entries that a replica has dropped are hashed from the archive, which they share.
With security, relays are compared only with --relays.

Exit codes: 0 all agree, 1 some differ, 3 no such entries, 4 some could not be compared, and the rest agree.`,
		Example: `  tideline verify --addr 127.0.0.1:7100
  tideline verify --addr 127.0.0.1:7100 --entry 9412007`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			given := command.Flags().Changed
			if given("entry") {
				wanted = verify.Range{From: entry, Until: entry + 1}
			} else if !given("until") {
				wanted.Until = math.MaxUint64
			}
			return cluster.with(func(log *client.Client) error {
				copies, err := findCopies(command.Context(), log, cluster.config)
				if err != nil {
					return err
				}
				if !given("entry") && !given("from") {
					if wanted.From, err = oldestIndex(command.Context(), log); err != nil {
						return err
					}
				}
				return runVerify(command, log, copies, wanted)
			})
		},
	}
	cluster.addFlags(command, "how long to wait for a replica that is silent or behind")
	command.Flags().Uint64Var(&entry, "entry", 0, "compare only the entry with this index")
	command.Flags().Uint64Var(&wanted.From, "from", 0, "the index to start at (default: the oldest entry)")
	command.Flags().Uint64Var(&wanted.Until, "until", 0, "the index to stop before (default: the end)")
	command.MarkFlagsMutuallyExclusive("entry", "from")
	command.MarkFlagsMutuallyExclusive("entry", "until")
	return command
}

func oldestIndex(ctx context.Context, log *client.Client) (uint64, error) {
	reader, err := log.Open(ctx, client.Query{Stale: true})
	if err != nil {
		return 0, err
	}
	defer reader.Close()
	return reader.Position(), nil
}

// findCopies takes the list of members from the first replica to answer.
func findCopies(ctx context.Context, log *client.Client, settings client.Config) ([]verify.Copy, error) {
	status, err := log.ReplicaStatus(ctx, 0)
	if err != nil {
		return nil, err
	}
	holders := status.Members
	if !settings.AvoidRelays {
		relays, err := allRelays(ctx, log, status)
		if err != nil {
			return nil, err
		}
		holders = slices.Concat(status.Members, relays)
		holders = slices.DeleteFunc(holders, func(node client.Member) bool { return wire.NodeID(node.ID).IsGateway() }) // It keeps no log.
	}
	copies := make([]verify.Copy, len(holders))
	var asking sync.WaitGroup
	for i, member := range holders {
		asking.Go(func() { copies[i] = copyOn(ctx, status.Cluster, member, settings) })
	}
	asking.Wait()
	slices.SortFunc(copies, func(a, b verify.Copy) int { return a.Replica - b.Replica })
	return copies, nil
}

// skipLeap is the skip of verify.Compare. If the read fails, the comparison goes on in its usual steps.
func skipLeap(ctx context.Context, log *client.Client, from, end uint64) uint64 {
	if end-from < wire.LeapUnit/2 {
		return from
	}
	next := end
	for entry, err := range log.Read(ctx, client.Query{From: client.AtIndex(from), OnRemoved: func(client.Removal) {}}) {
		if next = entry.Index; err != nil {
			return from
		}
		break
	}
	if next-min(from, next) < wire.LeapUnit/2 {
		return from
	}
	return next
}

func runVerify(command *cobra.Command, log *client.Client, copies []verify.Copy, wanted verify.Range) error {
	var end uint64
	for _, copy := range copies {
		end = max(end, copy.Entries)
	}
	if wanted.Until = min(wanted.Until, end); wanted.From >= wanted.Until {
		return exitError{exitRefused, fmt.Errorf("there is nothing to compare: the longest copy within reach has %d entries", end)}
	}
	toldAt := time.Now()
	skip := func(from uint64) uint64 { return skipLeap(command.Context(), log, from, end) }
	verdict := verify.Compare(command.Context(), copies, wanted, skip, func(until uint64) {
		if time.Since(toldAt) > 5*time.Second {
			toldAt = time.Now()
			fmt.Fprintf(command.ErrOrStderr(), "compared up to index %d of %d; --from %[1]d would go on from there\n", until, wanted.Until)
		}
	})
	return reportVerdict(command.OutOrStdout(), copies, verdict)
}

func copyOn(ctx context.Context, cluster string, node client.Member, settings client.Config) verify.Copy {
	remote := web.NewRemote(cluster, node.HTTP, func() *tls.Config { return settings.TLS })
	get := func(ctx context.Context, path string, into any) (err error) {
		login := web.Login{User: settings.User, Password: settings.Password}
		if settings.Token != nil {
			if login.Token, err = settings.Token(ctx); err != nil {
				return err
			}
		}
		return remote.Get(ctx, login, path, into)
	}
	ctx, cancel := context.WithTimeout(ctx, settings.Timeout)
	defer cancel()
	var status struct{ Entries uint64 }
	unreachable := get(ctx, "/v1/status", &status)
	hash := func(ctx context.Context, r verify.Range) (verify.Digest, error) {
		if unreachable != nil {
			return verify.Digest{}, unreachable
		}
		ctx, cancel := context.WithTimeout(ctx, hashPatience)
		defer cancel()
		var hash web.Hash
		err := get(ctx, fmt.Sprintf("/v1/hash?from=%d&until=%d&timeout=%dms",
			r.From, r.Until, settings.Timeout.Milliseconds()), &hash)
		if err == nil && int(hash.Node) != node.ID {
			err = fmt.Errorf("replica %d answered at its HTTP address", hash.Node)
		}
		return verify.Digest{Entries: hash.SHA256, Removed: hash.Removed}, err
	}
	return verify.Copy{Replica: node.ID, Entries: status.Entries, Hash: hash}
}

func reportVerdict(out io.Writer, copies []verify.Copy, verdict verify.Verdict) error {
	var compared []int
	for _, copy := range copies {
		if !slices.ContainsFunc(verdict.Failures, func(f verify.Failure) bool { return f.Replica == copy.Replica }) {
			compared = append(compared, copy.Replica)
		}
	}
	if len(compared) > 1 && verdict.Agreed.Until > verdict.Agreed.From {
		fmt.Fprintf(out, "Replicas %s agree on %s.\n", listOf(compared), describeRange(verdict.Agreed))
	}
	for _, failure := range verdict.Failures {
		fmt.Fprintf(out, "Replica %d could not be compared from index %d on: %v\n", failure.Replica, failure.From, failure.Err)
	}
	switch {
	case verdict.Camps != nil:
		fmt.Fprintf(out, "The first difference is in %s:\n", describeRange(verdict.Disputed))
		for _, camp := range verdict.Camps {
			fmt.Fprintf(out, "  one version is held by %s\n", listOf(camp))
		}
		return exitError{exitFailed, fmt.Errorf("the copies differ, which should never happen. Keep every directory as it "+
			"is, and see each version with 'tideline read --node N --from %d --json'", verdict.Disputed.From)}
	case len(verdict.Failures) > 0:
		return exitError{exitUnknown, errors.New("not every copy could be compared: see why with 'tideline status'")}
	}
	return nil
}

func describeRange(r verify.Range) string {
	if r.Until == r.From+1 {
		return fmt.Sprint("entry ", r.From)
	}
	return fmt.Sprintf("entries %d to %d", r.From, r.Until-1)
}

func listOf(replicas []int) string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint(replicas), "[]"), " ", ", ")
}
