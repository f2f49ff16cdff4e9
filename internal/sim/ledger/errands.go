package ledger

import (
	"slices"

	"tideline/internal/core/wire"
	"tideline/internal/sim/failure"
)

// Errand is one call of a client for a write that is no append.
type Errand struct {
	ledger                *Ledger
	request               wire.Write
	began, ended          int  // In the order of such events. It has not ended while that is 0.
	isSettled             bool // It ended in success or refusal.
	succeeded, tookEffect bool
}

// errands holds the log to what clients were answered. Tickets serve it only to tell whose a command is.
type errands struct {
	events   int
	all      []*Errand
	byTicket map[wire.TicketID]*Errand
	previous wire.Command // In the frame that is being applied.
}

// BeginErrand notes a call.
func BeginErrand(l *Ledger, request wire.Write) *Errand {
	e := &l.errands
	e.events++
	e.all = append(e.all, &Errand{ledger: l, request: request, began: e.events})
	return e.all[len(e.all)-1]
}

// Holds notes a ticket that the call may send.
func (e *Errand) Holds(ticket wire.TicketID) {
	all := &e.ledger.errands
	if all.byTicket == nil {
		all.byTicket = map[wire.TicketID]*Errand{}
	}
	all.byTicket[ticket] = e
}

// End notes how the call ended.
func (e *Errand) End(succeeded, refused bool) {
	e.ledger.errands.events++
	e.ended, e.isSettled, e.succeeded = e.ledger.errands.events, succeeded || refused, succeeded
	if refused && e.tookEffect {
		e.ledger.fail(failure.NoLateWrite, "%+v was refused, and is in the log", e.request)
	}
}

// attribute is shown each command of a frame, and then nil.
func attribute(l *Ledger, command wire.Command, frame *sealed) {
	change := l.errands.previous
	l.errands.previous = command
	var errand *Errand
	if receipt, isReceipt := command.(*wire.Receipt); isReceipt {
		errand = l.errands.byTicket[receipt.TicketID]
	}
	if topic, isTopic := change.(*wire.SetTopic); isTopic && !errand.explains(topic) {
		l.fail(failure.NoLateWrite, "no call asked for %+v, in the frame %v", topic, frame.LogID())
	}
	if step, isTxn := command.(*wire.ChangeTxn); isTxn && step.Action == wire.InitTxnKeepingOutcomes {
		attributeInit(l, step, frame)
	}
	if errand == nil {
		return
	}
	switch {
	case errand.tookEffect:
		l.fail(failure.NoLateWrite, "%+v takes effect again in the frame %v", errand.request, frame.LogID())
	case errand.isSettled:
		l.fail(failure.NoLateWrite, "%+v takes effect in the frame %v, after it was answered", errand.request, frame.LogID())
	case errand.isOvertaken():
		l.fail(failure.NoLateWrite, "%+v takes effect in the frame %v, after a later call", errand.request, frame.LogID())
	}
	errand.tookEffect = true
}

func (e *Errand) isOvertaken() bool {
	return e.ended != 0 && slices.ContainsFunc(e.ledger.errands.all, func(later *Errand) bool {
		return later.succeeded && later.began > e.ended && shareSubject(e.request, later.request)
	})
}

// attributeInit has no receipt to go by, so any call will do that may still take effect.
func attributeInit(l *Ledger, step *wire.ChangeTxn, frame *sealed) {
	for _, errand := range slices.Backward(l.errands.all) {
		if asked, isTxn := errand.request.(*wire.TxnRequest); isTxn && asked.Name == step.Name && !errand.isSettled && !errand.isOvertaken() {
			return
		}
	}
	l.fail(failure.NoLateWrite, "no call is left that could begin a producer for %q, in the frame %v", step.Name, frame.LogID())
}

func (e *Errand) explains(command *wire.SetTopic) bool {
	if e == nil {
		return false
	}
	asked, isTopic := e.request.(*wire.TopicRequest)
	return isTopic && asked.Name == command.Name && (asked.Action == wire.DeleteTopic) == (command.Partitions == 0 && !asked.ChangesDefaults())
}

func shareSubject(a, b wire.Write) bool {
	switch a := a.(type) {
	case *wire.TopicRequest:
		b, isTopic := b.(*wire.TopicRequest)
		return isTopic && a.Name == b.Name && a.Action != wire.EraseStream && b.Action != wire.EraseStream
	case *wire.TxnRequest:
		b, isTxn := b.(*wire.TxnRequest)
		return isTxn && a.Name == b.Name
	case *wire.CursorRequest:
		b, isCursor := b.(*wire.CursorRequest)
		return isCursor && (a.Name == b.Name && a.Worker == b.Worker || slices.Contains(a.Names(), b.Name))
	}
	return false
}
