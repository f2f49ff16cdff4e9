package ledger

import (
	"fmt"
	"slices"

	"tideline/internal/core/wire"
	"tideline/internal/sim/failure"
	"tideline/internal/sim/place"
	"tideline/internal/sim/trace"
)

// Cause is why a loss or a stale read was excused.
type Cause string

const (
	LaxRollback    Cause = "a rollback with strict recovery off, or after a resume"
	UnwarnedRevert Cause = "a revert with memory, of which the hypervisor gave no sign"
	RevertedReads  Cause = "a reverted leader's stale reads"
)

// excuses tracks the one case that no protocol can win: a rollback of which nobody within reach knows anything. The loss
// of a committed frame is excused only if all of these hold:
//
//   - strict recovery is off;
//   - a leader was elected without it, later in time or in term, by an unconfirmed quorum;
//   - a voter of that quorum had synced the frame, and had lost it to a rollback that could pass unnoticed;
//   - no voter of that quorum had heard, by the time that it was asked for its vote, that the frame was committed;
//   - no intact holder of the frame was within the quorum's reach.
//
// Evidence that comes between the vote and the first commit is judged in evidence.go.
type excuses struct {
	bets    []*sealed // The frames that record an unconfirmed term.
	tainted []tainted // Those that might excuse a loss.
	excused Cause
	refusal string // Why the latest bet that was examined excuses nothing.

	// Words are the runs that each resume has named.
	Words []wire.Runs
	// OnFork is called as a loss is excused, while the ledger still holds the history that clients were shown.
	OnFork func()
	// InReach names the intact replicas that have had the time and the means to win these voters' election instead.
	InReach func(voters place.Set) place.Set
}

// tainted is an unconfirmed election in which a rolled-back disk voted.
type tainted struct {
	opening            *sealed
	voters, rolledBack place.Set
}

func (l *Ledger) sawUnconfirmed(frame *sealed, voters place.Set) {
	if l.rules.StrictRecovery && !l.AreVouchedFor(voters) {
		failure.Raise(failure.StrictWaits, "{%v} elected the leader of term %d", voters, frame.Term())
	}
	l.bets = append(l.bets, frame)
	// A later record follows an election by the proven, which can have lost nothing.
	if !l.rules.StrictRecovery && frame == frame.opening && voters&l.RolledBack != 0 && !l.passedOverHolder(frame, voters) {
		l.tainted = append(l.tainted, tainted{opening: frame, voters: voters, rolledBack: voters & l.RolledBack})
	}
}

// passedOverHolder reports whether an election's log lacks a committed frame that a voter within its reach holds.
func (l *Ledger) passedOverHolder(election *sealed, voters place.Set) bool {
	inReach := l.InReach(voters) & election.voters
	for _, frame := range slices.Backward(l.committed) {
		if election.extends(frame) {
			break
		}
		for holder := range inReach.All() {
			if l.Copies.holds(holder, frame) {
				l.refusal = fmt.Sprintf("\nno loss is excused by term %d: replica %v held the frame %v, within reach of {%v}",
					election.Term(), holder, frame.LogID(), voters)
				return true
			}
		}
	}
	return false
}

// UnconfirmedBy reports whether a leader has recorded, by a position in its log, that its term is unconfirmed.
func (l *Ledger) UnconfirmedBy(term wire.Term, end wire.Position) bool {
	return slices.ContainsFunc(l.bets, func(bet *sealed) bool { return bet.Term() == term && bet.End() <= end })
}

func (l *Ledger) excuse(lost *sealed) bool {
	return l.excuseIf(fmt.Sprintf("the loss of the frame %v", lost.LogID()), func(election tainted) bool {
		opening := election.opening
		later := opening.order > lost.order || opening.Term() >= lost.Term()
		if !later || opening.extends(lost) || lost.extends(opening) {
			return false
		}
		first := lost // The frame at which the two histories part. The rest are lost with it.
		for first.parent != nil && !opening.extends(first.parent) {
			first = first.parent
		}
		return l.wasForgotten(first, election) && !l.wasKnownCommitted(first, election)
	})
}

// wasForgotten reports whether a rolled-back voter had once synced the frame, and had started without it in its log.
func (l *Ledger) wasForgotten(frame *sealed, election tainted) bool {
	if frame.forgottenBy&election.rolledBack == 0 {
		l.refusal = fmt.Sprintf("\nno loss is excused by term %d: none of {%v} forgot the frame %v",
			election.opening.Term(), election.voters, frame.LogID())
		return false
	}
	return true
}

// wasKnownCommitted reports whether a voter had evidence of the frame's commit when it was asked for its vote.
func (l *Ledger) wasKnownCommitted(frame *sealed, election tainted) bool {
	for voter := range election.voters.All() {
		heard := l.Knowledge.votes[vote{election.opening.Term(), voter}].heard
		if heard.extends(frame) {
			l.refusal = fmt.Sprintf("\nno loss is excused by term %d: replica %v had heard that the log is committed to %v",
				election.opening.Term(), voter, heard.LogID())
			return true
		}
	}
	return false
}

func (l *Ledger) excuseIf(what string, explains func(election tainted) bool) bool {
	if !l.Forked() && slices.ContainsFunc(l.tainted, explains) {
		l.recorder.Say(trace.Broken, 0, what+" is excused: an unconfirmed quorum held a rolled-back disk")
		l.excused = LaxRollback
		l.OnFork()
	}
	return l.Forked()
}

func (s *sealed) extends(ancestor *sealed) bool {
	for s != nil && s.Start() > ancestor.Start() {
		s = s.parent
	}
	return s == ancestor
}

// ExcuseFork reports whether a replica may rightly have found that the cluster has lost committed frames.
func (l *Ledger) ExcuseFork() bool {
	return len(l.committed) > 0 && l.excuse(l.committed[len(l.committed)-1])
}

// Forked reports whether a loss has been excused. Nothing that follows one is judged.
func (e *excuses) Forked() bool { return e.excused != "" }

// Excused is the cause of that loss, or empty.
func (l *Ledger) Excused() Cause { return l.excused }

// Unconfirmed is how many leaders were elected without proof that no disk was rolled back.
func (l *Ledger) Unconfirmed() int { return len(l.bets) }

// AreVouchedFor reports whether one word of the operator's has named all these replicas.
func (l *Ledger) AreVouchedFor(voters place.Set) bool {
	return slices.ContainsFunc(l.Words, func(word wire.Runs) bool {
		unnamed := voters
		for _, run := range word {
			unnamed &^= place.SetOf(run.Node)
		}
		return unnamed == 0
	})
}

// IsStrict reports whether the replicas have strict recovery.
func (l *Ledger) IsStrict() bool { return l.rules.StrictRecovery }
