package caller

import (
	"testing"

	"tideline/internal/wire"
)

// The scripts and the simulator submit an append at once. A real driver may first wait for room, or report late.
func TestAConditionalAppendDependsOnWhatItsUserHasNotBeenTold(t *testing.T) {
	c := new(Caller)
	chained := func(stream string) *Call {
		call := &Call{Request: &wire.AppendRequest{Conditions: []wire.Condition{{Stream: stream}}}}
		c.Chain(call)
		return call
	}
	first := chained("s")
	c.fail(first, Answered, &wire.Result{Code: wire.ConditionFailed})
	second, elsewhere := chained("s"), chained("t")
	if !c.stopBehindFailure(second) || second.Outcome.Verdict != Refused || second.Outcome.Result.Code != wire.ConditionFailed {
		t.Errorf("the append behind a refused one got %+v", second.Outcome)
	}
	c.Unchain(first)
	third := chained("s")
	if !c.stopBehindFailure(third) || c.stopBehindFailure(elsewhere) {
		t.Error("a failure must pass down its own stream's chain, and no other")
	}
	c.Unchain(second)
	c.Unchain(third)
	if c.stopBehindFailure(chained("s")) {
		t.Error("an append is stopped by failures that its user already knew of")
	}
}
