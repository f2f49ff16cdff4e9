package caller

import (
	"time"

	"tideline/internal/core/wire"
)

// nextRead turns a copy of the user's request into the one that goes on from where the read has come to.
func (c *Caller) nextRead(q *queryState, request wire.ReadRequest) *wire.ReadRequest {
	if q.begun {
		request.SkipRemoved, request.Since = request.SkipsRemoved(), q.since
		request.Origin, request.From, request.Until, request.Linearizable = wire.FromIndex, uint64(q.next), q.until, staysLinearizable(&request)
	}
	q.credit = max(q.window-q.held, 0)
	request.ID, request.Credit, request.HearsSeeking = q.id, uint32(q.credit), true
	return &request
}

// staysLinearizable is for the later parts of a read. One that names its own end is linearizable for the sake of erasures,
// which the node that serves a later part may not have applied yet.
func staysLinearizable(asked *wire.ReadRequest) bool {
	return asked.Linearizable && asked.Until != 0 && asked.Until != wire.Forever
}

func (c *Caller) seekingArrived(p *peer, id wire.RequestID) {
	if call := c.queryOn(p, id); call != nil {
		call.query.soughtAt = c.now
	}
}

func (c *Caller) entriesArrived(p *peer, entries *wire.Entries) {
	call := c.queryOn(p, entries.ID)
	if call == nil {
		return
	}
	q := call.query
	if q.begun && (entries.From != q.next || entries.Next < entries.From) {
		c.reading.demote(p)
		c.lose(p, "it sent entries out of order")
		return
	}
	c.reading.noteClock(p, entries.Clock)
	p.noteEntries(c.now)
	q.advanced = q.advanced || entries.Next > entries.From
	if q.stripe != nil && !q.open {
		q.stripe.whole.query.striping.noteReplyTime(c.now - q.sentAt)
	}
	if entries.Distant {
		c.reading.noteDistant(call)
	}
	q.open = true
	q.credit -= len(entries.Data)
	c.deliver(call, entries)
}

// deliver moves a read on by one message, which goes to the user unless the read is a stripe.
func (c *Caller) deliver(call *Call, entries *wire.Entries) {
	q := call.query
	if !q.begun || entries.Next > q.next {
		q.starvedSince = c.now
	}
	if !q.begun {
		q.since = entries.Since
	}
	q.begun, q.next, q.until = true, entries.Next, entries.Until
	q.held += len(entries.Data)
	if entries.Done() {
		c.reading.stopStriping(call)
		c.detach(call)
		c.end(call, Outcome{Verdict: Succeeded})
	}
	if q.stripe != nil {
		c.reading.stripeArrived(call, entries)
		return
	}
	c.effects.Deliveries = append(c.effects.Deliveries, Delivery{call, entries})
	newPeriod := q.meter.add(c.now, entries)
	if newPeriod && !c.fixedWindow {
		q.window = q.meter.windowFor(q.roundTrip())
	}
}

// roundTrip is how long it takes for more credit, or another stripe, to bring more entries.
func (q *queryState) roundTrip() time.Duration {
	switch {
	case q.striping != nil:
		return q.striping.replyTime
	case q.peer != nil:
		return q.peer.leastRoundTrip
	}
	return 0
}

// Consumed says that the user has taken this many bytes of a read's deliveries. It reports whether that is worth a
// Flush, which is so only now and then.
func (c *Caller) Consumed(call *Call, bytes int) bool {
	q := call.query
	q.held -= bytes
	if q.striping != nil {
		return q.hasRoomFor(len(q.striping.stripes))
	}
	return c.creditOwed(q) > 0
}

// creditOwed is zero until it is worth a message.
func (c *Caller) creditOwed(q *queryState) int {
	if s := q.stripe; s != nil && q.open {
		// The first stripe's entries count as consumed as soon as they are passed on, so the whole read's window must hold it back.
		whole := s.whole.query
		if whole.held > 0 && !whole.hasRoomFor(len(whole.striping.stripes)) {
			return 0
		}
	}
	if owed := q.window - q.held - q.credit; q.open && owed >= q.window/4 {
		return owed
	}
	return 0
}

func (c *Caller) grantCredit(call *Call) {
	q := call.query
	if owed := c.creditOwed(q); owed > 0 {
		q.credit += owed
		c.send(q.peer, &wire.Credit{ID: q.id, Bytes: uint32(owed)})
	}
}
