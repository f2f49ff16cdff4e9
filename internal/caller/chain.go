package caller

import (
	"fmt"

	"tideline/internal/wire"
)

// chainLink is a conditional append's place among those that its user submitted without waiting for their outcomes.
//
// Such an append counts on the offsets that those ahead of it will leave. When one of them is refused the rest move up a
// number, and a rival's entries may by then have made their conditions true. So the client refuses them itself.
type chainLink struct {
	ahead   []*chainLink // For each stream of its conditions, the last append before it that wrote or required it.
	streams []string
	failure *wire.Result // Nil unless it has ended without success.
}

// Chain makes a conditional append depend on the chained ones that share a stream with its conditions, and whose outcomes
// the user has yet to be told. A driver calls it as soon as the user submits the append, before any wait for room.
func (c *Caller) Chain(call *Call) {
	request := call.Request.(*wire.AppendRequest)
	if len(request.Conditions) == 0 || request.Sequence != 0 { // The user's own numbers leave a gap, which does the same.
		return
	}
	link := new(chainLink)
	for _, condition := range request.Conditions {
		if ahead := c.appends.chains[condition.Stream]; ahead != nil {
			link.ahead = append(link.ahead, ahead)
		}
		link.streams = append(link.streams, condition.Stream)
	}
	for _, part := range request.Batches {
		link.streams = append(link.streams, part.Stream)
	}
	if c.appends.chains == nil {
		c.appends.chains = make(map[string]*chainLink)
	}
	for _, stream := range link.streams {
		c.appends.chains[stream] = link
	}
	call.link = link
}

// Abandon says that an append which was given to Chain will never be submitted.
func (c *Caller) Abandon(call *Call) {
	if call.link != nil {
		call.link.noteOutcome(&Outcome{Verdict: Refused, Result: &wire.Result{Code: wire.Busy}})
	}
}

// IsChained reports whether the call needs Unchain.
func (call *Call) IsChained() bool { return call.link != nil }

// Unchain says that the user is about to be told the outcome.
func (c *Caller) Unchain(call *Call) {
	link := call.link
	if link == nil {
		return
	}
	for _, stream := range link.streams {
		if c.appends.chains[stream] == link {
			delete(c.appends.chains, stream)
		}
	}
}

// noteOutcome lets go of the appends ahead, or a long pipeline would never be collected.
func (link *chainLink) noteOutcome(outcome *Outcome) {
	link.ahead = nil
	if outcome.Verdict != Succeeded {
		link.failure = new(*outcome.Result)
	}
}

// stopBehindFailure refuses an append that is due to be sent if one that it depends on has failed, and reports whether it
// did. A try that is already on its way needs no stopping: its number follows one that is not saved.
func (c *Caller) stopBehindFailure(call *Call) bool {
	if call.link == nil || call.write.inDoubt {
		return false
	}
	for _, ahead := range call.link.ahead {
		if ahead.failure != nil {
			result := *ahead.failure
			result.Detail = fmt.Sprintf("a conditional append before it was not saved (%v)", result.Code)
			c.abort(call, Stopped, &result)
			return true
		}
	}
	return false
}
