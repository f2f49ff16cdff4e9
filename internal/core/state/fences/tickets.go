// Package fences keeps a late or repeated copy of an admin call from doing harm. [Tickets] make each call count once, and
// [Overtaking] refuses one that would undo a later call.
//
// It has no table. The state's summary holds its [Receipts] and [Precedents], and it judges requests before their own part does.
package fences

import (
	"slices"
	"time"

	"tideline/internal/core/state/parts"
	"tideline/internal/core/state/topics"
	"tideline/internal/core/wire"
)

// subject is what a write with a ticket is about.
type subject string

// subjectOf joins names by a byte that is in none.
func subjectOf(request wire.Write) subject {
	switch r := request.(type) {
	case *wire.TopicRequest:
		if r.Action == wire.EraseStream {
			return subject("erasure\x00" + r.Name)
		}
		return topicSubject(r.Name)
	case *wire.CursorRequest:
		if r.Action == wire.ClaimShards || r.Action == wire.ReleaseShards {
			return subject("worker\x00" + r.Name + "\x00" + r.Worker)
		}
		return cursorSubject(r.Name)
	case *wire.TxnRequest:
		return subject("transaction\x00" + wire.WithOwner(r.Name, r.Owner))
	case *wire.UsersRequest:
		return "users"
	case *wire.FinalizeRequest:
		return "format"
	}
	return "leadership"
}

func topicSubject(name string) subject { return subject("topic\x00" + name) }

func cursorSubject(name string) subject { return subject("cursor\x00" + name) }

// key is of one size, however long the name. Two subjects that shared one would only void each other's tickets.
func (s subject) key() uint64 { return wire.TicketID{}.Mark(string(s)) }

// Tickets keeps late and repeated copies of writes from doing harm. A ticket is void once
//
//   - it has been answered, or a later one for the same subject has succeeded;
//   - its term has ended, or wire.TicketLife has passed;
//   - its write would undo appends that came after it, or moves, unless those were going on during the call already.
//
// A write with a void ticket does nothing. It is offered a new one, which only a call that is still waiting will use. So a call
// never has two tickets that count, and one that has ended gets no more.
//
// Nothing here need outlive the term, since no ticket does.
type Tickets struct {
	term       wire.Term
	log        Log
	overtaking Overtaking

	receipts Receipts // The state's, and those that are planned.
	issued   time.Duration
	used     map[uint64]time.Duration // The latest ticket that succeeded, by the key of its subject. And each that failed, by its ownKey.
	older    map[uint64]time.Duration // What used held when it was last full.
	filledAt time.Duration            // The latest ticket that had been issued then.
	floor    time.Duration            // It stands for the subjects that have been dropped from older.
	deciding uint64                   // The key of the subject that Use last let through, which would cost Conclude a second hash.

	now      time.Duration            // Of the latest Tick.
	holds    map[string]time.Duration // Until when each topic that is about to be deleted takes no appends.
	holdsEnd time.Duration
}

// Log is what the fences need to know of the rest of the state. All but HasUser go by what is planned too.
type Log interface {
	Topic(name string) wire.Topic
	NextOffset(stream string) wire.Offset
	Cursor(name string) wire.Cursor
	HasUser(name string) bool
}

// NewTickets makes the fences for a term, from the state's receipts and precedents.
func NewTickets(term wire.Term, receipts Receipts, applied *Precedents, topics *topics.Plan, log Log) Tickets {
	receipts.kept = slices.Clip(receipts.kept)
	return Tickets{
		term: term, log: log, overtaking: newOvertaking(applied, stakes{log, topics}), receipts: receipts,
		used: make(map[uint64]time.Duration), holds: make(map[string]time.Duration),
	}
}

// shortestHold is the least time that a deletion gets to come back with its ticket, once appends have voided one.
const shortestHold = 100 * time.Millisecond

// Tick comes before each round. The state may be on loan.
func (t *Tickets) Tick(now time.Duration) {
	if t.now = now; now >= t.holdsEnd {
		clear(t.holds)
	}
}

func (t *Tickets) IsHeld(topic string) bool { return t.holds[topic] > t.now }

// RefuseHeld puts off an append that would void a deletion's ticket again. Otherwise a topic with busy writers could never go.
func (t *Tickets) RefuseHeld(batches []wire.StreamBatch) *wire.Result {
	for i := 0; i < len(batches) && len(t.holds) > 0; i++ {
		if name, _, isPartition := wire.StreamPartition(batches[i].Stream); isPartition && t.IsHeld(name) {
			return new(wire.Refusal(wire.Busy, "topic %q is about to be deleted", name))
		}
	}
	return nil
}

// Issue answers a write that has no ticket which counts.
func (t *Tickets) Issue(request wire.Write, now time.Duration) wire.Result {
	t.issued = max(t.issued+1, now)
	old := wire.TicketOf(request)
	fresh := &wire.Ticket{TicketID: wire.TicketID{Term: t.term, IssuedAt: t.issued}, Progress: t.progress(request)}
	hasMoved := old.Term != 0 && !old.Shared && old.Progress != fresh.Progress
	if deletion, isTopic := request.(*wire.TopicRequest); !isTopic {
		fresh.Contested = old.Contested || hasMoved
	} else if hasMoved && deletion.Action == wire.DeleteTopic && old.Term == t.term {
		t.holds[deletion.Name] = now + min(max(2*(now-old.IssuedAt), shortestHold), wire.TicketLife)
		t.holdsEnd = max(t.holdsEnd, t.holds[deletion.Name])
	}
	return wire.Result{Code: wire.NeedsTicket, Ticket: fresh, Detail: "the leader has yet to be sent this with its ticket"}
}

// Use returns nil if a write may now be decided, and Conclude must follow. Otherwise it spends the ticket, and returns the answer.
func (t *Tickets) Use(request wire.Write, ticket *wire.Ticket, arrivedAt, now time.Duration) *wire.Result {
	about := subjectOf(request)
	key := about.key()
	counts := arrivedAt-ticket.IssuedAt <= wire.TicketLife && t.counts(ticket, key, request)
	var overtaken *wire.Result
	if counts {
		if overtaken = t.overtaking.Check(request); overtaken == nil {
			t.deciding = key
			return nil
		}
	}
	if ticket.Term == t.term && ticket.IssuedAt <= t.issued {
		t.spend(ticket, ownKey(ticket, key))
	}
	if counts {
		overtaken.Ticket = new(*ticket)
		return overtaken
	}
	if ticket.Shared {
		return new(t.Issue(request, now))
	}
	if result, isDone := t.receipts.find(ticket.TicketID, about); isDone {
		return new(result)
	}
	if ticket.InDoubt && ticket.Compare(t.receipts.forgotten) <= 0 {
		return new(wire.Refusal(wire.Unchecked, "an earlier try may have been carried out, too long ago for the log to tell"))
	}
	return new(t.Issue(request, now))
}

func (t *Tickets) counts(ticket *wire.Ticket, key uint64, request wire.Write) bool {
	isSpent := func(key uint64) bool { return ticket.IssuedAt <= t.latest(key) }
	if ticket.Term != t.term || ticket.IssuedAt > t.issued || isSpent(key) || !ticket.Bulk && isSpent(ownKey(ticket, key)) {
		return false
	}
	// A claim would make again a shard that has been deleted.
	if r, isCursor := request.(*wire.CursorRequest); isCursor && r.Check() == nil &&
		slices.ContainsFunc(r.Names(), func(name string) bool { return isSpent(cursorSubject(name).key()) }) {
		return false
	}
	_, isTopic := request.(*wire.TopicRequest)
	return ticket.Contested && !isTopic || ticket.Progress == t.progress(request)
}

// progress measures what a write would undo, of the changes that need no ticket.
func (t *Tickets) progress(request wire.Write) (sum uint64) {
	switch r := request.(type) {
	case *wire.TopicRequest:
		if r.Action == wire.DeleteTopic && wire.IsTopicName(r.Name) {
			for partition := range int(t.log.Topic(r.Name).Partitions) {
				sum += uint64(t.log.NextOffset(wire.PartitionStream(r.Name, partition)))
			}
		}
	case *wire.CursorRequest:
		if r.Action == wire.SetCursor || r.Action == wire.DeleteCursor {
			return uint64(t.log.Cursor(r.Name).Position)
		}
	}
	return sum
}

// ownKey stands for one ticket's use on a subject.
func ownKey(ticket *wire.Ticket, subjectKey uint64) uint64 {
	return subjectKey + uint64(ticket.IssuedAt)
}

func (t *Tickets) latest(key uint64) time.Duration {
	return max(t.floor, t.older[key], t.used[key])
}

// spend forgets only the older half of the subjects, so that the tickets of calls that are under way still count.
func (t *Tickets) spend(ticket *wire.Ticket, key uint64) {
	const mostSubjects = 1 << 16
	if t.used[key] = ticket.IssuedAt; len(t.used) > mostSubjects {
		t.floor, t.filledAt = t.filledAt, t.issued
		t.older, t.used = t.used, make(map[uint64]time.Duration)
	}
}

// supersede counts a write that needs no ticket as one that got its ticket, and succeeded, just now.
func (t *Tickets) supersede(about subject) {
	t.issued = max(t.issued+1, t.now)
	t.spend(&wire.Ticket{TicketID: wire.TicketID{IssuedAt: t.issued}}, about.key())
}

// Conclude completes the decision of a write that Use has let through.
func (t *Tickets) Conclude(request wire.Write, ticket *wire.Ticket, decision *parts.Decision) {
	key := t.deciding
	if decision.Command != nil || decision.Result.Code.Saved() {
		t.spend(ticket, key)
	} else if !ticket.Bulk { // No copy of those is ever sent, and so many refusals would push out the other subjects.
		t.spend(ticket, ownKey(ticket, key))
	}
	if deletion, isTopic := request.(*wire.TopicRequest); isTopic && deletion.Action == wire.DeleteTopic {
		delete(t.holds, deletion.Name)
	}
	_, isTxn := request.(*wire.TxnRequest)
	switch {
	case isTxn, ticket.Shared: // The Kafka door never sends a ticket twice, and these are so many that they would push out the other receipts.
	case decision.Command != nil:
		decision.Receipt = &wire.Receipt{
			TicketID: ticket.TicketID, Subject: ticket.Mark(string(subjectOf(request))), Sequence: decision.Result.Sequence,
		}
		t.receipts.Add(*decision.Receipt)
	case !decision.Result.Code.Saved() && decision.Result.Code != wire.DiskFull: // A deposed leader may say that the disks are full.
		decision.Result.Ticket = new(*ticket)
	}
}

// HoldsAny reports whether some topic may be taking no appends.
func (t *Tickets) HoldsAny() bool { return len(t.holds) > 0 }

// SupersedeTopic counts the deletion of a topic's only stream, which needs no ticket, as one that has just succeeded.
func (t *Tickets) SupersedeTopic(name string) { t.supersede(topicSubject(name)) }
