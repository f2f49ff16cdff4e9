package sim

import (
	"slices"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/replica"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/failure"
	"tideline/internal/sim/place"
	"tideline/internal/sim/trace"
)

// checkAnchor sees that the anchor covers every acknowledgement that counts toward a commit. As much of a Proven replica's as
// is sealed must be covered by what a power cut would leave of it.
func (w *world) checkAnchor(n *node, effects *replica.Effects) {
	for _, envelope := range effects.ToPeers {
		n.checkVoteAnchored(envelope)
		ack, isAck := envelope.Body.(*wire.Ack)
		if !isAck || envelope.Standing == wire.Lost {
			continue
		}
		anchored := effects.Anchor.Reached
		if envelope.Standing == wire.Unproven { // It counts if it elected the leader.
			anchored = effects.Anchor.Held
		}
		acked := w.ledger.MarkAt(envelope.Term, ack.Match)
		if acked.Term == envelope.Term && acked.Compare(anchored) > 0 {
			failure.Raise(failure.LossNoticed, "replica %v acknowledges %v, and its anchor is at %v", n.Place, acked, anchored)
		}
		synced := n.SyncedAnchor().Furthest()
		if acked.Term == envelope.Term && envelope.Standing == wire.Proven && acked.Compare(synced) > 0 {
			failure.Raise(failure.LossNoticed, "replica %v acknowledges %v, and its anchor is synced to %v", n.Place, acked, synced)
		}
	}
}

// checkVoteAnchored sees that a vote which may count would outlast a rollback of the disk.
func (n *node) checkVoteAnchored(envelope *wire.Envelope) {
	var voted wire.Term
	if request, asks := envelope.Body.(*wire.VoteRequest); asks && !request.Trial {
		voted = request.Term
	} else if voteResponse, answers := envelope.Body.(*wire.VoteResponse); answers && voteResponse.Granted && !voteResponse.Trial {
		voted = voteResponse.Term
	}
	mayCount := envelope.Standing != wire.Lost && n.Status.Standing != wire.Lost
	if synced := n.SyncedAnchor().Voted; mayCount && voted > synced {
		failure.Raise(failure.LossNoticed, "replica %v votes in term %d, and its anchor is synced to a vote in %d", n.Place, voted, synced)
	}
}

// isBehind reports whether a stopped replica's disk has less than an anchor says. Nothing excuses it if that goes unnoticed.
func (n *node) isBehind(anchor store.Anchor) bool {
	survey, err := store.TakeSurvey(n.synced())
	if err != nil || survey == nil {
		return false
	}
	hard := survey.Manifest.Hard.Restarted(survey.Last)
	lacksFrame := hard.Term <= anchor.Held.Term && anchor.Held.Compare(survey.Last) > 0
	return lacksFrame || anchor.Reached.Compare(hard.Reached) > 0
}

// loseAnchor leaves the disk as it is, but nobody can know that.
func (w *world) loseAnchor(n *node, a action) bool {
	if n.Place.Node().IsRelay() {
		return false
	}
	w.injector.cutPower(n)
	w.ledger.Copies.Harm(n.Place, func() { n.SetAnchor(store.Anchor{}) })
	survey, err := store.TakeSurvey(n.synced())
	n.forgetful = err == nil && survey != nil && survey.Manifest.AnchorID != 0
	n.fate = ""
	w.lasts(a.For, func() { w.start(n) })
	return true
}

// deleteRetiredAnchor does what a replica asks of its operator when its only machine is told that it was replaced.
func (w *world) deleteRetiredAnchor(n *node) {
	w.recorder.Say(trace.Step, n.Place, "the operator deletes the anchor")
	w.ledger.Impaired |= place.SetOf(n.Place)
	n.SetAnchor(store.Anchor{})
}

// listOnlyTheSoleVoter does what a new replica asks of its operator when nobody else can vouch for the only voter.
func listOnlyTheSoleVoter(w *world, n *node, notices []notice.Notice) {
	for _, posted := range notices {
		n.hasWarnedOfStranger = n.hasWarnedOfStranger || posted.Name == notice.ReplicaUnvouched
	}
	voters := w.ledger.Voters()
	if !n.hasWarnedOfStranger || n.Status.Standing != wire.Lost || voters.Count() != 1 || voters.Has(n.Place) || n.ID().IsRelay() {
		return
	}
	n.hasWarnedOfStranger = false
	isOther := func(id wire.NodeID) bool { return id != n.ID() && !voters.Has(place.Of(id)) }
	if !slices.ContainsFunc(n.Seeds(), isOther) {
		return // The config is right, and a restart would hide a stall.
	}
	w.timeline.After(0, func() {
		if n.Running() {
			w.recorder.Say(trace.Step, n.Place, "the operator lists only the sole voter")
			n.Crash()
			for sole := range voters.All() {
				n.SetSeeds([]wire.NodeID{sole.Node()})
			}
			w.upgrader.beforeStart(n)
			n.Start()
		}
	})
}

// listedMembers are the [[members]] of a replica's config, which the operator keeps up to date. One whose disk may know
// of nobody is also given the machines that are yet to come, since it may have to wait for those.
func (w *world) listedMembers(n *node) (ids []wire.NodeID) {
	listed := w.ledger.Voters()
	self := place.SetOf(n.ID())
	if listed&self == 0 || (w.ledger.Impaired|w.newborn)&self != 0 {
		listed = w.traffic.Machines
	}
	for other := range (listed &^ self).All() {
		ids = append(ids, other.Node())
	}
	return ids
}
