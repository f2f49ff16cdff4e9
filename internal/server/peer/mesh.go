// Package peer carries envelopes between replicas.
//
// Each replica dials one connection for each wire.Lane to each replica that it has something to say to, and only
// sends on it. So there is never a question of which side dials, and a heartbeat never waits behind a frame. Nothing
// here retries an envelope: one that meets a full queue or a dead connection is dropped, and the protocol recovers.
package peer

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
	"tideline/internal/net/poll"
	"tideline/internal/net/queue"
	"tideline/internal/net/socket"
	"tideline/internal/server/security"
)

// maxAddresses bounds what strangers can teach a replica.
const maxAddresses = 1024

// Options say who the replica is and where its peers' envelopes go.
type Options struct {
	Cluster wire.ClusterID
	Node    wire.NodeID
	Address string // Where peers find this replica.
	// Configured is the members as the config lists them. It may be out of date, or know better than the log: a disk can
	// move to another machine while there is no leader to record that.
	Configured []wire.Member
	// WindowBytes is the most that the replica sends to one follower before it hears back.
	WindowBytes int
	// SlowDiskBytes takes its place, if it is more, while the disks are slow.
	SlowDiskBytes int
	Network       socket.Network
	Keyring       *security.Keyring // Nil without security.
	// Urgent gets control envelopes, PeerGone and SegmentsSent. Data gets the other lanes. Without them the mesh only
	// makes and answers inquiries.
	Urgent, Data *queue.Queue[replica.Event]
	// Arrived is called, in place of ringing their bells, when envelopes have been put in either.
	Arrived func()
	Log     *slog.Logger
}

// Mesh is one replica's connections to all the others.
type Mesh struct {
	Options
	// Collector reads the other replicas' control lanes while it is open, and puts their envelopes in Urgent.
	Collector poll.Collector

	ctx     context.Context
	routes  map[wire.NodeID]*route // Only Enqueue uses it.
	sweptAt time.Time

	unsent  []*unsent // Of each data lane.
	evicted evictedFrames

	leader  atomic.Uint64 // These two are as Follow was last told.
	removed atomic.Pointer[[]wire.NodeID]

	predecessors, partings atomic.Value // What Supersede was given.

	mutex            sync.Mutex
	addresses        map[wire.NodeID]string
	callers          map[wire.NodeID]caller
	relayConnections int
}

// NewMesh makes a mesh that lasts until the context ends.
func NewMesh(ctx context.Context, options Options) *Mesh {
	return &Mesh{
		Options:   options,
		ctx:       ctx,
		routes:    map[wire.NodeID]*route{},
		callers:   map[wire.NodeID]caller{},
		evicted:   evictedFrames{holders: map[frameID]int{}},
		addresses: map[wire.NodeID]string{},
	}
}

// Learn records where nodes are. The addresses of other replicas are kept: a removed one has yet to be told.
func (m *Mesh) Learn(members []wire.Member) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	maps.DeleteFunc(m.addresses, func(node wire.NodeID, _ string) bool { return node.IsRelay() })
	for _, member := range members {
		m.addresses[member.ID] = member.Peer
	}
}

// Follow records who leads, if anyone does, and who has been removed. The list must never change.
func (m *Mesh) Follow(leader wire.NodeID, removed []wire.NodeID) {
	m.leader.Store(uint64(leader))
	if known := m.removed.Load(); known == nil || !slices.Equal(*known, removed) {
		m.removed.Store(new(removed))
	}
}

// Supersede names the dead clusters that this one carries on from. Their replicas are told so, and stop.
func (m *Mesh) Supersede(predecessors []wire.ClusterID, partings wire.Partings) {
	m.partings.Store(partings)
	m.predecessors.Store(predecessors)
}

func (m *Mesh) superseded() []wire.ClusterID {
	predecessors, _ := m.predecessors.Load().([]wire.ClusterID)
	return predecessors
}

// IsRemoved reports whether a replica is known to have been removed from the cluster.
func (m *Mesh) IsRemoved(node wire.NodeID) bool {
	removed := m.removed.Load()
	return removed != nil && slices.Contains(*removed, node)
}

// meet takes a replica's word for its address only if nothing better is known.
func (m *Mesh) meet(hello *wire.PeerHello) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.addresses[hello.From] == "" && len(m.addresses) < maxAddresses {
		m.addresses[hello.From] = hello.Peer
	}
}

// addressOf gives the log's address and the config's in turn, by how many tries have failed.
func (m *Mesh) addressOf(node wire.NodeID, failures int) string {
	at := slices.IndexFunc(m.Configured, func(member wire.Member) bool { return member.ID == node })
	if at >= 0 && failures%2 == 1 {
		return m.Configured[at].Peer
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return cmp.Or(m.addresses[node], m.callers[node].address)
}

// Enqueue queues each envelope or drops it. They leave once the result has been flushed. Only one goroutine at a time may
// call it.
func (m *Mesh) Enqueue(envelopes ...*wire.Envelope) Unflushed {
	var unflushed Unflushed
	for _, envelope := range envelopes {
		route := m.routes[envelope.To]
		if route == nil {
			route = m.connect(envelope.To)
			m.routes[envelope.To] = route
		}
		route.used = true
		link := route.linkFor(envelope)
		if link.lane == wire.DataLane {
			link.offerCounted(envelope)
		} else {
			link.waiting.Offer(envelope.EstimateSize(), envelope)
		}
		if !slices.Contains(unflushed, link) {
			unflushed = append(unflushed, link)
		}
	}
	m.sweep()
	return unflushed
}

// Unflushed is the links that have been given envelopes.
type Unflushed []*link

// Flush never blocks, and any goroutine may call it. It writes to the first few links itself if they have only a little to
// send, since that takes less time than waking their goroutines.
func (u Unflushed) Flush() {
	const mostDirectWrites = 8
	direct := min(len(u), mostDirectWrites)
	for _, link := range u[direct:] {
		link.bell.Ring()
	}
	for _, link := range u[:direct] {
		sent := link.trySend()
		if !sent {
			link.bell.Ring()
		}
	}
}

func (m *Mesh) connect(node wire.NodeID) *route {
	limits := [wire.LaneCount]int{
		wire.ControlLane: 1 << 20,
		// A healthy follower must never lose a frame here, even with forwarded requests beside a full window.
		wire.DataLane: max(m.WindowBytes, m.SlowDiskBytes) + 2*wire.MaxMessageBytes,
		wire.BulkLane: 2 * wire.MaxMessageBytes,
		// A copy that waits long is of no use: the receiver has asked for a repair by then.
		wire.CopyLane: m.WindowBytes / 2,
	}
	ctx, cancel := context.WithCancel(m.ctx)
	made := &route{ctx: ctx, close: cancel}
	lanes := &made.lanes
	for lane := range wire.LaneCount {
		waiting := queue.New[*wire.Envelope](limits[lane], nil)
		lanes[lane] = &link{mesh: m, node: node, lane: lane, bell: queue.NewBell(), waiting: waiting}
	}
	m.unsent = append(m.unsent, &lanes[wire.DataLane].unsent)
	// A replica that has just been elected should not have to dial before it can send its first frame.
	if !m.Node.IsRelay() && !node.IsRelay() {
		lanes[wire.ControlLane].alsoWake = lanes[wire.DataLane].bell
	}
	for _, link := range lanes {
		go link.run(ctx)
	}
	return made
}
