package network

import (
	"slices"
	"time"

	"tideline/internal/core/raft/health"
	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
	"tideline/internal/sim/chance"
	"tideline/internal/sim/place"
	"tideline/internal/sim/trace"
)

const (
	// longestQueue is how far behind a throttled lane falls before it overflows.
	longestQueue = 500 * time.Millisecond
	// A reordered or repeated envelope is late by up to this much, which is long enough to outlast an election.
	longestStraggle = 2 * time.Second
)

// Send carries an envelope from a machine to the replica that it is for, or loses it.
func (n *Network) Send(from place.Place, envelope *wire.Envelope) {
	l := n.link(from, n.route(from, place.Of(envelope.To)))
	if l.forge > 0 && l.random.Percent(l.forge) {
		envelope = forge(l.random, envelope)
	}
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
	case l.holdsFor(envelope) > 0:
		n.timeline.After(l.holdsFor(envelope), func() { n.arrive(l, sent) })
	case l.random.Percent(l.reorder):
		n.straggle(l, sent)
	default:
		if l.random.Percent(l.duplicate) {
			n.straggle(l, sent.clone())
		}
		if l.echo > 0 {
			n.echo(l, lane, trace.KindOf(envelope), sent)
		}
		firstByteAt := max(lane.lastAt, n.timeline.Now()+n.Distance+l.delay)
		n.carry(lane, sent, 0, l.arrive)
		if sent.size > packetBytes && (l.bytesPerSecond > 0 || n.outlets[l.from].BytesPerSecond > 0) {
			n.trickle(lane, health.Arrival{MessageBytes: sent.size}, firstByteAt, lane.lastAt)
		}
	}
}

// trickle tells the receiver of an envelope that takes long to cross how its parts keep coming.
func (n *Network) trickle(lane *pipe, part health.Arrival, from, until time.Duration) {
	part.Elapsed += replica.ArrivalPause
	l, at := lane.link, from+part.Elapsed
	if at >= until {
		return
	}
	part.Bytes = int(int64(part.MessageBytes) * part.Elapsed.Microseconds() / (until - from).Microseconds())
	n.timeline.At(at, func() {
		if host := n.hosts[l.to]; host != nil && !l.cut && !lane.blocked() {
			host.PartArrived(n.nodeAt(l.from), part)
		}
		n.trickle(lane, part, from, until)
	})
}

// echo now and then repeats an old envelope just ahead of a fresh one of its kind. That is when the receiver is
// listening for one, and a repeat that comes at a random time nearly always misses it.
func (n *Network) echo(l *link, lane *pipe, kind string, sent packet) {
	const remembered = 3
	earlier := l.earlier[kind]
	if len(earlier) > 0 && l.random.Percent(l.echo) {
		n.carry(lane, chance.Pick(l.random, earlier...).clone(), 0, l.arrive)
	}
	// A later place is taken less often, so what it holds is older.
	if at := l.random.Below(remembered); len(earlier) < remembered {
		l.earlier[kind] = append(earlier, sent.clone())
	} else if l.random.OneIn(1 << (3 * at)) {
		earlier[at] = sent.clone()
	}
}

func (p packet) clone() packet {
	p.data = slices.Clone(p.data)
	return p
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
			n.carry(&back.lanes[wire.ControlLane], packet{}, 0, func(packet) { n.hosts[l.from].Refused(n.nodeAt(l.to)) })
		}
	}
}
