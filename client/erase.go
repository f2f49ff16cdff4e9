package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"tideline/internal/core/caller"
	"tideline/internal/core/erasure"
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
	// Progress, unless it is nil, is told of each transaction that Erase aborts.
	Progress func(step string)
}

// ErasureStatus counts the erasures that have reached each stage, as one node knows. They do so in the order of their numbers.
type ErasureStatus struct {
	Hidden    uint64 // No reader gets their entries.
	Collected uint64 // The log has given up the segments that have their bytes, or they have been blanked.
	Wiped     uint64 // Those have left this node's disk.
	Erased    uint64 // They have left every replica and the archive.
}

// Erase hides entries from every reader, and has their bytes destroyed, along with those that their streams had lost before. It
// returns the erasure's number, for AwaitErasure, and how many offsets it covers. Repeating the call does no harm.
// It takes several writes, and a failure after the first is [ErrUnknown].
//
// A key is looked for by reading, so that it is not written to the log again. In a compacted topic that takes a read of the whole log.
// It takes nothing that is appended once it has begun. Without an Until, it aborts each open Kafka transaction that has a record to erase.
func (c *Client) Erase(ctx context.Context, what Erasure) (number, entries uint64, err error) {
	return erasure.Target(what).Erase(erasedLog{c, ctx})
}

// erasedLog is an erasure.Log.
type erasedLog struct {
	client *Client
	ctx    context.Context
}

func (l erasedLog) End(streams []string) (*wire.End, error) {
	call := &caller.Call{Request: &wire.EndRequest{Streams: streams, Linearizable: true}}
	if err := l.client.do(l.ctx, call); err != nil {
		return nil, err
	}
	return call.Outcome.Reply.(*wire.End), nil
}

func (l erasedLog) Write(request *wire.TopicRequest) (*wire.Result, error) {
	call := &caller.Call{Request: request}
	if err := l.client.do(l.ctx, call); err != nil {
		return nil, err
	}
	return call.Outcome.Result, nil
}

func (l erasedLog) Keys(part erasure.Part, fromWholeLog bool, visit func(wire.Offset, []byte)) (isCompacted bool, err error) {
	query := Query{Streams: []string{part.Stream}}
	if fromWholeLog {
		query = Query{Prefix: part.Stream}
	} else if part.Topic != "" {
		query = Query{Topics: []string{part.Topic}, Partitions: []int{part.Partition}}
	}
	query.Linearizable = true
	report := func(removal Removal) { isCompacted = isCompacted || removal.Superseded }
	reader, err := l.client.openRead(l.ctx, query, removals{report: report, skipsGivenUp: true})
	if err != nil {
		return false, err
	}
	defer reader.Close()
	for entry, err := range reader.All(l.ctx) {
		if err != nil {
			return false, err
		} else if entry.Stream == part.Stream {
			visit(wire.Offset(entry.Offset), entry.Key)
		}
	}
	return isCompacted, nil
}

func (erasedLog) Invalid(format string, arguments ...any) error {
	return &Error{reason: ErrInvalid, Detail: fmt.Sprintf(format, arguments...)}
}

func (erasedLog) InDoubt(failure error, detail string) error {
	doubt := &Error{Unknown: true, Detail: failure.Error(), cause: errors.New(detail)}
	if last, ok := errors.AsType[*Error](failure); ok {
		if doubt.Detail, doubt.reason = last.Detail, last.reason; last.cause != nil {
			doubt.cause, doubt.Detail = last.cause, strings.TrimSuffix(detail+": "+last.Detail, ": ")
		}
	}
	return doubt
}

// AwaitErasure returns once the bytes of an erasure have left every replica, the archive, and every relay that has not been retired. It
// tells progress, unless that is nil, what it waits for whenever that changes, and every few seconds how far the copy has come.
// One that a restore has lost gives [ErrInvalid].
func (c *Client) AwaitErasure(ctx context.Context, number uint64, progress func(string)) error {
	const pause, estimatePause = 250 * time.Millisecond, 5 * time.Second
	var estimatedAt time.Time
	var wiped wire.RelaySet // Each need say so only once.
	for told := ""; ; {
		status, err := c.Status(ctx)
		awaited := "the cluster to answer"
		if err == nil {
			place := status.erasureNumbers().Place(number)
			if place == 0 {
				return erasure.Unknown(erasedLog{c, ctx}, number)
			}
			wiped = wiped.With(status.relaysThatHaveWiped(place))
			awaited = cmp.Or(status.awaitedBy(place), awaitedRelays(status.relayRoll().Without(wiped)))
		}
		if awaited == "" {
			return nil
		}
		if collection := status.Removal.Collection(); collection != "" && (awaited == awaitsCopy || awaited == awaitsBlanking) {
			awaited += ": " + status.Removal.Work() + " " + collection
			if status.Removal.CollectionWait == "" && time.Since(estimatedAt) < estimatePause {
				awaited = told
			} else if status.Removal.CollectionWait == "" {
				estimatedAt = time.Now()
			}
		}
		if awaited != told && progress != nil {
			progress(awaited)
		}
		told = awaited
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return &Error{cause: ctx.Err(), Detail: "the erasure still waits for " + awaited}
		}
	}
}

// erasureNumbers goes by the node that knows of the most rescues.
func (s *Status) erasureNumbers() (latest wire.ErasureNumbers) {
	for _, node := range s.Nodes {
		if node.Status != nil && len(node.Status.erasureNumbers) > len(latest) {
			latest = node.Status.erasureNumbers
		}
	}
	return latest
}

const awaitsCopy, awaitsBlanking = "the live entries to be copied", "the entries to be blanked where they lie"

func (s *Status) awaitedBy(place uint64) string {
	var furthest ErasureStatus
	var unwiped []int
	for _, node := range s.Nodes {
		if node.Status != nil {
			own := node.Status.Erasures
			furthest.Collected, furthest.Erased = max(furthest.Collected, own.Collected), max(furthest.Erased, own.Erased)
		}
	}
	for _, node := range s.Nodes {
		if errors.Is(node.Err, ErrRelayAvoided) {
			continue
		}
		id := wire.NodeID(node.ID)
		if (id.IsRelay() || furthest.Erased < place) && !id.IsGateway() && (node.Status == nil || node.Status.Erasures.Wiped < place) {
			unwiped = append(unwiped, node.ID)
		}
	}
	unasked, disks := s.unaskedRelays()
	switch {
	case furthest.Collected < place && s.Removal.Blanking:
		return awaitsBlanking
	case furthest.Collected < place:
		return awaitsCopy
	case len(unwiped) > 0:
		return fmt.Sprint("the nodes ", unwiped, " to wipe their disks")
	case len(unasked) > 0 && disks.Wiped < place:
		return fmt.Sprint("some of the relays ", unasked, ", or of those below them, to wipe their disks")
	case disks.Any && disks.Wiped < place:
		return "word of the relays whose sources have just started or changed"
	case furthest.Erased < place && s.Archive.Stall != "":
		return "the archive to be purged, but the leader " + s.Archive.Stall
	case furthest.Erased < place:
		return "any archive to be purged"
	}
	return ""
}
