package caller

import (
	"cmp"
	"fmt"
	"slices"

	"tideline/internal/core/wire"
)

// chainLink is a conditional append's place among those that its user submitted without waiting for their outcomes.
//
// Such an append counts on the offsets that those ahead of it will leave. When one of them is refused the rest move up a
// number, and a rival's entries may by then have made their conditions true. So the client refuses them itself.
type chainLink struct {
	order    uint64   // Of submission.
	rank     uint64   // Its order, or for a retry that of its first try. See takePlaceOf.
	streams  []string // Those that it requires or writes.
	required int      // How many of those, at the front, it requires.
	topics   []string // anyPartition of the streams that it requires. Its own failure does not pass down those chains.
	// requires is its conditions, and moves is those of them whose streams it writes.
	requires, moves []wire.Condition
	follows         bool // It has a condition on a stream of one that had not ended when it was submitted.
	alone           bool // Its user waits for it, so no later append counts on it.
	ended           bool
	failure         *wire.Result // Its own. Nil unless it has ended without success.
	stopper         *wire.Result // The failure of one that it depends on.
}

// isRivalOf reports whether the append requires the very offset at which an earlier one would write. Only one of them can be
// saved, so it cannot be counting on that one. Two workers that retry from their callbacks would otherwise stop each other for ever.
func (link *chainLink) isRivalOf(earlier *chainLink) bool {
	return slices.ContainsFunc(link.requires, func(required wire.Condition) bool {
		_, isMoved := slices.BinarySearchFunc(earlier.moves, required, compareConditions)
		return isMoved
	})
}

// takePlaceOf takes the append for a retry of one whose failure its user has just been told, if it has the same streams.
func (link *chainLink) takePlaceOf(told *chainLink) bool {
	if told == nil || told.required != link.required || !slices.Equal(told.streams, link.streams) {
		return false
	}
	link.rank = told.rank
	return true
}

// outlives reports whether the append cannot be counting on one that has failed, with which it shares a stream.
//
// A retry does not count on those that were behind its first try, unless they write what it requires. So of several retries that
// share a fence, the first is always sent, and the rest keep their order behind it.
func (link *chainLink) outlives(failed *chainLink, stream string) bool {
	return link.isRivalOf(failed) || link.rank < failed.rank && !slices.Contains(failed.streams[failed.required:], stream)
}

func compareConditions(a, b wire.Condition) int {
	return cmp.Or(cmp.Compare(a.Stream, b.Stream), cmp.Compare(a.NextOffset, b.NextOffset))
}

// movedBy lists an append's conditions on the streams that it is sure to write, in order.
func movedBy(request *wire.AppendRequest) []wire.Condition {
	written := make(map[string]bool)
	for i, part := range request.Batches {
		if len(request.Targets) == 0 || request.Targets[i].Addressing != wire.AsTopic {
			written[part.Stream] = true
		}
	}
	moves := slices.DeleteFunc(slices.Clone(request.Conditions), func(c wire.Condition) bool { return !written[c.Stream] })
	moves = append(moves, cursorConditions(request)...)
	slices.SortFunc(moves, compareConditions)
	return moves
}

// cursorConditions puts an append's moves as conditions on streams that it writes. No true stream has such a name.
func cursorConditions(request *wire.AppendRequest) (conditions []wire.Condition) {
	if request.Rider == nil {
		return nil
	}
	for _, move := range request.Rider.Moves {
		name := fmt.Sprintf("\x00%s\x00%d", move.Cursor, move.Generation)
		conditions = append(conditions, wire.Condition{Stream: name, NextOffset: wire.Offset(move.From)})
	}
	return conditions
}

// chain is all that a stream's appends need to know of each other. The last link would not do: it may only write the
// stream, or end before those ahead of it, and so never learn of their failure.
type chain struct {
	waiting []*chainLink // With a condition on the stream, and not stopped through it. In order.
	failed  []*chainLink // Whose failure the user has yet to be told.
	open    int          // How many that require or write the stream have not ended.
}

// Chain makes a conditional append depend on the chained ones that share a stream with its conditions, and whose outcomes
// the user has yet to be told. A driver calls it as soon as the user submits the append, before any wait for room.
func (c *Caller) Chain(call *Call) { c.appends.addLink(call, false) }

// ChainLast is Chain for an append whose user waits for the outcome. Its own failure stops no other.
func (c *Caller) ChainLast(call *Call) { c.appends.addLink(call, true) }

func (a *appends) addLink(call *Call, alone bool) {
	request := call.Request.(*wire.AppendRequest)
	requires := slices.Concat(request.Conditions, cursorConditions(request))
	if len(requires) == 0 {
		return
	}
	a.chained++
	link := &chainLink{order: a.chained, rank: a.chained, required: len(requires), alone: alone, requires: requires, moves: movedBy(request)}
	for _, condition := range requires {
		link.streams = append(link.streams, condition.Stream)
		if topic, partition, ok := wire.StreamPartition(condition.Stream); ok && partition > 0 {
			link.topics = append(link.topics, anyPartition(topic))
		}
	}
	for i, part := range request.Batches {
		link.streams = append(link.streams, part.Stream)
		if len(request.Targets) > 0 && request.Targets[i].Addressing == wire.AsTopic {
			link.streams = append(link.streams, anyPartition(part.Stream))
		}
	}
	if link.takePlaceOf(a.told) {
		a.told = nil
	}
	for _, stream := range slices.Concat(link.streams[:link.required], link.topics) {
		link.dependOn(a.chainOf(stream), stream)
	}
	if !alone {
		for _, stream := range link.streams {
			a.chainOf(stream).open++
		}
	}
	call.link = link
}

// anyPartition names the chain of the appends that leave it to the leader which of a topic's streams they write. No stream has that name.
func anyPartition(topic string) string { return topic + "\x00" }

func (link *chainLink) dependOn(chain *chain, stream string) {
	link.follows = link.follows || chain.open > 0
	if at := slices.IndexFunc(chain.failed, func(failed *chainLink) bool { return !link.outlives(failed, stream) }); at >= 0 {
		link.stopper = chain.failed[at].failure
	} else {
		chain.waiting = append(chain.waiting, link)
	}
}

func (a *appends) chainOf(stream string) *chain {
	if a.chains == nil {
		a.chains = make(map[string]*chain)
	}
	if a.chains[stream] == nil {
		a.chains[stream] = new(chain)
	}
	return a.chains[stream]
}

// Abandon says that an append which was given to Chain will never be submitted.
func (c *Caller) Abandon(call *Call) {
	if call.link != nil {
		c.appends.noteOutcome(call.link, &Outcome{Verdict: Refused, Result: &wire.Result{Code: wire.Busy}})
	}
}

// IsChained reports whether the call needs Unchain.
func (call *Call) IsChained() bool { return call.link != nil }

// Unchain says that the user is about to be told the outcome.
func (c *Caller) Unchain(call *Call) {
	if call.link == nil {
		return
	}
	if c.appends.told = nil; call.link.failure != nil {
		c.appends.told = call.link
	}
	call.link.ended = true // One that its user waited for may never have been submitted.
	for _, stream := range append(slices.Clip(call.link.streams), call.link.topics...) {
		chain := c.appends.chains[stream]
		if chain == nil {
			continue
		}
		// Users are told in the order of the outcomes, so this is the first, and the swap moves nothing.
		if at := slices.Index(chain.failed, call.link); at >= 0 {
			chain.failed[at] = chain.failed[0]
			chain.failed = chain.failed[1:]
		}
		for len(chain.waiting) > 0 && chain.waiting[0].ended {
			chain.waiting = chain.waiting[1:]
		}
		if len(chain.waiting) == 0 && len(chain.failed) == 0 && chain.open == 0 {
			delete(c.appends.chains, stream)
		}
	}
}

// noteOutcome passes a failure on to the later appends that have a condition on any of this one's streams.
func (a *appends) noteOutcome(link *chainLink, outcome *Outcome) {
	link.ended = true
	if link.alone {
		return
	}
	for _, stream := range link.streams {
		a.chainOf(stream).open--
	}
	if outcome.Verdict == Succeeded {
		return
	}
	// The log saves nothing more under a retired ID, and only it can say whether an earlier process used a later number.
	if a.numbering == byUser && outcome.Result.Code == wire.ClientRetired {
		return
	}
	link.failure = new(*outcome.Result)
	for _, stream := range link.streams {
		chain := a.chainOf(stream)
		chain.failed = append(chain.failed, link)
		for at := len(chain.waiting) - 1; at >= 0 && chain.waiting[at].order > link.order; at-- {
			if later := chain.waiting[at]; !later.outlives(link, stream) {
				later.stopper = link.failure
				chain.waiting = slices.Delete(chain.waiting, at, at+1)
			}
		}
	}
}

// awaitsThoseAhead holds an append back under a named ID. Another process may have that name too, and may save something
// else under the number before this one's. No gap would then stop it.
func (a *appends) awaitsThoseAhead(call *Call) bool {
	return a.config.ClientID != "" && call.link != nil && call.link.follows && a.inFlight > 0
}

// stopBehindFailure refuses an append that is due to be sent if one that it depends on has failed, and reports whether it
// did. A try that is already on its way needs no stopping: its ID is an issued one, and its number follows one that is not saved.
func (a *appends) stopBehindFailure(call *Call) bool {
	if call.link == nil || call.link.ended || call.write.inDoubt {
		return false
	}
	if call.link.stopper != nil {
		result := *call.link.stopper
		result.Detail = fmt.Sprintf("a conditional append before it was not saved (%v)", result.Code)
		a.caller.abort(call, Stopped, &result)
		return true
	}
	return false
}
