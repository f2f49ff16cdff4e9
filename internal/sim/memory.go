package sim

import (
	"cmp"
	"slices"

	"tideline/internal/replica"
	"tideline/internal/sim/failure"
	"tideline/internal/sim/place"
	"tideline/internal/wire"
)

// aftermath is what one run has done since a snapshot that could give away a revert to it.
type aftermath struct {
	boot   wire.Boot
	pulses map[uint64]bool // By the time of their sending.
	// hearers are the runs that have had any of those, and have heard no other run of that replica since. Each comes with the time
	// of its own last pulse before that.
	hearers map[wire.Boot]uint64
	// isForgotten says that the revert has happened. A run that hears a new pulse first is misled: the forgotten one is then old news.
	isForgotten bool
	misled      map[wire.Boot]bool
}

func newAftermath(boot wire.Boot) *aftermath {
	return &aftermath{boot: boot, pulses: map[uint64]bool{}, hearers: map[wire.Boot]uint64{}, misled: map[wire.Boot]bool{}}
}

func (a *aftermath) noteHeard(hearer *past, envelope *wire.Envelope) {
	switch pulse, isPulse := envelope.Body.(*wire.Pulse); {
	case a == nil:
	case envelope.FromBoot != a.boot:
		delete(a.hearers, hearer.boot)
	case isPulse && !a.pulses[pulse.SentAt] && a.isForgotten && a.hearers[hearer.boot] == 0:
		a.misled[hearer.boot] = true
	case isPulse && a.pulses[pulse.SentAt] && !a.misled[hearer.boot]:
		a.hearers[hearer.boot] = cmp.Or(a.hearers[hearer.boot], hearer.pulsedAt)
	}
}

// followMemory keeps track of who has heard a machine since its snapshot.
func (w *world) followMemory(n *node, events []replica.Event, effects *replica.Effects) {
	p := &n.past
	for _, event := range events {
		from, isPeer := event.(replica.FromPeer)
		if !isPeer || slices.Contains(n.Log().Membership().Removed, from.Envelope.From) {
			continue
		}
		sender := &w.nodes[place.Of(from.Envelope.From)].past
		sender.since.noteHeard(p, from.Envelope)
		sender.forgotten.noteHeard(p, from.Envelope)
		if p.isReverted && from.Envelope.ToBoot == p.boot && effects.Halt == nil {
			n.checkRevertNoticed(from.Envelope)
		}
	}
	for _, envelope := range effects.ToPeers {
		p.boot = envelope.FromBoot
		if pulse, isPulse := envelope.Body.(*wire.Pulse); isPulse {
			if p.pulsedAt = pulse.SentAt; p.since != nil && p.since.boot == p.boot {
				p.since.pulses[pulse.SentAt] = true
			}
		}
	}
}

// checkRevertNoticed goes by what the sender has heard, if the envelope shows that it was sent after that, and else by its echo.
func (n *node) checkRevertNoticed(envelope *wire.Envelope) {
	forgotten := n.past.forgotten
	heardAfter := forgotten.hearers[envelope.FromBoot]
	knowsBetter := forgotten.pulses[envelope.Echo]
	switch body := envelope.Body.(type) {
	case *wire.Pulse:
		knowsBetter = knowsBetter || heardAfter != 0 && body.SentAt > heardAfter
		if !knowsBetter {
			// This pulse has outlasted the revert. With it the replica can answer as if it had forgotten nothing.
			delete(forgotten.hearers, envelope.FromBoot)
		}
	case *wire.Replicate, *wire.BundleCopy, *wire.RepairRequest, *wire.Repair:
		return // The protocol sees these late, or never.
	}
	n.past.wasTold = n.past.wasTold || forgotten.hearers[envelope.FromBoot] != 0
	if knowsBetter && n.Status.Standing != wire.Lost {
		failure.Raise(failure.RevertNoticed, "replica %v is still %v after a %T from %d", n.Place, n.Status.Standing, envelope.Body, envelope.From)
	}
}

// excuseStaleLeader ends the history if a reverted leader that lacks committed frames is confirmed by a follower which has had no
// pulse from it since the snapshot. Its linearizable reads are then stale.
func (w *world) excuseStaleLeader(n *node, events []replica.Event) {
	isReply := func(event replica.Event) bool {
		from, isPeer := event.(replica.FromPeer)
		if !isPeer {
			return false
		}
		_, isReply := from.Envelope.Body.(*wire.HeartbeatReply)
		return isReply && from.Envelope.Standing == wire.Proven
	}
	isStale := n.past.isReverted && !n.past.wasTold && n.Status.Role == wire.Leader && n.Status.Commit < w.ledger.End()
	if isStale && slices.ContainsFunc(events, isReply) {
		w.ledger.Excuse("the stale reads of replica %v, which was reverted", n.Place)
	}
}
