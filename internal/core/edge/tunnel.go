package edge

import (
	"time"

	"tideline/internal/core/wire"
)

// tunnel is the edge's end of one session with its source.
type tunnel struct {
	node   Node
	lastID wire.RequestID

	source           wire.NodeID
	session          uint64
	sent, received   uint64 // Numbers of messages.
	taken, toldTaken uint64
	sentAt, heardAt  time.Duration
	sourceEnd        wire.Index
	erasures         uint64

	owesAck  bool // The source times the replies that are not the shelf's.
	requests []wire.Message
	credit   wire.Credit // The shelf's, which waits for the next message.
}

// newID follows the clock, so that a machine that is reverted with its memory takes no old reply for a new one.
func (t *tunnel) newID(now time.Duration) wire.RequestID {
	t.lastID = max(t.lastID+1, wire.RequestID(now))
	return t.lastID
}

func (t *tunnel) ask(request wire.Message) { t.requests = append(t.requests, request) }

func (t *tunnel) owe(read wire.RequestID, bytes int) {
	if t.credit.ID != read {
		t.credit = wire.Credit{ID: read}
	}
	t.credit.Bytes += uint32(bytes)
}

// flush sends a message now and then even with nothing in it, by which the source can tell that the last was lost.
func (t *tunnel) flush(now time.Duration, config Config, shelf wire.RequestID) {
	isDue := t.owesAck || len(t.requests) > 0 || t.sent == 0 || now-t.sentAt >= config.PeerStatus || t.taken-t.toldTaken >= uint64(config.WindowBytes/4)
	if t.source == 0 || !isDue {
		t.requests = nil
		return
	}
	if t.credit.Bytes > 0 {
		t.ask(new(t.credit))
	}
	t.sentAt, t.toldTaken, t.credit, t.owesAck = now, t.taken, wire.Credit{}, false
	inParts(t.requests, config.ChunkBytes, func(part []wire.Message) {
		t.sent++
		t.node.Send(t.source, &wire.Tunnel{Session: t.session, Number: t.sent, Taken: t.taken, Shelf: shelf, Messages: part})
	})
	t.requests = nil
}

// inParts gives send the messages in order, a Tunnel's worth at a time. It calls it once even if there are none.
func inParts(messages []wire.Message, partBytes int, send func([]wire.Message)) {
	for {
		count := 0
		for bytes := 0; count < min(len(messages), wire.MaxTunnelled); count++ {
			if bytes += wire.TunnelledSize(messages[count]); bytes > partBytes && count > 0 {
				break
			}
		}
		if send(messages[:count:count]); count == len(messages) {
			return
		}
		messages = messages[count:]
	}
}

// Receive takes in a message from a node.
func (e *Edge) Receive(from wire.NodeID, message *wire.Tunnel) {
	t := &e.tunnel
	switch {
	case from != t.source:
	case message.Session != t.session:
		t.heardAt = e.now // The awaited messages are behind these. To reconnect again would only lengthen the queue.
	case message.Number == 0 || message.Number > t.received+1:
		e.reconnect()
	case message.Number == t.received+1:
		t.received, t.heardAt, t.sourceEnd = message.Number, e.now, message.End
		e.past.note(e.now, message.End)
		t.taken += uint64(message.Size())
		if message.Erasures > t.erasures {
			t.erasures = message.Erasures
			e.dropExcerpts()
		}
		for _, reply := range message.Messages {
			e.answered(reply)
		}
	}
}

// PartArrived notes that more of a long message has come from a node.
func (e *Edge) PartArrived(from wire.NodeID) {
	if from == e.tunnel.source {
		e.tunnel.heardAt = e.now
	}
}

func (e *Edge) tendTunnel() {
	if t := &e.tunnel; t.source != t.node.CaughtUpSource() || t.source != 0 && e.now-t.heardAt > e.config.Patience {
		e.reconnect()
	}
}

// reconnect begins a new session, in which every request is made again from where it stands. Readers see only a pause.
func (e *Edge) reconnect() {
	t := &e.tunnel
	*t = tunnel{node: t.node, lastID: t.lastID, source: t.node.CaughtUpSource(), session: max(t.session+1, uint64(e.now)), heardAt: e.now}
	e.shelf.askedAs, e.shelf.levelling = 0, false
	for _, c := range e.convoys {
		delete(e.fetching, c.askedAs)
		c.askedAs = 0
	}
	for _, r := range e.allReads() {
		e.forget(r)
		e.steer(r)
	}
}
