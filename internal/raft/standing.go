package raft

import (
	"slices"
	"time"

	"tideline/internal/notice"
	"tideline/internal/wire"
)

// Sightings is a copy of how far each replica's disk is known to have come. It is worth saving, though not urgently.
func (n *Node) Sightings() []wire.Sighting { return slices.Clone(n.sightings) }

func (n *Node) sightingOf(id wire.NodeID) wire.Mark {
	for _, sighting := range n.sightings {
		if sighting.Node == id {
			return sighting.Reached
		}
	}
	return wire.Mark{}
}

// recordSighting keeps the furthest sighting of each member, and holds any of this replica against its disk.
// Sightings come only from what a Proven replica had synced, so an intact disk is never accused.
func (n *Node) recordSighting(sighting wire.Sighting) {
	if sighting.Node == n.config.ID && n.hard.Standing == wire.Unproven && sighting.Reached.Compare(n.hard.Reached) > 0 {
		n.board.Warn(notice.DiskRolledBack, "this disk was rolled back: it holds the log to %v, but a peer saw it reach %v; "+
			"it will not vote or answer readers until it is rebuilt", n.hard.Reached, sighting.Reached)
		n.setStanding(wire.Lost)
		if _, following := n.role.(*follower); !following {
			n.becomeFollower()
		}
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

// admit acts on a leader's word that this run of the replica has caught up.
func (n *Node) admit() {
	if n.hard.Standing == wire.Proven || n.hard.Standing == wire.Lost && n.Conditions.HasGap {
		return
	}
	n.board.Info(notice.Admitted, "caught up in term %d: this disk was %v and now counts", n.hard.Term, n.hard.Standing)
	n.stillLost = n.hard.Standing == wire.Lost
	n.setStanding(wire.Proven)
	n.pulseAt = n.now
}

func (n *Node) setStanding(standing wire.Standing) {
	n.hard.Standing = standing
	n.storage.SaveState(n.hard)
}

// mayVote holds back an Unproven replica until the peers it can reach have had their chance to accuse it. A sole
// voter cannot tell who they are: its disk may have been rolled back to before the others joined.
func (n *Node) mayVote() bool {
	return n.hard.Standing != wire.Unproven || n.now >= n.config.ElectionTimeout ||
		len(n.log.seats) > 1 && !slices.ContainsFunc(n.peers, func(p *peer) bool { return !p.pulsed })
}

// hasWaited reports whether this replica has given up on hearing of a better log than the candidate's.
func (n *Node) hasWaited(candidate wire.NodeID, log *wire.Outline) bool {
	return !n.config.StrictRecovery && n.now-n.quorateSince >= n.config.Grace && !n.awaitsBetterLog(candidate, log)
}

// awaitsBetterLog reports whether a replica with a better log has been heard lately and should get its turn to stand.
// All such share one grace period in a stall, from when they could first win. One that comes late has at least half of one.
// One that cannot win in that time is as good as unreachable, and must not block the rest.
func (n *Node) awaitsBetterLog(candidate wire.NodeID, log *wire.Outline) bool {
	n.comparedAt = n.firstInStall(n.comparedAt)
	end := max(n.comparedAt, n.quorateSince+n.config.Grace) + n.config.Grace
	var better []*peer
	for _, p := range n.peers {
		if p.id == candidate || p.standing == wire.Lost || !n.heardWithin(p, n.config.Grace) {
			continue
		}
		if p.awaitedAt = n.firstInStall(p.awaitedAt); p.pulse.Outranks(log) {
			better, end = append(better, p), max(end, p.awaitedAt+n.config.Grace/2)
		}
	}
	if len(better) == 0 || n.now >= end+n.laterTurns(better) {
		return false
	}
	n.board.Trace(notice.BetterLogAwaited)
	return true
}

// laterTurns is the time owed to those of the better logs that have had to wait for a still better one. The best may be
// of no use, and the next the one intact holder, which must not be left to race against logs that lack its entries.
func (n *Node) laterTurns(better []*peer) (owed time.Duration) {
	for _, p := range better {
		waits := func(other *peer) bool { return other.pulse.Outranks(&p.pulse.Outline) }
		if n.sound(p) && slices.ContainsFunc(better, waits) {
			owed += n.config.Grace / 3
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
