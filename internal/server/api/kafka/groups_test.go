package kafka

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/kafka/group"
	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
	"tideline/internal/net/queue"
	"tideline/internal/server/session"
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

// slowLog plays a leader that saves changes to groups in order, and only when it is told to.
type slowLog struct {
	hub     *session.Hub
	inbox   *queue.Fair[replica.Event]
	waiting []replica.FromClient
}

func (l *slowLog) reply(to replica.FromClient, message wire.Message) {
	l.hub.Deliver([]replica.ToClient{{Connection: to.Connection, Message: message}})
}

// settle answers all but the changes, until the coordinator has no more to say.
func (l *slowLog) settle() {
	for {
		synctest.Wait()
		events := l.inbox.Take(nil)
		if len(events) == 0 {
			return
		}
		for _, event := range events {
			sent, _ := event.(replica.FromClient)
			switch request := sent.Message.(type) {
			case *wire.Ping:
				l.reply(sent, &wire.Pong{ID: request.ID, Leader: 1, Term: 1})
			case *wire.CatalogRequest:
				l.reply(sent, &wire.Catalog{ID: request.ID, Leader: 1, Term: 1})
			case *wire.ShardsRequest:
				l.reply(sent, &wire.Result{ID: request.ID, Index: 1})
			case *wire.GroupRequest:
				l.waiting = append(l.waiting, sent)
			}
		}
	}
}

func (l *slowLog) saveOne() {
	l.reply(l.waiting[0], &wire.Result{ID: l.waiting[0].Message.(*wire.GroupRequest).ID})
	l.waiting = l.waiting[1:]
	l.settle()
}

func TestOneUsersCommitsDoNotHoldUpAnothers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := &slowLog{inbox: session.NewInbox(queue.NewBell())}
		log.hub = session.NewHub(session.DefaultLimits(), log.inbox)
		ctx, stop := context.WithCancel(t.Context())
		defer time.Sleep(3 * group.TickEvery)
		defer stop()
		g := newGroups(log.hub, 1, 0, func() time.Duration { return 0 })
		go g.run(ctx)
		log.settle()
		call := func(user string, request kmsg.Request, answers *atomic.Int64) {
			g.call(group.Call{Request: protocol.Request{Body: request}, User: user, Answer: func(kmsg.Response) { answers.Add(1) }})
			log.settle()
		}
		commit := func(name string, partitions int) kmsg.Request {
			topic := kmsg.OffsetCommitRequestTopic{Topic: "t"}
			for partition := range int32(partitions) {
				part := kmsg.OffsetCommitRequestTopicPartition{Partition: partition, Metadata: new(strings.Repeat("x", 4096))}
				topic.Partitions = append(topic.Partitions, part)
			}
			return &kmsg.OffsetCommitRequest{Group: name, Generation: -1, Topics: []kmsg.OffsetCommitRequestTopic{topic}}
		}

		const floodSize = 64 // Of 256 KiB each.
		var flood, heartbeats, modest atomic.Int64
		for range floodSize {
			call("mallory", commit("flood", 64), &flood)
		}
		call("ann", commit("modest", 1), &modest)
		call("mallory", &kmsg.HeartbeatRequest{Group: "flood"}, &heartbeats)
		if heartbeats.Load() == 0 {
			t.Error("a heartbeat waits for the log")
		}
		for modest.Load() == 0 {
			log.saveOne()
		}
		if ahead := flood.Load(); ahead > 2 {
			t.Errorf("a commit waited for %d of another user's", ahead)
		}
		for len(log.waiting) > 0 {
			log.saveOne()
		}
		if flood.Load() != floodSize {
			t.Errorf("only %d of the flood's commits were answered", flood.Load())
		}
	})
}
