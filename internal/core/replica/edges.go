package replica

import (
	"time"

	"tideline/internal/core/edge"
	"tideline/internal/core/feed/fanout"
	"tideline/internal/core/wire"
)

// edges is a node's end of the tunnels between edges and their sources. See package edge.
type edges struct {
	own      *edge.Edge // Nil unless this node is one.
	supplier *edge.Supplier
	wakeAt   time.Duration
}

// lender is whichever of the feed and the edge gives the fan-out stage its reads.
type lender interface {
	TakeOrders() *fanout.Orders
	Reported(*fanout.Report)
	Lent() int
}

func openEdges(r *Replica) {
	limits, timing := r.config.Limits, r.config.Timing
	config := edge.Config{
		Cluster: r.config.Cluster, ChunkBytes: limits.ChunkBytes, WindowBytes: limits.WindowBytes, ShelfBytes: 3 * limits.CacheBytes,
		PeerStatus: 2 * timing.Heartbeat, Patience: 2 * timing.Patience, Pause: timing.DeliveryPause / 8,
	}
	r.edges, r.lender = edges{supplier: edge.NewSupplier(config, r.node, r.feed), wakeAt: never}, r.feed
	if r.config.Node.IsEdge() {
		r.edges.own = edge.New(config, r.node, &r.board, func(connection uint64, reply wire.Message) { r.send(Connection(connection), reply) })
		r.lender = r.edges.own
	}
}

func (e *edges) receive(now time.Duration, envelope *wire.Envelope, message *wire.Tunnel) {
	if e.own != nil {
		e.own.Receive(envelope.From, message)
	} else {
		e.supplier.Receive(now, envelope, message)
	}
}

func (e *edges) advance(p *parts) {
	if e.wakeAt = never; e.supplier.HasEdges() {
		e.wakeAt = e.supplier.Advance(p.now, p.state.Entries(), p.state.Cleaning.Erasures.Count(), p.node.Proofs.Latest())
	}
	if e.own != nil && e.own.Advance() {
		e.wakeAt = p.now
	}
}

// note shows an edge the events that it shares with the rest of the replica.
func (e *edges) note(event Event) {
	if e.own == nil {
		return
	}
	switch event := event.(type) {
	case ClientGone:
		e.own.Close(uint64(event.Connection))
	case ClientClogged:
		e.own.SetClogged(uint64(event.Connection), event.Clogged)
	case PartArrived:
		e.own.PartArrived(event.From)
	}
}
