package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"sync"

	"github.com/spf13/cobra"

	"tideline/client"
	"tideline/internal/core/wire"
)

func newAppendCommand() *cobra.Command {
	var cluster connection
	var records recordFlags
	var firstSequence, nextOffset uint64
	command := &cobra.Command{
		Use:   "append --addr A,B (--stream S | --topic T)",
		Short: "Append each line of standard input, and print its index",
		Long: `Append each line of standard input as one entry, in order, and print each one's index once it is saved.
A byte order mark and each line's LF or CRLF are left out. With --if-next-offset the whole input is one append.

The first line that fails stops the input. The exit code is 4 if the outcome of any line is unknown, and otherwise 3
if any was refused. Should a line be saved after one that was not, "refused" or "unknown" keeps that one's place.

With --client-id and --seq the lines are numbered, and running the same command again is safe: no number is saved
twice. A repeated line prints its first index, and standard error says how many lines were repeats. A line whose number
was saved with other contents is refused. The log remembers the last 1,024. An older line is not added either, but the
log cannot tell it from another under the same number: it prints "unchecked", the input goes on, and the exit code is 4.

With --client-id alone the lines are numbered from the ID's next number, and a failure says how to go on.`,
		Example: `  echo '{"order": 17}' | tideline append --addr 127.0.0.1:7100 --stream orders
  tideline append --addr 127.0.0.1:7100 --stream orders --client-id import-2027 --seq 1 < orders.jsonl`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			model, err := records.model(command.Flags().Changed)
			if err != nil {
				return err
			}
			address, isConditional := wire.AddressOf(model.Stream, model.Topic, model.Partition), command.Flags().Changed("if-next-offset")
			if isConditional && address.Addressing == wire.AsTopic {
				return usageErrorf("each partition has its own offsets, so --if-next-offset needs --partition")
			}
			if command.Flags().Changed("seq") {
				if firstSequence == 0 || cluster.config.ClientID == "" {
					return usageErrorf("--seq needs --client-id, and numbers start at 1")
				}
			}
			if cluster.config.ClientID != "" {
				cluster.config.Remember = client.MaxRemember
			}
			return cluster.with(func(log *client.Client) error {
				values := records.values(command.InOrStdin())
				if isConditional {
					batch := client.Batch{If: []client.Condition{{Stream: address.Name, NextOffset: nextOffset}}, Sequence: firstSequence}
					return appendTogether(command.Context(), log, batch, model, values, command.OutOrStdout(), command.ErrOrStderr())
				}
				lines := &lineAppender{
					log: log, model: model, clientID: cluster.config.ClientID,
					mayRepeat: firstSequence != 0, firstSequence: firstSequence, skipsBlanks: records.ndjson,
				}
				err := lines.run(command.Context(), values, command.OutOrStdout())
				lines.reportRepeats(command.ErrOrStderr())
				return err
			})
		},
	}
	cluster.addFlags(command, "how long each append may take")
	records.addTo(command)
	command.Flags().Uint64Var(&nextOffset, "if-next-offset", 0, "save all the lines together, and only if the stream ends at this offset")
	command.Flags().StringVar(&cluster.config.ClientID, "client-id", "", "the ID under which the lines are numbered")
	command.Flags().Uint64Var(&firstSequence, "seq", 0, "the first line's number (default: after the ID's last)")
	return command
}

// lineAppender appends lines, and prints their outcomes in the same order.
type lineAppender struct {
	log         *client.Client
	model       client.Record
	clientID    string
	skipsBlanks bool
	mayRepeat   bool // The user chose the numbers, so an earlier run may have saved the same lines.
	// firstSequence is 0 without a client ID. With one, every line has a number of its own, whatever becomes of the others.
	firstSequence uint64
	stop          context.CancelCauseFunc

	mutex         sync.Mutex
	output        *bufio.Writer
	lines         int            // How many have been submitted.
	waiting       []*lineOutcome // From the first that is not printed.
	held          []byte         // The places of failed lines, printed only if a saved one follows.
	saved         int
	repeats       int // Of the saved, those that the log already held.
	unknown       int
	unchecked     int   // Of the unknown, those whose numbers the log no longer remembered.
	failure       error // The first unknown outcome, or else the first refusal. An unchecked line is neither.
	failedLine    int   // The first such line of either kind.
	numbersUnsafe bool  // The ID has ended, or its numbers are not in step with these lines.
}

type lineOutcome struct {
	line    int
	ended   bool
	receipt client.Receipt
	err     error
}

func (a *lineAppender) run(interrupted context.Context, values iter.Seq2[[]byte, error], output io.Writer) error {
	ctx, stop := context.WithCancelCause(interrupted)
	a.stop, a.output = stop, bufio.NewWriter(output)
	// A read of standard input cannot be interrupted, so it is left behind if anything else ends the run.
	go func() { stop(a.submitLines(ctx, values)) }()
	<-ctx.Done()
	cause := context.Cause(ctx)
	if !errors.Is(cause, context.DeadlineExceeded) {
		a.log.Flush(interrupted)
	}
	a.log.Close()

	a.mutex.Lock()
	defer a.mutex.Unlock()
	err := a.output.Flush()
	if cause != io.EOF {
		err = cause
	}
	if a.failure != nil {
		err = a.explainFailure()
	}
	if a.unchecked > 0 {
		doubt := fmt.Errorf("outcome unknown: the numbers of %d lines were used too long ago for their contents to be checked. "+
			"Those lines were not added: read the stream to see whether it has them", a.unchecked)
		return exitError{exitUnknown, errors.Join(doubt, err)}
	}
	return err
}

// explainFailure calls a retry safe only if every line would get the number that it had.
func (a *lineAppender) explainFailure() error {
	err := a.failure
	switch {
	case a.firstSequence != 0 && !a.numbersUnsafe && (a.unknown > a.unchecked || a.lines > 1):
		err = fmt.Errorf("%w\nIt is safe to send the input again from line %d with --client-id %q --seq %d.",
			err, a.failedLine, a.clientID, a.firstSequence+uint64(a.failedLine-1))
	case a.unknown > a.unchecked && a.clientID == "":
		err = fmt.Errorf("%w\nIt may be saved. Read the stream before you repeat it. --client-id with --seq makes repeats safe.", err)
	case a.unknown > a.unchecked:
		err = fmt.Errorf("%w\nIt may be saved. Read the stream before you repeat it.", err)
	}
	if a.skipsBlanks {
		err = fmt.Errorf("%w\nBlank lines are not counted.", err)
	}
	if a.lines == 1 {
		return err
	}
	return fmt.Errorf("%w\nOf %d lines read, %d are saved, %d unknown and %d refused.",
		err, a.lines, a.saved, a.unknown, a.lines-a.saved-a.unknown)
}

// submitLines returns io.EOF when it has submitted them all.
func (a *lineAppender) submitLines(ctx context.Context, values iter.Seq2[[]byte, error]) error {
	number := 0
	for value, err := range values {
		switch number++; {
		case err != nil && number > 1:
			return fmt.Errorf("%w\nThe lines before it are saved.", err)
		case err != nil:
			return err
		case ctx.Err() != nil:
			return io.EOF
		}
		if err := a.findFirstSequence(ctx); err != nil {
			return fmt.Errorf("line %d: %w", number, err)
		}
		a.submit(ctx, number, value)
		if len(value) > client.MaxEntryBytes { // Only the leader knows whether its topic takes it, and no line should pass one that is refused.
			a.log.Flush(ctx)
		}
	}
	return io.EOF
}

// findFirstSequence asks the log where the ID stands, once. Left to itself the client would give the number of a refused
// line to the next one, and then no --seq could repeat the input.
func (a *lineAppender) findFirstSequence(ctx context.Context) error {
	if a.clientID == "" || a.firstSequence != 0 {
		return nil
	}
	last, err := a.log.LastSequence(ctx, a.clientID)
	if err != nil {
		return err
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.firstSequence = last + 1
	return nil
}

func (a *lineAppender) submit(ctx context.Context, number int, value []byte) {
	batch := client.Batch{Records: []client.Record{a.model}}
	batch.Records[0].Value = value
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
		if err == nil && receipt.Repeat && !receipt.Retried && !a.mayRepeat {
			err = fmt.Errorf("%w: %w: another process has used number %d", client.ErrRefused, client.ErrSequenceConflict, batch.Sequence)
		}
		outcome.ended, outcome.receipt, outcome.err = true, receipt, err
		if err != nil && !a.isOldRepeat(err) {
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
	if outcome.err != nil && !a.isOldRepeat(outcome.err) {
		a.noteFailure(outcome)
		return
	}
	a.output.Write(a.held)
	a.held = nil
	if outcome.err != nil {
		a.unknown++
		a.unchecked++
		fmt.Fprintln(a.output, "unchecked")
		return
	}
	a.saved++
	if outcome.receipt.Repeat {
		a.repeats++
	}
	fmt.Fprintln(a.output, outcome.receipt.Index)
}

// isOldRepeat picks out the one failure that does not stop the input, since a long import could otherwise never be run again.
func (a *lineAppender) isOldRepeat(err error) bool {
	return a.mayRepeat && errors.Is(err, client.ErrUnchecked)
}

// reportRepeats is silent unless the user chose the numbers. Otherwise a repeat is only the client's own retry.
func (a *lineAppender) reportRepeats(diagnostics io.Writer) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if !a.mayRepeat || a.repeats == 0 {
		return
	}
	fmt.Fprintf(diagnostics, repeatsReport, a.repeats, a.lines)
}

const repeatsReport = "repeat: %d of %d lines had already been saved, and were not added again.\n"

func (a *lineAppender) noteFailure(outcome *lineOutcome) {
	place, first := "refused\n", a.failure == nil
	if errors.Is(outcome.err, client.ErrUnknown) {
		a.unknown++
		place, first = "unknown\n", a.unknown-a.unchecked == 1
	}
	a.held = append(a.held, place...)
	if first {
		a.failure = fmt.Errorf("line %d: %w", outcome.line, outcome.err)
	}
	if a.failedLine == 0 {
		a.failedLine = outcome.line
		// After the first failure a gap is only its consequence.
		a.numbersUnsafe = errors.Is(outcome.err, client.ErrSequenceGap)
	}
	a.numbersUnsafe = a.numbersUnsafe || spoilsNumbers(outcome.err)
}

// spoilsNumbers reports whether a failure shows that a line's number is not to be had. Unless the client gave up waiting,
// an unknown outcome is a line in doubt that was then turned down, most likely because another process took the number.
func spoilsNumbers(err error) bool {
	if errors.Is(err, client.ErrUnknown) {
		return !errors.Is(err, context.DeadlineExceeded) && !errors.Is(err, client.ErrClosed)
	}
	return errors.Is(err, client.ErrSequenceConflict) || errors.Is(err, client.ErrClientRetired)
}
