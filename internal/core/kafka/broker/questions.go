package broker

import "tideline/internal/core/wire"

// question is a message to the replica that awaits its reply.
type question struct {
	id       wire.RequestID
	exchange *exchange // Nil if there is no question.
	then     func(wire.Message)
}

// questions has the open ones, by their IDs. A connection's memory is cold at each request, so its usual few are kept
// where the Conn is, and not behind a map's pointers.
type questions struct {
	few  [4]question
	more map[wire.RequestID]question
}

func (q *questions) place(id wire.RequestID) *question { return &q.few[id%wire.RequestID(len(q.few))] }

func (q *questions) add(asked question) {
	if place := q.place(asked.id); place.exchange == nil {
		*place = asked
		return
	}
	if q.more == nil {
		q.more = make(map[wire.RequestID]question)
	}
	q.more[asked.id] = asked
}

func (q *questions) take(id wire.RequestID) (asked question, open bool) {
	if place := q.place(id); place.exchange != nil && place.id == id {
		asked, *place = *place, question{}
		return asked, true
	}
	asked, open = q.more[id]
	if delete(q.more, id); len(q.more) == 0 {
		q.more = nil // A map never gives its memory back.
	}
	return asked, open
}
