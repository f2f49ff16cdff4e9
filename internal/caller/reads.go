package caller

import (
	"cmp"

	"tideline/internal/wire"
)

// nextRead turns a copy of the user's request into the one that goes on from where the read has come to.
func (c *Caller) nextRead(q *queryState, request wire.ReadRequest) *wire.ReadRequest {
	if q.begun {
		request.Origin, request.From, request.Until, request.Linearizable = wire.FromIndex, uint64(q.next), q.until, false
	}
	q.credit = max(c.config.WindowBytes-q.held, 0)
	request.ID, request.Credit = q.id, uint32(q.credit)
	return &request
}

func (c *Caller) entriesArrived(p *peer, entries *wire.Entries) {
	call := c.queryOn(p, entries.ID)
	if call == nil {
		return
	}
	q := call.query
	if q.begun && (entries.From != q.next || entries.Next < entries.From) {
		c.demote(p)
		c.lose(p, "it sent entries out of order")
		return
	}
	q.advanced = q.advanced || entries.Next > entries.From
	q.open, q.begun, q.next, q.until = true, true, entries.Next, entries.Until
	q.credit -= len(entries.Data)
	q.held += len(entries.Data)
	c.effects.Deliveries = append(c.effects.Deliveries, Delivery{call, entries})
	if entries.Done() {
		c.detach(call)
		c.end(call, Outcome{Verdict: Succeeded})
	}
}

// Consumed says that the user has taken this many bytes of a read's deliveries. It reports whether that is worth a
// Flush, which is so only now and then.
func (c *Caller) Consumed(call *Call, bytes int) bool {
	call.query.held -= bytes
	return c.creditOwed(call.query) > 0
}

// creditOwed is zero until it is worth a message.
func (c *Caller) creditOwed(q *queryState) int {
	if owed := c.config.WindowBytes - q.held - q.credit; q.open && owed >= c.config.WindowBytes/4 {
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

// Entry is a record and its place.
type Entry struct {
	Index  wire.Index
	Stream string
	Offset wire.Offset
	wire.Record
}

// Unpack visits the entries of a delivery in order, leaving out those that only share a batch with them. It touches
// no caller, so a driver may run it on any thread. The entries share memory with the message.
func Unpack(entries *wire.Entries, visit func(Entry)) error {
	var failure error
	err := entries.Deliveries(func(delivery wire.Delivery) {
		if failure != nil {
			return
		}
		index, offset := delivery.Index, delivery.Batch.Offset()
		failure = delivery.Batch.Records(func(record wire.Record) {
			if entries.From <= index && index < entries.Next {
				visit(Entry{index, delivery.Stream, offset, record})
			}
			index, offset = index+1, offset+1
		})
	})
	return cmp.Or(failure, err)
}
