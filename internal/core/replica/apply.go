package replica

import (
	"math"
	"time"

	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// applying decides when committed frames reach the state. That and serving readers are most of a replica's work, and
// no append waits for either. So under load they yield to the write path, a slice at a time, and the state lags a little.
// Only the write path ever sees it lag: anything else has it brought up to date first.
type applying struct {
	pressed   bool          // An event of the write path has come since the last Flush.
	currentAt time.Duration // When the state was last up to date.
	dueAt     time.Duration // When the rest of the replica must have its turn, however busy the write path is.
	houseAt   time.Duration // Until then a Flush for the write path alone does no housekeeping.

	// hasSliced says that a wide append has been applied in slices since the state was last up to date. A replica that meets
	// another is falling behind. It applies that one whole, or it might defer events and gather frames without end.
	hasSliced bool
	deferred  deferredEvents
}

// onWritePath reports whether an event can be handled while the state lags.
func onWritePath(event Event) bool {
	switch event := event.(type) {
	case FromClient:
		switch event.Message.(type) {
		case *wire.AppendRequest, *wire.Credit, *wire.Ping:
			return true
		}
	case FromPeer:
		switch event.Envelope.Body.(type) {
		case *wire.Replicate, *wire.BundleCopy, *wire.RepairRequest, *wire.Repair, *wire.Forward, *wire.Forwarded,
			*wire.Ack, *wire.Heartbeat, *wire.HeartbeatReply, *wire.ReadIndexRequest, *wire.ReadIndexResponse:
			return true
		}
	case FromDoor, SegmentsSent, PartArrived, FromFanout:
		return true
	case JobDone:
		switch event.Job.Kind {
		case store.JobFlush, store.JobAnchor, store.JobSeal, store.JobFind:
			return true
		}
	}
	return false
}

// applySome applies as much as this Flush can afford.
func (r *Replica) applySome() {
	a, slice := &r.applying, r.config.Limits.SliceBytes
	switch {
	case r.now >= a.dueAt || r.node.Log().BytesBetween(r.state.LogID.End, r.node.Log().Commit().End) <= slice:
		r.catchUp()
	case !a.pressed:
		r.apply(slice)
	}
}

// noteIfCurrent ends a Flush's applying, and reports whether the state is up to date.
func (r *Replica) noteIfCurrent() bool {
	a := &r.applying
	if r.lags() {
		return false
	}
	a.currentAt, a.dueAt = r.now, r.now+r.longestLag()
	a.hasSliced = false
	return true
}

// keepHouse needs a state that is up to date. It is a tenth of a small turn, and a lone append waits for four of those.
func (r *Replica) keepHouse() {
	if r.applying.pressed && r.now < r.applying.houseAt {
		return
	}
	r.applying.houseAt = r.now + r.longestLag()
	r.upkeep.Advance()
	r.keeper.Advance(r.now)
	r.cleaner.Advance(r.now)
	r.rows.Advance()
}

// longestLag is how long the rest of the replica usually yields to the write path.
func (p *parts) longestLag() time.Duration { return p.config.Timing.Heartbeat / 16 }

// wideBatches is the most that an append may have, and be applied whole.
func (r *Replica) wideBatches() int {
	if r.applying.hasSliced {
		return math.MaxInt
	}
	return r.config.Limits.WideBatches
}

// catchUp applies all that is committed, unless it meets a wide append. The state is then half applied (wide.go).
func (r *Replica) catchUp() { r.apply(math.MaxInt) }

// applyAll applies all that is committed, however long that takes.
func (r *Replica) applyAll() {
	for r.lags() && r.halt == nil {
		r.catchUp()
		if r.state.IsHalfApplied() {
			r.applySlice(math.MaxInt)
		}
	}
}

func (r *Replica) apply(bytes int) {
	r.reclaim()
	r.state.Spending.FileBytes = int(r.store.Room().FileBytes)
	for bytes > 0 && r.lags() && !r.state.IsHalfApplied() && r.halt == nil {
		frame := r.node.Log().FrameAt(r.state.LogID.End)
		bytes -= frame.SlotBytes()
		r.state.BeginApplying(frame, r.wideBatches(), r.feed.Grew)
		if r.state.IsHalfApplied() {
			r.applying.hasSliced = true
			return
		}
		r.finishFrame(frame)
	}
}

func (r *Replica) finishFrame(frame wire.Frame) {
	if err := r.formats.follow(); err != nil {
		r.halt = err // The frames behind this one may not even parse.
	}
	r.diskShare.refundDropped()
	r.gauge.Grew(frame.SlotBytes())
	r.upkeep.Applied(frame)
	r.feed.Applied(frame)
	r.router.settleRounds()
}
