package caller

import (
	"fmt"
	"slices"

	"tideline/internal/core/wire"
)

// tidy regroups a halted pipeline, and sees that waiting appends get a client ID that they can use.
func (a *appends) tidy() {
	if a.numbering == byNobody {
		a.abandonDoubtful()
	}
	if a.halted && a.inFlight == 0 {
		a.regroup()
	} else if a.litter > a.config.BufferBytes {
		a.sweep()
	}
	if a.spent != nil && !a.halted && a.queue.len() > 0 && a.queue.items()[0].write.sequence == 0 {
		if a.config.ClientID == "" {
			if a.hasStrays && !isGone(a.spent) {
				a.retiring = a.client
			}
			a.client, a.next, a.lastSaved, a.spent, a.hasStrays = "", 0, 0, nil, false
		} else {
			a.refuseWaiting(a.strandedBy(a.spent))
		}
	}
	switch wanted := a.numbering == byCaller && a.next == 0 && a.queue.len() > 0; {
	case wanted && a.opening == nil:
		request := &wire.ClientRequest{Action: wire.OpenID}
		if a.retiring != "" {
			request = &wire.ClientRequest{Action: wire.RetireID, Client: a.retiring}
		} else if a.client != "" {
			request = &wire.ClientRequest{Action: wire.LastSequence, Client: a.client}
		}
		a.opening = &Call{Request: request, deadline: Never}
		a.caller.errands = append(a.caller.errands, a.opening)
	case !wanted && a.opening != nil:
		a.stopOpening()
	}
}

// abandonDoubtful ends the unnumbered appends that another try could save twice.
func (a *appends) abandonDoubtful() {
	for _, call := range slices.Clone(a.queue.items()) {
		if call.write.inDoubt && !call.write.inFlight && !call.write.settled {
			a.caller.fail(call, Answered, &wire.Result{Code: wire.Unknown, Detail: "the leader was lost while the append was in " +
				"flight, and without a client ID and sequence number it cannot safely be sent again"})
			a.settle(call)
		}
	}
}

// stopOpening ends the errand without a word to the driver, which never knew of it.
func (a *appends) stopOpening() {
	a.opening.Outcome.Verdict = Refused
	a.opening = nil
}

func (a *appends) opened(result *wire.Result) {
	a.stopOpening()
	switch {
	case a.retiring != "" && (result.Code.Saved() || isGone(result)):
		a.retiring = ""
	case !result.Code.Saved():
		a.refuseWaiting(Answered, result)
	case a.client == "":
		a.client, a.next = result.Client, 1
	default:
		a.lastSaved, a.next = result.Sequence, result.Sequence+1
	}
}

// refuseWaiting refuses the whole queue, none of which holds a number.
func (a *appends) refuseWaiting(cause Cause, result *wire.Result) {
	for _, call := range slices.Clone(a.queue.items()) {
		a.caller.abort(call, cause, result)
	}
}

// regroup prepares to send the queue again from its front. It runs only with no try in flight.
func (a *appends) regroup() {
	if a.numbering == byCaller && a.next != 0 {
		a.renumber()
	}
	a.halted, a.sent = false, 0
	a.sweep()
}

// renumber leaves their numbers to the appends that follow the last saved one without a gap, and takes them from the
// rest. One of those that is in doubt cannot give its number up, and cannot be saved under it either.
func (a *appends) renumber() {
	a.next = a.lastSaved + 1
	var stranded []*Call
	for _, call := range a.queue.items() {
		switch state := &call.write; {
		case state.settled || state.sequence < a.next:
		case state.sequence == a.next:
			a.next++
		case state.inDoubt:
			stranded = append(stranded, call)
		default:
			state.sequence = 0
		}
	}
	for _, call := range stranded {
		if a.spent == nil {
			detail := fmt.Sprintf("append %d is in doubt, and append %d before it failed", call.write.sequence, a.next)
			a.spent = &wire.Result{Code: wire.SequenceGap, Sequence: a.lastSaved, Detail: detail}
		}
		cause, result := a.strandedBy(a.spent)
		a.caller.fail(call, cause, result)
		a.settle(call)
	}
}

// unexpected reports whether an answer shows that the log's record of the ID is not what this client made it: the
// ID is gone, appends that were saved are missing, or somebody else has used the number. That may be an earlier
// process under the same name, whose last appends were still in flight when this one asked where to go on.
func unexpected(call *Call, result *wire.Result) bool {
	switch result.Code {
	case wire.ClientRetired, wire.NotIssued, wire.SequenceGap, wire.SequenceConflict:
		return true
	case wire.Unchecked: // The client has the log remember all that it may still ask about.
		return true
	}
	// No earlier try of this call can have saved it, so whatever the log holds is someone else's, however alike.
	return result.Repeat && !call.write.inDoubt
}

// spend gives up the ID after an unexpected answer. An append that is not in doubt waits for the next ID, if any.
func (a *appends) spend(call *Call, result *wire.Result) {
	if result.Code.Saved() {
		detail := fmt.Sprintf("another process has used number %d", call.write.sequence)
		result = &wire.Result{Code: wire.Invalid, Detail: detail}
	}
	a.spent, a.halted = result, true
	if call.write.inDoubt || a.config.ClientID != "" {
		cause, result := a.strandedBy(result)
		a.caller.fail(call, cause, result)
		a.settle(call)
	} else {
		call.write.sequence = 0
	}
}

// isGone reports whether an answer says that nothing more can be saved under its client ID.
func isGone(result *wire.Result) bool {
	return result.Code == wire.ClientRetired || result.Code == wire.NotIssued
}

// strandedBy explains the end of an append whose client ID was spent by this answer.
func (a *appends) strandedBy(result *wire.Result) (Cause, *wire.Result) {
	if isGone(result) {
		return Answered, result
	}
	detail := fmt.Sprintf("client ID %q cannot safely number any more appends (%v: %s)",
		a.client, result.Code, result.Detail)
	return Stranded, &wire.Result{Code: wire.SequenceGap, Sequence: a.lastSaved, Detail: detail}
}
