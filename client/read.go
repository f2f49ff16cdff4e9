package client

import (
	"bytes"
	"context"
	"io"
	"iter"
	"math"
	"slices"
	"time"

	"tideline/internal/core/caller"
	"tideline/internal/core/wire"
)

// Entry is a saved record. Its bytes are the reader's to keep, but they share memory with the entries that arrived
// with them, so copy what is kept for long.
type Entry struct {
	Index  uint64 // Its place in the whole log, from 0.
	Offset uint64 // Its place in its stream, from 0.
	Record
	// FollowsRemoval says that on its way to this entry the read passed over some that were deleted or have expired, as one from the
	// oldest does unasked. Query.OnRemoved is told which.
	FollowsRemoval bool
}

// Query says what to read. The zero Query reads the whole log, from its oldest entry to its present end.
type Query struct {
	// Streams and Topics say what to read, and with neither that is everything. Entries always come in the log's order.
	// A stream that is only the first of a topic's partitions is refused with ErrInvalid, even in the middle of a read.
	Streams []string
	// Topics are read with all their partitions, and any that are added meanwhile. One that does not exist is ErrNoTopic,
	// except that a read which follows without end waits for it.
	Topics []string
	// Partitions, if there are any, are the only ones to read of each topic.
	Partitions []int
	// Prefix takes the place of Streams and Topics: it reads every stream whose name begins so, new ones included. The replica
	// goes through the whole log for it only if it has over 1,024 streams, or over an eighth of the entries.
	Prefix string
	// Shards, unless it is zero, divides the streams by their names into so many, up to 64, of which only number Shard is read.
	Shard, Shards int
	From          Start
	// Follow waits for new entries instead of stopping at the end, and outlasts any outage.
	// That saves polling, by an amount that was not measured. It is off because such a read does not end by itself. Turn it
	// on for a consumer. See journal/decisions/reads/read-path.md.
	Follow bool
	// Until, unless it is zero, is the index to stop before, whether or not the log has come that far yet.
	Until uint64
	// Linearizable includes every append that was acknowledged before the read began. Otherwise the replica may be a
	// little behind, and see Stale.
	// It is off because it waits for the leader to be confirmed, and so fails without a majority. Turn it on if the read must
	// see others' appends. The gain is that promise, and has no figure. See journal/bugs/writes/W35-an-answer-that-counted-late.md for
	// its limit.
	Linearizable bool
	// Stale lets a read to the present end be answered by a node that has had no leader for some seconds, or has stopped copying.
	// That gains an answer while there is no majority. It is off because such a copy may lack any number of entries, and the read
	// fails with ErrUnavailable instead. Turn it on if old data is better than none. Node implies it.
	// See journal/bugs/reads/U5-an-old-copy-passed-for-whole.md.
	Stale bool
	// Node, unless it is zero, is the only replica to read from. By default clients spread over the followers or the
	// relays, leave one that is slow, and read from several at once if the read is a heavy one.
	Node int
	// OnRemoved lets the read pass over entries that have been deleted or have expired, and is told of them before any later entry
	// is returned. It must be brief, and must not call the client.
	//
	// Without it the read fails there with ErrGone, unless From is zero. Such a read asks for what is left: it begins each stream
	// at its oldest entry, and fails only if one of them then loses an entry that it has not had. Entry.FollowsRemoval still
	// shows where any were missing.
	OnRemoved func(Removal)
}

// Start is where a read begins. The zero Start is the oldest entry that has not been deleted.
type Start struct {
	given, isLast bool
	origin        wire.Origin
	from          uint64
}

// AtIndex starts at an index of the whole log, or at any Reader.Position.
func AtIndex(index uint64) Start {
	origin, from := wire.StartAtPlace(index)
	return Start{given: true, origin: origin, from: from}
}

// AtOffset starts at a place in a stream. The query must name exactly one, or one partition.
func AtOffset(offset uint64) Start { return Start{given: true, origin: wire.FromOffset, from: offset} }

// AtTime starts with the first append by which some entry's time had reached t. The query names one stream or topic, or none.
// With none, an entry that is dated more than an hour after it was saved counts as of when it was saved.
func AtTime(t time.Time) Start {
	return Start{given: true, origin: wire.FromTime, from: uint64(t.UnixMilli())}
}

// AtEnd starts after the latest entry.
func AtEnd() Start { return Start{given: true, origin: wire.FromEnd} }

// AtLast starts with the last so many entries before Until or the present end, or with all that are left. The read passes over removed
// entries. Unless it follows, it ends with the last of them.
func AtLast(count uint64) Start { return Start{given: true, isLast: true, from: count} }

func (q *Query) encode() *wire.ReadRequest {
	request := &wire.ReadRequest{Origin: wire.FromOldest, Until: wire.Index(q.Until), Linearizable: q.Linearizable}
	request.Fresh = !q.Stale && q.Node == 0
	request.Select(q.Streams, q.Topics, q.Partitions)
	inRange := func(number int) uint8 { return uint8(min(uint(number), math.MaxUint8)) } // So one that is out of range stays so.
	request.Filter = wire.Filter{Prefix: q.Prefix, Shard: inRange(q.Shard), Shards: inRange(q.Shards)}
	if q.From.given {
		request.Origin, request.From = q.From.origin, q.From.from
	}
	if q.Follow && q.Until == 0 {
		request.Until = wire.Forever
	}
	return request
}

// Read yields the entries that the query asks for. An error, the context's included, is the last thing yielded.
func (c *Client) Read(ctx context.Context, query Query) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		reader, err := c.Open(ctx, query)
		if err != nil {
			yield(Entry{}, err)
			return
		}
		defer reader.Close()
		reader.All(ctx)(yield)
	}
}

// Reader is an open read. One goroutine at a time may take entries from it, and any may close it.
type Reader struct {
	client *Client
	call   caller.Call
	ready  chan struct{}
	inbox  []*wire.Entries // Under the client's lock. Credit bounds it.
	// visitor, also under that lock, is set while Visit waits with an empty inbox.
	visitor func([]Entry) bool

	entries  []Entry // Of the message in hand.
	taken    int
	owed     int    // That message's size, which is given back as credit once its entries are taken.
	position uint64 // Where that message ends.
	damage   error
	removals removals
	// awaitedTime is that of AtTime, until a batch has reached it.
	awaitedTime *int64
}

// Open begins a read, and returns once its starting point is fixed: a read from AtEnd will then miss nothing that is
// appended afterwards. The context limits only the opening. The reader must be closed.
func (c *Client) Open(ctx context.Context, query Query) (_ *Reader, err error) {
	if query.From.isLast {
		if query, err = c.aimAtLast(ctx, query); err != nil {
			return nil, err
		}
	}
	return c.openRead(ctx, query, newRemovals(&query))
}

func (c *Client) findNode(ctx context.Context, id int) error {
	c.locate(ctx, id)
	return checkNodeIDs(id)
}

func (r *Reader) submit(request *wire.ReadRequest, node int, timeout time.Duration) {
	r.call = caller.Call{Request: request, Node: wire.NodeID(node), Timeout: timeout, Tag: r}
	r.client.step(func(now time.Duration) { r.client.caller.Submit(now, &r.call) })
}

func (c *Client) openRead(ctx context.Context, query Query, removals removals) (*Reader, error) {
	if err := c.findNode(ctx, query.Node); err != nil {
		return nil, err
	}
	r := &Reader{client: c, ready: make(chan struct{}, 1), removals: removals}
	if query.From.origin == wire.FromTime {
		r.awaitedTime = new(int64(query.From.from))
	}
	timeout := c.timeout
	if query.Follow {
		timeout = 0
	}
	r.submit(r.removals.askIn(query.encode()), query.Node, timeout)
	if c.needsLocating(query.Node) {
		opening, opened := context.WithCancel(ctx)
		defer opened()
		go c.keepLocating(opening, query.Node)
	}
	select {
	case <-r.ready:
	case <-ctx.Done():
		c.cancel(&r.call)
		if err := failure(ctx, &r.call.Outcome); err != nil {
			return nil, err
		}
	}
	if err := r.refill(ctx); err != nil {
		r.Close()
		return nil, err
	}
	return r, nil
}

// deliver takes a message that is only lent, and reports whether the caller now has credit to grant.
func (r *Reader) deliver(message *wire.Entries) (creditDue bool) {
	for piece := range message.Pieces {
		if r.deliverPiece(piece) {
			creditDue = true
		}
	}
	return creditDue
}

func (r *Reader) deliverPiece(message *wire.Entries) (creditDue bool) {
	if r.visitor != nil {
		r.show(message)
		return r.client.caller.Consumed(&r.call, len(message.Data))
	}
	kept := *message
	kept.Data = bytes.Clone(message.Data)
	if last := len(r.inbox) - 1; last > 0 && len(r.inbox[last].Data)+len(r.inbox[last].Removed) == 0 {
		r.inbox = r.inbox[:last] // It only told of progress, and no credit bounds those.
	}
	r.inbox = append(r.inbox, &kept)
	nudge(r.ready)
	return false
}

func (r *Reader) finish(*caller.Call) { nudge(r.ready) }

// Next waits for the next entry. It returns io.EOF at the end of the read. If the context ends first, it returns the
// context's error and the reader can still be used.
func (r *Reader) Next(ctx context.Context) (Entry, error) {
	for r.taken == len(r.entries) {
		if err := ctx.Err(); err != nil {
			return Entry{}, &Error{cause: err}
		}
		if err := r.refill(ctx); err != nil {
			return Entry{}, err
		}
	}
	r.taken++
	return r.entries[r.taken-1], nil
}

// All yields the remaining entries, as Client.Read does.
func (r *Reader) All(ctx context.Context) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		for {
			entry, err := r.Next(ctx)
			if err == io.EOF || !yield(entry, err) || err != nil {
				return
			}
		}
	}
}

// Position is the index at which another read would go on from this one. Every matching entry before it has been
// returned. It may be well past the last of them, since the entries of other streams are skipped.
// Until a read from AtTime has reached that time, it gives a number of 2^52 or more, which stands for the time. AtIndex takes that
// too, but a cursor does not.
func (r *Reader) Position() uint64 {
	if r.awaitedTime != nil {
		return wire.PlaceOfTime(*r.awaitedTime)
	}
	return r.index()
}

func (r *Reader) index() uint64 {
	if r.taken < len(r.entries) {
		return r.entries[r.taken].Index
	}
	return r.position
}

// Buffered is how many entries Next is sure to return without waiting. Zero is a good time to flush output.
func (r *Reader) Buffered() int { return len(r.entries) - r.taken }

// Close ends the read.
func (r *Reader) Close() { r.client.cancel(&r.call) }

// refill waits for the next message, and unpacks it on this goroutine, outside the client's lock.
func (r *Reader) refill(ctx context.Context) error {
	if r.damage != nil {
		return r.damage
	}
	message, err := r.await(ctx)
	if err != nil {
		return err
	}
	if r.hold(message); r.Buffered() > 0 {
		return nil // Any damage comes after these.
	}
	return r.damage
}

func (r *Reader) await(ctx context.Context) (*wire.Entries, error) {
	for {
		if message, err := r.take(nil); message != nil || err != nil {
			return message, err
		}
		select {
		case <-r.ready:
		case <-ctx.Done():
			return nil, &Error{cause: ctx.Err()}
		}
	}
}

func damaged(err error) error {
	return &Error{Detail: "a replica sent damaged entries: " + err.Error()}
}

// take returns the next message, or why there will be none, or neither. In that last case it leaves the visitor, if
// there is one, to be shown what arrives.
func (r *Reader) take(visitor func([]Entry) bool) (*wire.Entries, error) {
	clear(r.entries)
	r.entries, r.taken = r.entries[:0], 0
	c := r.client
	c.mu.Lock()
	defer c.mu.Unlock()
	if r.call.Outcome.Verdict == caller.Pending && c.caller.Consumed(&r.call, r.owed) {
		c.carryOut(c.now())
	}
	r.owed = 0
	switch outcome := &r.call.Outcome; {
	case outcome.Cause == caller.Cancelled:
		return nil, &Error{cause: ErrClosed}
	case len(r.inbox) > 0:
		message := r.inbox[0]
		r.inbox = slices.Delete(r.inbox, 0, 1)
		return message, nil
	case outcome.Verdict == caller.Pending:
		r.visitor = visitor
		return nil, nil
	case outcome.Verdict == caller.Succeeded:
		return nil, io.EOF
	default:
		return nil, failure(context.Background(), outcome)
	}
}

// hold makes a message the one in hand.
func (r *Reader) hold(message *wire.Entries) {
	r.entries, r.owed = r.unpack(r.entries, message), len(message.Data)
}

// unpack appends a message's entries to an empty list, and moves the reader past it unless it is damaged.
func (r *Reader) unpack(entries []Entry, message *wire.Entries) []Entry {
	var record wire.RawRecord
	message, overtaking := message.BeforeOvertaking()
	err := caller.UnpackInto(r.skipEarly(message), &record, func(stream string, index wire.Index, offset wire.Offset) {
		entries = append(entries, Entry{})
		added := &entries[len(entries)-1] // It is filled in place, since a copy costs as much as the rest.
		added.Index, added.Offset, added.Time = uint64(index), uint64(offset), time.UnixMilli(record.Time)
		added.Stream, added.Key, added.Value = stream, record.Key, record.Value
		if record.HeaderCount > 0 {
			for name, value := range record.Headers() {
				added.Headers = append(added.Headers, Header{Name: string(name), Value: value})
			}
		}
	})
	if err != nil {
		r.damage = damaged(err)
		return entries[:0]
	}
	if r.removals.note(message, entries); overtaking != nil {
		r.damage = &Error{reason: ErrGone, Detail: overtaking.Overtaking(), Unsure: overtaking.Unsure}
	}
	r.position = uint64(message.Next)
	return entries
}

// skipEarly leaves out the batches before the first that has reached the read's time. A read from a time that has yet to come
// starts at the end of the log, and is sent all that follows.
func (r *Reader) skipEarly(message *wire.Entries) *wire.Entries {
	if r.awaitedTime == nil {
		return message
	}
	rest := *message
	rest.From = rest.Next
	_ = message.Deliveries(func(delivery wire.Delivery) { // Unpacking meets any damage again.
		if r.awaitedTime != nil && delivery.Batch.MaxTime() >= *r.awaitedTime {
			rest.From, r.awaitedTime = max(message.From, delivery.Index), nil
		}
	})
	return &rest
}

// End is where the log and some of its streams ended at one instant.
type End struct {
	Index   uint64   // The number of entries in the log.
	Offsets []uint64 // The number in each stream that was asked about, which is also its next offset.
}

// End asks where the log and the given streams end. The answer is linearizable. For a topic, see Client.Topic.
func (c *Client) End(ctx context.Context, streams ...string) (End, error) {
	call := &caller.Call{Request: &wire.EndRequest{Streams: slices.Clone(streams), Linearizable: true}}
	if err := c.do(ctx, call); err != nil {
		return End{}, err
	}
	reply := call.Outcome.Reply.(*wire.End)
	end := End{Index: uint64(reply.Index)}
	for _, offset := range reply.Offsets {
		end.Offsets = append(end.Offsets, uint64(offset))
	}
	return end, nil
}
