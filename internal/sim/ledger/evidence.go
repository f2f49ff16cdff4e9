package ledger

import (
	"slices"

	"tideline/internal/core/wire"
	"tideline/internal/sim/failure"
	"tideline/internal/sim/place"
)

// Knowledge is what each replica has heard of commits, and what part it has taken in elections. It decides whether a quorum
// had the right to resume.
type Knowledge struct {
	*Ledger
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

func newKnowledge() Knowledge {
	return Knowledge{
		votes: map[vote]voteResponse{}, granted: map[wire.Term]place.Set{},
		established: map[wire.Term]bool{},
	}
}

// Started notes that a replica has begun a run, with a log that ends at a position. The caller then tells HeardCommit whatever
// the replica must remember from before.
func (kn *Knowledge) Started(replica place.Place, logEnd wire.Position) {
	kn.evidence[replica] = nil
	kn.runs[replica]++
	self := place.SetOf(replica)
	if !kn.RolledBack.Has(replica) {
		return
	}
	for _, frame := range kn.sealed {
		// Damage to the last synced batch cuts the log there, and leaves the bytes of the later frames on the disk.
		onDisk := kn.Copies.holds(replica, frame)
		wasSynced := onDisk || (frame.holders | frame.destroyed | frame.forgottenBy).Has(replica)
		mayBeDropped := frame.Start() < kn.kept()
		inLog := frame.End() <= logEnd && (onDisk || mayBeDropped)
		frame.forgottenBy &^= self
		if wasSynced && !inLog {
			frame.forgottenBy |= self
		}
	}
}

// HeardCommit notes that a replica has been told that the log is committed up to a mark.
func (kn *Knowledge) HeardCommit(replica place.Place, commit wire.LogID) {
	if known := kn.evidence[replica]; known != nil && known.End() >= commit.End {
		return
	}
	if frame := kn.byMark[commit]; frame != nil {
		kn.evidence[replica] = frame
	}
}

// Heard is the furthest commit that a replica has been told of.
func (kn *Knowledge) Heard(replica place.Place) wire.LogID {
	if frame := kn.evidence[replica]; frame != nil {
		return frame.LogID()
	}
	return wire.LogID{}
}

// PassesOn checks the evidence that a replica gives to others. No lie may get in among it.
func (kn *Knowledge) PassesOn(replica place.Place, commit wire.LogID) {
	if frame := kn.byMark[commit]; commit.End != 0 && (frame == nil || !frame.committed) {
		kn.fail(failure.CommitIsReal, "replica %v passes on evidence that %v is committed", replica, commit)
	}
}

// AskedToVote notes what a replica had heard when this run of it was first asked for its vote in a term, or stood in it.
func (kn *Knowledge) AskedToVote(voter place.Place, term wire.Term) {
	earlier, asked := kn.votes[vote{term, voter}]
	if asked && earlier.run == kn.runs[voter] {
		return
	}
	kn.votes[vote{term, voter}] = voteResponse{run: kn.runs[voter], heard: kn.evidence[voter]}
}

// Granted notes that a replica has voted in a term, for another or for itself.
func (kn *Knowledge) Granted(voter place.Place, term wire.Term) {
	kn.granted[term] |= place.SetOf(voter)
}

// Acknowledges checks a follower's acknowledgement. Evidence that comes after its vote must still stop the resumption.
func (kn *Knowledge) Acknowledges(follower place.Place, term wire.Term, match wire.Position) {
	if kn.established[term] || !kn.openedUnconfirmed(term) {
		return
	}
	if last := kn.latest[term].endingBy(match); last != nil && last.Term() == term {
		kn.checkHeedsEvidence(follower, last, "acknowledges")
	}
}

// checkResumption judges a leader's first commit in its term.
func (kn *Knowledge) checkResumption(leader place.Place, last *sealed) {
	term := last.Term()
	kn.established[term] = true
	if kn.openedUnconfirmed(term) {
		kn.checkHeedsEvidence(leader, last, "commits")
		kn.checkQuorumHoldsLog(last.opening)
	}
	if len(kn.committed) > 0 && last.conflictsWith(kn.committed[len(kn.committed)-1]) {
		kn.resumed = true
	}
}

func (kn *Knowledge) openedUnconfirmed(term wire.Term) bool {
	return slices.ContainsFunc(kn.bets, func(bet *sealed) bool { return bet.Term() == term && bet == bet.opening })
}

// checkHeedsEvidence applies even if the loss has been excused already, as it is when a holder first drops its copy.
func (kn *Knowledge) checkHeedsEvidence(replica place.Place, last *sealed, action string) {
	heard := kn.evidence[replica]
	if !kn.resumed && heard != nil && heard.committed && last.conflictsWith(heard) {
		failure.Raise(failure.HeedsEvidence, "replica %v %s a log that ends at %v, and had heard that %v is committed",
			replica, action, last.LogID(), heard.LogID())
	}
}

// checkQuorumHoldsLog sees that a quorum does not resume with a log that passes through frames which none of it has.
func (kn *Knowledge) checkQuorumHoldsLog(opening *sealed) {
	voters := kn.granted[opening.Term()]
	for frame := opening.parent; frame != nil && frame.Start() >= kn.kept(); frame = frame.parent {
		lostSinceVoting := frame.destroyed &^ frame.forgottenBy & voters // Or damaged, which the voter may not have noticed.
		if frame.committed && lostSinceVoting == 0 && !kn.anyHolds(voters, frame) {
			kn.fail(failure.QuorumHoldsLog, "{%v} resumed in term %d, and %s", voters, opening.Term(), kn.Copies.describe(frame))
		}
	}
}

func (kn *Knowledge) anyHolds(some place.Set, frame *sealed) bool {
	for where := range some.All() {
		if kn.Copies.holds(where, frame) {
			return true
		}
	}
	return false
}

func (s *sealed) conflictsWith(other *sealed) bool { return !s.extends(other) && !other.extends(s) }
