package main

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"tideline/client"
	"tideline/internal/core/wire"
)

func newReadCommand() *cobra.Command {
	var cluster connection
	var query client.Query
	var span readSpan
	var asJSON bool
	var skipRemoved bool
	command := &cobra.Command{
		Use:   "read --addr A,B",
		Short: "Print the log's values, one a line",
		Long: `Print the values of the log's entries, one a line, in order, from the oldest to the present end.

With --json each line is an object with index, stream, offset, time, key, value and headers. A key or value that is
absent is null. One that is not UTF-8 is null too, and is given in key_base64 or value_base64 instead.`,
		Example: `  tideline read --addr 127.0.0.1:7100 --stream orders --linearizable
  tideline read --addr 127.0.0.1:7100 --from 1000 --follow --json
  tideline read --topic shipments --last 10
  tideline read --stream orders --backward --count 3
  tideline read --addr 127.0.0.1:7100 --node 3 | sha256sum`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			var request wire.ReadRequest
			request.Select(query.Streams, query.Topics, query.Partitions)
			request.Filter.Prefix = query.Prefix
			if err := request.CheckAddresses(); err != nil {
				return usageErrorf("--stream, --topic or --partition: %w", err)
			}
			if command.Flags().Changed("prefix") && query.Prefix == "" {
				return usageErrorf("--prefix cannot be empty")
			}
			if command.Flags().Changed("node") && query.Node < 1 {
				return usageErrorf("--node is a replica's ID, from 1")
			}
			var err error
			if query.From, err = span.start(command.Flags().Changed); err != nil {
				return err
			}
			if skipRemoved || query.From == (client.Start{}) || span.isBackward || command.Flags().Changed("last") {
				query.OnRemoved = noteRemovals(command.ErrOrStderr())
			}
			cluster.trustRelays = cluster.trustRelays || wire.NodeID(query.Node).IsRelay() // To name one is to choose it.
			return cluster.with(func(log *client.Client) error {
				err := printEntries(command, log, query, &span, cluster.config.Timeout, asJSON)
				if query.Follow && errors.Is(err, context.Canceled) {
					return nil // Ctrl-C is how following ends.
				}
				return err
			})
		},
	}
	cluster.addFlags(command, "how long to wait for a replica; once started, --follow waits for ever")
	flags := command.Flags()
	flags.StringArrayVar(&query.Streams, "stream", nil, "read only this stream; may be repeated")
	flags.StringArrayVar(&query.Topics, "topic", nil, "read all the partitions of this topic; may be repeated")
	flags.IntSliceVar(&query.Partitions, "partition", nil, "with --topic, read only these partitions")
	flags.StringVar(&query.Prefix, "prefix", "", "read every stream whose name begins so, new ones included")
	span.addFlags(command)
	// For what these three gain, why they are off, when to use them and their journal entries, see client.Query.
	flags.BoolVar(&query.Linearizable, "linearizable", false, "include every append that was acknowledged before now")
	flags.BoolVar(&query.Stale, "stale", false, "accept the copy of a node that has long had no leader, as --node does")
	flags.BoolVarP(&query.Follow, "follow", "f", false, "wait for new entries, until Ctrl-C")
	flags.BoolVar(&skipRemoved, "skip-removed", false, "pass over deleted and expired entries, as a read from the oldest does")
	command.MarkFlagsMutuallyExclusive("backward", "follow")
	flags.IntVar(&query.Node, "node", 0, "read this replica's own copy")
	flags.BoolVar(&asJSON, "json", false, "print each entry as a JSON object")
	return command
}

func printEntries(
	command *cobra.Command, log *client.Client, query client.Query, span *readSpan, timeout time.Duration, asJSON bool,
) error {
	ctx := command.Context()
	entries, isAwaited := log.ReadBackward(ctx, query), func() bool { return false }
	if !span.isBackward {
		opening, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		if command.Flags().Changed("last") { // Each read of that search has the timeout.
			opening = ctx
		}
		reader, err := log.Open(opening, query)
		if err != nil {
			return err
		}
		defer reader.Close()
		entries, isAwaited = reader.All(ctx), func() bool { return reader.Buffered() == 0 }
	}
	unseen := slices.Clone(query.Streams)
	if query.Follow {
		warnOfUnwritten(ctx, log, unseen, command.ErrOrStderr())
	}
	buffer := bufio.NewWriterSize(command.OutOrStdout(), 64<<10)
	encoder := json.NewEncoder(buffer)
	encoder.SetEscapeHTML(false)
	for entry, err := range entries {
		switch {
		case err != nil:
		case !span.takes(entry):
		case asJSON:
			err = encoder.Encode(entryAsJSON(entry))
		default:
			buffer.Write(entry.Value)
			err = buffer.WriteByte('\n')
		}
		if err == nil && isAwaited() {
			err = buffer.Flush()
		}
		if err != nil || span.count == 0 {
			flushed := buffer.Flush()
			return cmp.Or(err, flushed)
		}
		unseen = slices.DeleteFunc(unseen, func(stream string) bool { return stream == entry.Stream })
	}
	warnOfUnwritten(ctx, log, unseen, command.ErrOrStderr())
	return buffer.Flush()
}

// noteRemovals says that a read passes over entries. It does so once a second at most, since a log may have millions of gaps.
func noteRemovals(output io.Writer) func(client.Removal) {
	var toldAt time.Time
	return func(removal client.Removal) {
		if !removal.IsOfAuditTrail() && time.Since(toldAt) >= time.Second {
			toldAt = time.Now()
			fmt.Fprintf(output, "passing over entries that were deleted or have expired, from index %d on\n", removal.From)
		}
	}
}

type entryJSON struct {
	Index     uint64  `json:"index"`
	Stream    string  `json:"stream"`
	Offset    uint64  `json:"offset"`
	Time      string  `json:"time"`
	Key       *string `json:"key"`
	KeyBase64 []byte  `json:"key_base64,omitempty"`
	valueJSON
	Headers []headerJSON `json:"headers"`
}

type headerJSON struct {
	Name string `json:"name"`
	valueJSON
}

type valueJSON struct {
	Value       *string `json:"value"`
	ValueBase64 []byte  `json:"value_base64,omitempty"`
}

func entryAsJSON(entry client.Entry) entryJSON {
	object := entryJSON{
		Index: entry.Index, Stream: entry.Stream, Offset: entry.Offset,
		Time: entry.Time.UTC().Format("2006-01-02T15:04:05.000Z"), Headers: make([]headerJSON, len(entry.Headers)),
	}
	object.Key, object.KeyBase64 = textOrBinary(entry.Key)
	object.Value, object.ValueBase64 = textOrBinary(entry.Value)
	for i, header := range entry.Headers {
		object.Headers[i].Name = header.Name
		object.Headers[i].Value, object.Headers[i].ValueBase64 = textOrBinary(header.Value)
	}
	return object
}

// textOrBinary keeps bytes that are not UTF-8 out of JSON strings, which would silently replace them.
func textOrBinary(data []byte) (*string, []byte) {
	if data == nil || !utf8.Valid(data) {
		return nil, data
	}
	return new(string(data)), nil
}
