package peer

import (
	"context"
	"slices"
	"time"

	"tideline/internal/core/wire"
	"tideline/internal/net/queue"
)

// A relay calls on many nodes on its way to a place in the tree. If those connections stayed, every replica would keep some for
// each relay that there is. So links to and from relays end when they fall idle, and relays cannot take up the replicas' room.

// sweepPause is how long such a link may be unused, at the least.
const sweepPause = 2 * time.Second

// route is the links to one node.
type route struct {
	lanes   [wire.LaneCount]*link
	strands [wire.MaxStrands]*link // Further connections of the data lane, made when they are first used.
	ctx     context.Context
	close   context.CancelFunc
	used    bool // Since the last sweep.
	kept    bool // By the last sweep.
}

func (r *route) linkFor(envelope *wire.Envelope) *link {
	strand, usual := envelope.Strand(), r.lanes[envelope.Lane()]
	if strand == 0 {
		return usual
	}
	if m := usual.mesh; r.strands[strand] == nil {
		waiting := queue.New[*wire.Envelope](max(m.WindowBytes/2, wire.MaxMessageBytes), nil)
		made := &link{mesh: m, node: usual.node, lane: usual.lane, bell: queue.NewBell(), waiting: waiting}
		r.strands[strand], m.unsent = made, append(m.unsent, &made.unsent)
		go made.run(r.ctx)
	}
	return r.strands[strand]
}

// forget stops counting the frames in a link that has been closed.
func (m *Mesh) forget(closed *link) {
	if closed == nil {
		return
	}
	for _, frame := range closed.unsent.frames[:closed.unsent.evicted] {
		m.evicted.release(frame.frameID)
	}
	m.unsent = slices.DeleteFunc(m.unsent, func(u *unsent) bool { return u == &closed.unsent })
}

// caller is a relay that has connections to this node.
type caller struct {
	address     string
	connections int
}

// sweep is for the caller of Enqueue alone.
func (m *Mesh) sweep() {
	if time.Since(m.sweptAt) < sweepPause {
		return
	}
	m.sweptAt = time.Now()
	for node, route := range m.routes {
		data := route.lanes[wire.DataLane]
		switch {
		case !m.Node.IsRelay() && !node.IsRelay():
		case !route.used && data.waiting.Bytes() == 0:
			route.close()
			delete(m.routes, node)
			for _, closed := range append(route.strands[:], data) {
				m.forget(closed)
			}
		case route.kept && m.Node.IsRelay() != node.IsRelay():
			data.bell.Ring() // Writes to a new leader, and their results, should not wait for a dial.
		}
		route.used, route.kept = false, true
	}
}

// countCaller notes a connection from a relay, unless there is no room for it. The replicas keep a quarter of the room.
func (m *Mesh) countCaller(hello *wire.PeerHello) *wire.Result {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	const most = MaxConnections * 3 / 4
	if m.relayConnections == most {
		return refuse(wire.Busy, "node %d has %d connections from relays and gateways, which is the limit: "+
			"that passes if many have just started, and otherwise writers should use fewer of them", m.Node, most)
	}
	m.relayConnections++
	m.callers[hello.From] = caller{hello.Peer, m.callers[hello.From].connections + 1}
	return nil
}

func (m *Mesh) forgetCaller(node wire.NodeID) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.relayConnections--
	if known := m.callers[node]; known.connections > 1 {
		m.callers[node] = caller{known.address, known.connections - 1}
	} else {
		delete(m.callers, node)
	}
}
