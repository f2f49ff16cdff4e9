package fences

import "tideline/internal/core/wire"

// keptReceipts is far more than are logged between a try and its retry, in any ordinary use. A retry that comes later is Unchecked.
const keptReceipts = 1024

// Receipts are the latest in the log. The list is only appended to and cut at its front, so a snapshot may share it.
type Receipts struct {
	kept      []wire.Receipt
	forgotten wire.TicketID // The latest of those that are no longer kept.
}

func (r *Receipts) Add(receipt wire.Receipt) {
	if r.kept = append(r.kept, receipt); len(r.kept) <= keptReceipts {
		return
	}
	if oldest := r.kept[0].TicketID; oldest.Compare(r.forgotten) > 0 {
		r.forgotten = oldest
	}
	r.kept = r.kept[1:]
}

func (r *Receipts) find(ticket wire.TicketID, about subject) (result wire.Result, isDone bool) {
	for _, receipt := range r.kept {
		if receipt.TicketID == ticket && receipt.Subject == ticket.Mark(string(about)) {
			return wire.Result{Sequence: receipt.Sequence, Repeat: true}, true
		}
	}
	return result, false
}

func (r *Receipts) Fields(c *wire.Codec) {
	wire.List(c, &r.kept)
	if r.forgotten.Fields(c); !c.Since(7) {
		wire.Int(c, new(int64)) // The date of the last, by which a new leader once judged late calls.
	}
}

// FindDone gives the result of a write whose ticket has a receipt.
func (r *Receipts) FindDone(ticket *wire.Ticket, request wire.Write) (result wire.Result, isDone bool) {
	return r.find(ticket.TicketID, subjectOf(request))
}
