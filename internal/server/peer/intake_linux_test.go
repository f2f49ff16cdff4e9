package peer

import (
	"sync/atomic"
	"testing"

	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
	"tideline/internal/server/fault"
)

// collectedPair has a control lane whose reads are lent to the second station's collector.
type collectedPair struct {
	from, to *station
	woken    atomic.Int64 // How often the lane's own goroutine has brought envelopes.
	term     wire.Term    // Of the last envelope that was sent.
}

func startCollectedPair(t *testing.T) *collectedPair {
	p := new(collectedPair)
	p.from, p.to = startPair(t)
	p.to.Arrived = func() { p.woken.Add(1) }
	p.to.Collector.SetOpen(true)
	t.Cleanup(func() { p.to.Collector.SetOpen(false) })
	p.send(new(wire.PeerStatus))
	p.expect(t, p.term, p.to.Collector.Collect)
	if woken := p.woken.Load(); woken != 0 {
		t.Fatalf("the lane's goroutine brought envelopes %d times", woken)
	}
	return p
}

func (p *collectedPair) send(body wire.Body) {
	p.term++
	p.from.Send(&wire.Envelope{From: 1, To: 2, Term: p.term, Body: body})
}

// expect waits for every envelope from the first to the last that was sent, in order.
func (p *collectedPair) expect(t *testing.T, first wire.Term, nudge func()) {
	t.Helper()
	p.to.await(t, nudge, func(event replica.Event) bool {
		if arrival, ok := event.(replica.FromPeer); ok && arrival.Envelope.Term != 0 {
			if arrival.Envelope.Term != first {
				t.Fatalf("envelope %d came in place of %d", arrival.Envelope.Term, first)
			}
			first++
		}
		return first > p.term
	})
}

func TestACollectedLaneKeepsItsOrderAroundLongMessages(t *testing.T) {
	p := startCollectedPair(t)
	first, lane := p.term+1, p.from.routes[2].lanes[wire.ControlLane]
	for _, bytes := range []int{0, 1000, 3000, 15_000, 0, 20_000, 0, 100_000, 10} {
		p.term++
		lane.waiting.Offer(bytes, &wire.Envelope{From: 1, To: 2, Term: p.term, Body: &wire.SnapshotChunk{Data: make([]byte, bytes)}})
	}
	Unflushed{lane}.Flush()
	p.expect(t, first, p.to.Collector.Collect)
}

func TestALaneWakesItsGoroutineAgainOnceTheCollectorShuts(t *testing.T) {
	p := startCollectedPair(t)
	p.send(new(wire.PeerStatus))
	p.to.Collector.SetOpen(false)
	p.expect(t, p.term, func() {})
	p.send(new(wire.PeerStatus))
	p.expect(t, p.term, func() {})
}

func TestIsolationHoldsUpACollectedLaneAndNotTheTurn(t *testing.T) {
	p := startCollectedPair(t)
	p.to.faults.Inject(fault.Set{Isolated: true})
	p.send(new(wire.PeerStatus))
	for range 100 {
		p.to.Collector.Collect()
	}
	if events := p.to.Urgent.Take(nil); len(events) > 0 {
		t.Fatalf("an isolated replica got %v", events)
	}
	p.to.faults.Inject(fault.Set{})
	p.expect(t, p.term, p.to.Collector.Collect)
}
