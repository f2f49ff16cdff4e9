package caller

import (
	"cmp"

	"tideline/internal/core/base/assert"
	"tideline/internal/core/wire"
)

// sendErrands sends the writes that are not appends. Those that could do harm twice, or late, go with a wire.Ticket.
func (c *Caller) sendErrands() {
	for _, call := range c.errands {
		if !call.write.inFlight && !call.ended() {
			try := c.copyErrand(call)
			if ticket := wire.TicketOf(try); ticket != nil {
				*ticket = call.Ticket()
				ticket.InDoubt, ticket.Origin = call.write.inDoubt, call.Origin
			}
			c.route.send(call, try)
		}
	}
}

func (call *Call) takeTicket(ticket wire.Ticket) {
	// A new ticket shows that no earlier try is in the log. But a handover's may have ended a term, which leaves nothing there.
	_, isHandover := call.Request.(*wire.HandoverRequest)
	call.write.inDoubt = call.write.inDoubt && isHandover && call.write.ticket != nil
	call.write.ticket = &ticket
}

// operating reports whether a change of members or a handover is waiting. With security no relay may pass those on.
func (c *Caller) operating() bool {
	for _, call := range c.errands {
		switch call.Request.(type) {
		case *wire.ClientRequest, *wire.CursorRequest:
		default:
			if !call.ended() {
				return true
			}
		}
	}
	return false
}

func (c *Caller) copyErrand(call *Call) wire.Write {
	switch request := call.Request.(type) {
	case *wire.ClientRequest:
		return new(*request)
	case *wire.HandoverRequest:
		// Every try names the term of the first, so that a retry does not move leadership a second time.
		call.write.firstTerm = cmp.Or(call.write.firstTerm, c.route.peer.view.Term)
		return &wire.HandoverRequest{To: request.To, Term: call.write.firstTerm}
	case *wire.TopicRequest:
		return new(*request)
	case *wire.CursorRequest:
		return new(*request)
	case *wire.UsersRequest:
		return new(*request)
	case *wire.FinalizeRequest:
		return new(*request)
	case *wire.GiveUpRequest:
		return new(*request)
	case *wire.AuditRequest: // Only in the simulator, where a client plays a node's doors.
		return new(*request)
	case *wire.MemberRequest:
		if call.write.number == 0 {
			call.write.number = c.random.Uint64() | 1
		}
		try := *request
		try.Call = call.write.number
		return &try
	}
	panic(assert.Failure("every kind of write can be copied"))
}

func (c *Caller) errandAnswered(call *Call, result *wire.Result) {
	switch {
	case call == c.appends.opening:
		c.appends.opened(result)
	case result.Code == wire.NeedsTicket: // It is sent again at once.
	case result.Code.Saved():
		c.end(call, Outcome{Verdict: Succeeded, Result: result})
	default:
		c.fail(call, Answered, result)
	}
}
