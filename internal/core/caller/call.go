package caller

import (
	"time"

	"tideline/internal/core/wire"
)

// Call is one thing that a user asked for. The driver fills in the first five fields and submits it, once.
type Call struct {
	// Request is a *wire.AppendRequest, ClientRequest, HandoverRequest, MemberRequest, ReadRequest, EndRequest,
	// CatalogRequest or StatusRequest, or with Node a ResumeRequest or IntroduceRequest.
	// It is never changed: each try is a copy with its own ID, route, credit and numbering. An append
	// that sets Sequence keeps that number, which needs Config.ClientID.
	Request wire.Message
	// Timeout limits the call, unless it is zero. For a read it limits only each spell without a replica that can serve it.
	Timeout time.Duration
	// Node, unless it is zero, is the only replica that may answer a read, end or status request.
	Node wire.NodeID
	// Origin is set by a door, for a change that it makes for a client who may give up unseen.
	Origin *wire.CallOrigin
	// Tag is the driver's own.
	Tag any

	// Outcome is set when the call appears in Effects.Done.
	Outcome Outcome

	deadline time.Duration
	obstacle *wire.Result // The latest answer that led to a retry.
	result   wire.Result  // The memory of Outcome.Result.
	write    writeState
	query    *queryState
	link     *chainLink
}

// Verdict is how a call ended.
type Verdict uint8

const (
	// Pending is a call that has not ended.
	Pending Verdict = iota
	// Succeeded is an append that is saved, or any other call that was carried out.
	Succeeded
	// Refused is a call that changed nothing and never will. A read that fails is always Refused.
	Refused
	// Unknown is a write that may have taken effect, or may yet.
	Unknown
)

// Cause is why a call ended when it did.
type Cause uint8

const (
	// Answered means that Outcome.Result or Outcome.Reply settled the call.
	Answered Cause = iota
	// TimedOut means that Call.Timeout passed.
	TimedOut
	// Cancelled means that the driver called Cancel.
	Cancelled
	// ShutDown means that the driver called Shutdown.
	ShutDown
	// Stranded means that the client ID's sequence numbers can no longer be used safely: see appends.go.
	Stranded
	// Stopped means that a conditional append ahead of it failed, with the code of Outcome.Result: see chain.go.
	Stopped
)

// Outcome is the end of a call.
type Outcome struct {
	Verdict Verdict
	Cause   Cause
	// Result is the answer to a write. For any call that failed it is never nil, and holds the refusal or else the
	// latest obstacle.
	Result *wire.Result
	// Reply is the *wire.End, *wire.Catalog or *wire.Status that was asked for.
	Reply wire.Message
	// Client and Sequence identify an append, unless it was refused and its number has been freed.
	Client   string
	Sequence wire.Sequence
	// Retried says that one of the call's own tries was in doubt, and so may be the original of a repeat.
	Retried bool
}

// Released reports whether the call is an append that has ended and that the caller will never look at again, so that
// its memory may be reused. Nearly every saved append is, by the time that it appears in Effects.Done.
func (call *Call) Released() bool {
	return call.ended() && call.write.left && !call.write.inFlight && !call.write.inDoubt
}

// Ticket is the only one under which the call can take effect, or zero if it has none.
func (call *Call) Ticket() wire.Ticket {
	if call.write.ticket == nil {
		return wire.Ticket{}
	}
	return *call.write.ticket
}

func (call *Call) ended() bool { return call.Outcome.Verdict != Pending }

// end reports a call's outcome, unless it has one already.
func (c *Caller) end(call *Call, outcome Outcome) {
	if call.ended() {
		return
	}
	if call.write.sequence != 0 && (outcome.Verdict != Refused || c.appends.numbering == byUser) {
		outcome.Client, outcome.Sequence = c.appends.client, call.write.sequence
	}
	if outcome.Result != nil {
		call.result, outcome.Result = *outcome.Result, &call.result
	}
	outcome.Retried = call.write.inDoubt
	call.Outcome = outcome
	if call.link != nil {
		c.appends.noteOutcome(call.link, &outcome)
	}
	if isStripe := call.query != nil && call.query.stripe != nil; !isStripe {
		c.effects.Done = append(c.effects.Done, call)
	}
}

// fail is the only place that tells refused from unknown. A nil result stands for the latest obstacle.
func (c *Caller) fail(call *Call, cause Cause, result *wire.Result) {
	if call.ended() {
		return
	}
	if result == nil {
		result = c.obstacleTo(call)
	}
	verdict := Refused
	if call.write.inFlight {
		call.write.inDoubt = true
	}
	if call.write.inDoubt && !call.hasOnlyAsked() {
		verdict = Unknown
	}
	c.end(call, Outcome{Verdict: verdict, Cause: cause, Result: result})
}

// hasOnlyAsked reports whether none of the call's tries could change anything.
func (call *Call) hasOnlyAsked() bool {
	client, ok := call.Request.(*wire.ClientRequest)
	return ok && client.Action == wire.LastSequence || wire.TicketOf(call.Request) != nil && call.write.ticket == nil
}
