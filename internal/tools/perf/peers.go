package perf

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"tideline/internal/core/raft/health"
	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
	"tideline/internal/tools/perf/hardware"
)

// As in package peer, an envelope that meets a full queue is dropped.
const (
	controlQueueBytes = 1 << 20
	dataQueueBytes    = 48 << 20
)

// lossSampleInterval is package peer's.
const lossSampleInterval = 80 * time.Millisecond

type peerLane struct {
	to     wire.NodeID
	lane   wire.Lane
	strand uint8
}

// peerLink is one lane from one process to another.
type peerLink struct {
	stream *hardware.Stream
	to     *process
	held   bool // The stream is to be resumed when the receiver's pause ends.

	sampledAt time.Duration // When its losses were last reported.
}

func (p *process) sendToPeer(envelope *wire.Envelope) {
	key := peerLane{envelope.To, envelope.Lane(), envelope.Strand()}
	link := p.peers[key]
	if link == nil {
		link = p.dialPeer(key)
	}
	if link == nil {
		return
	}
	limit := dataQueueBytes
	if key.lane == wire.ControlLane {
		limit = controlQueueBytes
	}
	if link.stream.Unsent() > limit {
		p.counts.dropped++
		return
	}
	p.counts.peerBytesOut += int64(link.stream.Write(envelope))
	p.dirty = append(p.dirty, link.stream)
	p.reportLosses(envelope.To, link)
}

func (p *process) reportLosses(to wire.NodeID, link *peerLink) {
	if to.IsRelay() || p.run.now() < link.sampledAt+lossSampleInterval {
		return
	}
	link.sampledAt = p.run.now()
	stream := link.stream
	p.post(replica.SegmentsSent{To: to, Packets: health.Packets{Total: uint64(stream.Packets), Lost: uint64(stream.Lost)}}, 0)
	stream.Packets = 0
	stream.Lost = 0
}

// dialPeer returns nil if no process is listening there.
func (p *process) dialPeer(key peerLane) *peerLink {
	target := p.run.nodeByID[key.to]
	if target == nil {
		return nil
	}
	if target.serving() == nil {
		if key.lane == wire.ControlLane {
			p.hearRefusal(target)
		}
		return nil
	}
	network := p.run.network
	link := &peerLink{to: target.process}
	link.stream = network.NewStream(p.machine, target.machine, link, network.RoundTrip(p.machine, target.machine))
	p.peers[key] = link
	return link
}

// hearRefusal tells the replica, a round trip from now, that a peer's machine has refused a connection.
func (p *process) hearRefusal(by *node) {
	if p.machine.Isolated() || by.machine.Isolated() {
		return
	}
	p.run.clock.After(p.run.network.RoundTrip(p.machine, by.machine), func() {
		p.post(replica.PeerGone{Node: by.id}, 0)
	})
}

// dropPeerLinks ends the connections to and from a process that has died. Its peers dial again at once.
func (p *process) dropPeerLinks() {
	for _, key := range p.lanes() {
		p.peers[key].stream.Abort()
	}
	for _, other := range p.run.nodes {
		if other.process == nil {
			continue
		}
		for _, key := range other.process.lanes() {
			if key.to == p.id {
				other.process.peers[key].stream.Break()
				delete(other.process.peers, key)
				other.process.dialPeer(key)
			}
		}
	}
}

func (p *process) lanes() []peerLane {
	return slices.SortedFunc(maps.Keys(p.peers), func(a, b peerLane) int {
		return cmp.Or(cmp.Compare(a.to, b.to), cmp.Compare(a.lane, b.lane), cmp.Compare(a.strand, b.strand))
	})
}

func (l *peerLink) Admits(int) bool {
	if l.to.paused && !l.held {
		l.held = true
		l.to.waiting = append(l.to.waiting, func() {
			l.held = false
			l.stream.Resume()
		})
	}
	return !l.to.paused
}

func (l *peerLink) Receive(message wire.Message, bytes int) {
	l.to.post(replica.FromPeer{Envelope: message.(*wire.Envelope)}, bytes)
}

func (l *peerLink) SegmentDone() {}
func (l *peerLink) Closed()      {}
