package replica

import (
	"iter"

	"tideline/internal/core/state"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// An append can have over 100,000 batches, each for another stream. To decide it or to apply it takes some tenths of a
// second, and a replica that answered no peer status for so long would be taken for slow or dead. So an append with more than
// Limits.WideBatches batches is wide, and both are done in slices of that many batches, one slice in each Flush.
//
// While the leader is deciding one, it decides nothing else. While a replica is applying one, Raft and the write path go on,
// since they never see the state. Every other event is deferred until the append is whole, so no reader sees half of it.

// placing is the wide append that the leader is deciding. It has left the queue, and is in no round yet.
type placing struct {
	write     stretch
	placement *state.Placement
}

// isWide speaks of a stretch's first write.
func (r *router) isWide(s *stretch) bool {
	return s.bundle.Batches(s.from) > r.config.Limits.WideBatches
}

func (r *router) beginPlacing(wide stretch) {
	r.writes.placing = &placing{wide, r.writes.planner.BeginPlacement(wide.request().(*wire.AppendRequest))}
}

// placeSlice goes on with the decision, and at its end gives the append a round of its own.
func (r *router) placeSlice() {
	w := &r.writes
	if !r.store.HasRoom(r.node.Log().Last().End) {
		return // The end of a write to the disk brings another Flush.
	}
	w.sealAt = r.now
	decision, isDecided := w.placing.placement.Continue(r.config.Limits.WideBatches)
	if !isDecided {
		return
	}
	next := w.newRound()
	next.flight = w.window.Begin(r.now)
	w.window.Add(&next.flight, w.placing.write.size)
	next.add(w.placing.write, &decision)
	r.propose(next)
	w.wideEnd = next.mark.End
	w.placing = nil
}

// deferredEvents are those that came while a wide append was half applied. There are only as many as the driver steps
// during that append's slices.
type deferredEvents struct {
	events      []Event
	connections map[Connection]bool // Those with an event here. Their later events must not overtake it.
}

func (d *deferredEvents) add(event Event) {
	d.events = append(d.events, event)
	for connection := range connectionsOf(event) {
		if d.connections == nil {
			d.connections = make(map[Connection]bool)
		}
		d.connections[connection] = true
	}
}

func (d *deferredEvents) holdsEarlierThan(event Event) bool {
	if len(d.connections) == 0 {
		return false
	}
	for connection := range connectionsOf(event) {
		if d.connections[connection] {
			return true
		}
	}
	return false
}

func connectionsOf(event Event) iter.Seq[Connection] {
	return func(yield func(Connection) bool) {
		switch event := event.(type) {
		case FromClient:
			yield(event.Connection)
		case FromDoor:
			for _, sender := range event.Bundle.Senders {
				if !yield(Connection(sender.Connection)) {
					return
				}
			}
		case ClientGone:
			yield(event.Connection)
		case ClientClogged:
			yield(event.Connection)
		}
	}
}

// mustDefer reports whether an event has to wait for the end of a wide append.
func (r *Replica) mustDefer(event Event) bool {
	if r.applying.deferred.holdsEarlierThan(event) {
		return true
	}
	return r.state.IsHalfApplied() && !onWritePath(event) && !leavesStateAlone(event)
}

// leavesStateAlone reports whether an event is about who leads, or only passes on old frames that have been read.
func leavesStateAlone(event Event) bool {
	switch event := event.(type) {
	case PeerGone, PartArrived:
		return true
	case JobDone:
		return event.Job.Kind == store.JobFetch
	case FromPeer:
		switch event.Envelope.Body.(type) {
		case *wire.PeerStatus, *wire.VoteRequest, *wire.VoteResponse, *wire.Reject, *wire.TimeoutNow, *wire.Visit, *wire.Beacon,
			*wire.Ballast, *wire.BallastAck:
			return true
		}
	}
	return false
}

// resumeApplying applies the next slice of a wide append, and after the last one handles the deferred events.
func (r *Replica) resumeApplying() {
	if r.state.IsHalfApplied() {
		r.applySlice(r.config.Limits.WideBatches)
	}
	if r.state.IsHalfApplied() {
		return
	}
	events := r.applying.deferred.events
	r.applying.deferred = deferredEvents{}
	// Finished reads come last, so that nothing is sent to a read which its client has meanwhile cancelled.
	var finishedReads []Event
	for _, event := range events {
		if done, isJob := event.(JobDone); isJob && done.Job.Kind == store.JobRead {
			finishedReads = append(finishedReads, event)
		} else {
			r.handle(event)
		}
	}
	for _, event := range finishedReads {
		r.handle(event)
	}
}

func (r *Replica) applySlice(batches int) {
	frame := r.node.Log().FrameAt(r.state.LogID.End)
	r.state.ContinueApplying(batches, r.feed.Grew)
	if !r.state.IsHalfApplied() {
		r.finishFrame(frame)
	}
}
