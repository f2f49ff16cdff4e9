package ledger

import (
	"fmt"
	"slices"

	"tideline/internal/sim/failure"
	"tideline/internal/sim/place"
	"tideline/internal/sim/trace"
	"tideline/internal/wire"
)

// excuses tracks the one case that no protocol can win: a rollback that nobody can witness, while every intact holder
// is out of reach. A frame's loss is excused only if a leader was elected without it, later in time or in term,
// by an unconfirmed quorum that really held a rolled-back disk, and had no such holder within reach.
type excuses struct {
	bets    []*sealed // The frames that record an unconfirmed term.
	tainted []*sealed // Those that can excuse a loss.
	forked  bool
	refusal string // Why the latest bet that passed over a holder excuses nothing.

	// OnFork is called as a loss is excused, while the ledger still holds the history that clients were shown.
	OnFork func()
	// InReach names the intact replicas that have had the time and the means to win these voters' election instead.
	InReach func(voters place.Set) place.Set
}

func (l *Ledger) sawUnconfirmed(frame *sealed, voters place.Set) {
	if l.rules.StrictRecovery {
		failure.Raise(failure.StrictWaits, "{%v} elected the leader of term %d", voters, frame.Term())
	}
	l.bets = append(l.bets, frame)
	// A later record follows an election by the proven, which can have lost nothing.
	if frame == frame.opening && voters&l.RolledBack != 0 && !l.passedOverHolder(frame, voters) {
		l.tainted = append(l.tainted, frame)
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
			if l.holds(holder, frame) {
				l.refusal = fmt.Sprintf("\nno loss is excused by term %d: replica %v held the frame %v, within reach of {%v}",
					election.Term(), holder, frame.Mark(), voters)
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
	return l.excuseIf(fmt.Sprintf("the loss of the frame %v", lost.Mark()), func(election *sealed) bool {
		later := election.order > lost.order || election.Term() >= lost.Term()
		return later && !election.extends(lost) && !lost.extends(election)
	})
}

func (l *Ledger) excuseTerm(term wire.Term) bool {
	return l.excuseIf(fmt.Sprintf("a second leader in term %d", term), func(election *sealed) bool {
		return election.Term() == term
	})
}

// excuseTwin judges a frame that differs from a known one with its mark. It may be the very record of the bet, if two
// unconfirmed elections drew one term.
func (l *Ledger) excuseTwin(known *sealed, twin wire.Frame) bool {
	l.visit(&sealed{stored: stored{Frame: twin}}, func(command wire.Command) {
		if bet, ok := command.(*wire.Unconfirmed); ok && known == known.opening {
			l.sawUnconfirmed(known, place.SetOf(bet.Voters...))
		}
	})
	return l.excuseTerm(twin.Term())
}

func (l *Ledger) excuseIf(what string, explains func(election *sealed) bool) bool {
	if !l.forked && slices.ContainsFunc(l.tainted, explains) {
		l.recorder.Say(trace.Broken, 0, what+" is excused: an unconfirmed quorum held a rolled-back disk")
		l.forked = true
		l.OnFork()
	}
	return l.forked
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
func (l *Ledger) Forked() bool { return l.forked }

// Unconfirmed is how many leaders were elected without proof that no disk was rolled back.
func (l *Ledger) Unconfirmed() int { return len(l.bets) }
