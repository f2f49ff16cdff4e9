// Package erasure turns what a user asks to erase into requests, for the Go client and for HTTP alike.
//
// A key is looked for by reading, and only its offsets are sent, so that it is not written to the log again.
package erasure

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"tideline/internal/core/wire"
)

// Target says what to erase. With only a Name, that is all that the stream or the topic has so far.
type Target struct {
	Name        string
	Partitions  []int
	Key         []byte
	From, Until uint64               // Offsets. An Until of zero is the end.
	Progress    func(awaited string) // May be nil.
}

// Log is how an erasure reaches the cluster.
type Log interface {
	End(streams []string) (*wire.End, error)
	Write(*wire.TopicRequest) (*wire.Result, error)
	// Keys visits a stream's entries, linearizably, and reports whether any were superseded or given up. Read from the whole log,
	// those may show too until they are collected.
	Keys(part Part, fromWholeLog bool, visit func(offset wire.Offset, key []byte)) (isCompacted bool, err error)
	// Pause fails once the caller has given up, with an error that has this detail.
	Pause(length time.Duration, detail string) error
	Invalid(format string, arguments ...any) error
	// InDoubt turns any failure into an unknown outcome, with this detail ahead of its own.
	InDoubt(failure error, detail string) error
}

// Part is one stream of a Target.
type Part struct {
	Stream    string
	Topic     string // Empty unless the stream is a partition.
	Partition int

	offsets wire.OffsetRange
}

// Erase returns the number of the last erasure that it took, and how many offsets they cover.
//
// An open transaction's records have no offsets yet, so it first waits for such transactions to end. It then finds the records which
// were committed, and destroys those which were not. It hides nothing sooner, since what is written once it shows must stay.
func (t Target) Erase(log Log) (number, entries uint64, err error) {
	parts, err := t.parts(log)
	if err != nil {
		return 0, 0, err
	}
	dryRuns, newest := t.dryRuns(parts), uint64(0)
	for _, dryRun := range dryRuns { // These also keep a user who may not erase from a trim, or a search of the whole log.
		open, err := log.Write(new(dryRun))
		if err != nil {
			return 0, 0, err
		}
		newest = max(newest, uint64(open.Index))
	}
	if newest > 0 && t.Until == 0 {
		for _, dryRun := range dryRuns {
			if err := t.awaitTxns(log, dryRun, newest); err != nil {
				return 0, 0, err
			}
		}
	}
	watched := &watchedLog{Log: log}
	if number, entries, err = t.erasePlaced(watched); err != nil && watched.hasWritten {
		err = log.InDoubt(err, "the erasure is only partly done, so erase again")
	}
	return number, entries, err
}

// watchedLog notes whether any write has taken effect. From then on a refusal no longer speaks for the whole erasure.
type watchedLog struct {
	Log
	hasWritten bool
}

func (l *watchedLog) Write(request *wire.TopicRequest) (*wire.Result, error) {
	result, err := l.Log.Write(request)
	l.hasWritten = l.hasWritten || err == nil
	return result, err
}

// dryRuns ask for the open transactions that have records for the parts.
func (t Target) dryRuns(parts []Part) (requests []wire.TopicRequest) {
	if len(t.Partitions) == 0 && parts[0].Topic != "" {
		return []wire.TopicRequest{{Action: wire.EraseStream, Name: t.Name, DryRun: true}}
	}
	for _, part := range parts {
		requests = append(requests, wire.TopicRequest{Action: wire.EraseStream, Name: part.Stream, Partitions: 1, DryRun: true})
	}
	return requests
}

// awaitTxns waits for those up to a number, and not for any that begin meanwhile.
func (t Target) awaitTxns(log Log, dryRun wire.TopicRequest, newest uint64) error {
	const pause = 250 * time.Millisecond
	for told := ""; ; {
		open, err := log.Write(new(dryRun))
		if err != nil || open.Sequence == 0 || uint64(open.Sequence) > newest {
			return err
		}
		awaited := fmt.Sprintf("the open transaction of %q to end", open.Stream)
		if awaited != told && t.Progress != nil {
			t.Progress(awaited + ": the erasure begins then, and also covers what is written meanwhile")
		}
		told = awaited
		if err := log.Pause(pause, "nothing was erased, since it still waits for "+awaited+": erase again"); err != nil {
			return err
		}
	}
}

func (t Target) erasePlaced(log Log) (number, entries uint64, err error) {
	parts, err := t.parts(log)
	for i := 0; err == nil && i < len(parts); i++ {
		var ranges wire.OffsetRanges
		ranges, err = t.prepare(log, parts[i])
		for isFirst := true; err == nil && (isFirst || len(ranges) > 0); isFirst = false {
			some := ranges[:min(len(ranges), wire.MaxErasedRanges)]
			var result *wire.Result
			if result, err = log.Write(&wire.TopicRequest{Action: wire.EraseStream, Name: parts[i].Stream, Ranges: some}); err == nil {
				number, ranges = uint64(result.Sequence), ranges[len(some):]
				for _, one := range some {
					entries += uint64(one.Until - one.From)
				}
			}
		}
	}
	return number, entries, err
}

func (t Target) parts(log Log) (parts []Part, err error) {
	end, err := log.End([]string{t.Name})
	if err != nil {
		return nil, err
	}
	partitions, topic, former := int(end.Partitions[0]), t.Name, end.Former
	if t.Name == wire.WholeLogTopic { // As a topic it has no entries of its own, but a stream can have the name.
		partitions = 0
	}
	if slices.ContainsFunc(t.Partitions, func(number int) bool { return number < 0 || number >= partitions }) {
		return nil, log.Invalid("%q has %d partitions, so not all of %v", t.Name, partitions, t.Partitions)
	}
	if partitions == 0 {
		topic = ""
	}
	var streams []string
	for number := range max(partitions, 1) {
		if len(t.Partitions) == 0 || slices.Contains(t.Partitions, number) {
			streams = append(streams, wire.PartitionStream(t.Name, number))
			parts = append(parts, Part{Stream: streams[len(parts)], Topic: topic, Partition: number})
		}
	}
	if end, err = log.End(streams); err != nil {
		return nil, err
	}
	from, until := wire.Offset(t.From), wire.Offset(t.Until)
	switch {
	case t.Name == wire.WholeLogTopic && end.Offsets[0] == 0:
		return nil, log.Invalid("%q only shows the entries of others, so name the stream or the topic to erase from", t.Name)
	case partitions == 0 && end.Offsets[0] == 0 && len(former) == 0:
		return nil, log.Invalid("there is no topic %q, and no stream of that name has ever had an entry", t.Name)
	case len(parts) > 1 && (from > 0 || until > 0):
		return nil, log.Invalid("each partition of %q has its own offsets, so name one", t.Name)
	case max(from, until) > end.Offsets[0] || until > 0 && until <= from:
		return nil, log.Invalid("stream %q ends at offset %d, and has none from %d until %d", streams[0], end.Offsets[0], from, until)
	}
	for i := range parts {
		parts[i].offsets = wire.OffsetRange{From: from, Until: cmp.Or(until, end.Offsets[i])}
	}
	isWhole := len(t.Partitions) == 0 && from == 0 && until == 0
	for number := max(partitions, 1); isWhole && number < len(former); number++ { // A deleted topic's bytes may still be there.
		if former[number] > 0 {
			parts = append(parts, Part{Stream: wire.PartitionStream(t.Name, number), offsets: wire.OffsetRange{Until: former[number]}})
		}
	}
	return parts, nil
}

// prepare finds a part's offsets. If they are the stream's first, it trims them, so that readers start after them.
func (t Target) prepare(log Log, part Part) (_ wire.OffsetRanges, err error) {
	switch {
	case part.offsets.From >= part.offsets.Until:
		return nil, nil
	case t.Key != nil:
		return t.findKey(log, part)
	case part.offsets.From == 0:
		trim := &wire.TopicRequest{Action: wire.TrimStream, Name: part.Stream}
		if part.Topic != "" {
			trim = &wire.TopicRequest{Action: wire.TrimTopic, Name: part.Topic, Partition: uint32(part.Partition)}
		}
		trim.Before = wire.Offset(uint64(part.offsets.Until))
		_, err = log.Write(trim)
	}
	return wire.OffsetRanges{part.offsets}, err
}

func (t Target) findKey(log Log, part Part) (ranges wire.OffsetRanges, err error) {
	note := func(offset wire.Offset, key []byte) {
		switch last := len(ranges) - 1; {
		case key == nil || !bytes.Equal(key, t.Key) || offset < part.offsets.From || offset >= part.offsets.Until:
		case last >= 0 && ranges[last].Until == offset:
			ranges[last].Until++
		default:
			ranges = append(ranges, wire.OffsetRange{From: offset, Until: offset + 1})
		}
	}
	isCompacted, err := log.Keys(part, false, note)
	if isCompacted && err == nil { // Either copy may have entries that were given up in the other.
		_, err = log.Keys(part, true, note)
	}
	return ranges.Union(), err
}

// Unknown is the error for a number that none of the log's erasures has.
func Unknown(log Log, number uint64) error {
	return log.Invalid("there is no erasure %d: if it was asked for before a restore, it was lost, so erase again", number)
}
