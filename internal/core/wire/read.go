package wire

import (
	"math/bits"

	"tideline/internal/core/base/prefetch"
)

// Origin says what a ReadRequest's From means.
type Origin uint8

const (
	// FromIndex starts at the first matching entry whose index is at least From.
	FromIndex Origin = iota
	// FromEnd starts at the end of the log. From is 0 or OfItsStreams.
	FromEnd
	// FromOffset starts at an offset. The read must name exactly one stream.
	FromOffset
	// FromTime starts at the first batch by which an entry's time had reached From, in signed milliseconds since 1970.
	// If none has, it starts at the end, which the replica first confirms as for a linearizable read. The read must name
	// one stream or topic, or none. In a read of the whole log, a batch that is dated more than MaxTimeAhead after it was saved
	// counts as of when it was saved, and if the clocks have since leapt as far, the read starts that much earlier. If retention has deleted that batch, the read is refused as Gone.
	FromTime
	// FromOldest starts at the oldest entry that has not been deleted. From is ignored.
	FromOldest
)

// Forever, as a ReadRequest's Until, follows the log without end.
const Forever = ^Index(0)

// OfItsStreams, as the From of a read FromEnd, lets it start as early as just after the last entry of its streams. It gets the same
// entries either way, and its first message tells how far back a search must go.
const OfItsStreams = ^uint64(0)

// SinceNow, as a ReadRequest's Since, is where the log ends when the read begins.
const SinceNow = ^Position(0)

// MaxStripes is how many stripes of one read a client has open at once, over all nodes.
const MaxStripes = 32

// ReadRequest opens a read. The replica sends Entries for as long as it has credit, the first of them at once even
// if it is empty. The read ends with an Entries that is Done, with a Result, or with a Cancel.
type ReadRequest struct {
	ID      RequestID
	Streams []string // None means the whole log.
	// Addressing has one for each of Streams, or none if all are AsStream.
	Addressing []Addressing
	Filter     Filter
	Origin     Origin
	From       uint64
	// Until is the index to stop before. Zero means the end of the log when the read begins.
	Until Index
	// Enough, unless it is 0, is an index at which the reader will stop. Unlike Until it is not waited for, and decides only Result.Unsure.
	Enough Index
	// Linearizable begins the read only once the replica has every append acknowledged before the request was sent.
	Linearizable bool
	// Fresh makes a read with no Until linearizable at a node that has for some seconds had no leader, or has stopped copying.
	// Its own end would pass for the log's.
	Fresh bool
	// Credit is how many bytes of Entries.Data the reader will accept. One message may overdraw it.
	Credit uint32
	// Stripe marks one of several reads that cover the log between them, each from the index where another ends. It is sent
	// the batches that begin in its range, so that none is sent twice, and its last Next is where the last of them ends. If
	// it starts beyond the end of the log, it waits.
	Stripe bool
	// FirstStripe has none before it, so it is also sent a batch that began earlier. A removal can leave a read in the middle of one.
	FirstStripe bool
	// SkipRemoved has entries that were trimmed or erased reported in Entries.Removed. Otherwise the read ends as Gone at the first.
	SkipRemoved bool
	// SkipDeleted is the same for what the operator's rule has deleted. It needs SkipRemoved.
	SkipDeleted bool
	// SkipGivenUp is the same for what was lost and has been given up. Only the search for a key to erase sets it.
	SkipGivenUp bool
	// Since, unless it is 0, has those removals marked as Overtook which the log made beyond this position.
	Since Position
	// HearsSeeking asks for those messages.
	HearsSeeking bool
	// SkipErased is SkipRemoved for erased entries alone. It is never encoded: Kafka's consumers have no other way past them.
	SkipErased bool
	// Polled says that its client must ask for each message, as Kafka's do. It is never encoded.
	Polled bool
	// SeesWithheld lets a door's own read pass into a transaction that is half published. It is never encoded.
	SeesWithheld bool
	// ReadBack, if not nil, has the replica choose the stream and the start. It is never encoded, so only a door can set it.
	ReadBack *ReadBack
}

// Credit lets a read send that many more bytes.
type Credit struct {
	ID    RequestID
	Bytes uint32
}

// Cancel ends a read. It gets no reply, and entries that were already on their way may follow the reply to a later request.
type Cancel struct{ ID RequestID }

// Seeking says that the search for a read's first entries has come a step further. In a distant archive it takes a round trip for each
// level of the index, and any other node would have to begin it again.
type Seeking struct{ ID RequestID }

const tagSeeking = 186

// Fields lists the message's fields for a codec.
func (s *Seeking) Fields(c *Codec) { Uint(c, &s.ID) }

// Entries carries committed batches in the log's order. It accounts for every index in [From, Next): an entry in
// that range that is not here does not belong to the read's streams, or is among the Removed. Batches are never split, so the first and last
// may hold entries outside the range, which the reader drops. Each message's From is the last one's Next.
//
// To resume on any replica, ask again with FromIndex, From = Next, the Until and the Since given here, and SkipRemoved if the read SkipsRemoved.
type Entries struct {
	ID      RequestID
	From    Index
	Next    Index
	Until   Index
	Data    []byte // Deliveries, one after another.
	Removed Removals
	// Before, in the first message of a read from the oldest, is what its streams had lost before From. The ranges may be too wide.
	Before Removals
	// Clock is the leader's wall clock as this node saw it on sending the message, in milliseconds since 1970, or 0. It is
	// late by as much as frames have lately been in reaching the node's readers. So of two nodes, the one whose Clock is
	// further on when it arrives is the better to read from.
	Clock int64
	// Distant says that the entries came from an archive that is slow to answer. The node reads ahead for a read that is not striped.
	Distant bool
	// Since is the request's, with SinceNow made a position. Only the first message has it.
	Since Position
	// End is where a polled read's one stream ended for its readers, if the message may stop short of that. It is never encoded.
	End Offset

	// lent takes the place of Data in a message that a replica has just made. It points into the log, so that the
	// replica's thread copies nothing, and it is encoded as Data would be.
	lent      []Delivery
	lentBytes int
	dense     bool
}

// Lend gives the message its deliveries without copying them. Their memory must never change, and stays in use, whole
// frames of it, until the message is dropped or settled.
func (e *Entries) Lend(deliveries []Delivery) {
	e.lent, e.lentBytes, e.dense = deliveries, 0, false
	for i := range deliveries {
		d := &deliveries[i]
		e.lentBytes += uintBytes(uint64(len(d.Stream))) + len(d.Stream) + uintBytes(uint64(d.Index)) +
			uintBytes(uint64(d.Removed)) + uintBytes(uint64(len(d.Batch))) + len(d.Batch)
	}
}

// LendDensely is Lend for deliveries that are nearly all of their frames, so that to settle them would free nothing.
func (e *Entries) LendDensely(deliveries []Delivery) {
	e.Lend(deliveries)
	e.dense = true
}

// Shrink settles a message that is to be kept for long, if that frees any memory.
func (e *Entries) Shrink() {
	if !e.dense {
		e.Settle()
	}
}

func uintBytes(value uint64) int { return (bits.Len64(value|1) + 6) / 7 }

// Size is the length of Data, or what that will be once the message is settled.
func (e *Entries) Size() int { return len(e.Data) + e.lentBytes }

// Lent is what Lend was given.
func (e *Entries) Lent() []Delivery { return e.lent }

// LentBatches is how many deliveries the message has been lent.
func (e *Entries) LentBatches() int { return len(e.lent) }

// Settle copies what was lent into Data.
func (e *Entries) Settle() {
	if e.lentBytes > 0 {
		c := Codec{data: make([]byte, 0, e.lentBytes)}
		e.codeLent(&c)
		e.Data, e.lent, e.lentBytes = c.data, nil, 0
	}
}

// codeLent asks for each batch well before it copies it. They lie apart, in frames that another processor received.
func (e *Entries) codeLent(c *Codec) {
	const aheadBytes = 4 << 10
	asked, awaitedBytes := 0, 0
	for i := range e.lent {
		for ; asked < len(e.lent) && awaitedBytes < aheadBytes; asked++ {
			prefetch.Bytes(e.lent[asked].Batch, aheadBytes/2)
			awaitedBytes += len(e.lent[asked].Batch)
		}
		e.lent[i].code(c)
		awaitedBytes -= len(e.lent[i].Batch)
	}
}

// Done reports whether this is the read's last message.
func (e *Entries) Done() bool { return e.Next >= e.Until }

// Delivery is a batch with its place in the log.
type Delivery struct {
	Stream string
	Index  Index // Of the batch's first entry.
	Batch  Batch
	// Removed is how many of its first entries have been trimmed. The reader drops them.
	Removed uint32
}

// Deliveries calls visit for each delivery, having checked its batch's checksum. One that is lent was checked as it came
// into this process.
func (e *Entries) Deliveries(visit func(Delivery)) error {
	for _, delivery := range e.lent {
		visit(delivery)
	}
	c := Codec{data: e.Data, decoding: true}
	var delivery Delivery
	for c.remaining() > 0 {
		if delivery.code(&c); c.failed || !delivery.Batch.Intact() {
			return ErrMalformed
		}
		visit(delivery)
	}
	return nil
}

// BatchSizes calls visit with the stream and length of each batch, or of several in a row that have one stream. It reads none of them.
func (e *Entries) BatchSizes(visit func(stream string, bytes int)) {
	bytes := 0
	for i := range e.lent {
		if bytes += len(e.lent[i].Batch); i+1 == len(e.lent) || e.lent[i+1].Stream != e.lent[i].Stream {
			visit(e.lent[i].Stream, bytes)
			bytes = 0
		}
	}
	var name string
	for c := (Codec{data: e.Data, decoding: true}); c.remaining() > 0 && !c.failed; {
		stream, _, batch := takeDelivery(&c)
		if name != string(stream) {
			name = string(stream)
		}
		visit(name, len(batch))
	}
}

// takeDelivery decodes one without copying its stream's name.
func takeDelivery(c *Codec) (stream []byte, index Index, batch []byte) {
	stream, index = c.takeBytes(), Index(c.takeUvarint())
	Uint(c, new(uint32))
	return stream, index, c.takeBytes()
}

// Pieces cuts a message that has been received after each compressed batch. Any of those may expand ten thousand
// times, so a reader that decodes one piece at a time needs memory for only one. The pieces share the message's memory.
// The first has all of its removals.
func (e *Entries) Pieces(yield func(*Entries) bool) {
	rest := e
	c := Codec{data: e.Data, decoding: true}
	for start, afterCompressed := 0, false; c.remaining() > 0; {
		at := c.at
		_, index, batch := takeDelivery(&c)
		if afterCompressed && !c.failed && rest.From < index && index < rest.Next {
			piece := &Entries{ID: e.ID, From: rest.From, Next: index, Until: e.Until, Data: e.Data[start:at]}
			if piece.Removed, piece.Before = rest.Removed, rest.Before; !yield(piece) {
				return
			}
			rest = &Entries{ID: e.ID, From: index, Next: e.Next, Until: e.Until, Data: e.Data[at:]}
			start = at
		}
		afterCompressed = Batch(batch).Compressed()
	}
	yield(rest)
}

// EndRequest asks where the log and some of its streams end.
type EndRequest struct {
	ID           RequestID
	Streams      []string
	Linearizable bool
}

// End answers an EndRequest with figures from one instant.
type End struct {
	ID      RequestID
	Index   Index    // The number of entries in the log.
	Offsets []Offset // The number of entries in each stream that was named.
	// Partitions is, for each of those names, how many the topic of that name has, or 0.
	Partitions []uint32
	// Former, if one name was asked about, is where each partition ended when a topic of that name last lost it. See Topic.Starts.
	Former []Offset
	LogID  LogID // The last frame that these figures take in.
	Floor  Floor // For counting between offsets.
}

func (d *Delivery) code(c *Codec) {
	c.Text(&d.Stream)
	Uint(c, &d.Index)
	Uint(c, &d.Removed)
	c.Bytes((*[]byte)(&d.Batch))
}

func (r *ReadRequest) Fields(c *Codec) {
	Uint(c, &r.ID)
	Each(c, &r.Streams, (*Codec).Text)
	Uint(c, &r.Origin)
	Uint(c, &r.From)
	Uint(c, &r.Until)
	c.Bool(&r.Linearizable)
	Uint(c, &r.Credit)
	c.Flags(&r.Stripe, &r.SkipRemoved, &r.FirstStripe, &r.HearsSeeking, &r.SkipDeleted, &r.SkipGivenUp, &r.Fresh)
	Each(c, &r.Addressing, Uint)
	r.Filter.Fields(c)
	Uint(c, &r.Since)
	Uint(c, &r.Enough)
}

func (credit *Credit) Fields(c *Codec) {
	Uint(c, &credit.ID)
	Uint(c, &credit.Bytes)
}

func (cancel *Cancel) Fields(c *Codec) { Uint(c, &cancel.ID) }

func (e *Entries) Fields(c *Codec) {
	Uint(c, &e.ID)
	Uint(c, &e.From)
	Uint(c, &e.Next)
	Uint(c, &e.Until)
	Int(c, &e.Clock)
	c.Bool(&e.Distant)
	Uint(c, &e.Since)
	List(c, (*[]Removal)(&e.Removed))
	List(c, (*[]Removal)(&e.Before))
	if e.lentBytes == 0 {
		c.Bytes(&e.Data)
		return
	}
	c.Count(e.lentBytes)
	e.codeLent(c)
}

func (r *EndRequest) Fields(c *Codec) {
	Uint(c, &r.ID)
	Each(c, &r.Streams, (*Codec).Text)
	c.Bool(&r.Linearizable)
}

func (e *End) Fields(c *Codec) {
	Uint(c, &e.ID)
	Uint(c, &e.Index)
	Each(c, &e.Offsets, Uint)
	Each(c, &e.Partitions, Uint)
	Each(c, &e.Former, Uint)
	e.LogID.Fields(c)
	Uint(c, &e.Floor)
}
