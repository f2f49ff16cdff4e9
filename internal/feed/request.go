package feed

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"tideline/internal/raft"
	"tideline/internal/wire"
)

const maxBarriers = 1 << 16

// Reader is one connection's reads.
type Reader struct {
	send  func(wire.Message)
	reads []*read
	// counted says that it is among Feed.readers: it has a read open, and has not just been asked to leave.
	counted, dismissed bool
	clogged            bool
}

// NewReader makes the reader for a connection.
func NewReader(send func(wire.Message)) *Reader { return &Reader{send: send} }

// SetClogged holds back a connection's reads, or lets them go on. Each has credit of its own, so only this bounds their sum.
func (f *Feed) SetClogged(reader *Reader, clogged bool) {
	reader.clogged = clogged
	for _, r := range reader.reads {
		if !r.queued {
			f.release(r)
		}
	}
}

// Reading reports whether it has a read open.
func (reader *Reader) Reading() bool { return len(reader.reads) > 0 }

// read is one open ReadRequest.
type read struct {
	reader *Reader
	id     wire.RequestID
	cursor
	credit       int64
	older, newer *read

	started    bool
	told       wire.Index // The Next of the last message. The cursor moves on silently over other streams' entries.
	plannedEnd wire.Index // The end of the log when its entries were last pulled.
	behind     bool       // It may have something to send.
	queued     bool       // It is waiting for something other than entries or credit.
	closed     bool
	restUntil  time.Duration
	trail      trail
	stride     int // How often its turns in the archive have doubled.
}

// awaited is the streams whose growth concerns the read. One with an end must see that end pass, whatever brings it.
func (r *read) awaited() []string {
	if r.until != wire.Forever {
		return []string{""}
	}
	return r.streams
}

// barrier holds a request back until this replica has every append that was acknowledged before it arrived.
type barrier struct {
	ticket   raft.ReadTicket
	deadline time.Duration
	then     func(refusal *wire.Result)
}

// whenCurrent calls then with nil once the request may be answered, or else with a refusal.
func (f *Feed) whenCurrent(linearizable bool, then func(refusal *wire.Result)) {
	switch {
	case f.node.Standing() != wire.Proven:
		then(&wire.Result{Code: wire.Unavailable, Detail: "this replica has not caught up since it started"})
	case !linearizable:
		then(nil)
	case len(f.barriers) >= maxBarriers:
		then(&wire.Result{Code: wire.Busy, Detail: "too many linearizable reads are waiting"})
	default:
		f.barriers = append(f.barriers, barrier{f.node.BeginRead(), f.now + f.config.Patience, then})
	}
}

func (f *Feed) passBarriers() {
	for ready := f.node.ReadsReady(); len(f.barriers) > 0; {
		b := f.barriers[0]
		if b.ticket > ready && b.deadline > f.now {
			return
		}
		if f.barriers = f.barriers[1:]; b.ticket <= ready {
			b.then(nil)
		} else {
			b.then(&wire.Result{Code: wire.Unavailable, Detail: "this replica cannot confirm with a majority that it is current"})
		}
	}
}

// End answers an EndRequest.
func (f *Feed) End(reader *Reader, request *wire.EndRequest) {
	if err := checkStreams(request.Streams); err != nil {
		reader.send(&wire.Result{ID: request.ID, Code: wire.Invalid, Detail: err.Error()})
		return
	}
	f.whenCurrent(request.Linearizable, func(refusal *wire.Result) {
		if refusal != nil {
			refusal.ID = request.ID
			reader.send(refusal)
			return
		}
		end := &wire.End{ID: request.ID, Index: f.state.Entries()}
		for _, stream := range request.Streams {
			end.Offsets = append(end.Offsets, f.state.Stream(stream).End.Offset)
		}
		reader.send(end)
	})
}

// Open begins a read.
func (f *Feed) Open(reader *Reader, request *wire.ReadRequest) {
	if err := reader.check(request); err != nil {
		reader.send(&wire.Result{ID: request.ID, Code: wire.Invalid, Detail: err.Error()})
		return
	}
	streams := []string{""}
	if len(request.Streams) > 0 {
		slices.Sort(request.Streams)
		streams = slices.Compact(request.Streams)
	}
	r := &read{
		reader: reader, id: request.ID, credit: max(1, int64(request.Credit)), queued: true,
		cursor: cursor{streams: streams, origin: request.Origin, from: request.From, until: request.Until},
	}
	reader.reads = append(reader.reads, r)
	f.recount(reader)
	// A start that seems beyond the end may only be beyond this replica's copy, so find out before refusing it. So may a
	// time, and a read that began at the end of a stale copy would be given entries from long before it.
	unreached := r.origin == wire.FromTime && f.state.Stream(streams[0]).End.Time < int64(r.from)
	f.whenCurrent(request.Linearizable || f.beyondEnd(r) || unreached, func(refusal *wire.Result) {
		switch {
		case r.closed:
		case refusal != nil:
			f.fail(r, refusal)
		case f.beyondEnd(r):
			f.fail(r, &wire.Result{Code: wire.BeyondEnd, Index: f.state.Entries(), Offset: f.state.Stream(streams[0]).End.Offset,
				Detail: fmt.Sprintf("the read starts at %d, which is beyond the end: the log has %d entries", r.from, f.state.Entries())})
		default:
			f.begin(r)
		}
	})
}

func (f *Feed) begin(r *read) {
	end := f.state.Entries()
	if r.origin == wire.FromEnd {
		r.origin, r.from = wire.FromIndex, uint64(end)
	}
	if r.until == 0 {
		r.until = end
	}
	f.listen(r)
	r.behind = true
	f.release(r)
}

func (f *Feed) beyondEnd(r *read) bool {
	return r.origin == wire.FromIndex && wire.Index(r.from) > f.state.Entries() ||
		r.origin == wire.FromOffset && wire.Offset(r.from) > f.state.Stream(r.streams[0]).End.Offset
}

func (reader *Reader) check(request *wire.ReadRequest) error {
	switch streams := len(request.Streams); {
	case len(reader.reads) >= wire.MaxOpenReads:
		return fmt.Errorf("a connection has at most %d reads open", wire.MaxOpenReads)
	case reader.find(request.ID) != nil:
		return errors.New("a read with this request ID is open")
	case request.Origin > wire.FromOldest:
		return errors.New("the read has an unknown origin")
	case request.Origin == wire.FromOffset && streams != 1:
		return errors.New("a read from an offset names exactly one stream")
	case request.Origin == wire.FromTime && streams > 1:
		return errors.New("a read from a time names at most one stream")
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

func (reader *Reader) find(id wire.RequestID) *read {
	for _, r := range reader.reads {
		if r.id == id {
			return r
		}
	}
	return nil
}

// Credit lets a read send more.
func (f *Feed) Credit(reader *Reader, credit *wire.Credit) {
	if r := reader.find(credit.ID); r != nil {
		if r.credit += int64(credit.Bytes); !r.queued {
			f.release(r)
		}
	}
}

// Cancel ends a read.
func (f *Feed) Cancel(reader *Reader, id wire.RequestID) {
	if r := reader.find(id); r != nil {
		f.close(r)
	}
}

// Close ends all of a reader's reads.
func (f *Feed) Close(reader *Reader) {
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
