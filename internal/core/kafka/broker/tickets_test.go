package broker

import (
	"fmt"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
)

// deleteManyTopics names one topic more than get tickets of their own. Its function gives what has been sent since it was last called.
func deleteManyTopics() (*Conn, func() []*wire.TopicRequest) {
	c, request := New(Config{Node: 1}), new(kmsg.DeleteTopicsRequest)
	for i := range ownTickets + 1 {
		request.TopicNames = append(request.TopicNames, fmt.Sprint("t", i))
	}
	c.FromClient(0, protocol.Request{Body: request})
	return c, func() (sent []*wire.TopicRequest) {
		for _, message := range c.Flush(0).ToReplica {
			if change, isTopic := message.(*wire.TopicRequest); isTopic {
				sent = append(sent, change)
			}
		}
		return sent
	}
}

func TestATopicThatASharedTicketCannotDeleteIsHeldToItsEnds(t *testing.T) {
	c, sent := deleteManyTopics()
	asked := sent()[0]
	for _, step := range []struct{ issued, want wire.Ticket }{
		{wire.Ticket{Progress: 3}, wire.Ticket{Shared: true}},
		{wire.Ticket{Progress: 7}, wire.Ticket{Progress: 7}},
		{wire.Ticket{Progress: 8}, wire.Ticket{Progress: 8}},
	} {
		step.issued.Term, step.want.Term, step.want.Began.Term = 1, 1, 1
		c.FromReplica(0, &wire.Result{ID: asked.ID, Code: wire.NeedsTicket, Ticket: &step.issued})
		if asked = sent()[0]; asked.Name != fmt.Sprint("t", ownTickets) || asked.Ticket != step.want {
			t.Fatalf("the leader was asked %+v, and not for the last topic with %+v", asked, step.want)
		}
	}
}

func TestTopicsAreSentThoughTheFirstEarnNoTicket(t *testing.T) {
	c, sent := deleteManyTopics()
	for _, asked := range sent() {
		c.FromReplica(0, &wire.Result{ID: asked.ID, Code: wire.Denied})
	}
	if rest := sent(); len(rest) != 1 || rest[0].Ticket.Term != 0 {
		t.Errorf("the leader was then asked %+v", rest)
	}
}

func TestTheDoorDatesEachTicketFromItsRequestsArrival(t *testing.T) {
	const unread, leaderAhead = 300 * time.Millisecond, time.Hour
	c, now := New(Config{Node: 1}), time.Minute
	c.FromClient(now, protocol.Request{Body: &kmsg.DeleteTopicsRequest{TopicNames: []string{"t"}}, Unread: unread})
	want := wire.TicketID{Term: 1, IssuedAt: now - unread + leaderAhead}
	for _, code := range []wire.Code{wire.NeedsTicket, wire.NeedsTicket, wire.Overtaken, wire.NeedsTicket, wire.Overtaken} {
		sent := c.Flush(now).ToReplica
		asked := sent[len(sent)-1].(*wire.TopicRequest)
		if asked.Ticket.Term != 0 && asked.Ticket.Began != want {
			t.Fatalf("the ticket is %+v, for a call from %v", asked.Ticket, want)
		}
		now += time.Second
		c.FromReplica(now, &wire.Result{ID: asked.ID, Code: code, Ticket: &wire.Ticket{TicketID: wire.TicketID{Term: 1, IssuedAt: now + leaderAhead}}})
	}
	if got := c.Flush(now).ToClient; len(got) != 1 || got[0].Body.(*kmsg.DeleteTopicsResponse).Topics[0].ErrorCode != protocol.RequestTimedOut {
		t.Errorf("the client got %+v", got)
	}
}

func TestTheDoorDropsAChangeThatLayUnreadButNotOneThatWaitedItsTurn(t *testing.T) {
	for _, wasBusy := range []bool{false, true} {
		c, answeredAt := New(Config{Node: 1}), time.Minute
		c.FromClient(time.Minute, protocol.Request{Body: &kmsg.DeleteTopicsRequest{TopicNames: []string{"t"}}, Unread: 1})
		sent := c.Flush(time.Minute).ToReplica
		if wasBusy {
			answeredAt += 3 * time.Second
		}
		c.FromReplica(answeredAt, &wire.Result{ID: sent[len(sent)-1].(*wire.TopicRequest).ID})
		c.Flush(answeredAt)
		now := time.Minute + 3*time.Second
		c.FromClient(now, protocol.Request{Body: new(kmsg.DeleteTopicsRequest), Unread: 2 * time.Second})
		if hangUp := c.Flush(now).HangUp; (hangUp == nil) != wasBusy {
			t.Errorf("busy %v: the hang-up is %v", wasBusy, hangUp)
		}
	}
}

func TestAChangeThatWaitedItsTurnIsDatedFromItsArrival(t *testing.T) {
	const arrivedAt, later = time.Minute, time.Minute + time.Second
	c := New(Config{Node: 1})
	asked := func(now time.Duration) *wire.TopicRequest {
		sent := c.Flush(now).ToReplica
		return sent[len(sent)-1].(*wire.TopicRequest)
	}
	for _, name := range []string{"first", "second"} {
		c.FromClient(arrivedAt, protocol.Request{Body: &kmsg.DeleteTopicsRequest{TopicNames: []string{name}}, Unread: 1})
	}
	c.FromReplica(later, &wire.Result{ID: asked(arrivedAt).ID})
	ticket := wire.Ticket{TicketID: wire.TicketID{Term: 1, IssuedAt: later}}
	c.FromReplica(later, &wire.Result{ID: asked(later).ID, Code: wire.NeedsTicket, Ticket: &ticket})
	if late := asked(later).Ticket.Began.IssuedAt - arrivedAt; late > 0 {
		t.Errorf("it is dated %v late, and would undo the calls of that time", late)
	}
}

func TestAChangeThatLayUnreadBehindAnotherIsDatedFromItsArrival(t *testing.T) {
	const arrivedAt, later = time.Minute, time.Minute + time.Second
	c := New(Config{Node: 1})
	asked := func(now time.Duration) *wire.TopicRequest {
		sent := c.Flush(now).ToReplica
		return sent[len(sent)-1].(*wire.TopicRequest)
	}
	c.FromClient(arrivedAt, protocol.Request{Body: &kmsg.DeleteTopicsRequest{TopicNames: []string{"first"}}, Unread: 1})
	c.FromReplica(later, &wire.Result{ID: asked(arrivedAt).ID})
	c.Flush(later)
	c.FromClient(later, protocol.Request{Body: &kmsg.DeleteTopicsRequest{TopicNames: []string{"second"}}, Unread: later - arrivedAt})
	ticket := wire.Ticket{TicketID: wire.TicketID{Term: 1, IssuedAt: later}}
	c.FromReplica(later, &wire.Result{ID: asked(later).ID, Code: wire.NeedsTicket, Ticket: &ticket})
	if late := asked(later).Ticket.Began.IssuedAt - arrivedAt; late > 0 {
		t.Errorf("it is dated %v late, and would undo the calls of that time", late)
	}
}
