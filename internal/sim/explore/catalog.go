package explore

import (
	"fmt"

	"tideline/internal/wire"
)

type eventKind uint32

const (
	arrive eventKind = iota
	sync
	propose
	stand
	losePower
	rollBack
)

// event happens to one replica. Its detail is the number of the envelope, or of the writes that a power loss keeps.
type event struct {
	kind   eventKind
	detail uint32
}

// state is one distinct state of one replica.
type state struct {
	view
	id    wire.NodeID
	hash  uint64
	moves map[event]*move
	// The replica is not kept. It is rebuilt when needed, by replaying the events that first led here.
	parent *state
	cause  event
}

// move is what an event does to a state.
type move struct {
	to    *state
	sent  []uint32
	crash string // A broken assertion.
}

// catalog numbers the distinct states and envelopes.
type catalog struct {
	states    map[uint64]*state
	envelopes []*wire.Envelope
	numbers   map[string]uint32
}

func (c *catalog) intern(r *replica, parent *state, cause event) *state {
	hash := fingerprint(r)
	if c.states[hash] == nil {
		c.states[hash] = &state{view: r.view(), id: r.id, hash: hash, moves: map[event]*move{}, parent: parent, cause: cause}
	}
	return c.states[hash]
}

func (c *catalog) number(envelope *wire.Envelope) uint32 {
	encoded := string(wire.Encode(nil, envelope))
	number, known := c.numbers[encoded]
	if !known {
		number = uint32(len(c.envelopes))
		c.numbers[encoded], c.envelopes = number, append(c.envelopes, envelope)
	}
	return number
}

func (c *catalog) rebuild(s *state) *replica {
	if s.parent == nil {
		return newReplica(s.id)
	}
	r := c.rebuild(s.parent)
	r.apply(s.cause, c.envelopes)
	return r
}

func (c *catalog) move(from *state, e event) *move {
	if known := from.moves[e]; known != nil {
		return known
	}
	m := &move{to: from}
	from.moves[e] = m
	func() {
		defer func() {
			if cause := recover(); cause != nil {
				m.crash = fmt.Sprint(cause)
			}
		}()
		r := c.rebuild(from)
		for _, envelope := range r.apply(e, c.envelopes) {
			m.sent = append(m.sent, c.number(envelope))
		}
		m.to = c.intern(r, from, e)
	}()
	return m
}

func (c *catalog) describe(at *state, e event) string {
	switch e.kind {
	case arrive:
		envelope := c.envelopes[e.detail]
		body := any(envelope.Body)
		if message, ok := body.(*wire.Replicate); ok && len(message.Frames) > 0 {
			body = message.Frames[0].Mark()
		}
		return fmt.Sprintf("replica %d gets from %d, in term %d: %T %+v", at.id, envelope.From, envelope.Term, envelope.Body, body)
	case sync:
		return fmt.Sprintf("replica %d's disk finishes %d writes", at.id, at.pending)
	case propose:
		return fmt.Sprintf("replica %d proposes an entry", at.id)
	case stand:
		return fmt.Sprintf("replica %d stands for term %d", at.id, at.term+1)
	case losePower:
		return fmt.Sprintf("replica %d loses power, keeping %d of %d unfinished writes", at.id, e.detail, at.pending)
	}
	return fmt.Sprintf("replica %d restarts with the disk that it was founded with", at.id)
}
