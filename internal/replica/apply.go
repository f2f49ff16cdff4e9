package replica

import (
	"math"
	"time"

	"tideline/internal/store"
	"tideline/internal/wire"
)

// applying decides when committed frames reach the state. That and serving readers are most of a replica's work, and
// no append waits for either. So under load they yield to the write path, a slice at a time, and the state lags a little.
// Only the write path ever sees it lag: anything else has it brought up to date first.
type applying struct {
	pressed bool          // An event of the write path has come since the last Flush.
	dueAt   time.Duration // When the rest of the replica must have its turn, however busy the write path is.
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
		case *wire.Replicate, *wire.Passed, *wire.Receipt, *wire.Ack, *wire.Heartbeat, *wire.HeartbeatReply,
			*wire.Forward, *wire.Forwarded, *wire.ReadQuery, *wire.ReadAnswer:
			return true
		}
	case JobDone:
		return event.Job.Kind == store.JobFlush
	}
	return false
}

// applySome applies as much as this Flush can afford, and reports whether the state is then up to date.
func (r *Replica) applySome() bool {
	a, slice := &r.applying, r.config.Limits.SliceBytes
	switch {
	case r.now >= a.dueAt || r.node.Log().BytesBetween(r.state.Mark.End, r.node.Log().Commit().End) <= slice:
		r.applyAll()
	case !a.pressed:
		r.apply(slice)
	}
	if a.pressed = false; r.lags() {
		return false
	}
	a.dueAt = r.now + r.config.Timing.Heartbeat/16
	return true
}

func (r *Replica) lags() bool { return r.state.Mark.End < r.node.Log().Commit().End }

func (r *Replica) applyAll() { r.apply(math.MaxInt) }

func (r *Replica) apply(bytes int) {
	for ; bytes > 0 && r.lags(); r.settleRounds() {
		frame := r.node.Log().FrameAt(r.state.Mark.End)
		r.state.Apply(frame, r.feed.Grew)
		r.upkeep.Applied(frame)
		bytes -= frame.SlotBytes()
		if frame.Entries() > 0 {
			r.feed.Grew("")
		}
	}
}
