package kafka

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"tideline/internal/kafka/group"
	"tideline/internal/replica"
	"tideline/internal/transport/queue"
	"tideline/internal/transport/session"
	"tideline/internal/wire"
)

func TestTheCoordinatorStartsAgainWhenItsSessionEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		inbox := session.NewInbox(queue.NewBell())
		hub := session.NewHub(session.DefaultLimits(), inbox)
		ctx, stop := context.WithCancel(t.Context())
		go newGroups(hub, 1, 0, func() time.Duration { return 0 }).run(ctx)
		for attempt := range 3 {
			time.Sleep(3 * group.TickEvery)
			var greeting replica.Connection
			for _, event := range inbox.Take(nil) {
				if sent, ok := event.(replica.FromClient); ok {
					if _, isHello := sent.Message.(*wire.Hello); isHello {
						greeting = sent.Connection
					}
				}
			}
			if greeting == 0 {
				t.Errorf("after %d ended sessions, no coordinator said Hello", attempt)
			}
			hub.Deliver([]replica.ToClient{{Connection: greeting, Message: &wire.Result{Code: wire.Busy}, Close: true}})
		}
		stop()
		time.Sleep(3 * group.TickEvery)
	})
}
