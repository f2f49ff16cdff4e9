package main

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"tideline/client"
	"tideline/internal/core/wire"
	"tideline/internal/input"
)

// recordFlags say how standard input becomes records.
type recordFlags struct {
	stream, topic, key string
	partition          int
	headers            []string
	ndjson, raw        bool
}

func (f *recordFlags) addTo(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&f.stream, "stream", "", "the stream to append to")
	flags.StringVar(&f.topic, "topic", "", "the topic to append to, in the partition that Kafka's Java client chooses for --key")
	flags.IntVar(&f.partition, "partition", 0, "with --topic, use this partition whatever the key")
	flags.StringVar(&f.key, "key", "", "the key of every entry")
	flags.StringArrayVar(&f.headers, "header", nil, "a header of every entry, as `name=value`; may be repeated")
	flags.BoolVar(&f.ndjson, "ndjson", false, "require each line to be JSON, and skip blank ones")
	flags.BoolVar(&f.raw, "raw", false, "save all of the input as one entry, byte for byte")
	command.MarkFlagsMutuallyExclusive("ndjson", "raw")
}

// model is every record, but for its value.
func (f *recordFlags) model(given func(flag string) bool) (client.Record, error) {
	model := client.Record{Stream: f.stream, Topic: f.topic}
	if given("partition") {
		model.Partition = &f.partition
	}
	if err := wire.AddressOf(f.stream, f.topic, model.Partition).Check(); err != nil {
		return model, usageErrorf("give --stream or --topic: %w", err)
	}
	if given("key") {
		model.Key = []byte(f.key)
	}
	for _, header := range f.headers {
		name, value, found := strings.Cut(header, "=")
		if !found || name == "" {
			return model, usageErrorf("--header is name=value, unlike %q", header)
		}
		model.Headers = append(model.Headers, client.Header{Name: name, Value: []byte(value)})
	}
	return model, nil
}

// values yields each entry's value, which is good until the next. An error is the last thing that it yields.
func (f *recordFlags) values(source io.Reader) iter.Seq2[[]byte, error] {
	switch {
	case f.ndjson:
		return lineValues(source, input.NDJSON)
	case !f.raw:
		return lineValues(source, input.Lines)
	}
	return func(yield func([]byte, error) bool) {
		value, err := io.ReadAll(io.LimitReader(source, client.MaxAppendBytes+1))
		if len(value) > client.MaxAppendBytes {
			err = errValueTooLarge
		}
		yield(value, err)
	}
}

var errValueTooLarge = exitError{exitRefused, fmt.Errorf(
	"refused: too large: an entry has at most %d bytes\nSplit it, or store it elsewhere and append a reference to it.", client.MaxAppendBytes)}

func lineValues(source io.Reader, format input.Format) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		text, _ := input.Text(source, "") // Only a charset can be wrong.
		reader := bufio.NewReaderSize(text, client.MaxAppendBytes+len("\r\n"))
		for number, ended := 1, false; !ended; number++ {
			line, err := reader.ReadSlice('\n')
			if ended = err == io.EOF; ended && len(line) == 0 {
				return
			}
			value, malformed := format.Value(line)
			switch {
			case err == bufio.ErrBufferFull || len(value) > client.MaxAppendBytes:
				err = errValueTooLarge
			case err != nil && !ended:
			case malformed != nil:
				err = exitError{exitRefused, fmt.Errorf("refused: %w", malformed)}
			case value == nil || yield(value, nil):
				continue
			default:
				return
			}
			yield(nil, fmt.Errorf("line %d: %w", number, err))
			return
		}
	}
}

// appendTogether saves all of the values in one append. If each had a condition of its own, a rival's entry could make a
// later one true just as the first was refused.
func appendTogether(
	ctx context.Context, log *client.Client, batch client.Batch, model client.Record, values iter.Seq2[[]byte, error],
	output, diagnostics io.Writer,
) error {
	read := make(chan error, 1)
	// A read of standard input cannot be interrupted, so it is left behind if the context ends.
	go func() { read <- collectRecords(&batch, model, values) }()
	select {
	case <-ctx.Done():
		return ctx.Err()
	case err := <-read:
		if err != nil {
			return err
		}
	}
	receipt, err := log.AppendBatch(ctx, batch)
	if err != nil {
		return err
	}
	if receipt.Repeat && batch.Sequence != 0 {
		fmt.Fprintf(diagnostics, repeatsReport, len(batch.Records), len(batch.Records))
	}
	buffer := bufio.NewWriter(output)
	for i := range batch.Records {
		fmt.Fprintln(buffer, receipt.Index+uint64(i))
	}
	return buffer.Flush()
}

func collectRecords(batch *client.Batch, model client.Record, values iter.Seq2[[]byte, error]) error {
	const leastFraming = 7
	bytes := 0
	for value, err := range values {
		if err != nil {
			return err
		}
		if bytes += leastFraming + len(model.Key) + len(value); bytes > wire.MaxEncodedAppendBytes {
			return exitError{exitRefused, fmt.Errorf("refused: too large: with a condition the input is one append, of at most %d bytes",
				client.MaxAppendBytes)}
		}
		model.Value = slices.Clone(value)
		batch.Records = append(batch.Records, model)
	}
	return nil
}
