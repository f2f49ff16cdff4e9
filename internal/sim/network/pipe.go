package network

import (
	"slices"
	"time"

	"tideline/internal/sim/timeline"
)

const packetBytes = 1500

// pipe delivers in order. While its link is stalled it holds everything back.
type pipe struct {
	link     *link
	reliable bool // A cut link stalls it too, where a lane would lose the messages.
	throttle timeline.Bandwidth
	lastAt   time.Duration // When the last byte given to it will arrive.
	onItsWay []cargo       // From next on.
	next     int
	held     []cargo
	land     func() // Ends the way of the next cargo. It is bound once, so that carrying allocates nothing.
}

// cargo is a packet, and what to do with it at the far end.
type cargo struct {
	packet
	arrive func(packet)
}

func (p *pipe) blocked() bool { return p.link.stalled || p.reliable && p.link.cut }

// carry calls arrive once the packet has crossed, after an extra delay that holds up those behind them too.
func (n *Network) carry(p *pipe, sent packet, extra time.Duration, arrive func(packet)) {
	l, now, bytes := p.link, n.timeline.Now(), sent.size
	p.throttle.BytesPerSecond = l.bytesPerSecond
	leftAt := p.throttle.Pass(now, bytes)
	// Connections take turns at a machine's outlet, so a lone packet does not wait for another's megabytes.
	if queuedUntil := n.outlets[l.from].Pass(now, bytes); bytes > packetBytes {
		leftAt = max(leftAt, queuedUntil)
	}
	p.lastAt = max(p.lastAt, leftAt+l.random.Latency(n.latency)+n.Distance+l.delay+extra)
	if p.land == nil {
		p.land = func() { n.land(p) }
	}
	p.onItsWay = append(p.onItsWay, cargo{sent, arrive})
	n.timeline.At(p.lastAt, p.land)
}

func (n *Network) land(p *pipe) {
	landed := p.onItsWay[p.next]
	p.onItsWay[p.next] = cargo{}
	if p.next++; 2*p.next >= len(p.onItsWay) {
		p.onItsWay, p.next = slices.Delete(p.onItsWay, 0, p.next), 0
	}
	if len(p.held) == 0 && !p.blocked() {
		landed.arrive(landed.packet)
		return
	}
	if len(p.held) == 0 {
		n.stalled = append(n.stalled, p)
	}
	p.held = append(p.held, landed)
}

// release lets each pipe that is no longer blocked catch up, at a moment of its own.
func (n *Network) release() {
	const longestCatchUp = 30 * time.Millisecond
	n.stalled = slices.DeleteFunc(n.stalled, func(p *pipe) bool {
		if p.blocked() {
			return false
		}
		n.timeline.After(time.Duration(p.link.random.Below(int(longestCatchUp))), func() {
			held := p.held
			p.held = nil
			for _, landed := range held {
				landed.arrive(landed.packet)
			}
		})
		return true
	})
}
