package broker

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
)

func TestTheDoorGivesUpAChangeWhoseTicketsAreVoidedAgainAndAgain(t *testing.T) {
	const arrivedAt, trip = time.Minute, patience / 100
	var end wire.Position
	c := dated("", &end)
	c.FromClient(arrivedAt, protocol.Request{Body: &kmsg.DeleteTopicsRequest{TopicNames: []string{"t"}}})
	for now := arrivedAt; ; now += trip {
		effects := c.Flush(now)
		if isOver := effects.HangUp != nil; isOver != (now >= arrivedAt+patience) {
			t.Fatalf("after %v the hang-up is %v", now-arrivedAt, effects.HangUp)
		} else if isOver {
			return
		}
		asked := effects.ToReplica[len(effects.ToReplica)-1].(*wire.TopicRequest)
		if end++; *asked.Ticket.Origin != (wire.CallOrigin{Connection: 7, Proven: wire.LogID{Term: 1}, Arrived: wire.LogID{Term: 1}}) {
			t.Fatalf("after %v the call has %+v, and so could undo a later one", now-arrivedAt, asked.Ticket.Origin)
		}
		ticket := wire.Ticket{TicketID: wire.TicketID{Term: 1, IssuedAt: now + trip}}
		c.FromReplica(now+trip, &wire.Result{ID: asked.ID, Code: wire.NeedsTicket, Ticket: &ticket})
	}
}
