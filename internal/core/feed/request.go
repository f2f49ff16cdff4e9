package feed

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"tideline/internal/core/base/fair"
	"tideline/internal/core/feed/fanout"
	"tideline/internal/core/wire"
)

// Reader is one connection's reads and queries.
type Reader struct {
	User string // Users take turns. It is empty without security.
	// IsEdge marks an edge's tunnel, which the fan-out stage cannot reach, so its reads are never lent.
	IsEdge bool

	connection uint64
	send       func(wire.Message)
	reads      []*read
	byID       map[wire.RequestID]*read
	// fading has the IDs of reads that were closed while on loan. A new read with such an ID waits until the loan has ended.
	fading map[wire.RequestID]bool

	queries      []*query // Past their barriers, and answered in this order.
	scheduled    bool     // It is in one of the Feed's queryQueues.
	heldBytes    int
	stripesTrail trail
	restUntil    time.Duration // For its stripes.

	// counted says that it is among Feed.readers: it has a read open, and has not just been asked to leave.
	counted, dismissed bool
	clogged            bool
	closed             bool
	wantsProofs        bool
}

// NewReader makes the reader for a connection.
func NewReader(connection uint64, send func(wire.Message)) *Reader {
	return &Reader{connection: connection, send: send}
}

// SetClogged holds back a connection's reads and queries, or lets them go on. Each read has credit of its own, so only
// this bounds their sum.
func (f *Feed) SetClogged(reader *Reader, clogged bool) {
	reader.clogged = clogged
	for _, r := range reader.reads {
		if clogged {
			f.recall(r)
		} else if !r.queued {
			f.release(r)
		}
	}
	f.scheduleQueries(reader)
}

// Reading reports whether it has a read open.
func (reader *Reader) Reading() bool { return len(reader.reads) > 0 }

func (reader *Reader) add(r *read) {
	if reader.byID == nil {
		reader.byID = make(map[wire.RequestID]*read)
	}
	reader.byID[r.id] = r
	r.slot = len(reader.reads)
	reader.reads = append(reader.reads, r)
}

func (reader *Reader) remove(r *read) {
	delete(reader.byID, r.id)
	last := len(reader.reads) - 1
	moved := reader.reads[last]
	moved.slot = r.slot
	reader.reads[r.slot] = moved
	reader.reads[last] = nil
	reader.reads = reader.reads[:last]
}

func (reader *Reader) refuse(id wire.RequestID, refusal *wire.Result) {
	refusal.ID = id
	reader.send(refusal)
}

// read is one open ReadRequest.
type read struct {
	reader *Reader
	id     wire.RequestID
	slot   int // Its place in reader.reads.
	bytes  int // The memory that is reserved for it.
	cursor
	filter       wire.Filter
	credit       int64
	older, newer *read

	subscriptions []subscription
	active        []*subscription // Those whose streams may have entries for it. The rest are parked.

	// mayBeEarly marks a read back that began while a gap was being filled. Unavailable would have the door fail a batch for good.
	mayBeEarly    bool
	isReadBack    bool
	seesWithheld  bool
	plannedOffset wire.Offset // For wire.Entries.End.

	since        wire.Position // See wire.ReadRequest.Since.
	reachesBack  bool          // It is from what was the oldest entry at a Since before it began.
	enough       wire.Index    // See wire.ReadRequest.Enough.
	endAtStart   wire.Index    // The log's.
	isBefore1970 bool          // It is from such a time, before which the indexes tell no times apart.
	inquiry      *inquiry
	narrowing    narrowing
	acquittal    acquittal // Of its last inquiry.
	metDeleted   bool      // Its next pull must go by views, which can pass over what the operator's rule has deleted.
	polled       bool
	hearsSeeking bool
	inPacks      bool   // Its last pull went by views, and a convoy's stretch has none.
	coldSince    uint64 // The erasures that had been collected when its latest turn in a lane began.
	started      bool
	told         wire.Index    // The Next of the last message. The cursor moves on silently over other streams' entries.
	silentSince  time.Duration // See owesProgress.
	plannedEnd   wire.Index    // The end of the log when its entries were last pulled.
	plannedAt    wire.Position // The same, as a position.
	queued       bool          // It is waiting for something other than entries or credit.
	fair.Ticket                // Its place in that queue.
	loan         fanout.Loan   // Not 0 while the fan-out stage has it.
	recalled     bool
	closed       bool
	backlogged   bool          // Its last pull did not reach the end of the log.
	waitingSince time.Duration // When it joined a lane.
	paced        bool          // See pacer.
	pacedSince   time.Duration
	restUntil    time.Duration
	uncharged    int64 // What its jobs have cost since its last message.
	usage        usage
	trail        trail
	stride       int  // How often its turns in the archive have doubled.
	archiveTurns int  // How many of those have ended.
	inArchive    bool // The message that is being sent came from there.
	fromLane     bool // It came from there or from the disk.
	isExpress    bool // See replay.
	bySegment    bool // It has met a lost segment, so each turn keeps to one, and gives all that comes before the loss.
}

// firstStream is the only stream of a read that starts from an offset or a time. The empty name is the whole log.
func (r *read) firstStream() string { return r.subscriptions[0].stream }

// standsIn reports whether the read's next index is known, and is in [from, to).
func (r *read) standsIn(from, to wire.Index) bool {
	return r.origin == wire.FromIndex && !r.inPacks && from <= wire.Index(r.from) && wire.Index(r.from) < to
}

// Open begins a read.
func (f *Feed) Open(reader *Reader, request *wire.ReadRequest) {
	if earlier := reader.byID[request.ID]; earlier != nil && earlier.loan != 0 && earlier.until != wire.Forever {
		f.close(earlier) // The client can hear of its end before the feed does.
	}
	if err := reader.check(request); err != nil {
		reader.refuse(request.ID, &wire.Result{Code: wire.Invalid, Detail: err.Error()})
		return
	}
	bytes := Footprint(request)
	if refusal := f.reserve(reader, bytes); refusal != nil {
		reader.refuse(request.ID, refusal)
		return
	}
	r := &read{
		reader: reader, id: request.ID, bytes: bytes, credit: max(1, int64(request.Credit)), queued: true, filter: request.Filter,
		cursor: cursor{
			wholeLog: len(request.Streams) == 0, stripe: request.Stripe, origin: request.Origin, from: request.From, until: request.Until,
			skips: skips{request.SkipsRemoved(), request.SkipErased, request.SkipDeleted, request.SkipGivenUp}, firstStripe: request.FirstStripe,
		},
		since: request.Since, polled: request.Polled, hearsSeeking: request.HearsSeeking,
	}
	r.reachesBack = request.Origin == wire.FromOldest && request.Since != 0 && request.Since != wire.SinceNow
	r.enough, r.isBefore1970 = cmp.Or(request.Enough, wire.Forever), request.Origin == wire.FromTime && int64(request.From) <= 0
	r.isReadBack = request.ReadBack != nil
	r.seesWithheld = r.isReadBack || request.SeesWithheld
	r.mayBeEarly = r.isReadBack && f.archives.IsFilling()
	r.subscriptions = newSubscriptions(r, addressesOf(request))
	reader.add(r)
	f.recount(reader)
	rowGate{f}.whenKnown(r, func() {
		// A start that seems beyond the end may only be beyond this replica's copy, so find out before refusing it. So may a
		// time, and a read that began at the end of a stale copy would be given entries from long before it.
		unreached := r.origin == wire.FromTime && f.state.Stream(r.firstStream()).End.Time < int64(r.from)
		mustBeCurrent := request.Linearizable || f.beyondEnd(r) || unreached || f.lacksPartition(r) || f.freshness.doubts(f.now, request)
		lacksEnd := func() bool {
			return request.Linearizable && (r.until == 0 || r.origin == wire.FromEnd) && f.withholding.firstStopOf(r) != wire.Forever
		}
		f.withholding.whenWhole(reader, mustBeCurrent, lacksEnd, func(refusal *wire.Result) {
			if refusal != nil {
				f.fail(r, refusal)
			}
			rowGate{f}.whenKnown(r, func() { f.begin(r) })
		})
	})
}

func (f *Feed) begin(r *read) {
	end := f.state.Entries()
	if f.beyondEnd(r) {
		refusal := &wire.Result{Code: wire.BeyondEnd, Index: end, Offset: f.state.Stream(r.firstStream()).End.Offset}
		refusal.Detail = fmt.Sprintf("the read starts at %d, which is beyond the end: the log has %d entries", r.from, end)
		if r.origin == wire.FromOffset {
			refusal.Detail = fmt.Sprintf("the read starts at offset %d, which is beyond the end: the stream's next is %d", r.from, refusal.Offset)
		}
		f.fail(r, refusal)
		return
	}
	if end = min(end, f.withholding.firstStopOf(r)); r.origin == wire.FromEnd {
		r.origin, r.from = wire.FromIndex, uint64(min(end, endOfStreams(f.state, r)))
	}
	if r.origin == wire.FromTime && r.wholeLog {
		r.from = uint64(f.state.Hindsight.SearchFrom(int64(r.from)))
	}
	if r.endAtStart = end; r.until == 0 {
		r.until = end
	}
	if r.since == wire.SinceNow {
		r.since = f.state.LogID.End
	}
	f.subscribe(r)
	if missed := missedPartitions(f.state, r); len(missed) > 0 {
		if refusal := f.widen(r, missed); refusal != nil {
			f.fail(r, refusal)
			return
		}
	}
	r.goneBefore = r.goneAtOutset(f.state)
	f.convoy.expectUsage(r)
	f.reviseNarrowing(r)
	f.release(r)
}

func (f *Feed) beyondEnd(r *read) bool {
	return r.origin == wire.FromIndex && !r.stripe && wire.Index(r.from) > f.state.Entries() ||
		r.origin == wire.FromOffset && wire.Offset(r.from) > wire.Lift(f.state.Rescues.Floor(), f.state.Stream(r.firstStream()).End.Offset)
}

func (reader *Reader) check(request *wire.ReadRequest) error {
	switch streams := len(request.Streams); {
	case len(reader.reads) >= wire.MaxOpenReads:
		return fmt.Errorf("a connection has at most %d reads open", wire.MaxOpenReads)
	case reader.byID[request.ID] != nil:
		return errors.New("a read with this request ID is open")
	case request.Origin > wire.FromOldest:
		return errors.New("the read has an unknown origin")
	case request.Origin == wire.FromOffset && streams != 1:
		return errors.New("a read from an offset names exactly one stream")
	case request.Origin == wire.FromOffset && slices.Contains(request.Addressing, wire.AsTopic):
		return errors.New("each partition has its own offsets, so a read of a topic from an offset names one")
	case request.Origin == wire.FromTime && streams > 1:
		return errors.New("a read from a time names at most one stream or topic")
	}
	if err := request.CheckAddresses(); err != nil {
		return err
	}
	return checkStreams(request.Streams)
}

func checkStreams(streams []string) error {
	if len(streams) > wire.MaxStreamsPerRead {
		return fmt.Errorf("a read names at most %d streams", wire.MaxStreamsPerRead)
	}
	for _, stream := range streams {
		if err := wire.CheckName(stream); err != nil {
			return fmt.Errorf("stream: %w", err)
		}
	}
	return nil
}

// Credit lets a read send more.
func (f *Feed) Credit(reader *Reader, credit *wire.Credit) {
	if r := reader.byID[credit.ID]; r != nil {
		if r.credit += int64(credit.Bytes); !r.queued {
			f.release(r)
		} else if r.loan != 0 {
			f.order(fanout.Credit{Loan: r.loan, Bytes: credit.Bytes})
		}
	}
}

// Cancel ends a read.
func (f *Feed) Cancel(reader *Reader, id wire.RequestID) {
	if r := reader.byID[id]; r != nil {
		f.close(r)
	}
}

// Close ends all of a reader's reads and queries.
func (f *Feed) Close(reader *Reader) {
	reader.closed = true
	for _, q := range reader.queries {
		f.free(reader, q.bytes)
	}
	reader.queries = nil
	f.keepTrail(reader, &reader.stripesTrail, nil)
	for len(reader.reads) > 0 {
		f.close(reader.reads[0])
	}
}

// Readers is how many connections are reading.
func (f *Feed) Readers() int { return f.readers }

// Dismiss reports whether a reader is one too many. It then does not count until it asks again, so that of a hundred
// that ask at once, only those in excess are sent away.
func (f *Feed) Dismiss(reader *Reader, limit int) bool {
	reader.dismissed = false
	f.recount(reader)
	reader.dismissed = reader.counted && f.readers > limit
	f.recount(reader)
	return reader.dismissed
}

func (f *Feed) recount(reader *Reader) {
	if reader.counted {
		f.readers--
	}
	if reader.counted = len(reader.reads) > 0 && !reader.dismissed; reader.counted {
		f.readers++
	}
}
