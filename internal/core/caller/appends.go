package caller

import (
	"cmp"
	"slices"

	"tideline/internal/core/wire"
)

// appends is the pipeline. The log takes a client's numbers only in order, and saves each of them only once.
// Three rules follow:
//
//  1. After any answer but success, nothing is sent until every try is answered or lost. Then the pipeline regroups.
//  2. A refused append frees its number, and those behind it move up, provided that none of their tries is in doubt.
//  3. A number with a try in doubt belongs to that append for good, since the try may land at any time. The append is
//     retried until it is saved, even after its user has been told Unknown.
//
// When an append in doubt cannot be saved, because it is now refused or because a freed number lies before it, the
// client ID is spent. An issued ID is swapped for a fresh one, and is retired first if a try under it may still land, since
// that would then follow later appends. With a named ID, every later append is refused.
//
// Numbers that the user chose are never changed, so only the first rule applies to them.
type appends struct {
	*clock
	config *Config
	caller *Caller

	// probe is scratch space for checking an append. A local variable would be garbage, once for every append.
	probe wire.AppendRequest

	queue    queue[*Call] // In the order submitted. The first is unsettled.
	sent     int          // How many at the front have been sent since the last regrouping.
	inFlight int
	halted   bool
	bytes    int // Of the unsettled.
	litter   int // Bytes of the settled that are still in the queue, behind one that is not.

	numbering numbering
	client    string
	next      wire.Sequence // Zero until the ID is open.
	lastSaved wire.Sequence
	opening   *Call        // The errand that asks for an ID, or for a named one's last number.
	spent     *wire.Result // Why no more numbers may be given out under this ID.
	hasStrays bool         // An append left the pipeline unsaved, with a try in doubt.
	retiring  string       // The spent ID that must be retired before the next is opened.

	chains  map[string]*chain // By stream.
	chained uint64            // How many appends have been chained.
	told    *chainLink        // The last whose outcome the user was told, if that was a failure and it has not been retried.
}

// numbering is who chooses sequence numbers. The first append decides.
type numbering uint8

const (
	undecided numbering = iota
	byCaller
	byUser
	byNobody
)

// callBytes is about what a call costs beyond its entries, so that tiny appends are bounded too.
const callBytes = 256

func sizeOf(request *wire.AppendRequest) int { return callBytes + wire.EstimateSize(&request.Append) }

// HasRoom reports whether the append fits within Config.BufferBytes now. A driver makes its user wait until it does.
// An append larger than the whole buffer fits when the buffer is empty.
func (c *Caller) HasRoom(request *wire.AppendRequest) bool {
	return c.stopped || c.appends.bytes == 0 || c.appends.bytes+sizeOf(request) <= c.config.BufferBytes
}

func (a *appends) submit(call *Call) {
	request := call.Request.(*wire.AppendRequest)
	if refusal := a.check(request); refusal != nil {
		a.caller.fail(call, Answered, refusal)
		return
	}
	call.write.size, call.write.sequence = sizeOf(request), request.Sequence
	a.bytes += call.write.size
	a.queue.push(call)
}

// check refuses here what the leader would, since a refusal in mid-pipeline is costly.
func (a *appends) check(request *wire.AppendRequest) *wire.Result {
	wanted := byCaller
	probe := &a.probe
	*probe = wire.AppendRequest{Append: wire.Append{Batches: request.Batches}, Conditions: request.Conditions, Targets: request.Targets}
	probe.Rider = request.Rider
	defer func() { *probe = wire.AppendRequest{} }()
	if request.Sequence != 0 {
		wanted, probe.Client, probe.Sequence = byUser, a.config.ClientID, request.Sequence
	} else if a.config.Unnumbered {
		wanted = byNobody
	}
	if refusal := probe.Check(); refusal != nil {
		return refusal
	}
	if a.numbering != undecided && a.numbering != wanted {
		return &wire.Result{Code: wire.Invalid, Detail: "a client must give a sequence number to every append or to none"}
	}
	a.numbering = wanted
	return nil
}

// settle takes an append out of the pipeline.
func (a *appends) settle(call *Call) {
	call.write.settled = true
	a.bytes, a.litter = a.bytes-call.write.size, a.litter+call.write.size
	if call.write.sequence > a.lastSaved {
		a.halted = true
		a.hasStrays = a.hasStrays || call.write.inDoubt
	}
	for a.queue.len() > 0 && a.queue.items()[0].write.settled {
		front := &a.queue.items()[0].write
		a.litter, front.left = a.litter-front.size, true
		a.queue.pop()
		a.sent = max(a.sent-1, 0)
	}
}

// sweep drops the settled appends that have not been sent since the last regrouping. In a long outage they would
// otherwise pile up behind one that is in doubt.
func (a *appends) sweep() {
	kept := slices.DeleteFunc(a.queue.items()[a.sent:], func(call *Call) bool {
		if call.write.settled {
			a.litter -= call.write.size
		}
		return call.write.settled
	})
	a.queue.truncate(a.sent + len(kept))
}

func (a *appends) send() {
	most := wire.MaxKeep
	if a.caller.route.pause != 0 {
		most = 1 // Until the leader takes one, sending the rest would only add to its trouble.
	}
	window := &a.caller.route.window
	if a.sent < a.queue.len() && !a.config.Unnumbered && !a.due(window.gathersUntil(a.now)) {
		return
	}
	window.pressed = false
	// Unnumbered appends are not held back: they are never sent twice.
	for !a.halted && a.sent < min(a.queue.len(), most) && (a.config.Unnumbered || window.open()) {
		call := a.queue.items()[a.sent]
		if call.write.settled {
			a.sent++
			continue
		}
		if a.stopBehindFailure(call) || a.shed(call) {
			continue
		}
		if a.awaitsThoseAhead(call) || a.outrunsFront(call) {
			return
		}
		if call.write.sequence == 0 && a.numbering == byCaller {
			if a.next == 0 || a.spent != nil {
				return
			}
			call.write.sequence = a.next
			a.next++
		}
		original := call.Request.(*wire.AppendRequest)
		// By numbers and not by places in the queue, from which answered appends may have been swept.
		unanswered := int(call.write.sequence-a.queue.items()[0].write.sequence) + 1
		keep := min(max(unanswered, a.config.Keep, wire.MinKeep), wire.MaxKeep)
		call.write.first = a.sent == 0
		a.sent, a.inFlight = a.sent+1, a.inFlight+1
		request := &call.write.firstTry
		if request.ID != 0 {
			request = new(wire.AppendRequest)
		}
		request.Append, request.Conditions = original.Append, original.Conditions
		request.Targets = original.Targets
		request.Client, request.Sequence, request.Keep = a.client, call.write.sequence, uint16(keep)
		a.caller.route.send(call, request)
	}
}

// outrunsFront reports whether saving this append could make the log forget the oldest unsettled one, which may need a retry.
// A bound on the queue's length would not do, since saved appends are swept from behind one that is in doubt.
func (a *appends) outrunsFront(call *Call) bool {
	front, sequence := a.queue.items()[0].write.sequence, cmp.Or(call.write.sequence, a.next)
	return front != 0 && sequence > front && sequence-front >= wire.MaxKeep
}

func (a *appends) answered(call *Call, result *wire.Result, again bool) {
	a.inFlight--
	switch {
	case again || (result.Code == wire.SequenceGap && !a.gapIsReal(call)):
		a.halted = true
	case a.numbering == byCaller && unexpected(call, result):
		a.spend(call, result)
	case result.Code.Saved():
		a.lastSaved = max(a.lastSaved, call.write.sequence)
		a.caller.end(call, Outcome{Verdict: Succeeded, Result: result})
		a.settle(call)
	case mayBeSavedBefore(call, result):
		// The user chose the number, so this call may repeat one that this client never saw.
		call.write.inDoubt = true
		if result.Code == wire.Unchecked {
			a.lastSaved = max(a.lastSaved, call.write.sequence) // The number is taken, so those behind it can go on.
		}
		a.caller.fail(call, Answered, result)
		a.settle(call)
	default:
		if a.numbering == byCaller && call.write.inDoubt {
			a.spent = result
		}
		a.caller.fail(call, Answered, result)
		a.settle(call)
	}
}

// mayBeSavedBefore reports whether the log has used the append's number, or may have, and cannot say for what.
func mayBeSavedBefore(call *Call, result *wire.Result) bool {
	return result.Code == wire.Unchecked || result.Code == wire.ClientRetired && call.write.sequence <= result.Sequence
}

// gapIsReal tells a number that skips ahead from one that only arrived before, or without, its predecessor.
func (a *appends) gapIsReal(call *Call) bool {
	return call.write.first ||
		(a.numbering == byUser && call == a.queue.items()[0] && call.write.sequence != a.lastSaved+1)
}
