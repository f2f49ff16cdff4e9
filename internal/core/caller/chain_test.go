package caller

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tideline/internal/core/wire"
)

// The scripts and the simulator submit an append at once. A real driver may first wait for room, or report late.
func TestAConditionalAppendDependsOnWhatItsUserHasNotBeenTold(t *testing.T) {
	c := New(Config{Seeds: []string{addrOf(1)}}, [2]uint64{1, 1})
	chained := func(stream string) *Call {
		call := &Call{Request: &wire.AppendRequest{Conditions: []wire.Condition{{Stream: stream}}}}
		c.Chain(call)
		return call
	}
	first := chained("s")
	c.fail(first, Answered, &wire.Result{Code: wire.ConditionFailed})
	second, elsewhere := chained("s"), chained("t")
	if !c.appends.stopBehindFailure(second) || second.Outcome.Verdict != Refused || second.Outcome.Result.Code != wire.ConditionFailed {
		t.Errorf("the append behind a refused one got %+v", second.Outcome)
	}
	c.Unchain(first)
	third := &Call{Request: &wire.AppendRequest{Conditions: []wire.Condition{{Stream: "s"}, {Stream: "u"}}}} // So it is no retry of the first.
	c.Chain(third)
	if !c.appends.stopBehindFailure(third) || c.appends.stopBehindFailure(elsewhere) {
		t.Error("a failure must pass down its own stream's chain, and no other")
	}
	c.Unchain(second)
	c.Unchain(third)
	if c.appends.stopBehindFailure(chained("s")) {
		t.Error("an append is stopped by failures that its user already knew of")
	}
}

// The model is Submit's own words, tried on random mixes of streams and on outcomes that come in any order.
func TestAnAppendIsStoppedExactlyAsSubmitSays(t *testing.T) {
	type entry struct {
		call             *Call
		requires, writes string   // A letter for each stream.
		untold           []*entry // Those ahead whose callbacks had not begun when it was submitted.
		told             bool
		rank             int // Its place among all, or that of the append which it is taken to retry.
	}
	for seed := range uint64(2000) {
		c, random := New(Config{Seeds: []string{addrOf(1)}}, [2]uint64{1, 1}), rand.New(rand.NewPCG(seed, 0))
		stream := func() string { return string(rune('a' + random.IntN(4))) }
		var all []*entry
		var justFailed *entry
		submit := func() {
			e, request := new(entry), new(wire.AppendRequest)
			for i := range 1 + random.IntN(2) {
				request.Conditions = append(request.Conditions, wire.Condition{Stream: stream(), NextOffset: wire.Offset(random.IntN(4))})
				request.Batches = append(request.Batches, wire.StreamBatch{Stream: stream()})
				e.requires, e.writes = e.requires+request.Conditions[i].Stream, e.writes+request.Batches[i].Stream
			}
			if justFailed != nil && random.IntN(3) == 0 {
				request, e.requires, e.writes = justFailed.call.Request.(*wire.AppendRequest), justFailed.requires, justFailed.writes
			}
			if e.rank = len(all); justFailed != nil && justFailed.requires == e.requires && justFailed.writes == e.writes {
				e.rank, justFailed = justFailed.rank, nil
			}
			e.call = &Call{Request: request}
			e.untold = slices.DeleteFunc(slices.Clone(all), func(ahead *entry) bool { return ahead.told })
			c.Chain(e.call)
			all = append(all, e)
		}
		advance := func(e *entry) {
			wanted := slices.ContainsFunc(e.untold, func(ahead *entry) bool {
				for _, own := range e.call.Request.(*wire.AppendRequest).Conditions {
					for _, other := range ahead.call.Request.(*wire.AppendRequest).Conditions {
						if own == other && strings.Contains(ahead.writes, own.Stream) {
							return false
						}
					}
				}
				sharesFence := ahead.rank < e.rank && strings.ContainsAny(ahead.requires, e.requires)
				return ahead.call.Outcome.Verdict == Refused && (sharesFence || strings.ContainsAny(ahead.writes, e.requires))
			})
			switch {
			case e.told:
			case e.call.ended():
				c.Unchain(e.call)
				if e.told, justFailed = true, nil; e.call.Outcome.Verdict == Refused {
					justFailed = e
				}
			case c.appends.stopBehindFailure(e.call) != wanted:
				t.Fatalf("seed %d: append %d should be stopped: %v", seed, slices.Index(all, e), wanted)
			case random.IntN(3) == 0:
				c.fail(e.call, Answered, &wire.Result{Code: wire.ConditionFailed})
			default:
				c.end(e.call, Outcome{Verdict: Succeeded, Result: new(wire.Result)})
			}
		}
		for range 12 {
			submit()
			for range random.IntN(4) {
				advance(all[random.IntN(len(all))])
			}
		}
		for _, e := range slices.Concat(all, all) {
			advance(e)
		}
		if len(c.appends.chains) > 0 {
			t.Fatalf("seed %d: %d streams are still remembered", seed, len(c.appends.chains))
		}
	}
}

func TestAFailedAppendToATopicStopsThoseThatRequireAnyOfItsPartitions(t *testing.T) {
	c := New(Config{Seeds: []string{addrOf(1)}}, [2]uint64{1, 1})
	var calls []*Call
	chained := func(required string, written wire.Address) *Call {
		request := &wire.AppendRequest{Conditions: []wire.Condition{{Stream: required}}}
		request.AddBatch(written, nil)
		call := &Call{Request: request}
		c.Chain(call)
		calls = append(calls, call)
		return call
	}
	elsewhere := wire.Address{Name: "elsewhere"}
	first, early := chained("lock", wire.Address{Name: "t", Addressing: wire.AsTopic}), chained("t#1", elsewhere)
	c.fail(first, Answered, &wire.Result{Code: wire.ConditionFailed})
	if !c.appends.stopBehindFailure(early) || !c.appends.stopBehindFailure(chained("t#2", elsewhere)) {
		t.Error("an append may be saved though it counts on one that failed")
	}
	c.Unchain(first)
	if c.appends.stopBehindFailure(chained("t#3", elsewhere)) {
		t.Error("a failure in one partition stops an append to another")
	}
	for _, call := range calls[1:] {
		if !call.ended() {
			c.fail(call, Answered, &wire.Result{Code: wire.ConditionFailed})
		}
		c.Unchain(call)
	}
	if len(c.appends.chains) > 0 {
		t.Errorf("%d streams are still remembered", len(c.appends.chains))
	}
}
