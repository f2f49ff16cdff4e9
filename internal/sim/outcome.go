package sim

import (
	"errors"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/replica"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/failure"
	"tideline/internal/sim/machine"
	"tideline/internal/sim/place"
	"tideline/internal/sim/plan"
)

// A run with twins or reverted machines is judged by its outcome: all replicas commit the same frames and end with them on their
// disks, and the clients' history bears that log out. See excuses.go for the forks that are excused.
//
// Two checks keep those narrow. A machine that starts behind the archive's copy of its anchor must be Lost, and a reverted run must
// stop at the first envelope from a replica that has had a peer status which it has forgotten.

// outcomes is what such a run has seen of all machines.
type outcomes struct {
	excuses
	furthest    wire.LogID // The latest term, and the longest log.
	resealers   place.Set  // Those that went on leading after a revert.
	isContested bool       // The cluster has stopped for two frames under one mark.
}

// past is what it has seen of one.
type past struct {
	boot      wire.Incarnation
	spokeAt   uint64        // When it made its latest envelope.
	wasProven bool          // In this run.
	checked   wire.Position // The run's commits have been compared up to here.
	// owed is how far the cluster had come when the machine was last impaired. It is whole again once it is beyond that.
	owed wire.LogID

	log      wire.LogSummary // As of its latest peer status.
	proofKey wire.ProofKey   // The same.
	// heard is the furthest commit that this run has been told of. So was heardWhenAsked, as it was asked to vote in a term.
	heard, heardWhenAsked wire.Position
	askedIn               wire.Term

	began       wire.LogID // The term and the end of the log, as this run started.
	wasAccused  bool       // This run has been shown a sighting of its disk beyond that.
	wasReplaced bool       // It has been told that another run counts instead, and has not been whole since.

	since      *aftermath // Of the last snapshot, or nil.
	isReverted bool
	// hasRevertedMark says that it started with the memory mark of a reverted run that nobody had told, or of an heir of that.
	hasRevertedMark bool
	wasSignalled    bool       // Its hypervisor has told this run of the revert.
	forgotten       *aftermath // What the revert took from this run.
	wasTold         bool       // It has had an envelope that one of those hearers made afterwards.

	confirmations []confirmation // Of followers that knew no better.
}

// outcomeWatcher is the machine.Watcher of such a run.
type outcomeWatcher struct{ *world }

func (w outcomeWatcher) Asked(_ *machine.Machine, _ replica.Connection, message wire.Message) {
	if request, isRequest := message.(*wire.ClientRequest); isRequest && request.Action == wire.RetireID {
		w.ledger.Retiring = append(w.ledger.Retiring, request.Client)
	}
}

func (w outcomeWatcher) Operated(m *machine.Machine, job string, operation disk.Operation) {
	w.nodes[m.Place].followWrites(job, operation)
}

func (w outcomeWatcher) Flushed(m *machine.Machine, before *wire.Status, events []replica.Event, effects *replica.Effects) {
	n := w.nodes[m.Place]
	for _, posted := range effects.Notices {
		w.outcome.Notices[posted.Name]++
	}
	listOnlyTheSoleVoter(w.world, n, effects.Notices)
	if w.relays.Has(n.Place) || w.ledger.Forked() {
		return
	}
	knowsOfSign := n.past.wasSignalled && !m.HasRebooted() // Then no unconfirmed election that rests on it is excused.
	n.checkSignHeeded(before, effects)
	if before == nil {
		n.past.hasRevertedMark = !m.HasRebooted() && (n.past.hasRevertedMark || n.past.isReverted && !n.past.wasTold)
		n.past.isReverted, n.past.checked, n.past.spokeAt = false, 0, 0
		n.past.heard, n.past.askedIn, n.troubledAt = 0, 0, w.now()
		n.past.began, n.past.wasAccused = wire.LogID{Term: n.Status.Term, End: n.Log().Last().End}, knowsOfSign
		n.past.owed, n.past.proofKey = w.furthest, wire.ProofKey{}
		n.checkRecalled()
	}
	w.furthest = wire.LogID{Term: max(w.furthest.Term, n.Status.Term), End: max(w.furthest.End, n.Log().Last().End)}
	n.past.wasProven = n.past.wasProven && before != nil || n.Status.Standing == wire.Proven
	n.past.hasRevertedMark = n.past.hasRevertedMark && (before == nil || before.Standing == wire.Unproven)
	w.followMemory(n, handled(events, effects), effects)
	w.noteTrouble(n)
	w.noteHearsay(n, handled(events, effects))
	w.noteExcuses(n, before, effects)
	w.excuseStaleLeader(n, events)
	w.checkCommits(n)
	for _, out := range effects.ToClients {
		if _, isRead := out.Message.(*wire.Entries); isRead && !n.past.wasProven { // One that is stopping may finish its reads.
			n.mustBeProven()
		}
	}
	w.noteWhole(n)
}

// checkRecalled judges a run as it begins. In a later term than the archive's copy of its anchor, its log may rightly have been cut.
func (n *node) checkRecalled() {
	reached, status := n.Recalled.Reached, n.Status
	if status.Standing != wire.Lost && status.Term <= reached.Term && n.Log().Last().Compare(reached) < 0 {
		failure.Raise(failure.LossNoticed, "replica %v starts %v at %v, and the archive has its anchor at %v",
			n.Place, status.Standing, n.Log().Last(), reached)
	}
}

// checkCommits passes over what the replica has only had in a snapshot. The disks are compared at the end.
func (w *world) checkCommits(n *node) {
	log := n.Log()
	for at := n.past.checked; at < log.Commit().End && !w.ledger.Forked(); {
		frame := log.FrameAt(at)
		if frame == nil && at >= w.ledger.End() {
			frame = n.frameOnDisk(at)
		} else if frame == nil {
			at = min(w.ledger.End(), log.CacheStart())
			continue
		}
		if rival, conflicts := w.ledger.Commits(n.Place, frame); conflicts {
			w.judgeFork(n, frame.LogID(), rival)
		}
		at = frame.End()
	}
	n.past.checked = log.Commit().End
}

// frameOnDisk reads a frame that has left the cache in the round in which it committed. The replica rightly committed its
// copy in memory, even if the plan had damaged the one on disk since that was synced.
func (n *node) frameOnDisk(at wire.Position) wire.Frame {
	name, offset := store.SegmentName(at.Segment()), at.Within()+wire.StampBytes
	frame, err := wire.ParseFrame(n.undamaged(name, offset, wire.FrameLength(n.undamaged(name, offset, wire.FrameHeaderBytes))))
	if err != nil {
		failure.Raise(failure.CommitIsReal, "replica %v is the first to commit beyond %v, and has no frame there: %v", n.Place, at, err)
	}
	if frame.Start() != at {
		failure.Raise(failure.CommitIsReal, "replica %v is the first to commit beyond %v, and has the frame %v there", n.Place, at, frame.LogID())
	}
	return frame
}

func (w *world) judgeFork(n *node, frame, rival wire.LogID) {
	term, cause := w.excusingTerm(frame, rival)
	if term == 0 {
		failure.Raise(failure.OneFrame, "replica %v commits %v, in a log that lacks the committed frame %v\n%s", n.Place, frame, rival, w.describe())
	}
	w.ledger.Excuse(cause, "the loss of %v or %v, by what happened in term %d", frame, rival, term)
}

func (w *world) noteWhole(n *node) {
	self, status := place.SetOf(n.Place), n.Status
	isAhead := status.Term >= n.past.owed.Term && min(status.Commit, status.Durable) > n.past.owed.End
	if (w.ledger.Impaired|w.newborn)&self&^w.doubled == 0 || status.Standing != wire.Proven || !isAhead || !w.archivist.holdsItsShare(n) {
		return
	}
	if n.admissionSaved() {
		n.past.wasReplaced = false
		w.newborn &^= self
		w.ledger.RolledBack &^= self
		if n.forgetRepairs(); len(n.damage) == 0 {
			w.ledger.Impaired &^= self
		}
	}
	n.savedProven = false
}

// isFork reports whether a replica stopped because its log contradicts the cluster's.
func isFork(reason error) bool {
	return errors.Is(reason, replica.ErrForked) || errors.Is(reason, replica.ErrRivalFrames)
}

func (w outcomeWatcher) Exited(m *machine.Machine, reason error, deviceFailed bool) {
	const supervisorDelay = 100 * time.Millisecond
	n := w.nodes[m.Place]
	self := place.Of(n.ID())
	switch {
	case w.ledger.Forked():
		return
	case errors.Is(reason, replica.ErrReplaced) && (w.outcome.Faults[plan.Double] > 0 || n.past.isReverted || m.HasFormerAnchor()):
		if !w.doubled.Has(self) {
			w.deleteRetiredAnchor(n)
			break
		}
		if n.past.wasReplaced = true; w.plan.Seed%2 == 0 {
			return // It stays stopped until the plan starts it.
		}
	case errors.Is(reason, replica.ErrRemoved) && w.operator.mayBeRemoved(self):
		n.fate = removed
	case errors.Is(reason, replica.ErrRivalFrames) && w.resealers != 0: // It has an uncommitted frame under a mark that was used twice.
		w.injector.replaceDirectory(n, action{Step: plan.Step{Verb: plan.Wipe}})
	case errors.Is(reason, replica.ErrReverted) && n.past.isReverted, errors.Is(reason, replica.ErrLoaded) && n.past.wasSignalled:
	case errors.Is(reason, replica.ErrReverted) && w.outcome.Faults[plan.Double] > 0: // It heard of its twin's acknowledgements.
	case errors.Is(reason, replica.ErrShutDown), deviceFailed:
	case errors.Is(reason, store.ErrUnreadable), errors.Is(reason, store.ErrNoSpace):
	default:
		failure.Raise(failure.StaysUp, "replica %v exited: %v\n%s", m.Place, reason, w.describe())
	}
	w.timeline.After(supervisorDelay, func() {
		if n.wanted {
			w.start(n)
		}
	})
}

// expectRecovery is no test of promise 5. It sees that the run gets far enough for a loss to show.
func (w *world) expectRecovery() {
	for try := range 4 {
		if w.ledger.Forked() || w.expect.probe(w.now()+patience) {
			return
		}
		if try > 0 && w.outcome.Notices[notice.HolderAwaited] > 0 { // See "Two frames under one mark" in the runbook.
			w.each(w.resealers&w.ledger.Impaired, func(n *node) { w.injector.replaceDirectory(n, action{Step: plan.Step{Verb: plan.Wipe}}) })
		}
		w.mend(w.machines)
		if w.isStrict(1) && w.outcome.Notices[notice.FramesForgotten] > 0 {
			w.operator.overrulesLostDisk()
		}
	}
	if w.isContested = w.resealers != 0 && w.logsDifferUnderOneMark(); !w.isContested && !w.ledger.Forked() {
		failure.Raise(failure.Converges, "no append is saved\n%s", w.describe())
	}
}

// logsDifferUnderOneMark is the known outage L22, which only a forced restart may end.
func (w *world) logsDifferUnderOneMark() (differ bool) {
	digests := map[wire.LogID]wire.Digest128{}
	w.each(w.those(w.machines, (*node).Listening), func(n *node) {
		log := n.Log()
		for frame := log.FrameAt(log.CacheStart()); frame != nil; frame = log.FrameAt(frame.End()) {
			other, seen := digests[frame.LogID()]
			differ = differ || seen && other != frame.Digest()
			digests[frame.LogID()] = frame.Digest()
		}
	})
	return differ
}
