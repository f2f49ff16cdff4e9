package network

import (
	"slices"
	"time"

	"tideline/internal/sim/chance"
	"tideline/internal/sim/place"
	"tideline/internal/sim/trace"
	"tideline/internal/wire"
)

const (
	// longestQueue is how far behind a throttled lane falls before it overflows.
	longestQueue = 500 * time.Millisecond
	// A reordered or repeated envelope is late by up to this much, which is long enough to outlast an election.
	longestStraggle = 2 * time.Second
)

// Send carries an envelope from one replica to another, or loses it.
func (n *Network) Send(envelope *wire.Envelope) {
	l := n.link(place.Place(envelope.From), place.Place(envelope.To))
	lane, sent := &l.lanes[envelope.Lane()], n.encode(l, envelope)
	switch {
	case l.cut:
		n.drop(l, sent, "cut")
	case len(l.filtered) > 0 && slices.Contains(l.filtered, trace.KindOf(envelope)):
		n.drop(l, sent, "filtered")
	case lane.throttle.FreeAt > n.timeline.Now()+longestQueue:
		n.drop(l, sent, "overflow")
	case l.random.Percent(l.lose):
		n.drop(l, sent, "lost")
	case l.random.Percent(l.garble):
		n.mangle(l, sent)
	case l.random.Percent(l.reorder):
		n.straggle(l, sent)
	default:
		if l.random.Percent(l.duplicate) {
			again := sent
			again.data = slices.Clone(sent.data)
			n.straggle(l, again)
		}
		n.carry(lane, sent, 0, l.arrive)
	}
}

func (n *Network) straggle(l *link, sent packet) {
	n.timeline.After(chance.Scale(l.random, n.latency, longestStraggle), func() { n.arrive(l, sent) })
}

func (n *Network) arrive(l *link, sent packet) {
	switch host := n.hosts[l.to]; {
	case l.cut:
		n.drop(l, sent, "cut")
	case host == nil || !host.Powered():
		n.drop(l, sent, "nobody there")
	case host.Listening():
		host.Deliver(n.decode(l, sent).(*wire.Envelope))
	default:
		n.drop(l, sent, "refused")
		if back := n.link(l.to, l.from); !back.cut {
			n.carry(&back.lanes[wire.ControlLane], packet{}, 0, func(packet) { n.hosts[l.from].Refused(l.to.Node()) })
		}
	}
}
