package broker

import "tideline/internal/core/wire"

// ownTickets is how many of a request's topics ask for a ticket each. The others share one of theirs.
const ownTickets = 16

// write has the leader decide a write. This node forwards it if need be, and always answers.
func (c *Conn) write(x *exchange, request wire.Write, then func(*wire.Result)) {
	tryWrite(c, x, request, false, nil, then)
}

// tryWrite shows the first try's result to see, if that is not nil, before it acts on it.
// It begins once more if it is Overtaken, since a ticket that was slow to come makes a call seem older than it is.
func tryWrite(c *Conn, x *exchange, request wire.Write, wasOvertaken bool, see, then func(*wire.Result)) {
	again := wire.CopyForTicket(request) // The replica takes the request over.
	c.ask(x, request, &request.Routing().ID, func(reply wire.Message) {
		result := reply.(*wire.Result)
		hasTicket := result.Code == wire.NeedsTicket && again != nil && result.Ticket != nil
		if hasTicket {
			ticket := wire.TicketOf(again)
			*ticket = *result.Ticket
			ticket.Date(x.Unread+c.now-x.arrivedAt, x.began)
			x.began = ticket.Began
		}
		if see != nil {
			see(result)
		}
		switch {
		case hasTicket:
			tryWrite(c, x, again, wasOvertaken, nil, then)
		case result.Code == wire.Overtaken && again != nil && !wasOvertaken:
			*wire.TicketOf(again) = wire.Ticket{}
			tryWrite(c, x, again, true, nil, then)
		default:
			then(result)
		}
	})
}

// sharedTicket spares a request about many topics a second trip to the leader for each. A ticket counts once for each subject,
// so one that was issued during the request does for all of its topics.
type sharedTicket struct {
	id              wire.TicketID // Zero until one is issued.
	asked, answered int
	waiting         []topicWrite
}

type topicWrite struct {
	request *wire.TopicRequest
	then    func(*wire.Result)
}

// writeTopic is write for one of a request's topics. Two that need tickets must differ in name, or the second would pass for a copy.
func writeTopic(c *Conn, x *exchange, request *wire.TopicRequest, then func(*wire.Result)) {
	if x.ticket == nil {
		x.ticket = new(sharedTicket)
	}
	switch shared := x.ticket; {
	case wire.TicketOf(request) == nil:
		c.write(x, request, then)
	case shared.asked < ownTickets:
		shared.asked++
		tryWrite(c, x, request, false, func(result *wire.Result) {
			if shared.answered++; result.Ticket != nil {
				shared.id = result.Ticket.TicketID
			}
			shared.release(c, x)
		}, then)
	default:
		shared.waiting = append(shared.waiting, topicWrite{request, then})
		shared.release(c, x)
	}
}

// release sends the waiting writes once there is a ticket, or no hope of one.
func (s *sharedTicket) release(c *Conn, x *exchange) {
	if s.id.Term == 0 && s.answered < s.asked {
		return
	}
	for _, w := range s.waiting {
		w.request.Ticket = wire.Ticket{TicketID: s.id, Began: x.began, Shared: true} // With no Progress, it deletes no topic that has had an append.
		c.write(x, w.request, w.then)
	}
	s.waiting = nil
}
