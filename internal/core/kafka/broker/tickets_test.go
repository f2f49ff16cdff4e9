package broker

import (
	"fmt"
	"slices"
	"testing"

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
		{wire.Ticket{Progress: 7, Contested: true}, wire.Ticket{Progress: 7}},
		{wire.Ticket{Progress: 8, Contested: true}, wire.Ticket{Progress: 8, Contested: true}},
	} {
		step.issued.Term, step.want.Term = 1, 1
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

func TestTheDoorGivesUpAChangeWhoseTicketsAreVoidedAgainAndAgain(t *testing.T) {
	c, sent := deleteManyTopics()
	asked := sent()[:1]
	name := asked[0].Name
	for tickets := 0; len(asked) > 0; tickets++ {
		if tickets > 3 {
			t.Fatal("it goes on, and so may outlast its client's wait")
		}
		c.FromReplica(0, &wire.Result{ID: asked[0].ID, Code: wire.NeedsTicket, Ticket: &wire.Ticket{TicketID: wire.TicketID{Term: 1}}})
		asked = slices.DeleteFunc(sent(), func(r *wire.TopicRequest) bool { return r.Name != name })
	}
}
