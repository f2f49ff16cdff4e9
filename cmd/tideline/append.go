package main

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/spf13/cobra"

	"tideline/client"
	"tideline/internal/wire"
)

func newAppendCommand() *cobra.Command {
	var cluster connection
	var stream string
	var firstSequence uint64
	command := &cobra.Command{
		Use:   "append --addr A,B --stream S",
		Short: "Append each line of standard input, and print its index",
		Long: `Append each line of standard input as one entry, in order, and print each one's index once it is saved.

The first line that fails stops the input. The exit code is 4 if the outcome of any line is unknown, and otherwise 3
if any was refused. Should a line be saved after one that was not, "refused" or "unknown" keeps that one's place.

With --client-id and --seq the lines are numbered, and running the same command again is safe: no number is saved
twice. A repeated line prints its first index, and standard error says how many lines were repeats. A line whose number
was saved with other contents is refused. One that was saved too long ago for the log to remember prints "saved", and
is not compared.`,
		Example: `  echo '{"order": 17}' | tideline append --addr 127.0.0.1:7100 --stream orders
  tideline append --addr 127.0.0.1:7100 --stream orders --client-id import-2027 --seq 1 < orders.jsonl`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := wire.CheckName(stream); err != nil {
				return usageErrorf("--stream: %w", err)
			}
			if command.Flags().Changed("seq") {
				if firstSequence == 0 || cluster.config.ClientID == "" {
					return usageErrorf("--seq needs --client-id, and numbers start at 1")
				}
				cluster.config.Remember = client.MaxRemember
			}
			return cluster.with(func(log *client.Client) error {
				lines := &lineAppender{log: log, stream: stream, firstSequence: firstSequence}
				err := lines.run(command.Context(), command.InOrStdin(), command.OutOrStdout())
				lines.reportRepeats(command.ErrOrStderr())
				return err
			})
		},
	}
	cluster.addFlags(command, "how long each append may take")
	command.Flags().StringVar(&stream, "stream", "", "the stream to append to (required)")
	command.Flags().StringVar(&cluster.config.ClientID, "client-id", "", "the ID under which the lines are numbered")
	command.Flags().Uint64Var(&firstSequence, "seq", 0, "the first line's number (default: after the ID's last)")
	return command
}

// lineAppender appends lines, and prints their outcomes in the same order.
type lineAppender struct {
	log           *client.Client
	stream        string
	firstSequence uint64
	stop          context.CancelCauseFunc

	mutex      sync.Mutex
	output     *bufio.Writer
	lines      int            // How many have been submitted.
	waiting    []*lineOutcome // From the first that is not printed.
	held       []byte         // The places of failed lines, printed only if a saved one follows.
	saved      int
	repeats    int // Of the saved, those that the log already held,
	uncompared int // and of those, the ones that it no longer remembered.
	unknown    int
	failure    error // The first unknown outcome, or else the first refusal.
}

type lineOutcome struct {
	line    int
	ended   bool
	receipt client.Receipt
	err     error
}

func (a *lineAppender) run(interrupted context.Context, input io.Reader, output io.Writer) error {
	ctx, stop := context.WithCancelCause(interrupted)
	a.stop, a.output = stop, bufio.NewWriter(output)
	// A read of standard input cannot be interrupted, so it is left behind if anything else ends the run.
	go func() { stop(a.submitLines(ctx, input)) }()
	<-ctx.Done()
	cause := context.Cause(ctx)
	if !errors.Is(cause, context.DeadlineExceeded) {
		a.log.Flush(interrupted)
	}
	a.log.Close()

	a.mutex.Lock()
	defer a.mutex.Unlock()
	switch err := a.output.Flush(); {
	case a.failure != nil && a.lines == 1:
		return a.failure
	case a.failure != nil:
		return fmt.Errorf("%w\nOf %d lines read, %d are saved, %d unknown and %d refused.",
			a.failure, a.lines, a.saved, a.unknown, a.lines-a.saved-a.unknown)
	case cause != io.EOF:
		return cause
	default:
		return err
	}
}

// submitLines returns io.EOF when it has submitted them all.
func (a *lineAppender) submitLines(ctx context.Context, input io.Reader) error {
	reader := bufio.NewReaderSize(input, client.MaxEntryBytes+1)
	for number := 1; ; number++ {
		line, err := reader.ReadSlice('\n')
		switch {
		case err == bufio.ErrBufferFull:
			return exitError{exitRefused, fmt.Errorf("line %d: refused: too large: an entry has at most %d bytes\n"+
				"The lines before it are saved. Split it, or store it elsewhere and append a reference to it.",
				number, client.MaxEntryBytes)}
		case err != nil && err != io.EOF:
			return fmt.Errorf("reading line %d: %w", number, err)
		case len(line) > 0 && ctx.Err() == nil:
			a.submit(ctx, number, bytes.TrimSuffix(line, []byte("\n")))
		}
		if err != nil || ctx.Err() != nil {
			return io.EOF
		}
	}
}

func (a *lineAppender) submit(ctx context.Context, number int, value []byte) {
	batch := client.Batch{Records: []client.Record{{Stream: a.stream, Value: value}}}
	if a.firstSequence != 0 {
		batch.Sequence = a.firstSequence + uint64(number-1)
	}
	outcome := &lineOutcome{line: number}
	a.mutex.Lock()
	a.lines, a.waiting = number, append(a.waiting, outcome)
	a.mutex.Unlock()
	a.log.Submit(ctx, batch, func(receipt client.Receipt, err error) {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		outcome.ended, outcome.receipt, outcome.err = true, receipt, err
		if err != nil {
			a.stop(err)
		}
		for ; len(a.waiting) > 0 && a.waiting[0].ended; a.waiting = a.waiting[1:] {
			a.print(a.waiting[0])
		}
		if len(a.waiting) == 0 {
			if err := a.output.Flush(); err != nil {
				a.stop(err)
			}
		}
	})
}

func (a *lineAppender) print(outcome *lineOutcome) {
	if outcome.err != nil {
		a.noteFailure(outcome)
		return
	}
	a.saved++
	a.output.Write(a.held)
	a.held = nil
	if outcome.receipt.Repeat {
		a.repeats++
	}
	if outcome.receipt.Forgotten {
		a.uncompared++
		fmt.Fprintln(a.output, "saved")
	} else {
		fmt.Fprintln(a.output, outcome.receipt.Index)
	}
}

// reportRepeats is silent unless the user chose the numbers. Otherwise a repeat is only the client's own retry.
func (a *lineAppender) reportRepeats(diagnostics io.Writer) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.firstSequence == 0 || a.repeats == 0 {
		return
	}
	fmt.Fprintf(diagnostics, "repeat: %d of %d lines had already been saved, and were not added again.\n", a.repeats, a.lines)
	if a.uncompared > 0 {
		fmt.Fprintf(diagnostics, "%d of them were saved too long ago for their contents to be compared.\n", a.uncompared)
	}
}

func (a *lineAppender) noteFailure(outcome *lineOutcome) {
	place, first := "refused\n", a.failure == nil
	if errors.Is(outcome.err, client.ErrUnknown) {
		a.unknown++
		place, first = "unknown\n", a.unknown == 1
	}
	a.held = append(a.held, place...)
	if first {
		a.failure = fmt.Errorf("line %d: %w", outcome.line, outcome.err)
	}
	if failure, _ := errors.AsType[*client.Error](outcome.err); first && failure.Unknown {
		a.failure = fmt.Errorf("%w\n%s", a.failure, howToRetry(failure))
	}
}

func howToRetry(failure *client.Error) string {
	if wire.IsIssued(failure.ClientID) {
		return "It may be saved. Read the stream before you repeat it. --client-id with --seq makes repeats safe."
	}
	return fmt.Sprintf("It may be saved. It is safe to send the input again from that line with --client-id %q --seq %d.",
		failure.ClientID, failure.Sequence)
}
