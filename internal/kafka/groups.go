package kafka

import (
	"context"
	"sync"
	"time"

	"tideline/internal/kafka/group"
	"tideline/internal/transport/queue"
	"tideline/internal/transport/session"
	"tideline/internal/wire"
)

const (
	// queuedCallBytes bounds one user's calls that wait for the coordinator, including those whose clients have gone.
	queuedCallBytes = 64 << 20
	// callWorkBytes is the size of a call that counts as one turn.
	callWorkBytes = 4 << 10
)

// groups runs the coordinator on a goroutine of its own, at which users take turns. So no poller ever waits for it, and
// one user's calls delay another's by one call.
type groups struct {
	hub       *session.Hub
	node      wire.NodeID
	userBytes int
	now       func() time.Duration

	bell  queue.Bell
	calls *queue.Fair[group.Call]
	lanes sync.Map // From a user's name to its *queue.Lane.
}

func newGroups(hub *session.Hub, node wire.NodeID, userBytes int, now func() time.Duration) *groups {
	bell := queue.NewBell()
	return &groups{hub: hub, node: node, userBytes: userBytes, now: now, bell: bell, calls: queue.NewFair[group.Call](1, bell)}
}

// call never waits. It reports false if the user has too many calls waiting.
func (g *groups) call(call group.Call) bool {
	found, known := g.lanes.Load(call.User)
	if !known {
		found, _ = g.lanes.LoadOrStore(call.User, g.calls.NewLane(queue.NewBell()))
	}
	lane := found.(*queue.Lane[group.Call])
	if lane.Bytes() > queuedCallBytes {
		return false
	}
	lane.Put(queue.Weighed[group.Call]{Item: call, Bytes: call.Bytes, Work: 1 + call.Bytes/callWorkBytes})
	return true
}

// run starts a new coordinator whenever the last one's session ends, since that has lost replies that it was awaiting.
func (g *groups) run(ctx context.Context) {
	defer g.calls.Shut()
	ticker := time.NewTicker(group.TickEvery)
	defer ticker.Stop()
	for ctx.Err() == nil {
		coordinator, link := group.NewCoordinator(g.node), g.hub.OpenInternal("coordinator")
		if g.userBytes > 0 {
			coordinator.UserBytes = g.userBytes
		}
		link.OnReply(g.bell.Ring)
		g.serve(ctx, coordinator, link, ticker.C)
		link.Close()
		coordinator.Abandon()
		<-ticker.C
	}
}

// serve returns when the session or the context ends.
func (g *groups) serve(ctx context.Context, coordinator *group.Coordinator, link *session.Session, ticks <-chan time.Time) {
	var calls []group.Call
	coordinator.Tick(g.now())
	for link.Submit(coordinator.Flush()...) {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
			coordinator.Tick(g.now())
		case <-g.bell:
		}
		for replies, _ := link.Collect(nil); len(replies) > 0; replies, _ = link.Collect(replies) {
			for _, reply := range replies {
				coordinator.FromReplica(g.now(), reply)
			}
		}
		// A small call can write a large roster, so calls wait while the log is behind. The next reply rings the bell.
		if link.Admits(0) {
			calls = g.calls.Take(calls)
			for _, call := range calls {
				coordinator.FromClient(g.now(), call)
			}
		}
	}
}
