package replica

import (
	"time"

	"tideline/internal/core/wire"
)

// A leader that was frozen or cut off comes back to find its sockets full of writes, which their clients have long since saved
// through its successor. To forward them all would pause the cluster a second time. So for a moment it refers every write to the
// new leader, and a client that is still waiting sends its own again.

// leftoversLast is long enough to read those sockets.
const leftoversLast = 150 * time.Millisecond

type leftovers struct {
	ledAt time.Duration // When this replica last led with a majority in touch, or 0 once it has followed another.
	until time.Duration
}

func (r *router) refuseLeftovers(upstream wire.NodeID) {
	l := &r.writes.leftovers
	if upstream == r.config.Node && r.node.Roster.MajorityInTouch() {
		l.ledAt = r.now
	}
	if upstream == 0 || upstream == r.config.Node {
		return
	}
	if l.ledAt != 0 && r.now-l.ledAt > r.config.Timing.QuorumTimeout {
		l.until = r.now + leftoversLast
	}
	if l.ledAt = 0; r.now < l.until {
		r.writes.queue.expire(never, func(left stretch) { r.answer(left, wire.Result{Code: wire.NotLeader}) })
	}
}
