package main

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"maps"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"unicode"

	"github.com/spf13/cobra"

	"tideline/client"
)

// listing is a command that lists things of one kind, or describes the one that is named.
type listing[T any] struct {
	noun, heading string
	all           func(*client.Client, context.Context) iter.Seq2[T, error]
	one           func(log *client.Client, ctx context.Context, name string) (T, error)
	row           func(T) string     // In columns, which tabs part.
	details       func(io.Writer, T) // What follows the row of one that is named. It may be nil.
}

func (l listing[T]) command(short string) *cobra.Command {
	var cluster connection
	var asJSON bool
	command := &cobra.Command{
		Use: l.noun + " [NAME]", Short: short, Args: cobra.MaximumNArgs(1),
		Example: fmt.Sprintf("  tideline %s\n  tideline %[1]s billing --json", l.noun),
		RunE: func(command *cobra.Command, names []string) error {
			return cluster.with(func(log *client.Client) error {
				items := l.all(log, command.Context())
				if len(names) > 0 {
					items = func(yield func(T, error) bool) { yield(l.one(log, command.Context(), names[0])) }
				}
				return l.print(command.OutOrStdout(), items, asJSON, len(names) > 0)
			})
		},
	}
	cluster.addFlags(command, "how long to wait for each answer")
	command.Flags().BoolVar(&asJSON, "json", false, "print each one whole, as a JSON object on a line")
	return command
}

func (l listing[T]) print(output io.Writer, items iter.Seq2[T, error], asJSON, inDetail bool) error {
	const alignedRows = 1000 // A table holds its rows until it is flushed, and there may be millions.
	buffered, rows := bufio.NewWriter(output), 0
	defer buffered.Flush() // What came before an error.
	table, encoder := tabwriter.NewWriter(buffered, 0, 0, 2, ' ', 0), json.NewEncoder(buffered)
	encoder.SetEscapeHTML(false)
	if !asJSON {
		fmt.Fprintln(table, l.heading)
	}
	for item, err := range items {
		switch {
		case err != nil:
		case asJSON:
			err = encoder.Encode(item)
		default:
			if fmt.Fprintln(table, l.row(item)); inDetail && l.details != nil {
				l.details(table, item)
			}
			if rows++; rows%alignedRows == 0 {
				err = table.Flush()
			}
		}
		if err != nil {
			return err
		}
	}
	return cmp.Or(table.Flush(), buffered.Flush())
}

func newStreamsCommand() *cobra.Command {
	var prefix string
	command := listing[client.Stream]{
		noun: "streams", heading: "STREAM\tNEXT OFFSET",
		all: func(log *client.Client, ctx context.Context) iter.Seq2[client.Stream, error] {
			return log.StreamsWithPrefix(ctx, prefix)
		},
		one: func(log *client.Client, ctx context.Context, name string) (client.Stream, error) {
			end, err := log.End(ctx, name)
			if err != nil {
				return client.Stream{}, err
			}
			if end.Offsets[0] == 0 {
				err = exitError{exitRefused, errNeverWritten(name)}
			}
			return client.Stream{Name: name, NextOffset: end.Offsets[0]}, err
		},
		row: func(stream client.Stream) string { return fmt.Sprintf("%s\t%d", stream.Name, stream.NextOffset) },
	}.command("List the streams, or say where one ends")
	command.Flags().StringVar(&prefix, "prefix", "", "list only those whose names begin with this")
	return command
}

func errNeverWritten(stream string) error {
	return fmt.Errorf("nothing has ever been appended to stream %q; 'tideline streams' lists those that exist", stream)
}

func newTopicsCommand() *cobra.Command {
	return listing[client.Topic]{
		noun: "topics", heading: "TOPIC\tPARTITIONS\tENTRIES\tSETTINGS", all: (*client.Client).Topics, one: (*client.Client).Topic,
		row: func(topic client.Topic) string {
			var entries uint64
			for _, partition := range topic.Partitions {
				entries += partition.Entries
			}
			var settings []string
			for _, name := range slices.Sorted(maps.Keys(topic.Settings)) {
				settings = append(settings, name+"="+topic.Settings[name])
			}
			return fmt.Sprintf("%s\t%d\t%d\t%s", topic.Name, len(topic.Partitions), entries, strings.Join(settings, " "))
		},
		details: func(table io.Writer, topic client.Topic) {
			fmt.Fprintln(table, "\nPARTITION\tSTREAM\tFIRST OFFSET\tNEXT OFFSET")
			for number, partition := range topic.Partitions {
				fmt.Fprintf(table, "%d\t%s\t%d\t%d\n", number, partition.Stream, partition.FirstOffset, partition.NextOffset)
			}
		},
	}.command("List the topics, or describe one's partitions")
}

func newGroupsCommand() *cobra.Command {
	return listing[client.Group]{
		noun: "groups", heading: "GROUP\tPARTITIONS\tLAG", all: (*client.Client).Groups,
		one: func(log *client.Client, ctx context.Context, name string) (client.Group, error) {
			for group, err := range log.Groups(ctx) {
				if err != nil || group.Name == name {
					return group, err
				}
			}
			return client.Group{}, exitError{exitRefused, fmt.Errorf("there is no group %q that this user may see", name)}
		},
		row: func(group client.Group) string {
			name := group.Name
			if strings.ContainsFunc(name, unicode.IsControl) { // Kafka allows any name, and a terminal would obey this one.
				name = strconv.Quote(name)
			}
			return fmt.Sprintf("%s\t%d\t%s", name, len(group.Offsets), describeLag(group))
		},
		details: func(table io.Writer, group client.Group) {
			fmt.Fprintln(table, "\nTOPIC\tPARTITION\tOFFSET\tLAG")
			for _, offset := range group.Offsets {
				fmt.Fprintf(table, "%s\t%d\t%d\t%d\n", offset.Topic, offset.Partition, offset.Offset, offset.Lag)
			}
			for _, first := range group.Unbegun {
				fmt.Fprintf(table, "%s\t%d\tnone\tup to %d, from offset %d\n", first.Topic, first.Partition, first.Lag, first.Offset)
			}
		},
	}.command("List Kafka's consumer groups with their lag, or describe one's offsets")
}

// describeLag never lets a group that has not committed somewhere look as if it had read all there.
func describeLag(group client.Group) string {
	sum := func(offsets []client.CommittedOffset) (lag uint64) {
		for _, offset := range offsets {
			lag += offset.Lag
		}
		return lag
	}
	switch lag := sum(group.Offsets); {
	case len(group.Offsets) == 0:
		return "unknown: it has committed nothing"
	case len(group.Unbegun) > 0:
		return fmt.Sprintf("%d and up to %d more where it has committed nothing", lag, sum(group.Unbegun))
	default:
		return fmt.Sprint(lag)
	}
}
