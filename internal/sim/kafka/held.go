package kafka

import (
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/wire"
	"tideline/internal/sim/chance"
	"tideline/internal/sim/ledger"
	"tideline/internal/sim/place"
)

// mayHoldUp now and then has the client give up a change that is held up before its door, on a connection that stays open.
// The client then makes the call again. Once that has succeeded it calls release, and the first request soon arrives.
func (c *client) mayHoldUp(to place.Place, request kmsg.Request) (release func()) {
	var change wire.Write
	switch r := request.(type) {
	case *kmsg.CreateTopicsRequest:
		change = &wire.TopicRequest{Action: wire.CreateTopic, Name: r.Topics[0].Topic}
	case *kmsg.DeleteTopicsRequest:
		change = &wire.TopicRequest{Action: wire.DeleteTopic, Name: r.TopicNames[0]}
	}
	if change == nil && request.Key() != kmsg.OffsetCommit.Int16() || c.barred || !c.random.OneIn(2) {
		return func() {}
	}
	line, call := c.connect(to), awaited{request: request, then: func(kmsg.Response) {}}
	if change != nil {
		call.errand, call.isGivenUp = ledger.BeginErrand(c.Ledger, change), true
		call.errand.End(false, false)
	}
	return func() {
		c.Timeline.After(chance.Scale(c.random, time.Millisecond, 2*time.Second), func() {
			if !line.broken {
				line.take(call)
				c.Timeline.After(2*time.Second, line.hangUp)
			}
		})
	}
}
