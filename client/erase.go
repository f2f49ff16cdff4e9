package client

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"tideline/internal/core/caller"
	"tideline/internal/core/wire"
)

// Erasure says what to erase. With only a Name, that is all that the stream or the topic has so far.
type Erasure struct {
	Name string
	// Partitions, if there are any, are the only ones of a topic to erase from.
	Partitions []int
	// Key, unless it is nil, limits the erasure to the entries that have it.
	Key []byte
	// From and Until limit it to those offsets of one stream or partition. An Until of zero is the end.
	From, Until uint64
}

// ErasureStatus counts the erasures that have reached each stage, as one node knows. They do so in the order of their numbers.
type ErasureStatus struct {
	Hidden    uint64 // No reader gets their entries.
	Collected uint64 // The log has given up the segments that have their bytes.
	Wiped     uint64 // Those have left this node's disk.
	Erased    uint64 // They have left every replica and the archive.
}

// Erase hides entries from every reader, and has their bytes destroyed, along with those that their streams had lost before. It
// returns the erasure's number, for AwaitErasure, and how many offsets it covers. Repeating the call does no harm.
//
// A key is looked for by reading, so that it is not written to the log again. In a compacted topic that takes a read of the whole log.
func (c *Client) Erase(ctx context.Context, what Erasure) (number, entries uint64, err error) {
	parts, err := c.partsToErase(ctx, what)
	for i := 0; err == nil && i < len(parts); i++ {
		part := parts[i]
		ranges := wire.OffsetRanges{{From: wire.Offset(what.From), Until: wire.Offset(part.until)}}
		if what.From >= part.until {
			ranges = nil
		} else if what.Key != nil {
			ranges, err = c.findKey(ctx, what, part)
		} else if what.From == 0 && part.isPartition {
			_, err = c.TrimPartition(ctx, what.Name, part.number, part.until)
		} else if what.From == 0 {
			_, err = c.Trim(ctx, part.stream, part.until)
		}
		for isFirst := true; err == nil && (isFirst || len(ranges) > 0); isFirst = false {
			some := ranges[:min(len(ranges), wire.MaxErasedRanges)]
			call := &caller.Call{Request: &wire.TopicRequest{Action: wire.EraseStream, Name: part.stream, Ranges: some}}
			if err = c.do(ctx, call); err == nil {
				number, ranges = uint64(call.Outcome.Result.Sequence), ranges[len(some):]
				for _, one := range some {
					entries += uint64(one.Until - one.From)
				}
			}
		}
	}
	return number, entries, err
}

// erasedPart is one stream of an Erasure.
type erasedPart struct {
	stream      string
	isPartition bool
	number      int
	until       uint64
}

func (c *Client) partsToErase(ctx context.Context, what Erasure) (parts []erasedPart, err error) {
	invalid := func(format string, arguments ...any) error {
		return &Error{reason: ErrInvalid, Detail: fmt.Sprintf(format, arguments...)}
	}
	call := &caller.Call{Request: &wire.EndRequest{Streams: []string{what.Name}, Linearizable: true}}
	if err := c.do(ctx, call); err != nil {
		return nil, err
	}
	partitions := int(call.Outcome.Reply.(*wire.End).Partitions[0])
	if slices.ContainsFunc(what.Partitions, func(number int) bool { return number < 0 || number >= partitions }) {
		return nil, invalid("%q has %d partitions, so not all of %v", what.Name, partitions, what.Partitions)
	}
	var streams []string
	for number := range max(partitions, 1) {
		if len(what.Partitions) == 0 || slices.Contains(what.Partitions, number) {
			streams = append(streams, wire.PartitionStream(what.Name, number))
			parts = append(parts, erasedPart{stream: streams[len(parts)], isPartition: partitions > 0, number: number})
		}
	}
	end, err := c.End(ctx, streams...)
	switch {
	case err != nil:
		return nil, err
	case partitions == 0 && end.Offsets[0] == 0:
		return nil, invalid("there is no topic %q, and no stream of that name has ever had an entry", what.Name)
	case len(parts) > 1 && (what.From > 0 || what.Until > 0):
		return nil, invalid("each partition of %q has its own offsets, so name one", what.Name)
	case max(what.From, what.Until) > end.Offsets[0] || what.Until > 0 && what.Until <= what.From:
		return nil, invalid("stream %q ends at offset %d, and has none from %d until %d", streams[0], end.Offsets[0], what.From, what.Until)
	}
	for i := range parts {
		if parts[i].until = what.Until; what.Until == 0 {
			parts[i].until = end.Offsets[i]
		}
	}
	return parts, nil
}

func (c *Client) findKey(ctx context.Context, what Erasure, part erasedPart) (ranges wire.OffsetRanges, err error) {
	search := func(query Query) (isCompacted bool, err error) {
		query.Linearizable, ranges = true, nil
		query.OnRemoved = func(removal Removal) { isCompacted = isCompacted || removal.Superseded }
		for entry, err := range c.Read(ctx, query) {
			offset, last := wire.Offset(entry.Offset), len(ranges)-1
			switch {
			case err != nil:
				return false, err
			case entry.Stream != part.stream || entry.Key == nil || !bytes.Equal(entry.Key, what.Key):
			case entry.Offset < what.From || entry.Offset >= part.until:
			case last >= 0 && ranges[last].Until == offset:
				ranges[last].Until++
			default:
				ranges = append(ranges, wire.OffsetRange{From: offset, Until: offset + 1})
			}
		}
		return isCompacted, nil
	}
	query := Query{Streams: []string{part.stream}}
	if part.isPartition {
		query = Query{Topics: []string{what.Name}, Partitions: []int{part.number}}
	}
	isCompacted, err := search(query)
	if isCompacted { // The whole log shows superseded values until they are collected.
		_, err = search(Query{Prefix: part.stream})
	}
	return ranges, err
}

// AwaitErasure returns once the bytes of an erasure have left every replica, the archive, and every relay that the cluster lists. It
// tells progress, unless that is nil, what it waits for whenever that changes.
func (c *Client) AwaitErasure(ctx context.Context, number uint64, progress func(string)) error {
	const pause = 250 * time.Millisecond
	for told := ""; ; {
		status, err := c.Status(ctx)
		awaited := "the cluster to answer"
		if err == nil {
			awaited = status.awaitedBy(number)
		}
		if awaited == "" {
			return nil
		}
		if awaited != told && progress != nil {
			progress(awaited)
		}
		select {
		case <-time.After(pause):
			told = awaited
		case <-ctx.Done():
			return &Error{cause: ctx.Err(), Detail: "the erasure still waits for " + awaited}
		}
	}
}

func (s *Status) awaitedBy(erasure uint64) string {
	var furthest ErasureStatus
	var unwiped []int
	for _, node := range s.Nodes {
		if node.Status != nil {
			own := node.Status.Erasures
			furthest.Collected, furthest.Erased = max(furthest.Collected, own.Collected), max(furthest.Erased, own.Erased)
		}
	}
	for _, node := range s.Nodes {
		id := wire.NodeID(node.ID)
		if (id.IsRelay() || furthest.Erased < erasure) && !id.IsGateway() && (node.Status == nil || node.Status.Erasures.Wiped < erasure) {
			unwiped = append(unwiped, node.ID)
		}
	}
	switch {
	case furthest.Collected < erasure:
		return "the live entries to be copied"
	case len(unwiped) > 0:
		return fmt.Sprint("the nodes ", unwiped, " to wipe their disks")
	case furthest.Erased < erasure:
		return "any archive to be purged"
	}
	return ""
}
