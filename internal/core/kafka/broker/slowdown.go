package broker

import (
	"time"

	"tideline/internal/core/wire"
)

const (
	// A period ends once it has lasted periodLength and has periodWrites results.
	periodLength = 250 * time.Millisecond
	periodWrites = 2
	// slowPeriods is how many slow periods in a row make a slowdown. One alone may be a single stall.
	slowPeriods = 2
	// leastSlowdown is the least added latency that is worth a move.
	leastSlowdown = 20 * time.Millisecond
)

// slowdown notices when this node starts to add much more to a connection's writes than it used to.
//
// A node's overhead is a write's latency less the time that it spent at the leader, which no other node could avoid. It
// is compared with this connection's own best, since a node cannot see what the others would add. So a cluster that is
// slow everywhere moves each client once at most: its next connection starts slow, and stays.
type slowdown struct {
	ignoreBefore time.Duration // Writes that arrived earlier do not count.

	best    time.Duration // The lowest mean overhead of any period.
	hasBest bool
	slow    int // How many periods in a row have been slow.
	period  period
}

// period sums consecutive results.
type period struct {
	began                time.Duration
	writes, unknown      int
	overhead, leaderTime time.Duration
}

// observe takes in a result, and reports whether the node has become slow.
func (s *slowdown) observe(now, arrivedAt time.Duration, result *wire.Result) bool {
	isUnknown := result.Code == wire.Unknown
	if arrivedAt < s.ignoreBefore || !result.Code.Saved() && !isUnknown {
		return false
	}
	p := &s.period
	if p.writes == 0 {
		p.began = now
	}
	p.writes++
	if isUnknown {
		p.unknown++
	}
	p.overhead += max(0, now-arrivedAt-result.LeaderTime)
	p.leaderTime += result.LeaderTime
	if p.writes < periodWrites || now-p.began < periodLength {
		return false
	}
	s.endPeriod()
	return s.slow >= slowPeriods
}

func (s *slowdown) endPeriod() {
	p := s.period
	s.period = period{}
	mean := p.overhead / time.Duration(p.writes)
	getsNothingSaved := p.unknown == p.writes
	muchSlower := s.hasBest && mean > 2*s.best+leastSlowdown && p.overhead > p.leaderTime
	if getsNothingSaved || muchSlower {
		s.slow++
		return
	}
	s.slow = 0
	if !s.hasBest || mean < s.best {
		s.best = mean
		s.hasBest = true
	}
}
