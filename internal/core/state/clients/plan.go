package clients

import (
	"fmt"
	"math"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/state/parts"
	"tideline/internal/core/state/quota"
	"tideline/internal/core/state/table"
	"tideline/internal/core/wire"
)

// Log is what a plan needs of the rest of the planner.
type Log interface {
	// ForgetBusyClient drops any pointer to the number that is planned for an ID.
	ForgetBusyClient(id string)
}

// Plan decides requests about client IDs, and whether an append is its client's next.
type Plan struct {
	parts.Leader
	table *Table
	log   Log
	// Sequences is open to the planner, which raises a busy client's number in place.
	Sequences table.Ahead[Head, wire.Sequence]
	Issued    uint64 // The number of the last ID, with those that are planned.
	retiring  map[string]bool
	// opening is the issued IDs that have no row yet. A client is told its ID at the commit, and may use it before that
	// is applied. IDs are settled in the order of their numbers, of which settledIssued is the last.
	opening       map[string]bool
	settledIssued uint64
}

// NewPlan makes the plan for a term. It must not be copied, since the table tells it of each new row.
func NewPlan(applied *Table, leader parts.Leader, log Log) *Plan {
	p := &Plan{
		Leader: leader, table: applied, log: log, Issued: *applied.issued, settledIssued: *applied.issued,
		retiring: make(map[string]bool), opening: make(map[string]bool),
	}
	p.Sequences.Follow(&applied.Rows.OnAdd, applied.head)
	return p
}

// Decide takes wire.ClientRequest. An append comes by CheckSequence.
func (p *Plan) Decide(write wire.Write, _ time.Duration, hasRoom bool) (decision parts.Decision, isOwn bool) {
	if request, isOwn := write.(*wire.ClientRequest); isOwn {
		return p.decide(request, hasRoom), true
	}
	return decision, false
}

func (p *Plan) Settle(command wire.Command) {
	switch command := command.(type) {
	case *wire.OpenClient:
		p.settledIssued++
		delete(p.opening, issuedID(p.settledIssued, command.Owner))
	case *wire.RetireClient:
		delete(p.retiring, command.Client)
	}
}

// TopicDeleted changes no row.
func (p *Plan) TopicDeleted(string) {}

type Planned struct {
	Last    wire.Sequence
	retired bool
	IsNew   bool // It has no row, and none is planned.
	At      table.Spot[Head, wire.Sequence]
}

func (p *Plan) decide(request *wire.ClientRequest, hasRoom bool) parts.Decision {
	if err := wire.CheckOwner(request.Owner); request.Owner != "" && err != nil {
		return parts.Decision{Result: wire.Result{Code: wire.Invalid, Detail: err.Error()}}
	}
	if request.Action == wire.OpenID && request.Client != "" {
		return parts.Decision{Result: wire.Refusal(wire.Invalid, "the log chooses the client ID that it hands out")}
	}
	if request.Action == wire.OpenID {
		return p.open(request.Owner, hasRoom)
	}
	if err := wire.CheckName(request.Client); err != nil {
		return parts.Decision{Result: wire.Result{Code: wire.Invalid, Detail: "client ID: " + err.Error()}}
	}
	c := p.Find(request.Client)
	switch {
	case request.Action == wire.LastSequence && c.retired, p.isUnissued(request.Client):
		return p.refuseEnded(request.Client, c)
	case request.Action == wire.LastSequence:
		return parts.Decision{Result: wire.Result{Sequence: c.Last}}
	case request.Action != wire.RetireID:
		return parts.Decision{Result: wire.Result{Code: wire.Invalid, Detail: "unknown action on a client ID"}}
	case c.retired:
		return parts.Decision{}
	case !hasRoom:
		return parts.RefuseFull()
	}
	command := &wire.RetireClient{Client: request.Client, Owner: request.Owner}
	if c.IsNew { // Even an ID that was never used needs a row, to be refused ever after.
		if refusal := p.Budget.Admit(quota.Reservation{Command: command, User: request.Owner, Charge: Charge(request.Client)}); refusal != nil {
			return parts.Decision{Result: *refusal}
		}
	}
	p.Retire(command)
	return parts.Decision{Command: command}
}

func (p *Plan) open(user string, hasRoom bool) parts.Decision {
	if !hasRoom {
		return parts.RefuseFull()
	}
	id := issuedID(p.Issued+1, user)
	command := &wire.OpenClient{Owner: user}
	if refusal := p.Budget.Admit(quota.Reservation{Command: command, User: user, Charge: Charge(id)}); refusal != nil {
		return parts.Decision{Result: *refusal}
	}
	p.Issued++
	p.opening[id] = true
	return parts.Decision{Command: command, Result: wire.Result{Client: id}}
}

// Find is an ID as it will be once all that is planned has been applied.
func (p *Plan) Find(id string) Planned {
	at := p.Sequences.Find(id)
	c := Planned{Last: at.Planned, At: at}
	if at.Exists {
		c.Last, c.retired = max(c.Last, at.Row.last), at.Row.retired
	} else {
		needsOpening := IsHandedOut(id)
		c.retired = needsOpening && !p.opening[id]
		c.IsNew = !needsOpening && at.Planned == 0
	}
	c.retired = c.retired || p.retiring[id]
	return c
}

func (p *Plan) Retire(command *wire.RetireClient) {
	id := command.Client
	if wire.IsIssued(id) {
		_, user := wire.SplitOwner(id)
		p.Budget.ReserveExact(quota.Reservation{Command: command, User: user, Charge: Charge(id).Negated()})
	}
	p.retiring[id] = true
	p.log.ForgetBusyClient(id)
	if !wire.IsIssued(id) {
		return // Its row stays, and so does what is planned for it.
	}
	p.Sequences.Forget(id)
}

func (p *Plan) traceRetry(request *wire.AppendRequest) {
	switch c := p.table.Rows.Get(request.Client); {
	case c == nil || request.Sequence > c.Last:
		p.Board.Trace(notice.RetryMetUncommitted)
	case p.table.Recall(request.Client, request.Sequence).Code == wire.Unchecked:
		p.Board.Trace(notice.RetryBeyondWindow)
	default:
		p.Board.Trace(notice.RetryMetCommitted)
	}
}

// isUnissued reports whether the log may yet hand the ID out, so that it would be wrong to call it retired.
func (p *Plan) isUnissued(id string) bool {
	return wire.IsIssued(id) && NumberOf(id) > int64(p.Issued)
}

// refuseEnded refuses an ID that cannot be used, and says which of its numbers may have been saved.
func (p *Plan) refuseEnded(id string, c Planned) parts.Decision {
	if p.isUnissued(id) {
		return parts.Decision{Result: wire.Refusal(wire.NotIssued, "client ID %q has not been handed out", id)}
	}
	result := wire.Refusal(wire.ClientRetired, "client ID %q was retired or has expired", id)
	result.Sequence = c.Last
	if wire.IsIssued(id) && NumberOf(id) > 0 {
		result.Sequence = math.MaxUint64 // Its row is gone.
	}
	return parts.Decision{Result: result}
}

// CheckSequence returns an early decision for an append that is a retry or is out of turn, and otherwise nil.
func (p *Plan) CheckSequence(request *wire.AppendRequest, hasRoom bool) (c Planned, early *parts.Decision) {
	c = p.Find(request.Client)
	switch {
	case c.retired && wire.IsIdempotencyID(request.Client):
		return c, &parts.Decision{Result: wire.Refusal(wire.Busy, "the idempotency key is expiring, and will then count as new")}
	case c.retired:
		return c, new(p.refuseEnded(request.Client, c))
	case request.Sequence <= c.Last:
		p.traceRetry(request)
		return c, &parts.Decision{Retry: true}
	case request.Sequence > c.Last+1 && hasRoom:
		return c, &parts.Decision{Result: wire.Result{Code: wire.SequenceGap, Sequence: c.Last, Detail: fmt.Sprintf(
			"client %q sent number %d, but its next is %d", request.Client, request.Sequence, c.Last+1)}}
	}
	return c, nil
}

// IsRetiring reports whether an ID's end is planned and not yet applied.
func (p *Plan) IsRetiring(id string) bool { return len(p.retiring) > 0 && p.retiring[id] }

// MayChange reports whether an append or a retirement is.
func (p *Plan) MayChange(id string) bool {
	at := p.Sequences.Find(id)
	return p.retiring[id] || at.Planned > at.Row.last
}

// HasUnsettled reports whether it keeps anything by name, which it does only until that has been applied.
func (p *Plan) HasUnsettled() bool {
	return p.Sequences.Newcomers.Len()+len(p.retiring)+len(p.opening) > 0
}
