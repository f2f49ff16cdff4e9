package replica_test

import (
	"testing"
	"time"

	"tideline/internal/core/wire"
	"tideline/internal/sim/lockstep"
)

func TestAStreamsDeletionOvertakesCallsAboutItsTopic(t *testing.T) {
	t.Parallel()
	for _, newTerm := range []bool{false, true} {
		for _, late := range []wire.Write{onTopic(wire.DeleteTopic), retaining("1000")} {
			c := newTrio(t, nil)
			c.restart(0, 1, 2)
			c.do(t, lockstep.Append("", 0, "orders", nil))
			askedAt := c.Now()
			check(t, c.Wait(time.Second))
			c.do(t, &wire.TopicRequest{Action: wire.DeleteStream, Name: "orders", Before: 1}, lockstep.Append("", 0, "orders", nil))
			if newTerm {
				c.restart(0, 1, 2)
			}
			try := c.held(t, late)
			wire.TicketOf(try).Date(c.Now()-askedAt, wire.TicketID{})
			if got := c.arrives(t, try); got.Code != wire.Overtaken {
				t.Fatalf("new term %v: %+v got %+v", newTerm, late, got)
			}
			c.do(t, late) // As a new call.
		}
	}
}
