package raft

import (
	"slices"
	"time"

	"tideline/internal/notice"
	"tideline/internal/wire"
)

// fitness is how a leader notices that another replica would do better.
type fitness struct {
	// watched is a position that was committed at watchedSince. The leader's own disk should reach it soon after.
	watched      wire.Position
	watchedSince time.Duration
	lookedAt     time.Duration
	nextOfferAt  time.Duration
}

func (l *leader) working() bool {
	return l.established() && l.now-l.movedAt < l.config.ElectionTimeout
}

// resignIfUnfit frees the clients of a leader that can commit nothing, and its vote, which the next one may need.
// Followers do not wait for it.
func (l *leader) resignIfUnfit() bool {
	switch heardAt := quorumValue(l, func(p *progress) time.Duration { return p.repliedAt + 1 }); {
	case heardAt == 0 || l.now-heardAt > l.config.Patience*3/2:
		l.board.Warn(notice.LeaderLostQuorum, "giving up term %d: no majority of trusted replicas answers", l.hard.Term)
	case l.now-l.movedAt > 4*l.config.ElectionTimeout+l.Conditions.CatchUpTime:
		// Heartbeats can flow while a hung disk or a broken data connection keeps anything from committing.
		l.board.Warn(notice.LeaderStuck, "giving up term %d: nothing has committed for %v", l.hard.Term, l.now-l.movedAt)
	case slices.ContainsFunc(l.members, l.keptWaiting):
		l.board.Warn(notice.LeaderStuck, "giving up term %d: commits are too slow to admit a restarted voter", l.hard.Term)
	default:
		l.offerIfHandicapped()
		return false
	}
	l.becomeFollower()
	return true
}

// keptWaiting reports whether a restarted voter is ready to count, and has long waited for the others to commit without
// it. They may be hanging on a broken replica, and an election can count it at once. Under a backlog the frame that
// would admit it may not even have been sent, so being ahead of the commit is ready enough.
func (l *leader) keptWaiting(p *progress) bool {
	return !l.config.StrictRecovery && p.voter && p.standing == wire.Unproven && !l.counts(p) &&
		p.match > min(p.greetedAt, l.log.Commit().End) && !l.admissible(p) &&
		l.now-p.seenAt > l.config.Grace+l.Conditions.CatchUpTime
}

func (l *leader) offerIfHandicapped() {
	f := &l.fitness
	// A pause of the whole process says nothing about its disk.
	if paused := l.now-f.lookedAt > 2*l.config.Heartbeat; paused || l.storage.Durable() >= f.watched {
		f.watched, f.watchedSince = l.log.Commit().End, l.now
	}
	f.lookedAt = l.now
	if l.handover != nil || l.now < f.nextOfferAt {
		return
	}
	var reason string
	switch {
	case l.Conditions.Leaving:
		reason = "this replica is shutting down"
	case l.now-f.watchedSince > l.config.ElectionTimeout*2/3:
		reason = "this disk is slower than the majority's"
	case l.OutOfRoom():
		reason = "this replica cannot reach a majority with room on disk"
	default:
		return
	}
	if successor := l.chooseSuccessor(); successor != nil && (!l.OutOfRoom() || l.Conditions.Leaving || l.seenRoomBy(successor)) {
		f.nextOfferAt = l.now + 6*l.config.ElectionTimeout
		l.startHandover(successor, reason)
	}
}

func (l *leader) seenRoomBy(p *progress) bool { return l.enrol(p.id).pulse.SeesRoom }
