package replica

import (
	"math"

	"tideline/internal/core/wire"
	"tideline/internal/core/write/proxy"
)

// The leader publishes a large transaction by appends of its own (state/txns/pieces.go). They wait in their user's queue and for room
// on the disks as any others do.

// ownConnection stands for the replica itself as the sender of a write.
const ownConnection Connection = math.MaxUint64

func (r *router) queuePiece() {
	w := &r.writes
	if w.planner == nil || r.state.IsLent() {
		return
	}
	if w.reofferAt != 0 && r.now >= w.reofferAt {
		w.reofferAt = 0
		w.planner.Txns().OfferPiecesAgain()
	}
	if piece := w.planner.Txns().NextPiece(); piece != nil {
		w.queue.push(r.arrive(wire.BundleOf(uint64(ownConnection), piece), proxy.Run{}))
	}
}

// allocateForPieces has this disk hold the room that large transactions will need, unless the checkpoints need it first.
// Every replica does so unasked, so the room outlasts an election.
func allocateForPieces(p *parts) {
	if p.state.IsLent() || p.config.Node.IsRelay() {
		return
	}
	bytes := p.state.Txns.RoomForPieces(p.config.Limits.WholeTxnBytes)
	if bytes > 0 && p.store.FreeFilesAfter(p.upkeep.CheckpointGrowth()) <= 0 {
		bytes = 0
	}
	p.store.AllocateAhead(bytes)
}

// takeOwnResult reports whether the result was that of a piece.
func (r *router) takeOwnResult(of stretch, code wire.Code) bool {
	if of.origin() != (origin{connection: ownConnection}) {
		return false
	}
	if w := &r.writes; code != wire.OK && code != wire.NoTxn && w.reofferAt == 0 {
		w.reofferAt = r.now + r.config.Timing.Heartbeat
	}
	return true
}
