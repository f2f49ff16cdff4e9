package main

import (
	"context"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"tideline/client"
)

// readSpan is the flags that say where a read starts and how much it prints.
type readSpan struct {
	from, offset, last, count uint64
	since                     moment // Zero once an entry has reached it.
}

func (s *readSpan) addFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.Uint64Var(&s.from, "from", 0, "the index to start at")
	flags.Uint64Var(&s.offset, "offset", 0, "the offset to start at, in the one stream or partition")
	flags.Uint64Var(&s.last, "last", 0, "start with the last `N` entries")
	flags.Var(&s.since, "since", "start at the first entry dated so late: a `time` such as 2027-01-08T09:00:00Z, or an age such as 15m")
	flags.Uint64Var(&s.count, "count", 0, "stop after `N` entries")
	command.MarkFlagsMutuallyExclusive("from", "offset", "last", "since")
}

// start is where the read begins, unless that is by --last, which needs the cluster.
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

// aimAtLast makes a query start with the last of its entries, and unless it follows, end where the log does now.
func aimAtLast(ctx context.Context, log *client.Client, query *client.Query, count uint64) error {
	tails, end, err := tailsOf(ctx, log, *query)
	if err != nil {
		return err
	}
	if query.From = client.AtIndex(end); !query.Follow {
		query.Until = end
	}
	if count == 0 {
		return nil
	}
	var indexes []uint64
	for _, tail := range tails {
		tail.Until, tail.Node, tail.Linearizable, tail.Stale = end, query.Node, query.Linearizable, query.Stale
		found, err := tail.lastIndexes(ctx, log, count)
		if err != nil {
			return err
		}
		indexes = append(indexes, found...)
	}
	slices.Sort(indexes)
	indexes = slices.Compact(indexes)
	if query.From = (client.Start{}); uint64(len(indexes)) >= count {
		query.From = client.AtIndex(indexes[uint64(len(indexes))-count])
	}
	return nil
}

// tail is a query for one stream or the whole log, which lacks its start.
type tail struct {
	client.Query
	end uint64
	at  func(uint64) client.Start
}

// tailsOf gives one for each stream that a query reads, and where the log ends.
func tailsOf(ctx context.Context, log *client.Client, query client.Query) (tails []tail, logEnd uint64, err error) {
	if (query.Stale || query.Node != 0) && !query.Linearizable {
		return localTail(ctx, log, query)
	}
	for _, name := range query.Topics {
		topic, err := log.Topic(ctx, name)
		if err != nil {
			return nil, 0, err
		}
		for number, partition := range topic.Partitions {
			if len(query.Partitions) == 0 || slices.Contains(query.Partitions, number) {
				tails = append(tails, tail{client.Query{Topics: []string{name}, Partitions: []int{number}}, partition.NextOffset, client.AtOffset})
			}
		}
	}
	end, err := log.End(ctx, query.Streams...)
	for i, next := range end.Offsets {
		tails = append(tails, tail{client.Query{Streams: query.Streams[i : i+1]}, next, client.AtOffset})
	}
	if len(query.Streams)+len(query.Topics) == 0 {
		tails = []tail{{end: end.Index, at: client.AtIndex}}
	}
	return tails, end.Index, err
}

// localTail needs no majority, which the ends of streams do. It looks back by index, and so may read more.
func localTail(ctx context.Context, log *client.Client, query client.Query) (tails []tail, logEnd uint64, err error) {
	query.From, query.Until, query.Follow = client.AtEnd(), 0, false
	reader, err := log.Open(ctx, query)
	if err != nil {
		return nil, 0, err
	}
	defer reader.Close()
	for _, err := range reader.All(ctx) {
		if err != nil {
			return nil, 0, err
		}
	}
	return []tail{{query, reader.Position(), client.AtIndex}}, reader.Position(), nil
}

// lastIndexes finds so many entries, or all that are left. Any may have been removed, so it looks back over longer and longer spans.
func (t tail) lastIndexes(ctx context.Context, log *client.Client, count uint64) (indexes []uint64, _ error) {
	t.OnRemoved = func(client.Removal) {}
	for span := min(count, t.end); ; span = min(2*span, t.end) {
		t.From, indexes = t.at(t.end-span), nil
		for entry, err := range log.Read(ctx, t.Query) {
			if err != nil {
				return nil, err
			}
			if indexes = append(indexes, entry.Index); uint64(len(indexes)) > count {
				indexes = indexes[1:]
			}
		}
		if uint64(len(indexes)) == count || span == t.end {
			return indexes, nil
		}
	}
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
