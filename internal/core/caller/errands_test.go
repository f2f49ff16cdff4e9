package caller

import (
	"testing"
	"time"

	"tideline/internal/core/wire"
)

// A claim that changes nothing leaves no receipt, so its retry is given a new ticket, under which it may yet take a shard.
func TestALateSuccessEndsACallOnlyUnderItsPresentTicket(t *testing.T) {
	for name, isReplaced := range map[string]bool{"the same ticket": false, "a new ticket": true} {
		t.Run(name, func(t *testing.T) {
			c := heavyWriter(time.Millisecond)
			call := &Call{Request: &wire.CursorRequest{Action: wire.ClaimShards}}
			send := func() wire.RequestID {
				id := c.newRequestID()
				c.route.tries.push(try{id, call, c.now})
				return id
			}
			answer := func(result wire.Result) { c.writeAnswered(c.route.peer, &result) }
			issue := func(at time.Duration) {
				answer(wire.Result{ID: send(), Code: wire.NeedsTicket, Ticket: &wire.Ticket{TicketID: wire.TicketID{Term: 1, IssuedAt: at}}})
			}
			issue(1)
			slow := send()
			c.route.giveUpTries()
			if isReplaced {
				issue(2)
			}
			last := send()
			if answer(wire.Result{ID: slow}); call.ended() == isReplaced {
				t.Fatalf("after the late success, the outcome is %+v", call.Outcome)
			}
			if answer(wire.Result{ID: last}); call.Outcome.Verdict != Succeeded {
				t.Errorf("after the last try's success, the outcome is %+v", call.Outcome)
			}
		})
	}
}
