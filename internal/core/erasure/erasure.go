// Package erasure turns what a user asks to erase into requests, for the Go client and for HTTP alike.
//
// A key is looked for by reading, and the log is given only its offsets, so that the key is not written there again.
package erasure

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"tideline/internal/core/wire"
)

// Target says what to erase. With only a Name, that is all that the stream or the topic has so far.
type Target struct {
	Name        string
	Partitions  []int
	Key         []byte
	From, Until uint64            // Offsets. An Until of zero is the end.
	Progress    func(step string) // It is told of each transaction that is aborted, unless it is nil.
}

// Log is how an erasure reaches the cluster.
type Log interface {
	End(streams []string) (*wire.End, error)
	Write(*wire.TopicRequest) (*wire.Result, error)
	// Keys visits a stream's entries, linearizably, and reports whether any were superseded or given up. Read from the whole log,
	// those may show too until they are collected.
	Keys(part Part, fromWholeLog bool, visit func(offset wire.Offset, key []byte)) (isCompacted bool, err error)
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
	floor   wire.Floor
}

// Erase returns the number of the last erasure that it took, and how many offsets they cover.
//
// It settles the ends before anything else, so nothing that is appended later is taken. An open transaction's records have no offsets
// yet, so unless the target names an end, the transactions that hold any of it are aborted.
func (t Target) Erase(log Log) (number, entries uint64, err error) {
	parts, err := t.parts(log)
	if err != nil {
		return 0, 0, err
	}
	requests, newest := t.scopes(parts), uint64(0)
	for _, dryRun := range requests { // These also keep a user who may not erase from a search of the whole log.
		dryRun.DryRun = true
		open, err := log.Write(&dryRun)
		if err != nil {
			return 0, 0, err
		}
		newest = max(newest, uint64(open.Index))
	}
	watched := &watchedLog{Log: log}
	for i := 0; err == nil && newest > 0 && t.Until == 0 && i < len(requests); i++ {
		err = t.abortTxns(watched, requests[i], newest)
	}
	if err == nil {
		number, entries, err = t.erasePlaced(watched, parts)
	}
	if err != nil && watched.hasWritten {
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

// scopes has a request about the open transactions of the whole topic, or else one for those of each part.
func (t Target) scopes(parts []Part) (requests []wire.TopicRequest) {
	if len(t.Partitions) == 0 && parts[0].Topic != "" {
		return []wire.TopicRequest{{Action: wire.EraseStream, Name: t.Name}}
	}
	for _, part := range parts {
		requests = append(requests, wire.TopicRequest{Action: wire.EraseStream, Name: part.Stream, Partitions: 1})
	}
	return requests
}

// abortTxns goes through the open transactions up to a number, and spares any that begin meanwhile.
func (t Target) abortTxns(log Log, scope wire.TopicRequest, newest uint64) error {
	for search := (wire.StagedSearch{Key: t.Key, Newest: newest}); ; {
		request := scope
		request.Staged = new(search)
		result, err := log.Write(&request)
		if err != nil || result.Index == 0 {
			return err
		}
		if result.Stream != "" && t.Progress != nil {
			t.Progress(fmt.Sprintf("aborted the open transaction of %q, which had records to erase", result.Stream))
		}
		search.Txn, search.Batches = uint64(result.Index), uint64(result.Offset)
	}
}

func (t Target) erasePlaced(log Log, parts []Part) (number, entries uint64, err error) {
	for i := 0; err == nil && i < len(parts); i++ {
		var ranges wire.OffsetRanges
		ranges, err = t.offsetsIn(log, parts[i])
		for isFirst := true; err == nil && (isFirst || len(ranges) > 0); isFirst = false {
			some := ranges[:min(len(ranges), wire.MaxErasedRanges)]
			var result *wire.Result
			if result, err = log.Write(&wire.TopicRequest{Action: wire.EraseStream, Name: parts[i].Stream, Ranges: some}); err == nil {
				number, ranges = uint64(result.Sequence), ranges[len(some):]
				for _, one := range some {
					entries += uint64(parts[i].floor.Between(one.From, one.Until))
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
			parts = append(parts, Part{Stream: streams[len(parts)], Topic: topic, Partition: number, floor: end.Floor})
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
			offsets := wire.OffsetRange{Until: former[number]}
			parts = append(parts, Part{Stream: wire.PartitionStream(t.Name, number), offsets: offsets, floor: end.Floor})
		}
	}
	return parts, nil
}

// offsetsIn leaves the stream's start alone, even if they are its first. A Kafka consumer that found itself before the start would
// follow its auto.offset.reset, which by default passes the live records too.
func (t Target) offsetsIn(log Log, part Part) (wire.OffsetRanges, error) {
	switch {
	case part.offsets.From >= part.offsets.Until:
		return nil, nil
	case t.Key != nil:
		return t.findKey(log, part)
	}
	return wire.OffsetRanges{part.offsets}, nil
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
