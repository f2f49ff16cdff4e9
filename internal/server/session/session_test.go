package session

import (
	"bytes"
	"testing"
	"testing/synctest"

	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
	"tideline/internal/net/queue"
	"tideline/internal/server/security"
	"tideline/internal/server/traffic"
)

const kilobyte = 1 << 10

func newHub() *Hub {
	return NewHub(Limits{
		Unanswered: 100 * kilobyte, UserUnanswered: 150 * kilobyte, AllUnanswered: 250 * kilobyte, FairShare: 2 * kilobyte,
		Backlog: 10 * kilobyte, Unsent: 100 * kilobyte, UserUnsent: 150 * kilobyte, AllUnsent: 250 * kilobyte,
		UserReads: 10, UserWorkers: 2,
	}, NewInbox(queue.NewBell()))
}

func open(hub *Hub) *Session { return hub.Open(security.Anyone, traffic.Native, func() {}) }

func write(route wire.Route, kilobytes int) *wire.AppendRequest {
	batch := wire.NewBatch(wire.Record{Value: make([]byte, kilobytes*kilobyte)})
	return &wire.AppendRequest{Route: route, Append: wire.Append{Batches: []wire.StreamBatch{{Stream: "s", Batch: batch}}}}
}

func reply(s *Session, message wire.Message) {
	s.hub.Deliver([]replica.ToClient{{Connection: s.connection, Message: message}})
}

func entries(kilobytes int) *wire.Entries {
	return &wire.Entries{Data: make([]byte, kilobytes*kilobyte)}
}

// wait starts a Wait, and returns a function that reports whether it is still blocked.
func wait(s *Session, kilobytes int) (blocked func() bool) {
	done := make(chan bool, 1)
	go func() { done <- s.Wait(kilobytes * kilobyte) }()
	return func() bool {
		synctest.Wait()
		return len(done) == 0
	}
}

func expect(t *testing.T, holds bool, rule string) {
	t.Helper()
	if !holds {
		t.Fatal("expected that", rule)
	}
}

func TestUnansweredWritesHoldTheirSessionBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := open(newHub())
		expect(t, !wait(s, 500)(), "one write may exceed the limit")
		s.Submit(write(wire.Route{ID: 2}, 60))
		blocked := wait(s, 60)
		reply(s, &wire.Result{ID: 1})
		expect(t, blocked(), "the session waits for the write that it is charged for")
		reply(s, &wire.Result{ID: 2})
		expect(t, !blocked(), "the result makes room")
	})
}

func TestFloodsWaitTogetherAndSmallClientsDoNot(t *testing.T) {
	for name, relieve := range map[string]func(*Session){
		"answered": func(s *Session) { reply(s, &wire.Result{ID: 1}) },
		"closed, and taken by the replica": func(s *Session) {
			s.Close()
			drain(s.hub)
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			hub := newHub()
			flood := open(hub)
			flood.Submit(write(wire.Route{ID: 1}, 90))
			open(hub).Submit(write(wire.Route{ID: 1}, 90))
			blocked := wait(open(hub), 50)
			expect(t, blocked(), "a third flood waits")
			expect(t, !wait(open(hub), 1)(), "a small client does not")
			relieve(flood)
			expect(t, !blocked(), "there is room once a flood is "+name)
		})
	}
}

func TestUnreadRepliesAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hub := newHub()
		s := open(hub)
		reply(s, entries(20))
		blocked := wait(s, 1)
		received := s.Receive(nil)
		expect(t, blocked(), "replies count until the door has finished with them")
		reply(s, entries(1))
		s.Receive(received)
		expect(t, !blocked(), "the session is read again once they have gone")

		for range 1000 {
			reply(s, entries(20))
			expect(t, hub.unsent.Load() <= int64(hub.limits.Unsent), "replies stay within the limit")
		}
		last := s.Receive(nil)
		expect(t, len(last) == 1 && last[0].(*wire.Result).Code == wire.Busy, "the client is told why it was dropped")
		expect(t, len(s.Receive(last)) == 0 && !s.Wait(1) && !s.Submit(new(wire.Ping)), "the session has ended")

		for range 1000 {
			reply(open(hub), entries(50))
		}
		expect(t, hub.unsent.Load() < 1000*kilobyte, "many stalled clients are bounded together")
	})
}

func TestReplicaHearsOfTheEndLast(t *testing.T) {
	hub, ends := newHub(), 0
	s := hub.Open(security.Anyone, traffic.Native, func() { ends++ })
	s.Submit(new(wire.Hello), write(wire.Route{ID: 1}, 1))
	hub.Deliver([]replica.ToClient{{Connection: s.connection, Message: new(wire.Result), Close: true}})
	s.Submit(new(wire.Ping))
	s.Close()
	reply(s, entries(1))
	events := hub.inbox.Take(nil)
	expect(t, len(events) == 3 && events[2] == replica.ClientGone{Connection: s.connection}, "the end comes last")
	expect(t, ends == 1 && hub.unanswered.Load() == 0 && hub.unsent.Load() == 0, "nothing is left behind")
}

func TestEntriesLeftWaitingAreCopiedOutOfTheLog(t *testing.T) {
	hub, log := newHub(), wire.NewBatch(wire.Record{Value: []byte("v")})
	stalled, other := open(hub), open(hub)
	lent := new(wire.Entries)
	lent.Lend([]wire.Delivery{{Stream: "s", Index: 300, Batch: log}})
	encoded, size := wire.Encode(nil, lent), lent.Size()
	reply(stalled, lent)
	expect(t, len(lent.Data) == 0, "nothing is copied at first")
	for range 2 {
		hub.borrowers.recallAt.Store(0)
		reply(other, new(wire.Pong))
	}
	clear(log)
	expect(t, len(lent.Data) == size && bytes.Equal(wire.Encode(nil, lent), encoded), "a recall copies the same bytes")
}
