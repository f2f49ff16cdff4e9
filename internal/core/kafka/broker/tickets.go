package broker

import "tideline/internal/core/wire"

// ownTickets is how many of a request's topics ask for a ticket each. The others share one of theirs.
const ownTickets = 16

// namedTopics is how many of a request's topics are precedents by name. To log every one of many thousands would cost a third more.
const namedTopics = 256

// write has the leader decide a write. This node forwards it if need be, and always answers.
func (c *Conn) write(x *exchange, request wire.Write, then func(*wire.Result)) {
	tryWrite(c, x, request, nil, then)
}

// tryWrite shows the first try's result to see, if that is not nil, before it acts on it.
func tryWrite(c *Conn, x *exchange, request wire.Write, see, then func(*wire.Result)) {
	if change, isTopic := request.(*wire.TopicRequest); isTopic { // A trim has no ticket, but an origin all the same.
		change.Ticket.Origin = &x.Origin
	} else if ticket := wire.TicketOf(request); ticket != nil {
		ticket.Origin = &x.Origin
	}
	again := wire.CopyForTicket(request) // The replica takes the request over.
	c.ask(x, request, &request.Routing().ID, func(reply wire.Message) {
		result := reply.(*wire.Result)
		if see != nil {
			see(result)
		}
		if result.Code == wire.NeedsTicket && again != nil && result.Ticket != nil {
			*wire.TicketOf(again) = *result.Ticket
			tryWrite(c, x, again, nil, then)
		} else {
			then(result)
		}
	})
}

// sharedTicket spares a request about many topics a second trip to the leader for each. A ticket counts once for each subject,
// so one that was issued during the request does for all of its topics.
type sharedTicket struct {
	id              wire.TicketID // Zero until one is issued.
	asked, answered int
	used            int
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
		tryWrite(c, x, request, func(result *wire.Result) {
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
		s.used++
		// With no Progress, it deletes no topic that has had an append.
		w.request.Ticket = wire.Ticket{TicketID: s.id, Shared: true, Bulk: s.used > namedTopics}
		c.write(x, w.request, w.then)
	}
	s.waiting = nil
}
