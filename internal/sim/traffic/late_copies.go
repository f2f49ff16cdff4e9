package traffic

import (
	"time"

	"tideline/internal/core/caller"
	"tideline/internal/core/wire"
	"tideline/internal/sim/place"
)

// mayRepeatLate now and then has a copy of a call's last try arrive after the call has ended, as one that a paused node held would.
// A refused call has none: the nodes have answered all of its tries, and none passes on a try that it has refused.
func (c *client) mayRepeatLate(call *caller.Call) {
	if call.Outcome.Verdict == caller.Refused || len(c.links) == 0 || !c.random.OneIn(3) {
		return
	}
	late, addr := wire.CopyForTicket(call.Request), c.links[c.random.Below(len(c.links))].addr
	late.Routing().ID, *wire.TicketOf(late) = 1, call.Ticket()
	c.Timeline.After(c.random.Latency(time.Second), func() {
		stream := &c.Network.Dial(c.zone, place.OfAddr(addr), deaf{}).ToServer
		stream.Send(&wire.Hello{Version: wire.ProtocolVersion})
		stream.Send(c.asUser(late))
		c.Timeline.After(time.Second, stream.Close)
	})
}
