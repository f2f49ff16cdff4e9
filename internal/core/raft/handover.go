package raft

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/wire"
)

// handover is a leader's attempt to pass its place on. It takes no new frames, lets those in flight commit so that their
// clients are answered, and only then tells the successor to stand.
type handover struct {
	to       wire.NodeID
	drainAt  time.Duration
	remindAt time.Duration
}

func (l *leader) draining() bool { return l.handover != nil }

// HandOver starts to pass leadership to a replica, or if to is 0, to the best placed. The node must be Accepting.
func (n *Node) HandOver(to wire.NodeID) error {
	l := n.role.(*leader)
	successor := l.chooseSuccessor()
	if to != 0 {
		successor = l.progressOf(to)
	}
	switch {
	case successor == nil && to == 0:
		return errors.New("no other voter is caught up and in touch")
	case successor == nil:
		return fmt.Errorf("replica %d is not a member", to)
	case !l.couldSucceed(successor):
		return fmt.Errorf("replica %d is not a voter that is caught up and in touch", to)
	case l.isDistant(successor):
		return fmt.Errorf("replica %d is much further away than a majority, which would replace it at once", successor.id)
	}
	l.startHandover(successor, "an operator asked")
	return nil
}

// FailedAsLeaderSince reports whether a replica has led in this term or a later one, and has lost this replica's trust there.
func (n *Node) FailedAsLeaderSince(id wire.NodeID, term wire.Term) bool {
	known := n.Roster.find(id)
	return known != nil && known.distrustedTerm >= term
}

// HasSlowDisk reports whether a peer says that its syncs take much longer than a majority's.
func (n *Node) HasSlowDisk(id wire.NodeID) bool {
	known := n.Roster.find(id)
	return known != nil && time.Duration(known.peerStatus.SyncTime) > n.judge.baseline.Limit()
}

// Successor is the replica to which this one is handing over, or 0.
func (n *Node) Successor() wire.NodeID {
	if l, leads := n.role.(*leader); leads && l.handover != nil {
		return l.handover.to
	}
	return 0
}

func (l *leader) couldSucceed(p *progress) bool {
	return p.id != l.config.ID && p.voter && l.healthy(p)
}

func (l *leader) isDistant(p *progress) bool {
	return l.judge.baseline.IsDistant(l.Roster.enrol(p.id).link.RoundTrip())
}

// healthy reports whether a member is Proven, in touch, and able to follow the live tail.
func (l *leader) healthy(p *progress) bool {
	return l.isProven(p) && (p.id == l.config.ID || l.Roster.inTouch(l.Roster.enrol(p.id)) && !l.straggles(p))
}

func (l *leader) chooseSuccessor() *progress {
	var best *progress
	for _, p := range l.members {
		if !l.couldSucceed(p) || l.isDistant(p) {
			continue
		}
		if best == nil || l.seenRoomBy(p) && !l.seenRoomBy(best) || l.seenRoomBy(p) == l.seenRoomBy(best) && l.succeedsBefore(p, best) {
			best = p
		}
	}
	return best
}

// succeedsBefore prefers the next in line among those that keep up, and otherwise the longer log.
func (l *leader) succeedsBefore(p, other *progress) bool {
	if l.keepsUp(p) && l.keepsUp(other) {
		return p.id.PlaceAfter(l.config.ID) < other.id.PlaceAfter(l.config.ID)
	}
	return p.match > other.match
}

func (l *leader) keepsUp(p *progress) bool {
	lacks := l.log.bytesFrom(max(min(p.match, l.log.Commit().End), l.log.base.End)) - l.log.bytesFrom(l.log.Commit().End)
	return l.judge.sound(l.Roster.enrol(p.id)) && lacks <= l.config.WindowBytes/8
}

func (l *leader) seenRoomBy(p *progress) bool { return l.Roster.enrol(p.id).peerStatus.SeesRoom }

// offerHandover starts a handover to the best placed replica, unless one has been tried lately.
func (l *leader) offerHandover(reason string) {
	if l.handover != nil || l.now < l.nextOfferAt {
		return
	}
	if successor := l.chooseSuccessor(); successor != nil {
		l.nextOfferAt = l.now + l.timers.HandoverRetry
		l.startHandover(successor, reason)
	}
}

// passOnAfterDeposal has a leader that was deposed as too slow, and then elected again for its log, hand over once that log is
// committed. If it took new writes it would again be ahead of everyone when it was next deposed, and so might win for ever.
func (l *leader) passOnAfterDeposal() {
	if l.caretaker && l.established() {
		l.caretaker = false
		l.offerHandover("it was too slow in its last term, and has now delivered its log")
	}
}

func (l *leader) startHandover(to *progress, reason string) {
	l.board.Info(notice.HandoverStarted, "handing term %d over to replica %d: %s", l.hard.Term, to.id, reason)
	l.handover = &handover{to: to.id, drainAt: l.now}
	l.heartbeatAt = l.now // The followers must hear of it first.
}

// awaitSuccessor holds a follower back when its leader has given way to a later term in a handover. The successor cannot
// ask for votes until its disk has that term, and would otherwise be overtaken.
func (n *Node) awaitSuccessor(from wire.NodeID) {
	if f, following := n.role.(*follower); following && f.leader == from && f.report.Yielding && !f.gone {
		f.elector.postpone()
	}
}

// isAbandoned reports whether an order to take over has been on its way for longer than a handover lasts, as in the socket of a
// paused process. Its echo is a recent time on this replica's own clock, from before it was sent.
func (f *follower) isAbandoned(order *wire.Envelope) bool {
	return order.Echo != 0 && f.now-time.Duration(order.Echo) >= f.timers.HandoverTimeout+f.timers.RoundTrip
}

func (l *leader) advanceHandover() {
	h := l.handover
	if !l.draining() {
		return
	}
	successor, last := l.progressOf(h.to), l.log.Last()
	switch {
	case l.now >= h.drainAt+l.timers.HandoverTimeout || successor == nil:
		l.board.Warn(notice.HandoverAbandoned, "replica %d did not take over in time; still leading", h.to)
		l.handover = nil
	case l.majorityAwaitsAdmission():
	case l.log.Commit() == last && successor.match == last.End && !l.Conditions.Drafting && l.now >= h.remindAt:
		h.remindAt = l.now + l.timers.Heartbeat
		l.SendTo(successor.id, successor.incarnation, &wire.TimeoutNow{})
	}
}

// majorityAwaitsAdmission reports whether this leader's majority needs a restarted voter that has yet to say that it was admitted.
// Such a voter counts in this term alone. If the successor's request for votes reached it first, it would ignore its admission as
// an old leader's, and nobody could be elected without every voter or another bet.
func (l *leader) majorityAwaitsAdmission() bool {
	follows := func(p *progress) bool { return l.audible(p) && p.match > l.termStart }
	countsInAnyTerm := func(p *progress) bool { return follows(p) && p.claim().standingIn(l.log) == wire.Proven }
	awaits := func(p *progress) bool {
		return p.id != l.config.ID && p.standing == wire.Unproven && follows(p) && l.counts(p) && !countsInAnyTerm(p)
	}
	return slices.ContainsFunc(l.members, awaits) && l.countSeats(l.log.seats, countsInAnyTerm) < majority(len(l.log.seats))
}
