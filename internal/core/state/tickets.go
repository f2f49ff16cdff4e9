package state

import (
	"slices"
	"time"

	"tideline/internal/core/wire"
)

// keptReceipts is far more than are logged between a try and its retry, in any ordinary use. A retry that comes later is Unchecked.
const keptReceipts = 1024

// receipts are the latest in the log. The list is only appended to and cut at its front, so a snapshot may share it.
type receipts struct {
	kept      []wire.Receipt
	forgotten wire.TicketID // The latest of those that are no longer kept.
}

func (r *receipts) add(receipt wire.Receipt) {
	if r.kept = append(r.kept, receipt); len(r.kept) <= keptReceipts {
		return
	}
	if oldest := r.kept[0].TicketID; oldest.Compare(r.forgotten) > 0 {
		r.forgotten = oldest
	}
	r.kept = r.kept[1:]
}

func (r *receipts) Fields(c *wire.Codec) {
	wire.List(c, &r.kept)
	r.forgotten.Fields(c)
}

// subject is what a write with a ticket is about.
type subject string

// subjectOf joins names by a byte that is in none.
func subjectOf(request wire.Write) subject {
	switch r := request.(type) {
	case *wire.TopicRequest:
		if r.Action == wire.EraseStream {
			return subject("erasure\x00" + r.Name)
		}
		return subject("topic\x00" + r.Name)
	case *wire.CursorRequest:
		if r.Action == wire.ClaimShards || r.Action == wire.ReleaseShards {
			return subject("worker\x00" + r.Name + "\x00" + r.Worker)
		}
		return cursorSubject(r.Name)
	case *wire.TxnRequest:
		return subject("transaction\x00" + wire.WithOwner(r.Name, r.Owner))
	case *wire.UsersRequest:
		return "users"
	}
	return "leadership"
}

func cursorSubject(name string) subject { return subject("cursor\x00" + name) }

// key is of one size, however long the name. Two subjects that shared one would only void each other's tickets.
func (s subject) key() uint64 { return wire.TicketID{}.Mark(string(s)) }

// plannedTickets need not outlive the planner, since no ticket does.
type plannedTickets struct {
	receipts receipts // The state's, and those that are planned.
	issued   time.Duration
	used     map[uint64]time.Duration // The latest ticket that was decided, by the key of its subject.
	older    map[uint64]time.Duration // What used held when it was last full.
	filledAt time.Duration            // The latest ticket that had been issued then.
	floor    time.Duration            // It stands for the subjects that have been dropped from older.
}

func newPlannedTickets(state *State) plannedTickets {
	planned := plannedTickets{receipts: state.receipts, used: make(map[uint64]time.Duration)}
	planned.receipts.kept = slices.Clip(planned.receipts.kept)
	return planned
}

// Tickets keeps late and repeated copies of writes from doing harm. A ticket is void once
//
//   - it, or a later one for the same subject, has been decided, whatever the decision;
//   - its term has ended, or wire.TicketLife has passed;
//   - its write would undo appends or moves that came after it, unless those were going on during the call already.
//
// A write with a void ticket does nothing. It is offered a new one, which only a call that is still waiting will use. So a call
// never has two tickets that count, and one that has ended gets no more.
type Tickets struct{ *Planner }

// Tickets is the planner's part for writes that have a wire.TicketOf.
func (p *Planner) Tickets() Tickets { return Tickets{p} }

// Issue answers a write that has no ticket which counts.
func (t Tickets) Issue(request wire.Write, now time.Duration) wire.Result {
	t.tickets.issued = max(t.tickets.issued+1, now)
	old := wire.TicketOf(request)
	fresh := &wire.Ticket{TicketID: wire.TicketID{Term: t.term, IssuedAt: t.tickets.issued}, Progress: t.progress(request)}
	fresh.Contested = old.Contested || old.Term != 0 && old.Progress != fresh.Progress
	return wire.Result{Code: wire.NeedsTicket, Ticket: fresh, Detail: "the leader has yet to be sent this with its ticket"}
}

// Use spends a write's ticket, and returns nil if the write may now be decided. Otherwise it returns the answer.
func (t Tickets) Use(request wire.Write, arrivedAt, now time.Duration) *wire.Result {
	ticket, about := wire.TicketOf(request), subjectOf(request)
	if key := about.key(); arrivedAt-ticket.IssuedAt <= wire.TicketLife && t.counts(ticket, key, request) {
		t.tickets.spend(ticket, key)
		return nil
	}
	if ticket.Shared {
		return new(t.Issue(request, now))
	}
	for _, receipt := range t.tickets.receipts.kept {
		if receipt.TicketID == ticket.TicketID && receipt.Subject == ticket.Mark(string(about)) {
			return &wire.Result{Sequence: receipt.Sequence, Repeat: true}
		}
	}
	if ticket.InDoubt && ticket.Compare(t.tickets.receipts.forgotten) <= 0 {
		return new(refusal(wire.Unchecked, "an earlier try may have been carried out, too long ago for the log to tell"))
	}
	return new(t.Issue(request, now))
}

func (t Tickets) counts(ticket *wire.Ticket, key uint64, request wire.Write) bool {
	isOvertaken := func(key uint64) bool {
		return ticket.IssuedAt <= max(t.tickets.floor, t.tickets.older[key], t.tickets.used[key])
	}
	if ticket.Term != t.term || ticket.IssuedAt > t.tickets.issued || isOvertaken(key) {
		return false
	}
	// A claim would make again a shard that has been deleted.
	if r, isCursor := request.(*wire.CursorRequest); isCursor && r.Check() == nil &&
		slices.ContainsFunc(r.Names(), func(name string) bool { return isOvertaken(cursorSubject(name).key()) }) {
		return false
	}
	return ticket.Contested || ticket.Progress == t.progress(request)
}

// progress measures what a write would undo, of the changes that need no ticket.
func (t Tickets) progress(request wire.Write) (sum uint64) {
	switch r := request.(type) {
	case *wire.TopicRequest:
		if r.Action == wire.DeleteTopic && wire.IsTopicName(r.Name) {
			for partition := range int(t.topic(r.Name).Partitions) {
				sum += uint64(t.nextOffset(wire.PartitionStream(r.Name, partition)))
			}
		}
	case *wire.CursorRequest:
		if r.Action == wire.SetCursor || r.Action == wire.DeleteCursor {
			return uint64(t.cursor(r.Name).Position)
		}
	}
	return sum
}

// spend forgets only the older half of the subjects, so that the tickets of calls that are under way still count.
func (p *plannedTickets) spend(ticket *wire.Ticket, key uint64) {
	const mostSubjects = 1 << 16
	if p.used[key] = ticket.IssuedAt; len(p.used) > mostSubjects {
		p.floor, p.filledAt = p.filledAt, p.issued
		p.older, p.used = p.used, make(map[uint64]time.Duration)
	}
}

// Conclude completes the decision of a write that Use has let through.
func (t Tickets) Conclude(request wire.Write, decision *Decision) {
	_, isTxn := request.(*wire.TxnRequest)
	switch ticket := wire.TicketOf(request); {
	case isTxn, ticket.Shared: // The Kafka door never sends a ticket twice, and these are so many that they would push out the other receipts.
	case decision.Command != nil:
		decision.Receipt = &wire.Receipt{
			TicketID: ticket.TicketID, Subject: ticket.Mark(string(subjectOf(request))), Sequence: decision.Result.Sequence,
		}
		t.tickets.receipts.add(*decision.Receipt)
	case !decision.Result.Code.Saved() && decision.Result.Code != wire.DiskFull: // A deposed leader may say that the disks are full.
		decision.Result.Ticket = new(*ticket)
	}
}
