package raft

import (
	"slices"
	"sort"

	"tideline/internal/core/base/assert"
	"tideline/internal/core/wire"
)

// Base is a committed prefix of the log, summed up.
type Base struct {
	LogID      wire.LogID
	Digest     wire.Digest128 // Of the frame that ends at the mark, or 0 if that is not known.
	Entries    wire.Index
	History    wire.History
	Membership wire.Membership
	Runs       wire.Runs
	Disks      wire.Disks
	// SeededFloor is what a rescue has chosen for the cluster's first frame, or 0.
	SeededFloor wire.Floor
	// SeededCommands are what else it has for that frame.
	SeededCommands []wire.Command
	// NewlyUnconfirmed says that a snapshot records an unconfirmed election of which its receiver did not know.
	NewlyUnconfirmed bool
}

// Log is the newest part of the log, in memory: every frame that is not committed, and a cache of some that are.
type Log struct {
	base        wire.LogID     // Where frames[0] starts.
	baseDigest  wire.Digest128 // Of the frame that ends there, or 0 if that is not known.
	seededFloor wire.Floor
	seeded      []wire.Command
	baseEntries wire.Index // The index that it starts at.
	frames      []cached
	total       int // Bytes of all frames ever added and not truncated.
	commit      wire.LogID
	history     wire.History

	committedMembership wire.Membership
	membership          wire.Membership // The latest, which is the one in force.
	membershipEnd       wire.Position   // The end of the frame that announced it.
	seats               []wire.Seat     // Its seats.

	committedRuns wire.Runs
	runs          wire.Runs // The latest, which are in force. See recovery_runs.go.

	committedDisks, disks wire.Disks // Likewise. See recovery_disks.go.
}

type cached struct {
	wire.Frame
	id     wire.LogID // The frame's. A turn asks for it a hundred times, and another core may have written the header.
	before int        // The log's total when this frame was added.
}

// NewLog makes a log from a committed base and the frames after it, which are committed up to a position.
func NewLog(base Base, frames []wire.Frame, commit wire.Position) *Log {
	l := &Log{
		base: base.LogID, baseEntries: base.Entries, commit: base.LogID, history: slices.Clone(base.History),
		committedMembership: base.Membership, baseDigest: base.Digest, committedRuns: base.Runs, runs: base.Runs,
		committedDisks: base.Disks, disks: base.Disks, seededFloor: base.SeededFloor, seeded: base.SeededCommands,
	}
	l.setMembership(base.Membership, 0)
	for _, frame := range frames {
		l.append(frame)
	}
	l.commitTo(commit)
	return l
}

// Last is the whole log.
func (l *Log) Last() wire.LogID { return l.markBefore(len(l.frames)) }

// Commit is the part that is known to be committed.
func (l *Log) Commit() wire.LogID { return l.commit }

// Membership is the one in force, committed or not.
func (l *Log) Membership() wire.Membership { return l.membership }

// Passes reports whether the log passes through the mark.
func (l *Log) Passes(mark wire.LogID) bool { return l.history.Passes(mark, l.Last().End) }

// commitTip identifies the committed part of the log.
func (l *Log) commitTip() wire.Tip {
	return wire.Tip{LogID: l.commit, Digest: l.digestEnding(l.commit.End)}
}

// LastTip identifies the whole log.
func (l *Log) LastTip() wire.Tip {
	return wire.Tip{LogID: l.Last(), Digest: l.digestEnding(l.Last().End)}
}

// contradicts reports whether the committed part of the log reaches as far as another committed log's tip, and differs
// from it. Then the two histories have forked.
func (l *Log) contradicts(tip wire.Tip) bool {
	if tip.End > l.commit.End {
		return false
	}
	return !l.Passes(tip.LogID) || l.differsAt(tip)
}

// hasOtherFrameAt reports whether the log passes through a tip's mark, and yet has some other frame there. See recovery_reverted.go.
func (l *Log) hasOtherFrameAt(tip wire.Tip) bool { return l.Passes(tip.LogID) && l.differsAt(tip) }

// differsAt reports whether the log, which passes through a tip's mark, has some other frame there.
func (l *Log) differsAt(tip wire.Tip) bool {
	if tip.End < l.base.End {
		return false // The frame has left the cache, so there is only its term to go by.
	}
	if l.markBefore(l.search(tip.End)) != tip.LogID {
		return true // No frame ends there.
	}
	return l.digestEnding(tip.End).Contradicts(tip.Digest)
}

// digestEnding is the digest of the frame that ends at a position, or 0 if that is not known.
func (l *Log) digestEnding(end wire.Position) wire.Digest128 {
	if end < l.base.End {
		return wire.Digest128{}
	}
	if count := l.search(end); count > 0 {
		return l.frames[count-1].Digest()
	}
	return l.baseDigest
}

// logSummary has enough of the history for a voter to see where two logs part, unless that was long ago.
func (l *Log) logSummary() wire.LogSummary {
	const most = 16
	return wire.LogSummary{Last: l.Last(), Commit: l.commit, TermStarts: slices.Clone(l.history[max(0, len(l.history)-most):])}
}

// CacheStart is where the oldest frame in memory starts.
func (l *Log) CacheStart() wire.Position { return l.base.End }

// FrameAt is the cached frame whose slot holds the position, or nil.
func (l *Log) FrameAt(position wire.Position) wire.Frame {
	if at := l.search(position); position >= l.base.End && at < len(l.frames) {
		return l.frames[at].Frame
	}
	return nil
}

// Uncommitted counts the frames that are not committed, and their bytes.
func (l *Log) Uncommitted() (frames, bytes int) {
	return len(l.frames) - l.search(l.commit.End), l.bytesFrom(l.commit.End)
}

// BytesBetween is the size of the cached frames between two of their boundaries.
func (l *Log) BytesBetween(from, to wire.Position) int { return l.bytesFrom(from) - l.bytesFrom(to) }

// Evict drops the oldest frames that end by limit, for as long as the cache is larger than keepBytes.
func (l *Log) Evict(limit wire.Position, keepBytes int) {
	limit = min(limit, l.commit.End)
	for len(l.frames) > 0 && l.frames[0].id.End <= limit && l.total-l.frames[0].before > keepBytes {
		l.base, l.baseEntries = l.frames[0].LogID(), l.frames[0].EndIndex()
		l.baseDigest = l.frames[0].Digest()
		l.frames[0] = cached{}
		l.frames = l.frames[1:]
	}
}

// batch is the cached frames from one frame's start up to another's end, as many as fit in maxBytes but at least one.
func (l *Log) batch(from, to wire.Position, maxBytes int) (frames []wire.Frame) {
	for _, frame := range l.frames[l.search(from):l.search(to)] {
		if maxBytes -= frame.SlotBytes(); maxBytes < 0 && len(frames) > 0 {
			break
		}
		frames = append(frames, frame.Frame)
	}
	return frames
}

// framesFrom returns a new slice of the cached frames from a position on.
func (l *Log) framesFrom(position wire.Position) (frames []wire.Frame) {
	for _, frame := range l.frames[l.search(position):] {
		frames = append(frames, frame.Frame)
	}
	return frames
}

// search counts the cached frames that end by the position. It works back from the newest in doubling steps, since a turn
// asks dozens of times about the last few, and each older frame that it looks at is a miss in the processor's cache.
func (l *Log) search(position wire.Position) int {
	from, to := len(l.frames), len(l.frames)
	for step := 1; from > 0 && l.frames[from-1].id.End > position; step *= 2 {
		from, to = max(from-step, 0), from-1
	}
	return from + sort.Search(to-from, func(i int) bool { return l.frames[from+i].id.End > position })
}

func (l *Log) markBefore(at int) wire.LogID {
	if at == 0 {
		return l.base
	}
	return l.frames[at-1].id
}

func (l *Log) markAt(end wire.Position) wire.LogID {
	return wire.LogID{Term: l.history.TermStartBefore(end).Term, End: end}
}

func (l *Log) bytesFrom(position wire.Position) int {
	if at := l.search(position); at < len(l.frames) {
		return l.total - l.frames[at].before
	}
	return 0
}

// Entries is the index that the next entry will get.
func (l *Log) Entries() wire.Index {
	if len(l.frames) == 0 {
		return l.baseEntries
	}
	return l.frames[len(l.frames)-1].EndIndex()
}

func (l *Log) append(frame wire.Frame) {
	last := l.LastTip()
	assert.That(frame.Follows(last) && frame.Term() >= last.Term, "a frame extends the log that it was sealed for")
	assert.That(frame.FirstIndex() == l.Entries(), "indexes are dense")
	l.frames = append(l.frames, cached{frame, frame.LogID(), l.total})
	l.total += frame.SlotBytes()
	l.history = l.history.Extend(frame)
	l.adopt(frame)
}

func (l *Log) adopt(frame wire.Frame) {
	if membership := frame.Membership(); membership != nil {
		l.setMembership(*membership, frame.End())
	}
	if runs := frame.Runs(); runs != nil {
		l.runs = *runs
	}
	if disks := frame.Disks(); disks != nil {
		l.disks = *disks
	}
}

func (l *Log) setMembership(membership wire.Membership, end wire.Position) {
	l.membership, l.membershipEnd, l.seats = membership, end, membership.Seats()
}

func (l *Log) truncate(to wire.LogID) {
	keep := l.search(to.End)
	assert.That(to.End >= l.commit.End && l.markBefore(keep) == to, "only whole, uncommitted frames are truncated")
	l.total = l.frames[keep].before
	clear(l.frames[keep:])
	l.frames = l.frames[:keep]
	l.history = l.history.Before(to.End)
	l.setMembership(l.committedMembership, 0)
	l.runs, l.disks = l.committedRuns, l.committedDisks
	for _, frame := range l.frames[l.search(l.commit.End):] {
		l.adopt(frame.Frame)
	}
}

func (l *Log) commitTo(end wire.Position) {
	if end <= l.commit.End {
		return
	}
	for _, frame := range l.frames[l.search(l.commit.End):l.search(end)] {
		if membership := frame.Membership(); membership != nil {
			l.committedMembership = *membership
		}
		if runs := frame.Runs(); runs != nil {
			l.committedRuns = *runs
		}
		if disks := frame.Disks(); disks != nil {
			l.committedDisks = *disks
		}
		l.commit = frame.LogID()
	}
	assert.That(l.commit.End == end, "the commit position is the end of a frame in the log")
}
