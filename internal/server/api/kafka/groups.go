package kafka

import (
	"context"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/kafka/group"
	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
	"tideline/internal/net/queue"
	"tideline/internal/server/session"
)

const (
	// queuedCallBytes bounds one user's calls that wait for the coordinator, including those whose clients have gone.
	queuedCallBytes = 64 << 20
	// callWorkBytes is the size of a call that counts as one turn.
	callWorkBytes = 4 << 10
	// savingBytes is how much of one user's changes may be on their way to the log before its next calls wait. All users'
	// changes go there in one order, so this is what another's can find ahead of them.
	savingBytes = 512 << 10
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
	lanes sync.Map // From a user's name to its *userLanes.
}

type userLanes struct {
	// Heartbeats are apart, so that no member is evicted because its user's commits wait for the log.
	heartbeats, others *queue.Lane[group.Call]
}

// saving counts each user's changes that the log has yet to answer, and pauses the calls of one that has too many.
type saving struct {
	changes map[wire.RequestID]change
	bytes   map[*userLanes]int
}

type change struct {
	by    *userLanes
	bytes int
}

func (s *saving) begin(by *userLanes, messages []wire.Message) {
	for _, message := range messages {
		if request, isChange := message.(*wire.GroupRequest); isChange {
			bytes := session.Cost(request)
			s.changes[request.ID] = change{by, bytes}
			s.add(by, bytes)
		}
	}
}

func (s *saving) end(id wire.RequestID) {
	if ended, found := s.changes[id]; found {
		delete(s.changes, id)
		s.add(ended.by, -ended.bytes)
	}
}

func (s *saving) endAll() {
	for id := range s.changes {
		s.end(id)
	}
}

func (s *saving) add(by *userLanes, bytes int) {
	s.bytes[by] += bytes
	by.others.Pause(s.bytes[by] > savingBytes)
}

func newGroups(hub *session.Hub, node wire.NodeID, userBytes int, now func() time.Duration) *groups {
	bell := queue.NewBell()
	return &groups{hub: hub, node: node, userBytes: userBytes, now: now, bell: bell, calls: queue.NewFair[group.Call](1, bell)}
}

// call never waits. It reports false if the user has too many calls waiting.
func (g *groups) call(call group.Call) bool {
	lanes := g.lanesOf(call.User)
	lane := lanes.others
	if isHeartbeat(call.Body) {
		lane = lanes.heartbeats
	}
	if lanes.heartbeats.Bytes()+lanes.others.Bytes() > queuedCallBytes {
		return false
	}
	lane.Put(queue.Weighed[group.Call]{Item: call, Bytes: call.Bytes, Work: 1 + call.Bytes/callWorkBytes})
	return true
}

// isHeartbeat is false of one that joins, leaves or subscribes, which waits for the log as a JoinGroup does.
func isHeartbeat(request kmsg.Request) bool {
	if resolved, isOfConsumer := request.(*protocol.ResolvedHeartbeat); isOfConsumer {
		return resolved.MemberEpoch > 0 && resolved.SubscribedTopicNames == nil && resolved.SubscribedTopicRegex == nil &&
			resolved.ServerAssignor == nil
	}
	return request.Key() == kmsg.Heartbeat.Int16()
}

func (g *groups) lanesOf(user string) *userLanes {
	found, known := g.lanes.Load(user)
	if !known {
		found, _ = g.lanes.LoadOrStore(user, &userLanes{g.calls.NewLane(queue.NewBell()), g.calls.NewLane(queue.NewBell())})
	}
	return found.(*userLanes)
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
	saving := saving{changes: make(map[wire.RequestID]change), bytes: make(map[*userLanes]int)}
	defer saving.endAll()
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
				saving.end(wire.ReplyID(reply))
				coordinator.FromReplica(g.now(), reply)
			}
		}
		// A small call can write a large roster, so calls wait while the log is behind. The next reply rings the bell.
		if !link.Submit(coordinator.Flush()...) || !link.Admits(0) {
			continue
		}
		calls = g.calls.Take(calls)
		for _, call := range calls {
			coordinator.FromClient(g.now(), call)
			messages := coordinator.Flush()
			if call.User != "" { // Without security there is nobody to be fair to.
				saving.begin(g.lanesOf(call.User), messages)
			}
			link.Submit(messages...)
		}
	}
}
