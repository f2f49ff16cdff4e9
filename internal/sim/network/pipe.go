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
	held     []func()
}

func (p *pipe) blocked() bool { return p.link.stalled || p.reliable && p.link.cut }

// carry calls arrive once that many bytes have crossed, after an extra delay that holds up those behind them too.
func (n *Network) carry(p *pipe, bytes int, extra time.Duration, arrive func()) {
	l, now := p.link, n.timeline.Now()
	p.throttle.BytesPerSecond = l.bytesPerSecond
	leftAt := p.throttle.Pass(now, bytes)
	// Connections take turns at a machine's outlet, so a lone packet does not wait for another's megabytes.
	if queuedUntil := n.outlets[l.from].Pass(now, bytes); bytes > packetBytes {
		leftAt = max(leftAt, queuedUntil)
	}
	p.lastAt = max(p.lastAt, leftAt+l.random.Latency(n.latency)+l.delay+extra)
	n.timeline.At(p.lastAt, func() {
		if len(p.held) == 0 && !p.blocked() {
			arrive()
			return
		}
		if len(p.held) == 0 {
			n.stalled = append(n.stalled, p)
		}
		p.held = append(p.held, arrive)
	})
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
			for _, arrive := range held {
				arrive()
			}
		})
		return true
	})
}
