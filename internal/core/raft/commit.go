package raft

import (
	"slices"

	"tideline/internal/core/base/assert"
	"tideline/internal/core/base/notice"
	"tideline/internal/core/wire"
)

// A copy of a frame is first written, and one sync later it is durable: from then on a disk that loses it knows that it has.
// A frame commits in either of two ways, whichever comes first:
//
//   - It is durable on a majority. Any other majority then has a holder, or a disk that is Lost and so elects nobody.
//   - Every voter has written it. Bad disks may lose it and not know, but they are a minority. So any majority still has a holder.
//
// The second way leaves nothing that the first could not: the bad disks look like voters whose write a power cut tore, and the
// rest are a majority that has the frame. One voter fewer would not do, since it and the bad disks could be a majority.
//
// journal/decisions/writes/one-sync-commits.md has the argument in full.

// fewestUnanimous voters may commit in the second way. Of one or two, a single bad disk would be half of the copies.
const fewestUnanimous = 3

func (l *leader) advanceCommit() {
	held := l.held()
	// Copies are counted only for frames of this term. An older frame on a majority can still be overwritten.
	// Nor are they counted by a new membership until its own frame is among them, since a crash could yet undo it.
	if held > l.termStart && held >= l.log.membershipEnd && held > l.log.Commit().End {
		l.log.commitTo(held)
		assert.That(l.log.Commit().Term == l.hard.Term, "a leader counts copies only of its own term's frames")
		l.reviseKeys()
		if held > l.storage.Written() {
			l.board.Trace(notice.CommittedAheadOfDisk)
		}
	}
	l.countReplicated(held)
}

// held is how much of the log enough voters have. A term's first frame and a change of members need a durable majority: the rules
// for disks that return from an earlier term or membership rest on those.
func (l *leader) held() wire.Position {
	held := quorumValue(l, func(p *progress) wire.Position { return p.match })
	if len(l.log.seats) >= fewestUnanimous && l.established() && !l.changing() {
		held = max(held, reachedBy(l, len(l.log.seats), func(p *progress) wire.Position { return p.written }))
	}
	return held
}

// quorumValue is the greatest value that a majority of the seats have reached, among those that count.
func quorumValue[T ~uint64 | ~int64](l *leader, value func(*progress) T) T {
	return reachedBy(l, majority(len(l.log.seats)), value)
}

// reachedBy is the greatest value that so many seats have reached, among those that count.
func reachedBy[T ~uint64 | ~int64](l *leader, count int, value func(*progress) T) T {
	var buffer [wire.MaxMembers]T
	values := buffer[:0]
	for _, seat := range l.log.seats {
		var reached T
		switch one := l.progressOf(seat[0]); {
		case !l.counts(one):
		case seat[0] == seat[1]: // Nearly always, one member has the seat.
			reached = value(one)
		case l.counts(l.progressOf(seat[1])):
			reached = min(value(one), value(l.progressOf(seat[1])))
		}
		values = append(values, reached)
	}
	slices.Sort(values)
	return values[len(values)-count]
}
