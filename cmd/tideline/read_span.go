package main

import (
	"context"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/spf13/cobra"

	"tideline/client"
)

// readSpan is the flags that say where a read starts and how much it prints.
type readSpan struct {
	from, offset, last, count uint64
	since                     moment // Zero once an entry has reached it.
	isBackward                bool
}

func (s *readSpan) addFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.Uint64Var(&s.from, "from", 0, "the index to start at")
	flags.Uint64Var(&s.offset, "offset", 0, "the offset to start at, in the one stream or partition")
	flags.Uint64Var(&s.last, "last", 0, "start with the last `N` entries")
	flags.Var(&s.since, "since", "start at the first entry dated so late: a `time` such as 2027-01-08T09:00:00Z, or an age such as 15m")
	flags.Uint64Var(&s.count, "count", 0, "stop after `N` entries")
	command.MarkFlagsMutuallyExclusive("from", "offset", "last", "since")
	flags.BoolVar(&s.isBackward, "backward", false, "print the latest entry first, and go back to the oldest or to --from")
	command.MarkFlagsMutuallyExclusive("backward", "offset", "last", "since")
}

// start is where the read begins.
func (s *readSpan) start(given func(flag string) bool) (start client.Start, err error) {
	if !given("count") {
		s.count = math.MaxUint64
	}
	switch {
	case s.count == 0:
		return start, usageErrorf("--count is at least 1")
	case given("from"):
		return client.AtIndex(s.from), nil
	case given("offset"):
		return client.AtOffset(s.offset), nil
	case given("last"):
		return client.AtLast(s.last), nil
	case given("since"):
		return client.AtTime(s.since.Time), nil
	}
	return start, nil
}

// takes reports whether to print an entry, and counts it. A read by time starts with the whole append that reaches the time.
func (s *readSpan) takes(entry client.Entry) bool {
	if !s.since.IsZero() && entry.Time.Before(s.since.Time) {
		return false
	}
	s.since = moment{}
	s.count--
	return true
}

// warnOfUnwritten points out streams that may be misspelt. That is no failure, since a script may read before anything is
// written, and it is not worth a long wait for a leader.
func warnOfUnwritten(ctx context.Context, log *client.Client, streams []string, diagnostics io.Writer) {
	if len(streams) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	end, _ := log.End(ctx, streams...)
	for i, next := range end.Offsets {
		if next == 0 {
			fmt.Fprintln(diagnostics, "tideline:", errNeverWritten(streams[i]))
		}
	}
}
