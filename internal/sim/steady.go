package sim

import (
	"time"

	"tideline/internal/check/audit"
	"tideline/internal/core/base/notice"
	"tideline/internal/core/wire"
	"tideline/internal/sim/failure"
	"tideline/internal/sim/place"
)

// longestSteadyPause is how long an append may take once appends have resumed. It leaves time to replace one outsider that
// was leading, and then another.
const longestSteadyPause = audit.ResumeWithin * 3 / 5

// expectSteadiness checks what follows a resumption. While the rescued majority stays connected, appends keep being saved.
// And once one of them leads and the others follow it, nothing that the outsiders do sets off an election.
func (w *world) expectSteadiness(length time.Duration) {
	const pauseBetweenAppends = 50 * time.Millisecond
	var settled *settlement
	// A leader may rightly be replaced just after a fault of its own. The watch is longer by the time that this excuses.
	excused := time.Duration(0)
	if w.leader()&w.rescued != 0 && !w.hasLongBeenSound(w.leader()) {
		excused = max(w.rescuedAt+faultAftermath-w.now(), 0)
		w.calmFrom = max(w.calmFrom, w.now()+excused)
	}
	for end := w.now() + excused + length; w.now() < end && !w.ledger.Forked(); w.runFor(pauseBetweenAppends) {
		if w.mayWait() {
			return // They may rightly be waiting for an outsider.
		}
		before := w.settlement()
		shuttingDown := w.those(w.rescued, func(n *node) bool { return n.parting != nil })
		if began := w.now(); !w.probe(began+longestSteadyPause) && !w.ledger.Forked() {
			if w.mayWait() && w.those(shuttingDown, isUnproven) != 0 {
				// That wait began during the append. It must end once the outsiders are back.
				w.heal()
				w.expectResumption()
				return
			}
			failure.Raise(failure.Steady, "an append that began at %v is not saved\n%s", began, w.describe())
		}
		if settled != nil && settled.handovers != w.outcome.Notices[notice.HandoverStarted] {
			settled = nil // An operator's request, or a shutdown, has arrived late.
		}
		if settled != nil && settled.elections != w.outcome.Notices[notice.ElectionStarted] {
			failure.Raise(failure.Steady, "replica %v led term %d with the majority {%v}, and then there was an election\n%s",
				settled.leader, settled.term, w.rescued, w.describe())
		}
		if after := w.settlement(); settled == nil && before != nil && after != nil && *before == *after {
			settled = after
		}
	}
}

func isUnproven(n *node) bool { return n.is(wire.Unproven.String()) }

// faultAftermath is how long followers can hold a fault against a leader after it has ended.
const faultAftermath = 1500 * time.Millisecond

// hasLongBeenSound reports whether a replica, and its links with the rescued majority, have been free of faults for that long.
func (w *world) hasLongBeenSound(replica place.Set) bool {
	since := w.now() - faultAftermath
	return replica == w.those(replica, func(n *node) bool {
		return n.troubledAt <= since && w.network.ClearSince(since, n.Place, w.rescued)
	})
}

// settlement is a moment at which one of the rescued majority leads it.
type settlement struct {
	leader               place.Set
	term                 wire.Term
	elections, handovers int // So far in the run.
}

// settlement returns nil unless the whole majority counts and follows one of its own, in the highest term that any replica
// has reached. A replica that returns with a higher term costs one election, as in any Raft. So may one that was told to shut
// down before the rescue and is still doing so: it will restart unproven, and a bare majority cannot commit without it.
func (w *world) settlement() *settlement {
	leader := w.leader()
	follows := func(n *node) bool {
		shuttingDown := n.parting != nil
		counts := n.is(wire.Proven.String()) && !shuttingDown
		return counts && n.Status.Term == w.highestTerm && place.SetOf(n.Status.Leader) == leader
	}
	if leader&w.rescued == 0 || w.those(w.rescued, follows) != w.rescued || w.now() < w.calmFrom {
		return nil
	}
	return &settlement{
		leader: leader, term: w.highestTerm,
		elections: w.outcome.Notices[notice.ElectionStarted], handovers: w.outcome.Notices[notice.HandoverStarted],
	}
}

// leadership is what the checks of steadiness remember.
type leadership struct {
	highestTerm wire.Term
	calmFrom    time.Duration // When the latest election or handover can no longer lead to another election.
}

func (w *world) noteLeadership(status *wire.Status, notices []notice.Notice) {
	// A pre-vote that was granted, or an order to take over, may reach a slow outsider this much later.
	const longestAftermath = 2 * time.Second
	w.highestTerm = max(w.highestTerm, status.Term)
	for _, posted := range notices {
		if posted.Name == notice.HandoverStarted || posted.Name == notice.ElectionStarted {
			w.calmFrom = w.now() + longestAftermath
		}
	}
}

// holdsNoElection lets time pass, and reports whether the leader is then the same, with no election begun.
func (w *world) holdsNoElection(length time.Duration) bool {
	leader, elections := w.leader(), w.outcome.Notices[notice.ElectionStarted]
	disturbed := w.runUntil(w.now()+length, func() bool { return w.outcome.Notices[notice.ElectionStarted] != elections })
	return !disturbed && leader != 0 && w.leader() == leader
}

// replacesLeader reports whether another replica comes to lead in time.
func (w *world) replacesLeader(within time.Duration) bool {
	old := w.leader()
	return old != 0 && w.runUntil(w.now()+within, func() bool { return w.leader()&^old != 0 })
}
