package ledger

import (
	"slices"
	"sort"

	"tideline/internal/core/wire"
	"tideline/internal/sim/failure"
	"tideline/internal/sim/place"
)

// Sides are the voters before and after a replacement that is under way. Otherwise both are all of them.
type Sides [2]place.Set

// HaveMajorityIn reports whether some replicas are a majority of both sides.
func (s Sides) HaveMajorityIn(some place.Set) bool {
	return (some&s[0]).Count() >= s[0].Majority() && (some&s[1]).Count() >= s[1].Majority()
}

// checkChange places a fresh frame among the terms and memberships, and judges any change of voters that it makes.
func (l *Ledger) checkChange(fresh *sealed) {
	parent := fresh.parent
	if fresh.opening = fresh; parent == nil {
		return
	}
	if fresh.changedAt = parent.changedAt; parent.Term() == fresh.Term() {
		fresh.opening = parent.opening
	}
	if fresh.sides == parent.sides {
		return
	}
	settled := max(fresh.opening.End(), fresh.changedAt)
	if (fresh.sides[0]^parent.sides[1]).Count() > 1 || fresh.Commit() < settled {
		l.fail(failure.OneChange, "the frame %v changes {%v} to {%v}, and the log is committed to %v",
			fresh.LogID(), parent.voters, fresh.voters, fresh.Commit())
	}
	if fresh.changedAt = fresh.End(); !slices.Contains(l.electorates, fresh.sides) {
		l.electorates = append(l.electorates, fresh.sides)
	}
}

// checkInheritance judges a frame as it commits. If it changes the voters, the loss of a minority of the new ones must
// not take the last copy of any older frame.
func (l *Ledger) checkInheritance(change *sealed) {
	if change.changedAt != change.End() {
		return
	}
	for _, frame := range l.committed[l.find(l.kept()):] {
		l.Copies.look(frame)
		if change.sides.HaveMajorityIn(^(frame.holders | frame.destroyed)) && !l.excuse(frame) {
			l.fail(failure.Inherited, "the voters have become {%v}, and %s", change.voters, l.Copies.describe(frame))
		}
	}
}

// LeaderOf is the replica that led a term, or 0.
func (l *Ledger) LeaderOf(term wire.Term) place.Place { return l.leaders[term] }

// Opening describes a term's first frame, if it has been seen.
func (l *Ledger) Opening(term wire.Term) (sides Sides, unconfirmed, seen bool) {
	if latest := l.latest[term]; latest != nil {
		return latest.opening.sides, l.UnconfirmedBy(term, latest.opening.End()), true
	}
	return Sides{}, false, false
}

// MembersAt are the members in a log that ends at the mark, if its last frame has been seen.
func (l *Ledger) MembersAt(mark wire.LogID) (voters, learners place.Set, seen bool) {
	if frame := l.byMark[mark]; frame != nil {
		return frame.voters, frame.learners, true
	}
	return 0, 0, false
}

// Overrules reports whether two logs part, and the first goes on from there with a committed frame.
func (l *Ledger) Overrules(one, other wire.LogID) bool {
	frame, rival := l.byMark[one], l.byMark[other]
	for frame != nil && !frame.committed {
		frame = frame.parent
	}
	return frame != nil && rival != nil && !rival.extends(frame) && !frame.extends(rival)
}

// SplitMembers tells a membership's voters from its learners.
func SplitMembers(members []wire.Member) (voters, learners place.Set) {
	for i := range members {
		if members[i].Learner {
			learners |= place.SetOf(members[i].ID)
		} else {
			voters |= place.SetOf(members[i].ID)
		}
	}
	return voters, learners
}

// IsMajority reports whether some replicas are a majority of any voters that there have been.
func (l *Ledger) IsMajority(some place.Set) bool {
	return slices.ContainsFunc(l.electorates, func(sides Sides) bool { return sides.HaveMajorityIn(some) })
}

// MayCommit reports whether some replicas are a majority by a membership at or after a position in a leader's log.
func (l *Ledger) MayCommit(term wire.Term, end wire.Position, some place.Set) bool {
	for frame := l.latest[term]; frame != nil && frame.End() >= end; frame = frame.parent {
		if frame.sides.HaveMajorityIn(some) {
			return true
		}
	}
	return false
}

// MayCommitWritten reports whether some replicas are all of three or more voters, and the frames between two positions in a leader's log
// neither begin its term nor change the members.
func (cs *Copies) MayCommitWritten(term wire.Term, from, to wire.Position, some place.Set) bool {
	last := cs.latest[term].endingBy(to)
	if last == nil || last.voters.Count() < 3 || last.voters&^some != 0 {
		return false
	}
	for frame := last; frame != nil && frame.End() > from; frame = frame.parent {
		if frame == frame.opening || slices.Contains(cs.memberships, frame) {
			return false
		}
	}
	return true
}

// Steady are the voters that every membership has had.
func (l *Ledger) Steady() place.Set {
	steady := l.rules.Founders
	for _, sides := range l.electorates {
		steady &= sides[0] & sides[1]
	}
	return steady
}

// Seen is how many frames have been seen.
func (l *Ledger) Seen() int { return len(l.sealed) }

// CommittedAfter is the end of the first committed frame that was not among the first so many to be seen.
func (l *Ledger) CommittedAfter(seen int) (end wire.Position, found bool) {
	if at := sort.Search(len(l.committed), func(i int) bool { return l.committed[i].order >= seen }); at < len(l.committed) {
		return l.committed[at].End(), true
	}
	return 0, false
}
