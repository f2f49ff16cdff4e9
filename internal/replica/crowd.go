package replica

import (
	"time"

	"tideline/internal/notice"
	"tideline/internal/wire"
)

// crowd is a leader's count of how its writes arrive, from which it advises clients to go through followers or to come
// directly. Writes that came through followers count too, so taking the advice does not change it.
type crowd struct {
	since  time.Duration
	writes int
	bursts int // Runs of writes from one connection. Each costs a packet both ways, whatever it holds.
	last   origin

	advice    wire.Advice
	crowdedAt time.Duration
}

func (c *crowd) count(from origin) {
	if c.writes++; from != c.last {
		c.bursts, c.last = c.bursts+1, from
	}
}

// weighCrowd gives no advice near the threshold, or early in a term, so that clients stay where they are.
func (r *Replica) weighCrowd() {
	c, timing := &r.crowd, r.config.Timing
	span := r.now - c.since
	if span < 2*timing.Heartbeat {
		return
	}
	crowdedAt, advice := c.crowdedAt, wire.NoAdvice
	switch limit := int(int64(r.config.Limits.CrowdedBursts) * span.Milliseconds() / 1000); {
	case !r.node.Accepting():
		crowdedAt = r.now
	case c.bursts > limit && 4*c.bursts >= c.writes: // Long bursts would gain nothing from another hop.
		crowdedAt, advice = r.now, wire.GoRound
	case 2*c.bursts > limit:
		crowdedAt = r.now
	case r.now-crowdedAt > 10*timing.ElectionTimeout:
		advice = wire.ComeDirectly
	}
	*c = crowd{since: r.now, advice: advice, crowdedAt: crowdedAt}
}

// passOnByChoice is forward for a client that could reach the leader, so a late answer is no reason to replace that.
func (r *Replica) passOnByChoice(forward *wire.Forward) {
	r.board.Trace(notice.WriteDeputed)
	if s := r.sessions[Connection(forward.Connection)]; s != nil {
		s.deputes = true
	}
	r.node.Send(r.node.Leader(), forward)
}
