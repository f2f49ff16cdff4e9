package session

import (
	"testing"

	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
	"tideline/internal/net/poll"
)

func smallAppend(id wire.RequestID) *wire.AppendRequest {
	request := &wire.AppendRequest{Route: wire.Route{ID: id}}
	request.Batches = []wire.StreamBatch{{Stream: "s", Batch: wire.NewBatch(wire.Record{})}}
	return request
}

func openGreeted(hub *Hub, user string) *Session {
	s := openAs(hub, user)
	s.Submit(new(wire.Hello))
	drain(hub)
	return s
}

func TestAPollerBundlesEachUsersAppendsAndKeepsEachSessionsOrder(t *testing.T) {
	hub, round := newHub(), new(poll.Round)
	first, second, other := openGreeted(hub, "ann"), openGreeted(hub, "ann"), openGreeted(hub, "bob")
	first.Gather(round, smallAppend(1))
	other.Gather(round, smallAppend(2))
	second.Gather(round, smallAppend(3))
	expect(t, len(drain(hub)) == 0, "appends wait for the end of the round")

	first.Gather(round, new(wire.Ping), smallAppend(4))
	events := drain(hub)
	if len(events) != 2 {
		t.Fatalf("a ping let %d events go", len(events))
	}
	before := events[0].(replica.FromDoor).Bundle
	expect(t, before.Len() == 2 && before.Senders[0].ID == 1 && before.Senders[1].ID == 3, "one user's appends share a bundle")
	_, isPing := events[1].(replica.FromClient).Message.(*wire.Ping)
	expect(t, isPing, "the ping follows its session's earlier append")

	round.Gatherer.HandOver()
	expect(t, len(drain(hub)) == 2, "each user has a bundle of its own")
}

func TestAnAnswerFreesItsChargeAndSaysWhetherTheSessionWasHeld(t *testing.T) {
	hub := newHub()
	s := openGreeted(hub, "ann")
	for _, held := range []bool{false, true} {
		s.Submit(smallAppend(1), smallAppend(2))
		if held {
			expect(t, !s.Admits(hub.limits.Unanswered), "the session has no room for so much more")
		}
		sent := drain(hub)[0].(replica.FromDoor).Bundle
		hub.Deliver([]replica.ToClient{{Answer: &replica.Answer{Bundle: sent, To: 2, AtLeader: true}}})
		replies, _ := s.Collect(nil)
		if len(replies) != 2 || replies[1].(*wire.Result).ID != 2 || replies[1].(*wire.Result).Held != held {
			t.Errorf("held %t: the replies are %+v", held, replies)
		}
		expect(t, hub.unanswered.Load() == 0 && s.unanswered == 0, "nothing stays charged")
	}
}
