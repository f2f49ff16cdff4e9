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
		step.issued.Term, step.want.Term = 1, 1
		c.FromReplica(0, &wire.Result{ID: asked.ID, Code: wire.NeedsTicket, Ticket: &step.issued})
		asked = sent()[0]
		if step.want.Origin = asked.Ticket.Origin; asked.Name != fmt.Sprint("t", ownTickets) || asked.Ticket != step.want {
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

// dated is a conversation whose node's log ends at *end.
func dated(software string, end *wire.Position) *Conn {
	return New(Config{Node: 1, Software: software, Connection: 7, LatestFrame: func() wire.LogID { return wire.LogID{Term: 1, End: *end} }})
}

func deletion(unread time.Duration) protocol.Request {
	return protocol.Request{Body: &kmsg.DeleteTopicsRequest{TopicNames: []string{"t"}}, Unread: unread}
}

func lastAsked(c *Conn) *wire.TopicRequest {
	sent := c.Flush(0).ToReplica
	return sent[len(sent)-1].(*wire.TopicRequest)
}

func TestAChangeIsDatedByItsConnectionAndItsArrivalHoweverLongItWaits(t *testing.T) {
	end := wire.Position(10)
	c := dated("", &end)
	end = 20
	c.FromClient(0, deletion(1))
	end = 30
	c.FromClient(0, deletion(1))
	end = 40
	c.FromClient(0, deletion(time.Second/2))
	for _, arrived := range []wire.Position{20, 30, 30} {
		c.FromReplica(0, &wire.Result{ID: lastAsked(c).ID, Code: wire.NeedsTicket, Ticket: &wire.Ticket{TicketID: wire.TicketID{Term: 1}}})
		end += 10
		asked := lastAsked(c)
		if got := asked.Ticket.Origin; got.Connection != 7 || got.Proven.End != 10 || got.Arrived.End != arrived {
			t.Errorf("the request that came by %v has %+v", arrived, got)
		}
		c.FromReplica(0, &wire.Result{ID: asked.ID})
	}
}

func TestAnOvertakenClientIsSentToANewConnection(t *testing.T) {
	for software, repeats := range map[string]bool{"apache-kafka-java": true, "kgo": true, "librdkafka": false, "sarama": false, "": false} {
		c := dated(software, new(wire.Position))
		c.FromClient(0, deletion(1))
		asked := lastAsked(c)
		c.FromReplica(0, &wire.Result{ID: asked.ID, Code: wire.Overtaken})
		got := c.Flush(0)
		isTold := len(got.ToClient) == 1 && got.ToClient[0].Body.(*kmsg.DeleteTopicsResponse).Topics[0].ErrorCode == protocol.NotController
		if got.HangUp == nil || isTold == (repeats || software == "librdkafka") || asked.Ticket.Origin.Repeats != repeats {
			t.Errorf("%q asked %+v, and got %+v", software, asked, got)
		}
	}
}

func TestAnAdminClientIsSentAwayFromANodeWithNoLeader(t *testing.T) {
	for code, hangsUp := range map[wire.Code]bool{wire.NotLeader: true, wire.Unavailable: true, wire.Busy: false, wire.NoTopic: false} {
		c := dated("librdkafka", new(wire.Position))
		c.FromClient(0, deletion(1))
		c.FromReplica(0, &wire.Result{ID: lastAsked(c).ID, Code: code})
		if got := c.Flush(0); len(got.ToClient) != 1 || (got.HangUp != nil) != hangsUp {
			t.Errorf("after %v it got %+v", code, got)
		}
	}
}
