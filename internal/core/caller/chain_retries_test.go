package caller

import (
	"testing"

	"tideline/internal/core/wire"
)

// Two workers' appends have failed on a stale condition. Each submits its own again from its callback, with a condition that holds.
func TestRetriesThatRequireOneStreamAndWriteOthersDoNotStopEachOther(t *testing.T) {
	const tries = 100
	anyIsSent := func(writes ...string) bool {
		c := New(Config{Seeds: []string{addrOf(1)}}, [2]uint64{1, 1})
		submit := func(worker int, offset wire.Offset) *Call {
			call := &Call{Request: &wire.AppendRequest{
				Append:     wire.Append{Batches: []wire.StreamBatch{{Stream: writes[worker]}}},
				Conditions: []wire.Condition{{Stream: "lock", NextOffset: offset}},
			}}
			c.Chain(call)
			return call
		}
		calls := []*Call{submit(0, 0), submit(1, 0)}
		for _, call := range calls {
			c.fail(call, Answered, &wire.Result{Code: wire.ConditionFailed})
		}
		for try := range tries {
			worker := try % 2
			c.Unchain(calls[worker])
			if calls[worker] = submit(worker, 1); !c.appends.stopBehindFailure(calls[worker]) {
				return true
			}
		}
		return false
	}
	if !anyIsSent("lock", "lock") {
		t.Fatal("even retries that write the stream which they require stop each other")
	}
	if !anyIsSent("a", "b") || !anyIsSent("a", "a") {
		t.Errorf("the client refused %d retries in a row, and sent none", tries)
	}
}

func TestTheRetriesOfAFencedPipelineKeepTheirOrder(t *testing.T) {
	c := New(Config{Seeds: []string{addrOf(1)}}, [2]uint64{1, 1})
	retry := func(failed *Call) *Call {
		call := &Call{Request: &wire.AppendRequest{
			Append: wire.Append{Batches: []wire.StreamBatch{{Stream: "out"}}}, Conditions: []wire.Condition{{Stream: "lock"}},
		}}
		c.Unchain(failed)
		c.Chain(call)
		return call
	}
	fail := func(call *Call) { c.fail(call, Answered, &wire.Result{Code: wire.OverQuota}) }
	first, second := retry(new(Call)), retry(new(Call))
	fail(first)
	fail(second)
	if first = retry(first); c.appends.stopBehindFailure(first) {
		t.Fatal("the first retry is stopped by an append that was behind it")
	}
	if fail(first); !c.appends.stopBehindFailure(retry(second)) {
		t.Error("the second retry may be saved without the first")
	}
}
