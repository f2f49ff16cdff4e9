package feed

import (
	"time"

	"tideline/internal/core/raft"
	"tideline/internal/core/wire"
)

// freshness tells a copy of the log that is a moment behind, as any may be, from one that has been left behind. To a reader that
// would look like a whole log that nobody writes to. See journal/bugs/reads/U5-an-old-copy-passed-for-whole.md.
type freshness struct {
	life  time.Duration // It outlasts an election.
	until time.Duration

	watchedAt time.Duration
	// wakingUntil is when a node that was paused has got through what queued for it. Those old messages name a leader too.
	wakingUntil time.Duration
}

func (f *freshness) watch(now time.Duration, node *raft.Node) {
	if f.watchedAt > 0 && now-f.watchedAt >= f.life {
		f.wakingUntil = now + f.life
	}
	f.watchedAt = now
	// A leader that wakes from a pause goes on believing in itself for a moment.
	if leader := node.Leader(); leader != 0 && !node.Stalled() && (node.Role() != wire.Leader || node.Roster.MajorityInTouch()) {
		f.until = now + f.life
	}
}

func (f *freshness) hasLapsed(now time.Duration) bool { return now >= f.until }

// doubts reports whether a read must not take this copy's end for the log's until a majority has confirmed it.
func (f *freshness) doubts(now time.Duration, request *wire.ReadRequest) bool {
	return request.Fresh && request.Until == 0 && (f.hasLapsed(now) || now < f.wakingUntil)
}
