package frameref

import (
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/wire"
)

// RequestRepairs asks for the bundles that are overdue. Call it after Next has returned nil.
//
// It asks for every waiting message and not only the oldest, or a proxy that this node cannot hear would limit it to one
// message in each round trip.
func (r *Receiver) RequestRepairs(now time.Duration) {
	r.wakeAt = never
	if len(r.queue) == 0 {
		return
	}
	if r.repairIsOverdue(now, r.queue[0]) {
		r.board.Trace(notice.CompactFrameDropped)
		r.dropQueue()
		return
	}
	inFlight := 0
	for _, w := range r.queue {
		if inFlight >= r.config.RepairBytes {
			return
		}
		if !w.asked {
			dueAt := w.arrivedAt + r.repairDelay(w.message) + r.extraDelay
			if now < dueAt {
				r.wakeAt = dueAt
				return
			}
			r.ask(w)
			w.asked = true
			w.repairAt = now
		}
		inFlight += w.repairBytes
	}
}

// repairIsOverdue allows for a slow link. To give up on a repair that is on its way would only have the frame sent again.
func (r *Receiver) repairIsOverdue(now time.Duration, w *waiting) bool {
	const timePerMiB = 150 * time.Millisecond
	timeout := r.config.RepairTimeout + time.Duration(w.repairBytes>>20)*timePerMiB
	return w.asked && now >= max(w.repairAt, r.repairedAt, r.backlogAt)+timeout
}

// noteBacklog keeps a repair from timing out behind the frames that were sent before it. On a full link those can take seconds,
// and to drop them would have them all sent again. The envelope echoes the latest peer status that the sender had from this node. If that
// is older than the request, the repair may well be still to come.
func (r *Receiver) noteBacklog(now time.Duration, envelope *wire.Envelope, message *wire.Replicate) {
	if len(r.queue) == 0 || len(message.Frames)+len(message.Compact) == 0 {
		return
	}
	if oldest := r.queue[0]; oldest.asked && envelope.Echo != 0 && envelope.Echo <= uint64(oldest.repairAt) {
		r.backlogAt = now
	}
}

// adaptDelay learns from a message that is complete. If its bundles came before the repair did, then they were only
// queued, and the repair added to the load that held them up. TCP adapts to reordering in the same way.
func (r *Receiver) adaptDelay(w *waiting) {
	needless := w.repairBytes > 0 && !w.repaired
	if needless {
		r.extraDelay = min(r.extraDelay+r.config.RepairDelay, r.config.RepairTimeout/2)
	} else if w.repaired {
		// A slow repair shows that the sender's link is full. More would slow every commit, so the bundles get longer to come.
		took := max(r.repairedAt-w.repairAt, 0)
		r.extraDelay = min(max(r.extraDelay/2, 3*took), r.config.RepairTimeout/2)
	} else {
		r.extraDelay -= r.extraDelay / 64
	}
}

// WakeAt is when RequestRepairs next has something to ask for.
func (r *Receiver) WakeAt() time.Duration { return r.wakeAt }

func (r *Receiver) ageCommit(now time.Duration) {
	if now-r.nextCommittedAt >= r.config.CommittedRepairDelay {
		r.longCommitted = r.nextCommitted
		r.nextCommitted = r.commit
		r.nextCommittedAt = now
	}
}

func (r *Receiver) repairDelay(message *wire.Replicate) time.Duration {
	if message.After.End < r.longCommitted {
		// This node is catching up, and the bundles have had their time. To wait again for each window would keep it behind.
		return 0
	}
	if message.After.End < r.commit {
		return r.config.CommittedRepairDelay
	}
	return r.config.RepairDelay
}

func (r *Receiver) ask(w *waiting) {
	w.pinned = make(map[wire.BundleID]wire.Bundle)
	for i := range w.message.Compact {
		frame := &w.message.Compact[i]
		bundles := r.bundlesOf(w, frame)
		var missing []wire.BundleID
		for at, bundle := range bundles {
			if bundle == nil {
				missing = append(missing, frame.Bundles[at])
			} else {
				w.pinned[frame.Bundles[at]] = bundle
			}
		}
		if len(missing) == 0 {
			continue
		}
		for _, reference := range frame.References {
			if bundles[reference.Bundle] == nil {
				w.repairBytes = min(w.repairBytes+int(reference.Length), w.bytes) // The lengths have not been verified.
			}
		}
		// The references are not yet checked, and the repair's timeout must not grow with a false length.
		w.repairBytes = min(w.repairBytes, w.bytes)
		r.board.Trace(notice.RepairRequested)
		r.outbox.SendTo(w.envelope.From, w.envelope.FromIncarnation, &wire.RepairRequest{Frame: frame.LogID(), Missing: missing})
	}
}
