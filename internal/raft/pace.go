package raft

import (
	"time"

	"tideline/internal/notice"
	"tideline/internal/wire"
)

// pace is how a leader lets sealed frames into the network. A backlog waits here, so that its way is chosen late, and
// so that the followers stay level with each other.
//
// Under more load than it can carry, a log that goes as fast as its majority leaves the rest ever further behind. They
// then need snapshot after snapshot, and each costs the leader a copy of its own. So a leader that has a standing backlog
// waits for them, for up to a third of its time. One that keeps up with its load waits for nobody.
type pace struct {
	released  wire.Position // Frames up to here may be sent.
	drainedAt time.Duration // When that was last all of them.

	awaited   wire.NodeID
	spare     time.Duration // How much longer the leader may wait.
	countedAt time.Duration
}

// release lets frames go while few enough are on their way to a majority.
func (l *leader) release() {
	c, last := &l.pace, l.log.Last().End
	held := max(l.log.Commit().End, quorumValue(l, func(p *progress) wire.Position { return p.match }))
	if c.released = max(c.released, held); !l.established() {
		c.released, c.drainedAt = last, l.now
	}
	for waits := l.waitsForLaggard(); !waits && c.released < last && l.unreached(held) < l.config.SendingBytes; {
		frame := l.log.FrameAt(c.released)
		c.released = frame.End()
		l.share(frame)
	}
	if c.released == last {
		c.drainedAt = l.now
	}
}

// unreached is how many released bytes lie beyond a position.
func (l *leader) unreached(from wire.Position) int {
	return l.log.bytesFrom(from) - l.log.bytesFrom(l.pace.released)
}

// waitsForLaggard waits from when a follower's window is nearly full until it is nearly empty. The share of time spent
// waiting is then the share of throughput given up.
func (l *leader) waitsForLaggard() bool {
	const mostSpareHeartbeats, excusedHeartbeats = 5, 128
	c, span := &l.pace, l.now-l.pace.countedAt
	c.spare, c.countedAt = min(c.spare+span/3, mostSpareHeartbeats*l.config.Heartbeat), l.now
	if p := l.progressOf(c.awaited); p != nil {
		if c.spare -= span; c.spare <= 0 {
			c.spare, p.excusedUntil = 0, l.now+excusedHeartbeats*l.config.Heartbeat
		}
		if l.lagsBy(p, l.config.WindowBytes/4) {
			return true
		}
	}
	c.awaited = 0
	if l.now-c.drainedAt < l.config.ElectionTimeout || c.spare < l.config.Heartbeat {
		return false
	}
	for _, p := range l.members {
		if l.lagsBy(p, max(l.config.WindowBytes*3/4, 2*l.config.SendingBytes)) {
			l.board.Trace(notice.LaggardAwaited)
			c.awaited = p.id
		}
	}
	return c.awaited != 0
}

// lagsBy leaves out the followers that waiting would not help. A handover waits for nobody.
func (l *leader) lagsBy(p *progress, bytes int) bool {
	return l.handover == nil && p.id != l.config.ID && l.now >= p.excusedUntil && l.answering(p) &&
		!l.straggles(p) && l.unreached(p.match) > bytes
}
