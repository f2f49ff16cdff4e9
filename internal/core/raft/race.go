package raft

import (
	"slices"
	"time"

	"tideline/internal/core/wire"
)

// While one slow message holds up its probes, a follower cannot tell a leader on a slow link from a network that is slow
// everywhere. The first must be replaced, and in the second an election only starts the transfer again. Peer statuses are too small to
// show the difference. So the follower races the leader: it sends the other followers twice as much ballast as the leader's
// link carries in a moment. Unless a majority has it by the end of that moment, the leader's arriving bytes count as service.

const (
	// raceTime is that moment, to which round trips are added. The first verdict must come before Patience runs out.
	raceTime = 200 * time.Millisecond
	// racePause is from one race to the next. Links change, and a verdict that is out of date uses up promise 5's time.
	racePause = time.Second
	// maxBallastBytes is reached only on links that carry any append in about a second.
	maxBallastBytes = 4 << 20
)

// race is a follower's latest comparison of its own links with the leader's.
type race struct {
	slowRate uint64 // Of the latest slow message to or from the leader, in bytes a second.
	slowAt   time.Duration

	startedAt time.Duration // 0 before the first.
	endsAt    time.Duration
	reached   []wire.NodeID // Those that had the ballast in time.
	lost      bool          // This follower would do little better.
	lostUntil time.Duration // The latest moment at which that was believed.

	sparedUntil time.Duration // The leader's delay up to this moment is put down to the network.
}

func (r *race) noteSlowMessage(now time.Duration, rate uint64) {
	if rate != 0 {
		r.slowRate, r.slowAt = rate, now
	}
}

// rateToBeat adds a margin for a large append. The leader's copies of it share one link, and they are twice as many as a follower
// must deliver to win. So twice one copy's rate is a mere tie, which a leader loses if it waits a little for a processor.
func rateToBeat(rate uint64, large bool) uint64 {
	if large {
		return rate + rate/2
	}
	return rate
}

// advanceRace spares the leader while a slow message is under way, and no other leader is known to be much faster.
func (f *follower) advanceRace() {
	r := &f.race
	underWay := f.slowMessageIsUnderWay()
	unserved := f.now-f.stalledSince > 2*f.timers.PeerStatus
	pause := max(racePause, 2*(r.endsAt-r.startedAt)) // A link that is as slow as the leader's has then carried the ballast.
	// A busy leader is excused anyway, and ballast would take much of the links that its load has filled.
	if underWay && unserved && !f.judge.monitor.Busy() && (r.startedAt == 0 || f.now >= r.startedAt+pause) {
		f.startRace()
	}
	switch {
	case r.startedAt == 0:
	case f.Roster.majorityAmong(func(p *peer) bool { return slices.Contains(r.reached, p.id) }):
		r.lost = false
	case f.now >= r.startedAt+raceTime+f.judge.baseline.RoundTrip:
		r.lost = true // Between distant sites it may yet be won.
	}
	switch {
	case r.lost && underWay:
		r.lostUntil, r.sparedUntil = f.now, f.now
	case r.lost:
		r.lostUntil = f.now
	case r.slowAt > r.lostUntil+f.timers.PeerStatus:
		r.sparedUntil = 0 // The other links have recovered and the leader's has not. It gets no fresh patience.
	}
}

func (f *follower) slowMessageIsUnderWay() bool {
	return f.race.slowAt != 0 && f.now-f.race.slowAt < f.timers.PeerStatus
}

// CommitsWaitForSlowLinks reports whether the leader can commit nothing until a slow message has arrived, so that a write would
// do no better by another route. It is false where only this follower's links are slow, since the leader then commits without it.
func (n *Node) CommitsWaitForSlowLinks() bool {
	f, following := n.role.(*follower)
	if !following || !f.slowMessageIsUnderWay() || !f.race.lost {
		return false
	}
	return f.report.Last > f.leaderCommit && f.now-f.leaderCommitAt > 2*f.timers.PeerStatus
}

func (f *follower) startRace() {
	const slowStartRoundTrips = 4 // An idle TCP connection needs them to gain speed.
	allowed := raceTime + slowStartRoundTrips*f.judge.baseline.RoundTrip
	r := &f.race
	r.startedAt, r.endsAt, r.reached = f.now, f.now+allowed, nil
	bytes := min(2*min(r.slowRate, 1<<30)*uint64(allowed.Milliseconds())/1000, maxBallastBytes)
	ballast := &wire.Ballast{SentAt: uint64(f.now), Padding: make([]byte, bytes)}
	for _, p := range f.Roster.peers {
		if p.id != f.leader && f.Roster.inTouch(p) && f.log.Membership().IsVoter(p.id) {
			f.send(p, ballast)
		}
	}
}

func (r *race) receiveAck(now time.Duration, from wire.NodeID, ack *wire.BallastAck) {
	if ack.SentAt == uint64(r.startedAt) && now <= r.endsAt && !slices.Contains(r.reached, from) {
		r.reached = append(r.reached, from)
	}
}
