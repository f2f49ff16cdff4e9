package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl/oauth"
	"github.com/twmb/franz-go/pkg/sasl/plain"

	"tideline/client"
	"tideline/internal/net/socket"
)

func newGroupCommand() *cobra.Command {
	return withVerbs(&cobra.Command{
		Use:   "group",
		Short: "Move a Kafka consumer group's offsets, or delete it",
		Long:  "Move a Kafka consumer group's offsets, or delete it. Stop its consumers first. 'tideline groups' lists them.",
	}, newSetGroupCommand(), newDeleteGroupCommand())
}

// groupMove is where 'group set' puts a group.
type groupMove struct {
	topic          string
	partitions     []int
	offset         uint64
	toStart, toEnd bool
	since          moment
}

func newSetGroupCommand() *cobra.Command {
	var cluster connection
	var move groupMove
	command := &cobra.Command{
		Use:     "set GROUP --topic TOPIC (--to OFFSET | --to-start | --to-end | --since TIME)",
		Short:   "Say where a group goes on reading a topic",
		Example: "  tideline group set billing --topic orders --since 15m\n  tideline group set billing --topic orders --partition 3 --to 1001",
		Args:    cobra.ExactArgs(1),
	}
	flags := command.Flags()
	flags.StringVar(&move.topic, "topic", "", "the topic")
	flags.IntSliceVar(&move.partitions, "partition", nil, "only these partitions")
	flags.Uint64Var(&move.offset, "to", 0, "the offset to go on from, or the oldest entry's if that is later")
	flags.BoolVar(&move.toStart, "to-start", false, "go back to the oldest entry")
	flags.BoolVar(&move.toEnd, "to-end", false, "skip all that the topic now has")
	flags.Var(&move.since, "since", "go on from the first entry dated so late: a `time` such as 2027-01-08T09:00:00Z, or an age such as 15m")
	command.MarkFlagRequired("topic")
	return cluster.changing(command, func(ctx context.Context, log *client.Client, names []string) (result changed, err error) {
		places := []bool{flags.Changed("to"), move.toStart, move.toEnd, flags.Changed("since")}
		if len(slices.DeleteFunc(places, func(given bool) bool { return !given })) != 1 {
			return result, usageErrorf("give one of --to, --to-start, --to-end and --since")
		}
		topic, err := log.Topic(ctx, move.topic)
		if err != nil {
			return result, err
		}
		if slices.ContainsFunc(move.partitions, func(partition int) bool { return partition < 0 || partition >= len(topic.Partitions) }) {
			return result, exitError{exitRefused, fmt.Errorf("topic %q has partitions 0 to %d", move.topic, len(topic.Partitions)-1)}
		}
		err = cluster.withCoordinator(ctx, log, func(ctx context.Context, admin *kadm.Client) (err error) {
			result, err = move.commit(ctx, admin, names[0])
			return err
		})
		return result, err
	})
}

func (m *groupMove) commit(ctx context.Context, admin *kadm.Client, group string) (_ changed, err error) {
	var listed kadm.ListedOffsets
	switch {
	case m.toStart:
		listed, err = admin.ListStartOffsets(ctx, m.topic)
	case !m.since.IsZero():
		listed, err = admin.ListOffsetsAfterMilli(ctx, max(m.since.UnixMilli(), 0), m.topic)
	default:
		listed, err = admin.ListEndOffsets(ctx, m.topic)
	}
	if err = cmp.Or(err, listed.Error()); err != nil {
		return changed{}, exitError{exitRefused, err}
	}
	// A consumer takes an offset below the start for out of range, and by default then skips to the end.
	var starts kadm.ListedOffsets
	isExact := !m.toStart && !m.toEnd && m.since.IsZero()
	if isExact {
		starts, err = admin.ListStartOffsets(ctx, m.topic)
	}
	if err = cmp.Or(err, starts.Error()); err != nil {
		return changed{}, exitError{exitRefused, err}
	}
	var offsets kadm.Offsets
	var lines []string
	byPartition := map[int32]int64{}
	for _, offset := range listed.Offsets().Sorted() {
		if len(m.partitions) > 0 && !slices.Contains(m.partitions, int(offset.Partition)) {
			continue
		}
		if isExact {
			if m.offset > uint64(offset.At) {
				return changed{}, exitError{exitRefused, fmt.Errorf("partition %d ends at offset %d", offset.Partition, offset.At)}
			}
			offset.At = max(int64(m.offset), starts[m.topic][offset.Partition].Offset)
		}
		offsets.AddOffset(m.topic, offset.Partition, offset.At, -1)
		byPartition[offset.Partition] = offset.At
		lines = append(lines, fmt.Sprintf("in partition %d it is at offset %d", offset.Partition, offset.At))
	}
	return changed{strings.Join(lines, "\n"), map[string]any{"name": group, "topic": m.topic, "offsets": byPartition}},
		admin.CommitAllOffsets(ctx, group, offsets)
}

func newDeleteGroupCommand() *cobra.Command {
	var cluster connection
	return cluster.changing(&cobra.Command{
		Use:     "delete GROUP",
		Short:   "Delete a group and its offsets",
		Example: "  tideline group delete billing",
		Args:    cobra.ExactArgs(1),
	}, func(ctx context.Context, log *client.Client, names []string) (changed, error) {
		return deleted(names[0]), cluster.withCoordinator(ctx, log, func(ctx context.Context, admin *kadm.Client) error {
			_, err := admin.DeleteGroup(ctx, names[0])
			return err
		})
	})
}

// withCoordinator speaks Kafka's protocol, since only the coordinator knows whether a group has members, who would undo a change.
func (c *connection) withCoordinator(ctx context.Context, log *client.Client, work func(context.Context, *kadm.Client) error) error {
	status, err := log.ReplicaStatus(ctx, 0)
	if err != nil {
		return err
	}
	var seeds []string
	for _, member := range status.Members {
		if member.Kafka != "" {
			seeds = append(seeds, member.Kafka)
		}
	}
	if len(seeds) == 0 {
		return exitError{exitRefused, errors.New("no replica has a kafka address, so there are no groups to change")}
	}
	options := []kgo.Opt{kgo.SeedBrokers(seeds...), kgo.Dialer(c.kafkaDialer(seeds))}
	if c.config.User != "" {
		options = append(options, kgo.SASL(plain.Auth{User: c.config.User, Pass: c.config.Password}.AsMechanism()))
	} else if c.config.Token != nil {
		options = append(options, kgo.SASL(oauth.Oauth(func(ctx context.Context) (oauth.Auth, error) {
			token, err := c.config.Token(ctx)
			return oauth.Auth{Token: token}, err
		})))
	}
	admin, err := kadm.NewOptClient(options...)
	if err != nil {
		return err
	}
	defer admin.Close()
	ctx, cancel := context.WithTimeout(ctx, c.config.Timeout)
	defer cancel()
	return classifyKafkaError(work(ctx, admin))
}

// kafkaDialer calls on a replica in place of a relay that must not see the login. Every node serves every partition.
func (c *connection) kafkaDialer(replicas []string) func(ctx context.Context, network, address string) (net.Conn, error) {
	dial := func(ctx context.Context, address string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, c.config.Timeout/4)
		defer cancel()
		return socket.Credentials{TLS: c.config.TLS}.Over(socket.DialTCP)(ctx, address)
	}
	return func(ctx context.Context, _, address string) (conn net.Conn, err error) {
		if !c.config.AvoidRelays || slices.Contains(replicas, address) {
			return dial(ctx, address)
		}
		for _, replica := range replicas {
			if conn, err = dial(ctx, replica); err == nil {
				break
			}
		}
		return conn, err
	}
}

func classifyKafkaError(err error) error {
	_, isCoded := errors.AsType[exitError](err)
	answer, isAnswer := errors.AsType[*kerr.Error](err)
	switch {
	case err == nil || isCoded:
		return err
	case answer == kerr.UnknownMemberID || answer == kerr.NonEmptyGroup:
		return exitError{exitRefused, errors.New("the group has members: stop its consumers first")}
	case isAnswer && !answer.Retriable:
		return exitError{exitRefused, err}
	}
	return exitError{exitUnknown, err}
}
