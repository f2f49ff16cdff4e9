package retention

import (
	"errors"

	"tideline/internal/core/storage/index"
	"tideline/internal/core/storage/packs"
	"tideline/internal/core/topicconfig"
	"tideline/internal/core/wire"
)

// sizeSlack lets a stream pass retention.bytes by a 32nd, so that its oldest index blocks, which may be in the archive, are seldom read.
const sizeSlack = 32

// progress is what one survey of a stream leaves for the next.
type progress struct {
	tally   wire.Tally
	version uint64 // See wire.Tally. The tallies here leave it out.
	// settled is the tally and the limit with which the last survey could trim no more.
	settled      wire.Tally
	settledLimit int64
	// nextExpiry is how much of the log must have expired before more of the stream has.
	nextExpiry wire.Index
}

// survey finds how far one stream can be trimmed. It holds only snapshots, so any thread can run it.
type survey struct {
	stream  string
	policy  topicconfig.Policy
	view    packs.View
	expired wire.Index // The log's entries before this are older than the policy keeps.

	progress
	before wire.Offset // The stream's start, and then what that can become. It holds even if there is an error.
	err    error
	lost   error // A block that it has passed over.
}

func (s *survey) mayHaveExpired() bool { return s.expired > 0 && s.expired >= s.nextExpiry }

func (s *survey) mayBeTooLarge(end wire.Offset) bool {
	limit := s.policy.RetainBytes
	return limit != topicconfig.Unlimited && (s.tally.Until < end || s.tally != s.settled || limit != s.settledLimit)
}

func (s *survey) run(source index.Source, pointers int) {
	// What delete_old has taken is passed over. Offsets are dense, so the next pointer shows that.
	walk := walk{source: source, Gone: func() {}}
	if s.mayHaveExpired() {
		s.err = s.findExpired(walk)
	}
	if s.mayBeTooLarge(s.view.Tree.End.Offset) {
		s.err = errors.Join(s.err, s.countNewest(walk, pointers), s.dropOldest(walk, pointers))
	}
	s.err = errors.Join(s.err, s.lost)
}

// walk is a pass over the stream's batches, and the gaps between them, which have no length.
type walk struct {
	source index.Source
	Wanted func(index.Place) bool
	Gone   func() // For what the operator's rule has deleted, which is then passed over.
	Visit  func(packs.Item) bool
}

// walk passes over a lost block of the index as if it were deleted. That can only make it trim less, until the limit lies beyond it.
func (s *survey) walk(w walk) error {
	walker, passed := packs.Walker{Source: w.source}, wire.Offset(0)
	for {
		err := walker.Walk(&s.view, func(end index.Place) bool { return end.Offset > passed && w.Wanted(end) }, func(item packs.Item) bool {
			if item.Cause == wire.CauseDeleted {
				w.Gone()
				return true
			}
			return w.Visit(item)
		})
		lost, isLost := err.(*index.LostBlock)
		if !isLost {
			return err
		}
		w.Gone()
		s.lost, passed = lost, lost.Block.End.Offset
	}
}

// counted is what an item takes of retention.bytes.
func counted(item packs.Item) int64 { return int64(item.Length - item.Excess) }

// walkAsSent is walk with the pieces of each batch that the cleaner has cut joined again, so that they stay or go together.
func (s *survey) walkAsSent(w walk) error {
	var batch packs.Item
	visit, more := w.Visit, true
	w.Visit = func(item packs.Item) bool {
		switch {
		case batch.End.Offset == 0:
			batch = item
		case item.Was == batch.Was && batch.Cause != wire.CauseTrimmed:
			batch.End, batch.Length, batch.Excess = item.End, batch.Length+item.Length, batch.Excess+item.Excess
		default:
			more, batch = visit(batch), item
		}
		return more
	}
	err := s.walk(w)
	if err == nil && more && batch.End.Offset > 0 {
		visit(batch)
	}
	return err
}

func (s *survey) findExpired(walk walk) error {
	if s.view.Tree.End.Index <= s.expired {
		s.before = s.view.Tree.End.Offset
		return nil
	}
	overtaken := false
	walk.Wanted = func(end index.Place) bool { return end.Index > s.expired }
	walk.Gone = func() {
		overtaken, s.nextExpiry = true, s.expired+1 // All that has expired is deleted already.
	}
	walk.Visit = func(oldestKept packs.Item) bool {
		if !overtaken {
			s.before, s.nextExpiry = max(s.before, oldestKept.FirstOffset), oldestKept.End.Index
		}
		return false
	}
	return s.walk(walk)
}

// countNewest extends the tally toward the stream's end. One that stops short is too low, and so trims too little.
func (s *survey) countNewest(walk walk, pointers int) error {
	from := max(s.tally.Until, s.before)
	if from == s.view.Tree.End.Offset && from > s.tally.Until {
		s.tally = wire.Tally{From: from, Until: from}
	}
	walk.Wanted = func(end index.Place) bool { return end.Offset > from }
	walk.Visit = func(pointer packs.Item) bool {
		if first := pointer.FirstOffset; !wire.Adjoins(s.tally.Until, first) {
			s.tally = wire.Tally{From: first}
		}
		s.tally.Until = pointer.End.Offset
		s.tally.Bytes += counted(pointer)
		pointers--
		return pointers > 0
	}
	return s.walk(walk)
}

// dropOldest takes batches out of the tally: those that are trimmed already, and then as many as leave the limit.
func (s *survey) dropOldest(walk walk, pointers int) (err error) {
	limit, from := s.policy.RetainBytes, s.tally.From
	walk.Wanted = func(end index.Place) bool { return end.Offset > from }
	walk.Visit = func(pointer packs.Item) bool {
		if first := pointer.FirstOffset; !wire.Adjoins(s.tally.From, first) {
			s.tally = wire.Tally{From: first, Until: first} // The sizes of what delete_old took are not known: count again.
			return false
		}
		if pointer.Cause == wire.CauseTrimmed { // It has been collected since it was counted.
			s.tally = wire.Tally{From: pointer.End.Offset, Until: pointer.End.Offset}
			return false
		}
		rest := s.tally.Bytes - counted(pointer)
		if pointer.End.Offset > s.tally.Until || pointer.End.Offset > s.before && rest < limit {
			return false
		}
		s.tally.From, s.tally.Bytes = pointer.End.Offset, rest
		s.before = max(s.before, pointer.End.Offset)
		pointers--
		return pointers > 0
	}
	if s.tally.Bytes-limit > limit/sizeSlack {
		err = s.walkAsSent(walk)
	}
	if err == nil && pointers > 0 {
		s.settled, s.settledLimit = s.tally, limit
	}
	return err
}
