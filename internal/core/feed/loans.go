package feed

import (
	"tideline/internal/core/feed/fanout"
	"tideline/internal/core/wire"
)

// loans are the reads that the fan-out stage serves. Such a read stays queued and has no subscription parked, so the feed
// does nothing for it but pass on its credit. Its cursor is out of date until it has been returned.
type loans struct {
	reads  map[fanout.Loan]*read // A read that has been closed stays here until it is returned.
	last   fanout.Loan
	orders []fanout.Order
}

// mayLend reports whether a read has been sent all that the state has, and could be sent more.
func (f *Feed) mayLend(r *read) bool {
	return wire.Index(r.from) >= f.state.Entries() && r.credit > 0 && !r.reader.clogged && !r.reader.IsEdge && !f.hasTopicNews(r)
}

func (f *Feed) lend(r *read, justSent int) {
	f.unparkAll(r)
	f.loans.last++
	r.loan, r.queued, r.active = f.loans.last, true, nil
	f.loans.reads[r.loan] = r
	lent := &fanout.Read{
		Loan: r.loan, Connection: r.reader.connection, User: r.reader.User, ID: r.id, Filter: r.filter,
		End: f.state.Entries(), From: wire.Index(r.from), Until: r.until, Told: r.told, Stripe: r.stripe,
		Credit: r.credit, WantsProofs: r.reader.wantsProofs, JustSent: justSent, Polled: r.polled, AccountsForTrail: r.skipsDeleted,
	}
	for _, s := range r.subscriptions {
		if s.stream != "" {
			lent.Streams = append(lent.Streams, s.stream)
		}
	}
	f.order(lent)
}

func (f *Feed) order(order fanout.Order) { f.loans.orders = append(f.loans.orders, order) }

// recall asks for a read back, if it is on loan.
func (f *Feed) recall(r *read) {
	if r.loan != 0 && !r.recalled {
		r.recalled = true
		f.order(fanout.Recall{Loan: r.loan})
	}
}

// Recall asks for all of a connection's reads back.
func (f *Feed) Recall(reader *Reader) {
	for _, r := range reader.reads {
		f.recall(r)
	}
}

// SetWantsProofs says whether a connection is to get proofs of commits with its entries.
func (f *Feed) SetWantsProofs(reader *Reader, wanted bool) {
	if reader.wantsProofs != wanted {
		reader.wantsProofs = wanted
		f.Recall(reader)
	}
}

// Lent is how many reads are on loan.
func (f *Feed) Lent() int { return len(f.loans.reads) }

// TakeOrders returns what the stage is to be told, or nil. The stamp lacks its proof.
func (f *Feed) TakeOrders() *fanout.Orders {
	if len(f.loans.orders) == 0 {
		return nil
	}
	orders := &fanout.Orders{List: f.loans.orders, Stamp: fanout.Stamp{Clock: f.Clock(), ClockLife: f.clock.goodUntil - f.now}, Hold: f.gauge.Hold()}
	f.loans.orders = nil
	return orders
}

// Reported takes in the stage's report.
func (f *Feed) Reported(report *fanout.Report) {
	for _, returned := range report.Returned {
		f.takeBack(returned)
	}
	if report.Bytes > 0 {
		f.order(fanout.Noted{Bytes: report.Bytes})
	}
}

func (f *Feed) takeBack(returned fanout.Returned) {
	r := f.loans.reads[returned.Loan]
	delete(f.loans.reads, r.loan)
	r.loan, r.recalled = 0, false
	if r.closed {
		delete(r.reader.fading, r.id)
		if successor := r.reader.byID[r.id]; successor != nil && !successor.queued {
			f.release(successor)
		}
		return
	}
	if returned.Told > r.told {
		f.convoy.noteUsage(r, returned.Bytes, returned.Batches, returned.Told-r.told)
		r.told, r.from = returned.Told, uint64(returned.Told)
	}
	r.from = max(r.from, uint64(returned.Passed))
	r.credit -= returned.Bytes
	if r.told >= r.until {
		f.close(r)
		return
	}
	r.makeAllActive()
	f.release(r)
}

// endLoan is for a read that is being closed. Until the stage has heard, it may send the read more.
func (f *Feed) endLoan(r *read) {
	if r.loan == 0 {
		return
	}
	f.recall(r)
	if r.reader.fading == nil {
		r.reader.fading = make(map[wire.RequestID]bool)
	}
	r.reader.fading[r.id] = true
}
