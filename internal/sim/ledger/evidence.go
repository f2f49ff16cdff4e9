package ledger

import (
	"slices"

	"tideline/internal/core/wire"
	"tideline/internal/sim/failure"
	"tideline/internal/sim/place"
)

// knowledge is what each replica has heard of commits, and what part it has taken in elections. It decides whether a quorum
// had the right to resume.
type knowledge struct {
	evidence [place.Limit]*sealed // The furthest frame that each has been told is committed.
	runs     [place.Limit]int     // How many times each has started.
	votes    map[vote]voteResponse
	granted  map[wire.Term]place.Set

	established map[wire.Term]bool // Its leader has committed.
	resumed     bool               // A log that lacks a committed frame has been committed in its turn.
}

// vote names one replica's part in one election.
type vote struct {
	term  wire.Term
	voter place.Place
}

// voteResponse is what a replica knew when it was asked for its vote.
type voteResponse struct {
	run   int
	heard *sealed
}

func newKnowledge() knowledge {
	return knowledge{
		votes: map[vote]voteResponse{}, granted: map[wire.Term]place.Set{},
		established: map[wire.Term]bool{},
	}
}

// Started notes that a replica has begun a run, with a log that ends at a position. The caller then tells HeardCommit whatever
// the replica must remember from before.
func (l *Ledger) Started(replica place.Place, logEnd wire.Position) {
	l.evidence[replica] = nil
	l.runs[replica]++
	self := place.SetOf(replica)
	if !l.RolledBack.Has(replica) {
		return
	}
	for _, frame := range l.sealed {
		// Damage to the last synced batch cuts the log there, and leaves the bytes of the later frames on the disk.
		onDisk := l.holds(replica, frame)
		wasSynced := onDisk || (frame.holders | frame.destroyed | frame.forgottenBy).Has(replica)
		mayBeDropped := frame.Start() < l.kept()
		inLog := frame.End() <= logEnd && (onDisk || mayBeDropped)
		frame.forgottenBy &^= self
		if wasSynced && !inLog {
			frame.forgottenBy |= self
		}
	}
}

// HeardCommit notes that a replica has been told that the log is committed up to a mark.
func (l *Ledger) HeardCommit(replica place.Place, commit wire.LogID) {
	if known := l.evidence[replica]; known != nil && known.End() >= commit.End {
		return
	}
	if frame := l.byMark[commit]; frame != nil {
		l.evidence[replica] = frame
	}
}

// Heard is the furthest commit that a replica has been told of.
func (l *Ledger) Heard(replica place.Place) wire.LogID {
	if frame := l.evidence[replica]; frame != nil {
		return frame.LogID()
	}
	return wire.LogID{}
}

// PassesOn checks the evidence that a replica gives to others. No lie may get in among it.
func (l *Ledger) PassesOn(replica place.Place, commit wire.LogID) {
	if frame := l.byMark[commit]; commit.End != 0 && (frame == nil || !frame.committed) {
		l.fail(failure.CommitIsReal, "replica %v passes on evidence that %v is committed", replica, commit)
	}
}

// AskedToVote notes what a replica had heard when this run of it was first asked for its vote in a term, or stood in it.
func (l *Ledger) AskedToVote(voter place.Place, term wire.Term) {
	earlier, asked := l.votes[vote{term, voter}]
	if asked && earlier.run == l.runs[voter] {
		return
	}
	l.votes[vote{term, voter}] = voteResponse{run: l.runs[voter], heard: l.evidence[voter]}
}

// Granted notes that a replica has voted in a term, for another or for itself.
func (l *Ledger) Granted(voter place.Place, term wire.Term) { l.granted[term] |= place.SetOf(voter) }

// Acknowledges checks a follower's acknowledgement. Evidence that comes after its vote must still stop the resumption.
func (l *Ledger) Acknowledges(follower place.Place, term wire.Term, match wire.Position) {
	if l.established[term] || !l.openedUnconfirmed(term) {
		return
	}
	if last := l.latest[term].endingBy(match); last != nil && last.Term() == term {
		l.checkHeedsEvidence(follower, last, "acknowledges")
	}
}

// checkResumption judges a leader's first commit in its term.
func (l *Ledger) checkResumption(leader place.Place, last *sealed) {
	term := last.Term()
	l.established[term] = true
	if l.openedUnconfirmed(term) {
		l.checkHeedsEvidence(leader, last, "commits")
		l.checkQuorumHoldsLog(last.opening)
	}
	if len(l.committed) > 0 && last.conflictsWith(l.committed[len(l.committed)-1]) {
		l.resumed = true
	}
}

func (l *Ledger) openedUnconfirmed(term wire.Term) bool {
	return slices.ContainsFunc(l.bets, func(bet *sealed) bool { return bet.Term() == term && bet == bet.opening })
}

// checkHeedsEvidence applies even if the loss has been excused already, as it is when a holder first drops its copy.
func (l *Ledger) checkHeedsEvidence(replica place.Place, last *sealed, action string) {
	heard := l.evidence[replica]
	if !l.resumed && heard != nil && heard.committed && last.conflictsWith(heard) {
		failure.Raise(failure.HeedsEvidence, "replica %v %s a log that ends at %v, and had heard that %v is committed",
			replica, action, last.LogID(), heard.LogID())
	}
}

// checkQuorumHoldsLog sees that a quorum does not resume with a log that passes through frames which none of it has.
func (l *Ledger) checkQuorumHoldsLog(opening *sealed) {
	voters := l.granted[opening.Term()]
	for frame := opening.parent; frame != nil && frame.Start() >= l.kept(); frame = frame.parent {
		lostSinceVoting := frame.destroyed &^ frame.forgottenBy & voters // Or damaged, which the voter may not have noticed.
		if frame.committed && lostSinceVoting == 0 && !l.anyHolds(voters, frame) {
			l.fail(failure.QuorumHoldsLog, "{%v} resumed in term %d, and %s", voters, opening.Term(), l.describeCopies(frame))
		}
	}
}

func (l *Ledger) anyHolds(some place.Set, frame *sealed) bool {
	for where := range some.All() {
		if l.holds(where, frame) {
			return true
		}
	}
	return false
}

func (s *sealed) conflictsWith(other *sealed) bool { return !s.extends(other) && !other.extends(s) }
