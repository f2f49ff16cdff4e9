package raft

import (
	"math"
	"slices"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/wire"
)

// Sightings is a copy of how far each replica's disk is known to have come. It is worth saving, though not urgently.
func (n *Node) Sightings() []wire.Sighting { return slices.Clone(n.sightings) }

func (n *Node) sightingOf(id wire.NodeID) wire.LogID {
	for _, sighting := range n.sightings {
		if sighting.Node == id {
			return sighting.Reached
		}
	}
	return wire.LogID{}
}

// recordSighting keeps the furthest sighting of each member, and holds any of this replica against its disk.
// Sightings come only from what a Proven replica had synced, so an intact disk is never accused.
func (n *Node) recordSighting(sighting wire.Sighting) {
	if sighting.Node == n.config.ID && n.isUnaccused() && sighting.Reached.Compare(n.hard.Reached) > 0 {
		n.board.Warn(notice.DiskRolledBack, "this disk was rolled back: it holds the log to %v, but a peer saw it reach %v; "+
			"it will not vote or answer readers until it is rebuilt", n.hard.Reached, sighting.Reached)
		n.becomeLost()
	}
	if sighting.Reached.Compare(n.sightingOf(sighting.Node)) <= 0 {
		return
	}
	n.sightings = slices.DeleteFunc(n.sightings, func(old wire.Sighting) bool {
		return old.Node == sighting.Node || slices.Contains(n.log.committedMembership.Removed, old.Node)
	})
	if len(n.sightings) < maxPeers {
		n.sightings = append(n.sightings, sighting)
	}
}

// Acknowledged is the replica's sighting of its own disk: the last frame that it acknowledged while it was Proven, in that
// frame's own term. An intact disk has reached that at every later start. It is zero until this run has made one.
func (n *Node) Acknowledged() wire.LogID { return n.acknowledged }

// Counted is the same, but also from before this run was admitted, unless it is known to have forgotten something. The leader
// that it elected counts it at once.
func (n *Node) Counted() wire.LogID { return n.counted }

// noteAcknowledged must be called only while the hard state is durable.
func (n *Node) noteAcknowledged(match wire.Position) {
	mark := wire.LogID{Term: n.hard.Term, End: match}
	if match != 0 && mark.Compare(n.furthestAck) > 0 {
		n.furthestAck = mark
	}
	if match == 0 || mark == n.acknowledged || !n.log.Passes(mark) {
		return
	}
	n.lastAcknowledged = mark
	if n.hard.Standing == wire.Proven {
		n.acknowledged, n.counted = mark, mark
	} else if n.isUnaccused() {
		n.counted = mark
	}
}

func (n *Node) becomeLost() {
	n.setStanding(wire.Lost)
	if _, following := n.role.(*follower); !following {
		n.becomeFollower()
	}
}

// stopAsLost makes the disk Lost. The node is silent from now on, and is expelled once that is durable.
func (n *Node) stopAsLost(why *wire.Expel) {
	n.parting = why
	n.outbox, n.held = nil, nil
	n.becomeFollower()
	n.becomeLost()
}

// admit acts on a leader's word that this run of the replica has caught up.
func (n *Node) admit() {
	if n.hard.Standing == wire.Proven || n.hard.Standing == wire.Lost && n.Conditions.LacksUnarchived {
		return
	}
	n.board.Info(notice.Admitted, "caught up in term %d: this disk was %v and now counts", n.hard.Term, n.hard.Standing)
	n.stillLost = n.hard.Standing == wire.Lost
	n.setStanding(wire.Proven)
	n.peerStatusAt = n.now
}

func (n *Node) setStanding(standing wire.Standing) {
	n.heirOf = 0
	n.hard.Standing = standing
	n.hard.Held = wire.LogID{}
	n.storage.SaveState(n.hard)
}

// isUnaccused reports whether this run has yet to be admitted, and knows of nothing that shows its disk to be old.
func (n *Node) isUnaccused() bool {
	return n.hard.Standing == wire.Unproven || n.hard.Held != wire.LogID{}
}

// remembersNoMoreThan reports whether this replica's log is damaged, and a candidate's is as good as it ever was.
func (n *Node) remembersNoMoreThan(last wire.LogID) bool {
	return n.hard.Held != wire.LogID{} && n.hard.Held.Compare(last) <= 0 && n.log.Last().Compare(last) <= 0
}

// mayVote holds back an Unproven replica until the peers it can reach have had their chance to accuse it. A sole
// voter cannot tell who they are: its disk may have been rolled back to before the others joined (see alone.go).
func (n *Node) mayVote() bool {
	if len(n.unheardMembers()) > 0 {
		return false
	}
	return !n.isUnaccused() || n.now >= n.timers.ElectionTimeout ||
		len(n.log.seats) > 1 && !slices.ContainsFunc(n.peers, func(p *peer) bool { return !p.hasStatus })
}

// never is a moment that does not come.
const never = time.Duration(math.MaxInt64 / 2)

// waitEnd is when this replica gives up on hearing of a better log than the candidate's.
func (n *Node) waitEnd(candidate wire.NodeID, log *wire.LogSummary) time.Duration {
	if n.config.StrictRecovery || n.isUselessToBetOn() || n.needsOperatorsWord() {
		return never
	}
	graceEnd := n.quorateSince + n.timers.Grace
	if n.now+n.timers.PreVoteLead < graceEnd {
		return graceEnd
	}
	return max(graceEnd, n.betterLogWaitEnd(candidate, log))
}

// isUselessToBetOn reports whether this replica has restarted with no room for a new leader's first frame. An unconfirmed election
// that rested on it would commit nothing, and be held again every second or so, skipping thousands of terms each time.
func (n *Node) isUselessToBetOn() bool {
	return n.hard.Standing == wire.Unproven && n.Conditions.DiskFull && !n.storage.HasRoom(n.log.Last().End)
}

// isUnsafeToBetOn reports whether this replica gets no benefit of the doubt. It still counts in an election by all.
func (n *Node) isUnsafeToBetOn() bool { return n.hard.Standing == wire.Unproven && n.config.MayBeOld }

// needsOperatorsWord reports whether no timer may let this replica count. The word that turning off strict recovery gives is about
// images, and says nothing of damage to frames that were acknowledged before their seal.
func (n *Node) needsOperatorsWord() bool {
	return n.isUnsafeToBetOn() || n.hard.Standing == wire.Unproven && n.heirOf == 0 && n.config.AcknowledgedUnsealed
}

// betterLogWaitEnd is until when a replica with a better log, which has been heard lately, has its turn to stand. It is 0 if
// there is none. All such share one wait in a stall, from when they could first win. One that comes late has a shorter wait
// of its own.
//
// The wait is bounded, because such a replica may be one of the two that promise 5 allows to be useless. What is known
// to be committed is protected without any bound (see evidence.go).
func (n *Node) betterLogWaitEnd(candidate wire.NodeID, log *wire.LogSummary) time.Duration {
	n.comparedAt = n.firstInStall(n.comparedAt)
	sharedEnd := max(n.comparedAt, n.quorateSince+n.timers.Grace) + n.timers.BetterLogWait
	end := sharedEnd
	var better []*peer
	for _, p := range n.peers {
		if p.id == candidate || p.standing == wire.Lost || !n.heardWithin(p, n.timers.Grace) {
			continue
		}
		p.awaitedAt = n.firstInStall(p.awaitedAt)
		if p.peerStatus.Outranks(log) {
			better = append(better, p)
			end = max(end, p.awaitedAt+n.timers.LateLogWait)
		}
	}
	if len(better) == 0 {
		return 0
	}
	end += n.laterTurns(better)
	for _, p := range better {
		end = max(end, n.deliveryTurnEnd(p, sharedEnd))
	}
	if n.now < end {
		n.board.Trace(notice.BetterLogAwaited)
	}
	return end
}

// keepTurnOf begins a candidate's wait again when it is turned down for the sake of a leader that has been the only holder of
// committed frames. Such a leader is trusted for long without committing. A second holder that came meanwhile would otherwise
// have used up its wait without any chance to win, and a log that lacks its last entries could be elected at once.
func (n *Node) keepTurnOf(candidate *peer) {
	if leader := n.find(n.Leader()); leader != nil && leader.neededAt > n.stalledSince {
		candidate.awaitedAt = n.now
	}
}

// NoteDelivery records that a leader has just delivered frames, or part of a snapshot.
func (n *Node) NoteDelivery(leader wire.NodeID) {
	if p := n.find(leader); p != nil {
		p.deliveredAt = n.now
	}
}

// deliveryTurnEnd is until when a replica with a better log keeps its turn beyond the others'. While it is delivering that
// log it gets a little longer, which is all that promise 5 can spare. And its time begins again when it stops being the only
// holder of some committed frames, since until then no majority could have resumed without it.
func (n *Node) deliveryTurnEnd(p *peer, sharedEnd time.Duration) (end time.Duration) {
	if p.deliveredAt > n.stalledSince {
		end = min(p.deliveredAt+n.timers.Grace, sharedEnd+n.timers.ExtraLogWait)
	}
	if p.neededAt > n.stalledSince {
		end = max(end, p.neededAt+n.timers.Grace+n.timers.BetterLogWait)
	}
	return end
}

// laterTurns is the time owed to those of the better logs that have had to wait for a still better one. The best may be
// of no use, and the next the one intact holder, which must not be left to race against logs that lack its entries.
func (n *Node) laterTurns(better []*peer) (owed time.Duration) {
	for _, p := range better {
		waits := func(other *peer) bool { return other.peerStatus.Outranks(&p.peerStatus.LogSummary) }
		if n.sound(p) && slices.ContainsFunc(better, waits) {
			owed += n.timers.NextLogWait
		}
	}
	return owed
}

// firstInStall is the moment if it lies within the present stall, and otherwise now.
func (n *Node) firstInStall(moment time.Duration) time.Duration {
	if moment > n.stalledSince {
		return moment
	}
	return n.now
}
