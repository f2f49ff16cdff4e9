package wire

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"time"
)

// TicketLife is how long after it was issued a ticket may come back to the leader.
const TicketLife = 5 * time.Second

// Ticket lets the leader decide one write, once. A write whose late copy could do harm is first sent without one, which does
// nothing but earn NeedsTicket, and then with the ticket in that result. See state.Tickets for what makes a ticket void.
type Ticket struct {
	TicketID
	// Progress is how far appends had then taken the topic that is to be deleted, or moves the cursor.
	Progress uint64
	// Origin is set by a door, on every try. It is never changed in place.
	Origin *CallOrigin
	// Contested says that the cursor moved under the call's previous ticket too, so it is no use waiting for that to stop.
	Contested bool
	// InDoubt is set by the sender, once a try with this ticket has had no clear answer.
	InDoubt bool
	// Shared says that the sender uses the ticket for many subjects, and sends it only once for each. So it needs no Receipt.
	Shared bool
	// Bulk says that those are so many that one Precedent, about any topic, stands for them all.
	Bulk bool
}

// TicketID is zero for no ticket.
type TicketID struct {
	Term     Term
	IssuedAt time.Duration // By that leader's steady clock. No two are equal.
}

// Compare orders tickets as they were issued.
func (id TicketID) Compare(other TicketID) int {
	return cmp.Or(cmp.Compare(id.Term, other.Term), cmp.Compare(id.IssuedAt, other.IssuedAt))
}

// Mark is a number that stands for this ticket's use on something of this name.
func (id TicketID) Mark(name string) uint64 {
	data := binary.AppendVarint(binary.AppendUvarint(make([]byte, 0, 128), uint64(id.Term)), int64(id.IssuedAt))
	hash := sha256.Sum256(append(data, name...))
	return binary.LittleEndian.Uint64(hash[:])
}

// TicketOf is where a request keeps its ticket, or nil if it needs none. Those that need none name a number that never comes
// back, such as an offset or a sequence number, so a late copy finds nothing left to do.
func TicketOf(request Message) *Ticket {
	switch r := request.(type) {
	case *TopicRequest:
		namesOffset := r.Action == TrimTopic || r.Action == TrimStream || r.Action == CloseStream || r.Action == DeleteStream
		if !namesOffset && !r.DryRun {
			return &r.Ticket
		}
	case *CursorRequest:
		if r.Action != MoveCursors && r.Action != BindCursor {
			return &r.Ticket
		}
	case *UsersRequest:
		if r.Change.Imports == 0 { // An import is the leader's own.
			return &r.Ticket
		}
	case *TxnRequest:
		if r.Action == InitTxn || r.Action == ExtendTxn { // The others name their transaction.
			return &r.Ticket
		}
	case *FinalizeRequest: // It cannot be undone, and by now the operator may want to go back.
		return &r.Ticket
	case *HandoverRequest:
		if r.To != 0 { // Any other names the term that it is to end.
			return &r.Ticket
		}
	}
	return nil
}

// CopyForTicket makes a shallow copy of a request that needs a ticket, to be sent with that. It returns nil for any other.
func CopyForTicket(request Message) Write {
	if TicketOf(request) == nil {
		return nil
	}
	switch r := request.(type) {
	case *TopicRequest:
		return new(*r)
	case *CursorRequest:
		return new(*r)
	case *UsersRequest:
		return new(*r)
	case *TxnRequest:
		return new(*r)
	case *FinalizeRequest:
		return new(*r)
	}
	return new(*request.(*HandoverRequest))
}

// Receipt is the command that records a ticket as used. It follows the write's own command in the same frame, so that any later
// leader can tell a retry that it is done.
type Receipt struct {
	TicketID
	Subject  uint64   // The Mark of what the write is about, so that nobody can use up a ticket without the right to that.
	Sequence Sequence // As in the write's Result.
}

const tagReceipt = 107

func (*Receipt) commandTag() uint8 { return tagReceipt }

func (id *TicketID) Fields(c *Codec) {
	Uint(c, &id.Term)
	Int(c, &id.IssuedAt)
}

func (t *Ticket) Fields(c *Codec) {
	t.TicketID.Fields(c)
	Uint(c, &t.Progress)
	hasOrigin := t.Origin != nil
	c.Flags(&t.Contested, &t.InDoubt, &t.Shared, &t.Bulk, &hasOrigin)
	codeIf(c, &t.Origin, hasOrigin)
}

func (r *Receipt) Fields(c *Codec) {
	r.TicketID.Fields(c)
	Uint(c, &r.Subject)
	Uint(c, &r.Sequence)
	var age time.Duration // Precedent has replaced these two, which are written empty.
	var keys []uint64
	Int(c, &age)
	Each(c, &keys, Uint)
}
