package state

import (
	"slices"
	"time"

	"tideline/internal/core/wire"
)

// The Go client asks for a ticket only while its call is waiting. A door cannot know that of its client, who may have given up and
// made another call. So it says when the call began, and no ticket carries the call past the success of one that began after that.

// latestBeginning bounds a call's beginning from the other side than Began does. That is too early by the ticket's time on its
// way to the door, which is within its round trip. The result is never 0, which stands for no call.
func latestBeginning(ticket *wire.Ticket, arrivedAt time.Duration) time.Duration {
	if ticket.Began.Term != ticket.Term {
		return ticket.IssuedAt
	}
	return max(min(ticket.Began.IssuedAt+arrivedAt-ticket.IssuedAt, ticket.IssuedAt), 1)
}

func (t Tickets) isOvertaken(request wire.Write, began wire.TicketID, key uint64) bool {
	if began.Term == 0 {
		return false
	}
	givenUpFrom := began.IssuedAt + wire.LeastPatience
	hasSucceeded := func(key uint64) bool {
		beganBy := t.tickets.youngest(key)
		return beganBy != 0 && beganBy > givenUpFrom
	}
	mayHaveEarlier := t.tickets.unknownUntil != 0 && t.tickets.unknownUntil > givenUpFrom
	switch r := request.(type) {
	case *wire.TopicRequest:
		if r.Action == wire.EraseStream { // It undoes no other erasure.
			return false
		}
	case *wire.UsersRequest:
		return mayHaveEarlier || slices.ContainsFunc(rivalsOf(r), hasSucceeded)
	case *wire.CursorRequest:
		if (r.Action == wire.SetCursor || r.Action == wire.DeleteCursor) && t.hasMovedOn(r.Name, givenUpFrom) {
			return true
		}
		if r.Check() == nil && slices.ContainsFunc(r.Names(), func(name string) bool { return hasSucceeded(cursorSubject(name).key()) }) {
			return true
		}
	}
	return mayHaveEarlier || hasSucceeded(key)
}

// hasMovedOn reports whether a cursor's moves overtake a call. Those that were going on already do so only after a time,
// or a distant client could never set a busy cursor.
func (t Tickets) hasMovedOn(cursor string, givenUpFrom time.Duration) bool {
	const slowestCall = 2 * time.Second
	var moves motion
	if applied := t.state.precedents.motions[cursor]; applied != nil {
		moves = *applied
	}
	planned, saved := t.cursor(cursor), t.state.Cursor(cursor)
	if moves.isUndated || planned.Generation == saved.Generation && planned.Position != saved.Position {
		moves = moves.with(t.tickets.now)
	}
	return moves.last != 0 && (moves.first > givenUpFrom || moves.last > givenUpFrom+slowestCall)
}

// supersede counts a write that needs no ticket as a call that began, and succeeded, just now.
func (p *plannedTickets) supersede(about subject) {
	p.issued = max(p.issued+1, p.now)
	p.beganBy = p.issued
	p.spend(&wire.Ticket{TicketID: wire.TicketID{IssuedAt: p.issued}}, about.key())
}

// refuseOvertaken gives a plainer reason if there is one, as to the loser of a race to create a topic.
func (t Tickets) refuseOvertaken(request wire.Write) *wire.Result {
	result := refusal(wire.Overtaken, "this request was held up, and could undo a later one: send it again if it is still wanted")
	if r, isTopic := request.(*wire.TopicRequest); isTopic && wire.IsTopicName(r.Name) {
		if plainer := checkTopicRequest(r, t.topic(r.Name)); plainer.Code != wire.OK {
			result = plainer
		}
	}
	result.Ticket = new(*wire.TicketOf(request))
	return &result
}

// All changes of users have one subject, and tools make many at once. So they overtake each other only by account, aspect and resource.

func appendAccountKeys(keys []uint64, name string, aspect wire.Aspect, resources []uint32) []uint64 {
	key := subject("account\x00" + name + "\x00" + string(rune(aspect))).key()
	for _, resource := range resources {
		keys = append(keys, key+uint64(resource))
	}
	return keys
}

// everyResource stands for those of a call that names none. Every call counts for someResource as well.
const everyResource, someResource = 0, 1

// anyAccount stands for those of a call that found them as it wanted them, and so names none.
const anyAccount = ""

func accountsIn(change *wire.ChangeUsers) []string {
	names := slices.Clone(change.Remove)
	for _, user := range change.Put {
		names = append(names, user.Name)
	}
	return names
}

// accountKeysOf gives the keys under which a change of users counts, once it has succeeded.
func accountKeysOf(request wire.Write) (keys []uint64) {
	r, isUsers := request.(*wire.UsersRequest)
	if !isUsers {
		return nil
	}
	names, resources := accountsIn(&r.Change), append([]uint32{someResource}, r.Resources...)
	if len(names) == 0 {
		names = []string{anyAccount}
	}
	if len(r.Resources) == 0 {
		resources = append(resources, everyResource)
	}
	for _, name := range names {
		keys = appendAccountKeys(keys, name, r.Aspect, resources)
	}
	return keys
}

// rivalsOf gives the keys of the calls that a change could undo.
func rivalsOf(r *wire.UsersRequest) (keys []uint64) {
	names := accountsIn(&r.Change)
	if len(names) == 0 {
		return nil
	}
	resources := []uint32{someResource}
	if len(r.Resources) > 0 {
		resources = append([]uint32{everyResource}, r.Resources...)
	}
	for _, name := range append(names, anyAccount) {
		for other := range wire.UserQuotas + 1 {
			if r.Aspect.Undoes(other) {
				keys = appendAccountKeys(keys, name, other, resources)
			}
		}
	}
	return keys
}
