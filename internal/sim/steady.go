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

// steadiness checks what follows a resumption. While the rescued majority stays connected, appends keep being saved.
// And once one of them leads and the others follow it, nothing that the outsiders do sets off an election.
func (ex *expectations) steadiness(length time.Duration) {
	const pauseBetweenAppends = 50 * time.Millisecond
	var settled *settlement
	var settledAt time.Duration
	// A leader may rightly be replaced just after a fault of its own. The watch is longer by the time that this excuses.
	excused := time.Duration(0)
	if ex.leader()&ex.rescued != 0 && !ex.hasLongBeenSound(ex.leader()) {
		excused = max(ex.rescuedAt+faultAftermath-ex.now(), 0)
		ex.calmFrom = max(ex.calmFrom, ex.now()+excused)
	}
	for end := ex.now() + excused + length; ex.now() < end && !ex.ledger.Forked(); ex.runFor(pauseBetweenAppends) {
		if ex.mayWait() {
			return // They may rightly be waiting for an outsider.
		}
		before := ex.settlement()
		shuttingDown := ex.those(ex.rescued, func(n *node) bool { return n.parting != nil })
		if began := ex.now(); !ex.probe(began+longestSteadyPause+ex.slack()) && !ex.ledger.Forked() {
			if ex.mayWait() && ex.those(shuttingDown, isUnproven) != 0 {
				// That wait began during the append. It must end once the outsiders are back.
				ex.heal()
				ex.resumption()
				return
			}
			failure.Raise(failure.Steady, "an append that began at %v is not saved\n%s", began, ex.describe())
		}
		if settled != nil && settled.handovers != ex.requestedHandovers() {
			settled = nil // An operator's request, or a shutdown, has arrived late.
		}
		if settled != nil && settled.elections != ex.outcome.Notices[notice.ElectionStarted] {
			if ex.leeway.Stalls && ex.wasReplacedForItsDisk(settled.leader, settledAt) {
				settled = nil
				continue
			}
			failure.Raise(failure.Steady, "replica %v led term %d with the majority {%v}, and then there was an election\n%s",
				settled.leader, settled.term, ex.rescued, ex.describe())
		}
		if after := ex.settlement(); settled == nil && before != nil && after != nil && *before == *after {
			settled, settledAt = after, ex.now()
		}
	}
}

// requestedHandovers leaves out those in which a leader found fault with its own disk. They are as unsteady as an election.
func (ex *expectations) requestedHandovers() int {
	return ex.outcome.Notices[notice.HandoverStarted] - ex.outcome.Notices[notice.HandoverForDisk]
}

func isUnproven(n *node) bool { return n.is(wire.Unproven.String()) }

// faultAftermath is how long followers can hold a fault against a leader after it has ended.
const faultAftermath = 1500 * time.Millisecond

// hasLongBeenSound reports whether a replica, and its links with the rescued majority, have been free of faults for that long.
func (ex *expectations) hasLongBeenSound(replica place.Set) bool {
	since := ex.now() - faultAftermath
	return replica == ex.those(replica, func(n *node) bool {
		return n.troubledAt <= since && ex.network.ClearSince(since, n.Place, ex.rescued)
	})
}

// wasReplacedForItsDisk reports whether an election is the one that is meant to follow a stall. Chance has just stalled the leader's
// disk for most of a second. And the leader has handed over for that, or one of the rescued has judged it unhealthy: every quorum
// has one of them, and a voter that stands by its leader helps nobody to stand.
func (ex *expectations) wasReplacedForItsDisk(leader place.Set, since time.Duration) bool {
	const long, within = 700 * time.Millisecond, 2 * time.Second
	stalled := ex.those(leader, func(n *node) bool { return n.StalledSince(ex.now()-within) >= long })
	faulted := ex.those(ex.rescued, func(n *node) bool { return n.faultedAt >= since })
	return stalled != 0 && faulted != 0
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
func (ex *expectations) settlement() *settlement {
	leader := ex.leader()
	follows := func(n *node) bool {
		shuttingDown := n.parting != nil
		counts := n.is(wire.Proven.String()) && !shuttingDown
		return counts && n.Status.Term == ex.highestTerm && place.SetOf(n.Status.Leader) == leader
	}
	if leader&ex.rescued == 0 || ex.those(ex.rescued, follows) != ex.rescued || ex.now() < ex.calmFrom {
		return nil
	}
	return &settlement{
		leader: leader, term: ex.highestTerm,
		elections: ex.outcome.Notices[notice.ElectionStarted], handovers: ex.requestedHandovers(),
	}
}

// leadership is what the checks of steadiness remember.
type leadership struct {
	highestTerm wire.Term
	calmFrom    time.Duration // When the latest election or handover can no longer lead to another election.
}

// A pre-vote that was granted, or an order to take over, may reach a slow outsider this much later.
const longestAftermath = 2 * time.Second

func (ex *expectations) noteLeadership(n *node, notices []notice.Notice) {
	ex.highestTerm = max(ex.highestTerm, n.Status.Term)
	if n.FaultsLeader() {
		n.faultedAt = ex.now()
	}
	for _, posted := range notices {
		if posted.Name == notice.HandoverForDisk {
			n.faultedAt = ex.now()
		}
		if posted.Name == notice.HandoverStarted || posted.Name == notice.ElectionStarted {
			ex.calmFrom = ex.now() + ex.leeway.Aftermath
		}
	}
}

// holdsNoElection lets time pass, and reports whether the leader is then the same, with no election begun.
func (ex *expectations) holdsNoElection(length time.Duration) bool {
	leader, elections := ex.leader(), ex.outcome.Notices[notice.ElectionStarted]
	disturbed := ex.runUntil(ex.now()+length, func() bool { return ex.outcome.Notices[notice.ElectionStarted] != elections })
	return !disturbed && leader != 0 && ex.leader() == leader
}

// replacesLeader reports whether another replica comes to lead in time.
func (ex *expectations) replacesLeader(within time.Duration) bool {
	old := ex.leader()
	return old != 0 && ex.runUntil(ex.now()+within, func() bool { return ex.leader()&^old != 0 })
}
