package network

import (
	"slices"
	"time"
)

// pipe delivers in order. While its link is stalled it holds everything back.
type pipe struct {
	link     *link
	reliable bool          // A cut link stalls it too, where a lane would lose the messages.
	freeAt   time.Duration // When the last byte given to it will have left.
	lastAt   time.Duration // When that byte will arrive.
	held     []func()
}

func (p *pipe) blocked() bool { return p.link.stalled || p.reliable && p.link.cut }

// carry calls arrive once that many bytes have crossed, after an extra delay that holds up those behind them too.
func (n *Network) carry(p *pipe, bytes int, extra time.Duration, arrive func()) {
	l := p.link
	p.freeAt = max(p.freeAt, n.timeline.Now())
	if l.bytesPerSecond > 0 {
		p.freeAt += time.Duration(bytes) * time.Second / time.Duration(l.bytesPerSecond)
	}
	p.lastAt = max(p.lastAt, p.freeAt+l.random.Latency(n.latency)+l.delay+extra)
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
