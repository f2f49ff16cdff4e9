package bench

import (
	"context"
	"time"

	"tideline/internal/check/audit"
	"tideline/internal/core/wire"
	"tideline/internal/net/poll"
)

// System is the log under test, as seen through one of its doors.
type System interface {
	// Connect makes a client with a new ID and no knowledge of the leader. It does not wait for the network.
	Connect(Placement) Client
	// Replicas lists the cluster's members.
	Replicas() []wire.NodeID
	// Inspect asks one replica about itself.
	Inspect(ctx context.Context, replica wire.NodeID) (ReplicaView, error)
	// Handover moves leadership to a replica, or with 0 to any other.
	Handover(ctx context.Context, to wire.NodeID) error
}

// Peer is a System that has offsets and no indexes: Kafka's protocol, or another log that is run for comparison.
type Peer interface {
	System
	// CreateStreams is called on one part of a run, and then UseStreams on all.
	CreateStreams(ctx context.Context, names []string) error
	UseStreams(names []string)
}

// Strangers is the part of a System for a cluster whose replicas cannot be seen.
type Strangers struct{ System }

// Replicas lists none, so that none is inspected.
func (Strangers) Replicas() []wire.NodeID { return nil }

// Placement is how a client fits into the generator.
type Placement struct {
	// ReadAheadBytes, unless it is zero, bounds what a read fetches before it is asked for.
	ReadAheadBytes int
	// Timeout, unless it is zero, limits each append.
	Timeout time.Duration
	// Pollers, if set, should adopt the client's connections. A producer's are then served by the thread that feeds them.
	Pollers *poll.Group
}

// Client is one client ID and connection. It retries through failures by itself.
type Client interface {
	// Greet connects to the leader, and appends nothing.
	Greet(ctx context.Context) error
	// Append never blocks, and does not keep the records. It calls done exactly once, from any goroutine.
	Append(stream string, records []wire.Record, done func(audit.Answer))
	// End finds, linearizably, the length of the log and of each stream.
	End(ctx context.Context, streams []string) (wire.Index, []wire.Offset, error)
	// Open begins a read.
	Open(ctx context.Context, query Query) (Reader, error)
	// Close ends all calls, and returns after the last done.
	Close()
}

// Query is a read. With neither Until nor Linearizable it follows the log for ever.
type Query struct {
	Streams      []string      // None means all.
	From         wire.Index    // audit.Anywhere means the end.
	Offsets      []wire.Offset // For a system with no indexes, in place of From: one for each stream.
	Until        wire.Index
	Linearizable bool        // Read to the present end.
	Replica      wire.NodeID // If set, read this replica's own copy.
}

// Reader is an open read.
type Reader interface {
	// Next waits for an entry, and returns io.EOF after the last. The reader survives the end of the context.
	Next(ctx context.Context, entry *audit.Entry) error
	// Buffered reports whether another entry has already arrived.
	Buffered() bool
	// Position is the index before which everything has been returned.
	Position() wire.Index
	Close()
}

// Lender is a Reader that can also show entries where they land, with no copying and no goroutine to wake.
type Lender interface {
	// Lend is each, for a visitor that never blocks. It may go on for a few entries after being told to stop.
	Lend(ctx context.Context, visit visitor) error
}

// visitor may not keep the entry. Arrived is false for one that came together with the last.
type visitor func(entry *audit.Entry, arrived bool) (more bool)

// each visits entries until it is told to stop, or Next fails.
func each(ctx context.Context, reader Reader, visit visitor) error {
	var entry audit.Entry
	for arrived := true; ctx.Err() == nil; arrived = !reader.Buffered() {
		if err := reader.Next(ctx, &entry); err != nil || !visit(&entry, arrived) {
			return err
		}
	}
	return ctx.Err()
}

// eachQuickly is each for a visitor that never blocks.
func eachQuickly(ctx context.Context, reader Reader, visit visitor) error {
	if lender, ok := reader.(Lender); ok {
		return lender.Lend(ctx, visit)
	}
	return each(ctx, reader, visit)
}

// ReplicaView is what a replica says of itself.
type ReplicaView struct {
	Leads        bool
	Term         wire.Term
	Entries      wire.Index
	MissingBytes uint64
	Trusted      bool // It votes and answers readers.
	Formatting   bool
	// It has dropped the segments before FirstLocal, and its committed log ends in OpenSegment.
	FirstLocal, OpenSegment uint64
}
