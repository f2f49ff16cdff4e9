package fences

import (
	"tideline/internal/core/state/parts"
	"tideline/internal/core/wire"
)

// Overtaking keeps a door's late call from undoing a later one. It goes by the order of the log, and by no clock.
//
// A call's wire.CallOrigin names frames that came before it. What another connection has done since then may have been done after the
// call's client gave up, so the call is refused if it would undo that. stakes.go says which calls undo which.
type Overtaking struct {
	stakes  stakes
	applied *Precedents
	planned Precedents    // Those of this term, some of which are in no frame.
	bulk    wire.TicketID // Of the latest call in bulk that was recorded.
}

// Overtaking judges the calls that a ticket alone cannot, since a door asks for one whether or not its client still waits.
func (t *Tickets) Overtaking() *Overtaking { return &t.overtaking }

// rivals are the keys of what a call would undo.
type rivals struct {
	// To undo one of the grave ones would destroy records or let somebody in. They count from the origin's Proven frame.
	grave []uint64
	// The others count from its Arrived frame, unless a refusal costs the client nothing. Some stock clients keep one connection
	// for days and repeat no call, and it is ordinary for them to delete a topic that another has created meanwhile.
	slight []uint64
}

// newOvertaking takes over the last of the state's. That alone then shows, as a rule, that a call can have no rival.
func newOvertaking(applied *Precedents, stakes stakes) Overtaking {
	last := precedent{latest: laterOf(applied.last.latest, applied.Horizon)}
	return Overtaking{stakes: stakes, applied: applied, planned: Precedents{last: last}}
}

// Check returns the refusal of a call that has been overtaken, or nil.
func (o *Overtaking) Check(request wire.Write) *wire.Result {
	origin := originOf(request)
	if origin.Connection == 0 || o.planned.last.rivalOf(origin.Connection).Compare(origin.Proven) <= 0 {
		return nil
	}
	undone := rivalsOf(request)
	isOvertaken := o.hasAny(undone, &origin)
	if r, isTopic := request.(*wire.TopicRequest); isTopic && isOvertaken { // Only now, since the topic's row is dear to look up.
		origin.Proven = laterOf(origin.Proven, o.ownCreation(r.Name, &origin))
		isOvertaken = o.hasAny(o.stakes.narrow(undone, r), &origin)
	}
	if !isOvertaken {
		return nil
	}
	return new(wire.Refusal(wire.Overtaken, "this request may have been held up, and could undo another client's later change: "+
		"nothing was done, so send it again if it is still wanted"))
}

// ownCreation is where the call's own connection created its topic, if it did so before the call arrived. Earlier calls were about
// another topic of that name, so they are no rivals. It is only for clients that repeat nothing, since a refusal costs the rest nothing.
func (o *Overtaking) ownCreation(topic string, origin *wire.CallOrigin) (none wire.LogID) {
	key := topicSubject(topic).key() + created
	creation := o.planned.find(key)
	if creation.latest == none {
		creation = o.applied.find(key)
	}
	if origin.Repeats || creation.connection != origin.Connection || creation.latest.Compare(origin.Arrived) > 0 {
		return none
	}
	return creation.latest
}

func (o *Overtaking) hasAny(undone rivals, origin *wire.CallOrigin) bool {
	return o.applied.hasAny(undone, origin) || o.planned.hasAny(undone, origin)
}

// Record makes a decided call a precedent for others, if it is one. The leader's log ends at last.
func (o *Overtaking) Record(request wire.Write, decision *parts.Decision, last wire.LogID, hasRoom bool) {
	r, isTopic := request.(*wire.TopicRequest)
	isBulk := isTopic && r.Ticket.Bulk
	if isBulk && r.Ticket.TicketID == o.bulk {
		return
	}
	keys, needsFrame := o.stakes.deedsOf(request, decision)
	if len(keys) == 0 {
		return
	}
	if isBulk {
		o.bulk = r.Ticket.TicketID
	}
	call := &wire.Precedent{Connection: originOf(request).Connection, Keys: keys}
	if needsFrame && hasRoom {
		decision.Precedent = call
	}
	// Whoever knows of a frame beyond last has learned of it since this decision. But if no frame follows, nobody ever could.
	if decision.Precedent != nil || decision.Command != nil {
		last.End++
	}
	o.planned.Add(call, last)
}

func originOf(request wire.Write) (none wire.CallOrigin) {
	var ticket *wire.Ticket
	switch r := request.(type) {
	case *wire.TopicRequest: // Even one that needs no ticket.
		ticket = &r.Ticket
	case *wire.GroupRequest:
		return r.Origin
	default:
		ticket = wire.TicketOf(request)
	}
	if ticket == nil || ticket.Origin == nil {
		return none
	}
	return *ticket.Origin
}
