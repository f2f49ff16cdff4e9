package raft

import (
	"cmp"
	"slices"
	"time"

	"tideline/internal/core/wire"
)

// strands puts back in order the messages that a distant source has dealt out over several connections, or a near one over its team.
type strands struct {
	held  []*wire.Replicate // In the log's order.
	bytes int
	// The log has ended at stuckAt since stuckSince, with some message held.
	stuckAt    wire.Position
	stuckSince time.Duration
}

// hold keeps a message that has overtaken others. The sender has no more than a window in flight, unless it starts over.
func (s *strands) hold(now time.Duration, message *wire.Replicate, mostBytes int) {
	if len(s.held) == 0 {
		s.stuckSince = now
	}
	if s.bytes < mostBytes {
		at, _ := slices.BinarySearchFunc(s.held, message, func(a, b *wire.Replicate) int { return cmp.Compare(a.After.End, b.After.End) })
		s.held, s.bytes = slices.Insert(s.held, at, message), s.bytes+heldBytes(message)
	}
}

func heldBytes(message *wire.Replicate) int { return max(slotBytes(message.Frames), wire.BlockBytes) }

// next takes the first message if the log has reached its start, and otherwise returns nil.
func (s *strands) next(now time.Duration, end wire.Position) *wire.Replicate {
	if end != s.stuckAt {
		s.stuckAt, s.stuckSince = end, now
	}
	if len(s.held) == 0 || s.held[0].After.End > end {
		return nil
	}
	message := s.held[0]
	s.held[0], s.held, s.bytes = nil, s.held[1:], s.bytes-heldBytes(message)
	return message
}

// beyond is the end of the furthest frame that waits for one which has not come, or 0.
func (r *copier) beyond() wire.Position {
	held := r.strands.held
	if len(held) == 0 || len(held[len(held)-1].Frames) == 0 || r.awaitsFile() {
		return 0
	}
	frames := held[len(held)-1].Frames
	return frames[len(frames)-1].End()
}

// takeStrands receives what is now in order. A distant relay takes a gap that lasts for a broken connection's. A team's
// gaps are for its source to fill.
func (r *copier) takeStrands() {
	s := &r.strands
	for message := s.next(r.now, r.log.Last().End); message != nil; message = s.next(r.now, r.log.Last().End) {
		r.early.receiveOrHold(r.Node, message, r.receiveFrames)
	}
	if len(s.held) > 0 && (r.uplink.IsDistant() || !r.uplink.IsInTeam()) && r.now-s.stuckSince > r.timers.ElectionTimeout+2*r.uplink.RoundTrip() && !r.awaitsFile() {
		for _, message := range s.held {
			r.uplink.FramesLost(message.Attempt)
		}
		*s = strands{}
	}
}
