package sim

import (
	"slices"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
	"tideline/internal/sim/failure"
	"tideline/internal/sim/place"
)

// logEnds is what the checker needs to see that strict recovery stops for a good reason.
type logEnds struct {
	best    wire.LogID // The best that any log is known to have been.
	present map[*node]wire.LogID
}

func (w *world) noteLogEnds(n *node, effects *replica.Effects) {
	if w.ends.present == nil {
		w.ends.present = map[*node]wire.LogID{}
	}
	note := func(mark wire.LogID) {
		if mark.Compare(w.ends.best) > 0 {
			w.ends.best = mark
		}
	}
	if n.Status.Role == wire.Leader {
		note(wire.LogID{Term: n.Status.Term, End: n.Status.Durable})
		note(n.Log().Last()) // Its disk may get a frame that no follower's window had room for.
	}
	for _, envelope := range effects.ToPeers {
		switch body := envelope.Body.(type) {
		case *wire.PeerStatus:
			w.ends.present[n] = body.Last
		case *wire.Replicate:
			for _, frame := range body.Frames {
				note(frame.LogID())
			}
			for _, compact := range body.Compact {
				note(compact.Whole.LogID())
			}
		}
	}
}

// answersForgottenFrames ends a wait for frames that only a lost disk had.
// It does so only if that alarm was raised, and no intact replica has the best log there was.
func (w *world) answersForgottenFrames() bool {
	holdsBest := func(n *node) bool {
		return n.Status != nil && n.Status.Standing != wire.Lost && w.ends.present[n].Compare(w.ends.best) >= 0
	}
	isLost := func(n *node) bool { return n.is(wire.Lost.String()) }
	alarmed := w.plan.Replica.StrictRecovery && w.outcome.Notices[notice.FramesForgotten] > 0
	if !alarmed || w.those(w.ledger.Voters(), isLost) == 0 || w.those(w.ledger.Voters(), holdsBest) != 0 {
		return false
	}
	return w.operator.overrulesLostDisk()
}

// mayWait is the table of restarts in docs/guarantees.md. The rescued replicas owe promise 5 unless a voter is away, and
// reboots have left no majority of them that can prove that it is current.
func (w *world) mayWait() bool {
	if !w.plan.Replica.StrictRecovery {
		return false
	}
	current, members := w.those(w.rescued, provesCurrent), w.machines&^w.ledger.Removed()
	if w.operator.joining()|w.operator.leaving() != 0 { // Nobody knows what a majority is.
		return members&^w.rescued != 0 && current != w.rescued
	}
	voters := w.ledger.Voters()
	return members&^w.rescued != 0 && (current&voters).Count() < voters.Majority()
}

func (w *world) isStrict(id wire.NodeID) bool {
	return w.plan.Replica.StrictRecovery || int(id) <= w.plan.StrictReplicas
}

// checkBet sees that no replica with strict recovery leads unconfirmed, or is counted in such a term on the strength of its vote,
// without the operator's word.
func (w *world) checkBet(n *node) {
	log := n.Log()
	for frame := log.FrameAt(log.Commit().End); frame != nil; frame = log.FrameAt(frame.End()) {
		_ = frame.Commands(func(command wire.Command) {
			bet, isBet := command.(*wire.Unconfirmed)
			if !isBet || frame.Term() != n.Status.Term || w.ledger.AreVouchedFor(place.SetOf(bet.Voters...)) {
				return
			}
			if w.isStrict(n.ID()) || slices.ContainsFunc(bet.Voters, w.isStrict) {
				failure.Raise(failure.StrictWaits, "%v elected replica %v, and those up to %d are strict", bet.Voters, n.Place, w.plan.StrictReplicas)
			}
		})
	}
}
