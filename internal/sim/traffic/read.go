package traffic

import (
	"math"
	"time"

	"tideline/internal/check/audit"
	"tideline/internal/core/caller"
	"tideline/internal/core/wire"
)

// read is one read in progress. The audit judges what it is given. What is judged here is where it starts and why it
// ends, which depend on its request.
type read struct {
	*client
	call    *caller.Call
	request *wire.ReadRequest
	began   time.Duration
	known   wire.Index // The log had been acknowledged this far when it began.
	record  *audit.Read
	until   wire.Index
	since   wire.Position
	// allowance is how many more bytes its user wants.
	allowance int
}

// read submits a read whose user takes each delivery after about the given pause.
func (c *client) read(call *caller.Call, pause time.Duration, then func(*caller.Outcome)) *read {
	r := &read{client: c, call: call, request: call.Request.(*wire.ReadRequest), began: c.now(), known: c.end}
	running := c.caller
	if request := r.request; c.Ledger.HasUsers() && len(request.Streams) == 0 && request.Filter == (wire.Filter{}) && !request.SkipsRemoved() {
		request.SkipDeleted = c.end%3 != 0 // By itself that only asks for the audit trail's indexes.
	}
	r.allowance = math.MaxInt
	c.submit(call, handlers{
		deliver: func(entries *wire.Entries) {
			r.deliver(entries)
			if r.allowance -= len(entries.Data); r.allowance <= 0 {
				running.Cancel(c.now(), call)
				c.flushSoon()
			}
			c.Timeline.After(c.random.Latency(pause), func() {
				if c.caller == running && running.Consumed(call, len(entries.Data)) {
					c.flush()
				}
			})
		},
		done: func(outcome *caller.Outcome) {
			r.finish(outcome)
			then(outcome)
		},
	})
	return r
}

func (r *read) deliver(entries *wire.Entries) {
	if r.stopped {
		return
	}
	if r.record == nil {
		r.start(entries)
	}
	_ = entries.Deliveries(func(delivery wire.Delivery) { // Unpack meets the same error.
		if delivery.Removed > 0 {
			r.wrong("read %+v and was sent %d trimmed entries at index %d", r.request, delivery.Removed, delivery.Index)
		}
		if delivery.IsAudit() && len(r.request.Streams) == 0 {
			r.wrong("read %+v and was sent the audit trail, at index %d", r.request, delivery.Index)
		}
	})
	removed := r.removedEntries(entries)
	passRemoved := func(before wire.Index) {
		for ; len(removed) > 0 && removed[0].Index < before; removed = removed[1:] {
			r.judge(r.record.Deliver(&removed[0]))
		}
	}
	err := caller.Unpack(entries, func(entry caller.Entry) {
		passRemoved(entry.Index)
		if entry.Index >= r.until {
			r.wrong("read %+v and was given index %d, past its end at %d", r.request, entry.Index, r.until)
		}
		r.Delivered(entry.Stream, entry.Key)
		r.judge(r.record.Deliver((*audit.Entry)(&entry)))
	})
	if err != nil {
		r.wrong("got entries that do not parse: %v", err)
	}
	passRemoved(wire.Forever)
	r.record.Reach(entries.Next)
	if entries.Next > max(r.until, entries.From) {
		r.wrong("read %+v and was taken to %d, past %d", r.request, entries.Next, r.until)
	}
}

func (r *read) start(first *wire.Entries) {
	request := r.request
	r.record, r.until = r.History.Read(r.name, request.Streams, first.From), first.Until
	sight := func(end wire.Index) {
		r.History.Saw(audit.Sighting{
			Client: r.name, Span: audit.Span{From: r.began, Until: r.now()}, Linearizable: request.Linearizable, End: end,
		})
	}
	right := request.Until == 0 || request.Until == first.Until
	if request.Until == 0 {
		sight(first.Until)
	}
	switch request.Origin {
	case wire.FromIndex:
		right = right && first.From == wire.Index(request.From)
	case wire.FromEnd:
		sight(first.From)
	case wire.FromOffset:
		r.record.StartAt(r.Ledger.Cleaning.GapStart(request.Streams[0], wire.Offset(request.From), first.From))
	case wire.FromTime:
		onTime := r.firstBatch(0, int64(request.From))
		earliest := onTime
		if len(request.Streams) == 0 {
			earliest = r.firstBatch(0, int64(request.From)-r.Ledger.Clients.Hindsight)
		}
		isInGap := len(request.Streams) == 0 && first.From < earliest && r.Ledger.Cleaning.MayShareAGap(first.From, earliest)
		if right = right && first.From <= r.firstBatch(onTime, 0); first.From < earliest && !isInGap {
			// No entry was that late yet, so this must be where the log ended, with all that had been acknowledged.
			sight(first.From)
			right = right && first.From >= r.known && first.Next == first.From && (request.Until != 0 || first.From >= first.Until)
		}
	case wire.FromOldest:
		right = right && r.hasNothingBefore(first.From) && r.isToldOfAllBefore(first)
	}
	if !right {
		r.wrong("read %+v and was given [%d, %d)", request, first.From, first.Until)
	}
}

// firstBatch is the index of the first batch of the read's streams, from an index on, that has reached a time.
func (r *read) firstBatch(from wire.Index, time int64) wire.Index {
	return r.Ledger.FirstBatch(r.request.Streams, from, time)
}

func (r *read) finish(outcome *caller.Outcome) {
	if outcome.Verdict == caller.Succeeded || outcome.Cause != caller.Answered {
		return
	}
	switch request, code := r.request, outcome.Result.Code; {
	case code == wire.Gone && r.mayMeetTheRule():
	case code == wire.Gone && (r.stopped || r.stopsAtRemoved(outcome.Result.Index)):
	case code == wire.BeyondEnd && r.record == nil && request.Origin == wire.FromOffset:
	case code == wire.BeyondEnd && r.record == nil && request.Origin == wire.FromIndex && wire.Index(request.From) > r.known:
	default:
		r.wrong("read %+v and was refused: %v: %s", request, code, outcome.Result.Detail)
	}
}
