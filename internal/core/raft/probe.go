package raft

import (
	"slices"
	"time"

	"tideline/internal/core/raft/health"
	"tideline/internal/core/wire"
)

// maxProbes bounds the probes of one member that wait at the leader. It covers several seconds.
const maxProbes = 64

// probe waits at the leader for all that a write would wait for. Package health judges the leader by how long that takes.
type probe struct {
	sentAt uint64        // By the sender's clock.
	logEnd wire.Position // This much must be committed.
	round  uint64        // And this round of heartbeats confirmed.
}

// sendProbe sends the next probe, if one is due. Probes and their answers are the same kinds of message as forwarded writes
// and their results, so that whatever loses or delays those does the same to these.
func (f *follower) sendProbe() {
	if f.leader == 0 || f.now < f.probeAt {
		return
	}
	f.probeAt = f.now + f.timers.PeerStatus
	f.Send(f.leader, &wire.Forward{Probe: uint64(f.now)})
}

// probeSelf lets the leader judge itself as its followers do, since its own opinion may be needed for a majority.
func (l *leader) probeSelf() {
	if l.now < l.probeAt {
		return
	}
	l.probeAt = l.now + l.timers.PeerStatus
	l.effort.usualTurn = l.effort.turns.Usual()
	l.receiveProbe(l.progressOf(l.config.ID), uint64(l.now))
}

func (l *leader) receiveProbe(from *progress, sentAt uint64) {
	if from.probesToIgnore > 0 {
		from.probesToIgnore--
		return
	}
	if len(from.probes) < maxProbes {
		from.probes = append(from.probes, probe{sentAt: sentAt, logEnd: l.log.Last().End, round: l.round})
	}
}

// WritesUnreadable tells the node that a peer's forwarded writes have arrived malformed. A leader then ignores that peer's
// probes for a while, since they would otherwise vouch for a path on which writes fail. It counts probes and does not
// time them, because its own clock may be faster than the one that it is judged by.
func (n *Node) WritesUnreadable(from wire.NodeID) {
	l, leads := n.role.(*leader)
	if !leads {
		return
	}
	if p := l.progressOf(from); p != nil {
		p.probesToIgnore = int(l.timers.Patience / l.timers.PeerStatus)
	}
}

// failsToRead reports whether a member's writes have lately arrived malformed. Bundles come in bursts with several probes between
// them, so with a shorter memory two members' failures would seldom be known at the same time.
func (l *leader) failsToRead(p *progress) bool { return p.probesToIgnore > 0 && l.hears(p) }

// cannotReadAMajority reports whether the leader should step down by itself, since under load its followers would excuse the ignored
// probes. One member's malformed writes may be its own fault. Those that it does not hear can say nothing in its favour.
func (l *leader) cannotReadAMajority() bool {
	reads := func(p *progress) bool { return p.id == l.config.ID || l.hears(p) && !l.failsToRead(p) }
	return l.countSeats(l.log.seats, l.failsToRead) > 1 && l.countSeats(l.log.seats, reads) < majority(len(l.log.seats))
}

func (l *leader) hears(p *progress) bool {
	return l.Roster.heardWithin(l.Roster.enrol(p.id), l.timers.ElectionTimeout)
}

// answerProbes answers, for each member, the latest probe that has nothing left to wait for.
func (l *leader) answerProbes() {
	for _, p := range l.members {
		served := 0
		for served < len(p.probes) && l.hasServed(p.probes[served]) {
			served++
		}
		if served == 0 {
			continue
		}
		sentAt := p.probes[served-1].sentAt
		p.probes = slices.Delete(p.probes, 0, served)
		if p.id == l.config.ID {
			l.probeAnswered(sentAt)
		} else {
			l.SendTo(p.id, p.incarnation, &wire.Forwarded{Probe: sentAt})
		}
	}
}

func (l *leader) hasServed(p probe) bool {
	return l.log.Commit().End >= p.logEnd && l.open() && l.confirmedRound() >= p.round
}

// open reports whether a write could be taken on now. A leader seals nothing while its own disk is too far behind, or has
// yet to allocate the next segment or widen this one. Since the others have committed all that it did seal, it would
// otherwise look merely idle.
func (l *leader) open() bool {
	if !l.Roster.MajorityInTouch() && l.Space.ForWrites() < l.config.FileBytes {
		return false // Only peer statuses could tell it of more room.
	}
	return l.Accepting() && !l.Space.IsExhausted() && l.storage.HasRoom(l.log.Last().End) && !l.Conditions.NoReserve && !l.isLastToWiden()
}

func (n *Node) probeAnswered(sentAt uint64) {
	n.judge.monitor.Answered(n.now, time.Duration(sentAt))
	// Only good service ends a stall. Otherwise a poor leader would keep restarting the waits for a better log.
	if n.judge.monitor.Trusted() && !n.judge.monitor.Late() {
		n.stalledSince = n.now
	}
}

// diskLag measures how long after a majority's disks the leader's own has the same frames. It does not measure the time
// of a sync, since the leader writes a backlog in larger batches than it sends it, and would look slow under load.
type diskLag struct {
	watched     wire.Position
	committedAt time.Duration // When the watched position was committed, or 0.
	latest      time.Duration
}

func (d *diskLag) observe(now time.Duration, log *Log, durable wire.Position) {
	if d.committedAt == 0 && log.Commit().End >= d.watched {
		d.committedAt = now
	}
	var lag time.Duration
	if d.committedAt != 0 {
		lag = now - d.committedAt
	}
	if durable < d.watched {
		d.latest = max(d.latest, lag)
		return
	}
	*d = diskLag{watched: log.Last().End, latest: lag}
}

// effort is what a leader's recent turns have done, and how long they took.
type effort struct {
	turns     health.Turns
	usualTurn time.Duration
	bytes     int // Sealed and committed by the end of the last turn.
}

// TurnEnded tells the node how long the driver took over its last round of events and their effects.
func (n *Node) TurnEnded(took time.Duration) {
	n.judge.stalls.TurnEnded(took)
	if l, leads := n.role.(*leader); leads {
		_, uncommitted := l.log.Uncommitted()
		bytes := 2*int(l.replicatedBytes) + uncommitted
		l.effort.turns.Add(took, bytes-l.effort.bytes)
		l.effort.bytes = bytes
	}
}
