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
	nextOfferAt  time.Duration
	rounds       []sentRound // About one for each heartbeat's interval, oldest first.

	// timed is a position that the leader's own disk has held since timedSince. The followers should commit it soon after.
	timed      wire.Position
	timedSince time.Duration
}

// crawlBytes is so little that no healthy network is slow to carry it.
const crawlBytes = 1 << 20

// crawls reports whether writes are piling up behind a leader that waits long for its followers to take very little,
// as it does when its own links lose packets. Under mere overload much is in flight, or its own disk is slow too.
func (l *leader) crawls() bool {
	f := &l.fitness
	if l.log.Commit().End >= f.timed {
		f.timed, f.timedSince = l.storage.Durable(), l.now
	}
	_, inFlight := l.log.Uncommitted()
	return l.Conditions.QueueWait > 2*l.config.ElectionTimeout+l.Conditions.CatchUpTime &&
		l.now-f.timedSince > 3*l.config.Heartbeat && inFlight < crawlBytes
}

type sentRound struct {
	round uint64
	at    time.Duration
}

func (l *leader) noteRound() {
	f := &l.fitness
	if len(f.rounds) == 0 || l.now-f.rounds[len(f.rounds)-1].at >= l.config.Heartbeat/2 {
		f.rounds = append(f.rounds, sentRound{l.round, l.now})
	}
	for l.now-f.rounds[0].at > 2*l.config.ElectionTimeout {
		f.rounds = f.rounds[1:]
	}
}

// sentAt is about when a round left, or 0 if that was long ago. A reply is dated by it and not by its arrival, or else a
// leader behind a very slow link would hear a steady stream of them and never give way.
func (f *fitness) sentAt(round uint64) time.Duration {
	for _, sent := range slices.Backward(f.rounds) {
		if sent.round <= round {
			return sent.at
		}
	}
	return 0
}

func (l *leader) working() bool {
	return l.established() && l.now-l.movedAt < l.config.ElectionTimeout
}

// resignIfUnfit frees the followers, who are loyal for as long as heartbeats come, from a leader that is no use.
func (l *leader) resignIfUnfit() bool {
	timeout := l.config.ElectionTimeout
	switch heardAt := quorumValue(l, func(p *progress) time.Duration { return p.repliedAt + 1 }); {
	case heardAt == 0 || l.now-heardAt > timeout*3/2:
		l.board.Warn(notice.LeaderLostQuorum, "giving up term %d: no majority of trusted replicas answers", l.hard.Term)
	case l.now-l.movedAt > 4*timeout+l.Conditions.CatchUpTime:
		// Heartbeats can flow while a hung disk or a broken data connection keeps anything from committing.
		l.board.Warn(notice.LeaderStuck, "giving up term %d: nothing has committed for %v", l.hard.Term, l.now-l.movedAt)
		l.restUntil = l.now + 3*timeout
	case l.handover != nil && l.now >= l.handover.deadline && l.OutOfRoom() && l.enrol(l.handover.to).pulse.SeesRoom:
		l.board.Warn(notice.LeaderStuck, "giving up term %d: others have room on disk, but did not take over", l.hard.Term)
		l.restUntil = l.now + 3*timeout
	case l.crawls():
		l.board.Warn(notice.LeaderStuck, "giving up term %d: writes have waited %v for slow links", l.hard.Term, l.Conditions.QueueWait)
		l.restUntil = l.now + 3*timeout
	default:
		l.offerIfHandicapped()
		return false
	}
	l.becomeFollower()
	return true
}

func (l *leader) offerIfHandicapped() {
	f := &l.fitness
	if l.storage.Durable() >= f.watched {
		f.watched, f.watchedSince = l.log.Commit().End, l.now
	}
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
