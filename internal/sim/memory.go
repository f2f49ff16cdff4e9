package sim

import (
	"slices"

	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
	"tideline/internal/sim/failure"
	"tideline/internal/sim/ledger"
	"tideline/internal/sim/place"
)

// aftermath is what one run has done since a snapshot that could give away a revert to it.
type aftermath struct {
	boot wire.Incarnation
	sent map[wire.Stamp]bool // Its envelopes.
	// times are when those were made, less any at which it has sent a peer status since the revert. The echo of a peer status is only a time.
	times map[uint64]bool
	// hearers are the runs that have had any of those. Each comes with the time of its last envelope that may be from before that.
	hearers map[wire.Incarnation]uint64
}

func newAftermath(boot wire.Incarnation) *aftermath {
	return &aftermath{boot: boot, sent: map[wire.Stamp]bool{}, times: map[uint64]bool{}, hearers: map[wire.Incarnation]uint64{}}
}

// madeAt is when an envelope was made, by its sender's clock, or 0 if it does not say.
func madeAt(envelope *wire.Envelope) uint64 { return envelope.Reminder.Stamp.At }

// awaitsDisk reports whether an envelope may have been made some rounds before it was sent.
func awaitsDisk(envelope *wire.Envelope) bool {
	switch body := envelope.Body.(type) {
	case *wire.VoteRequest:
		return !body.Trial
	case *wire.VoteResponse:
		return !body.Trial
	}
	return false
}

// passesCompact reports whether the protocol sees an envelope late, or never.
func passesCompact(envelope *wire.Envelope) bool {
	switch envelope.Body.(type) {
	case *wire.Replicate, *wire.BundleCopy, *wire.RepairRequest, *wire.Repair:
		return true
	}
	return false
}

func (a *aftermath) noteHeard(hearer wire.Incarnation, spokeAt uint64, envelope *wire.Envelope) {
	if a == nil || envelope.FromIncarnation != a.boot || !a.sent[envelope.Reminder.Stamp] {
		return
	}
	if _, hasHeard := a.hearers[hearer]; !hasHeard {
		a.hearers[hearer] = spokeAt
	}
}

// dropHearer is for a run that has itself been reverted.
func (a *aftermath) dropHearer(boot wire.Incarnation) {
	if a != nil {
		delete(a.hearers, boot)
	}
}

// answeredEarlierAt is the time of a round that has sent a peer something, and whose earlier events include one from that peer.
// Otherwise it is 0. All of a round's envelopes have one time, although the answer to one event is made before the next is read.
func answeredEarlierAt(peer wire.NodeID, earlier []replica.Event, effects *replica.Effects) (at uint64) {
	isFromPeer := func(event replica.Event) bool {
		from, isPeer := event.(replica.FromPeer)
		return isPeer && from.Envelope.From == peer
	}
	if !slices.ContainsFunc(earlier, isFromPeer) {
		return 0
	}
	for _, envelope := range effects.ToPeers {
		if envelope.To == peer {
			at = max(at, madeAt(envelope))
		}
	}
	return at
}

// followMemory keeps track of who has heard a machine since its snapshot.
func (w *world) followMemory(n *node, events []replica.Event, effects *replica.Effects) {
	p := &n.past
	for i, event := range events {
		from, isPeer := event.(replica.FromPeer)
		if !isPeer || passesCompact(from.Envelope) || slices.Contains(n.Log().Membership().Removed, from.Envelope.From) {
			continue
		}
		sender := &w.nodes[place.Of(from.Envelope.From)].past
		spokeAt := max(p.spokeAt, answeredEarlierAt(from.Envelope.From, events[:i], effects))
		sender.since.noteHeard(p.boot, spokeAt, from.Envelope)
		sender.forgotten.noteHeard(p.boot, spokeAt, from.Envelope)
		if p.isReverted && from.Envelope.ToIncarnation == p.boot && effects.Halt == nil {
			n.checkRevertNoticed(from.Envelope)
		}
	}
	before := p.spokeAt
	for _, envelope := range effects.ToPeers {
		p.boot = envelope.FromIncarnation
		at := madeAt(envelope)
		p.spokeAt = max(p.spokeAt, at)
		if p.since != nil && p.since.boot == p.boot && at > before && !awaitsDisk(envelope) {
			p.since.sent[envelope.Reminder.Stamp], p.since.times[at] = true, true
		}
		if _, isPeerStatus := envelope.Body.(*wire.PeerStatus); isPeerStatus && p.isReverted {
			delete(p.forgotten.times, at)
		}
	}
}

// checkRevertNoticed goes by what the sender has heard, if the envelope shows that it was made after that, and else by its echoes.
func (n *node) checkRevertNoticed(envelope *wire.Envelope) {
	forgotten := n.past.forgotten
	heardAfter, hasHeard := forgotten.hearers[envelope.FromIncarnation]
	isForgotten := func(stamp wire.Stamp) bool { return forgotten.sent[stamp] }
	echoesForgotten := forgotten.times[envelope.Echo] || slices.ContainsFunc(envelope.Reminder.Echoes, isForgotten)
	knowsBetter := echoesForgotten || hasHeard && madeAt(envelope) > heardAfter && !awaitsDisk(envelope)
	n.past.wasTold = n.past.wasTold || knowsBetter
	if knowsBetter && n.Status.Standing != wire.Lost {
		failure.Raise(failure.RevertNoticed, "replica %v is still %v after a %T from %d", n.Place, n.Status.Standing, envelope.Body, envelope.From)
	}
}

// checkSignHeeded sees that a run sends nothing once its hypervisor has signalled a revert, and that the next one is no heir. A reboot
// may come before the disk knows. That is a machine rolled back whole, and is judged as one.
func (n *node) checkSignHeeded(before *wire.Status, effects *replica.Effects) {
	switch {
	case !n.past.wasSignalled:
	case before == nil:
		if n.past.wasSignalled = false; effects.MemoryMark.Legacy.Name != 0 && n.Status.Standing != wire.Proven {
			failure.Raise(failure.RevertNoticed, "replica %v starts as an heir after its hypervisor's sign", n.Place)
		}
	case len(effects.ToPeers)+len(effects.ToClients) > 0 || effects.ToFanout != nil || effects.MemoryMark.Legacy.Name != 0:
		failure.Raise(failure.RevertNoticed, "replica %v goes on after its hypervisor's sign", n.Place)
	}
}

// confirmation is a follower's answer to a heartbeat of a reverted leader.
type confirmation struct {
	from      wire.NodeID
	term      wire.Term
	acked     wire.Position // How far the follower had acknowledged.
	committed wire.Position // How far the cluster had committed when the answer came.
}

// staleConfirmers are the followers whose answers count for reads under a leader's commit, although more was committed before they came.
// An answer counts once the leader has committed all that the follower had acknowledged, which may be long after it came.
func staleConfirmers(answers []confirmation, term wire.Term, commit wire.Position) (followers place.Set) {
	for _, answer := range answers {
		if answer.term == term && answer.acked <= commit && commit < answer.committed {
			followers |= place.SetOf(answer.from)
		}
	}
	return followers
}

// excuseStaleLeader ends the history if a reverted leader that lacks committed frames is confirmed by a majority which has had
// nothing from it since the snapshot, and has acknowledged none of those frames. Its linearizable reads are then stale.
func (w *world) excuseStaleLeader(n *node, events []replica.Event) {
	p := &n.past
	if !p.isReverted || p.wasTold || n.Status.Role != wire.Leader {
		return
	}
	for _, event := range events {
		from, isPeer := event.(replica.FromPeer)
		if !isPeer {
			continue
		}
		envelope := from.Envelope
		if _, isReply := envelope.Body.(*wire.HeartbeatReply); isReply && envelope.Standing == wire.Proven {
			p.confirmations = append(p.confirmations, confirmation{envelope.From, envelope.Term, envelope.Reminder.Acked, w.ledger.End()})
		}
	}
	p.confirmations = slices.DeleteFunc(p.confirmations, func(c confirmation) bool { return c.committed <= n.Status.Commit })
	followers := staleConfirmers(p.confirmations, n.Status.Term, n.Status.Commit)
	if followers != 0 && 2*(followers.Count()+1) > len(n.Log().Membership().Seats()) {
		w.ledger.Excuse(ledger.RevertedReads, "the stale reads of replica %v, which was reverted", n.Place)
	}
}
