package raft

import (
	"slices"
	"time"

	"tideline/internal/core/base/assert"
	"tideline/internal/core/base/notice"
	"tideline/internal/core/wire"
)

// ownDisk decides how far this replica's disk is trusted, from how far it is known to have come.
type ownDisk struct {
	*Node
	sightings []wire.Sighting // Of every member's disk, since each replica is a witness for the others.
	// stillLost holds back the news of an admission until it is durable. Others come to rely on a Proven replica, and a
	// power cut must not turn it back into a Lost one.
	stillLost bool
	// These two are for the anchor. See Acknowledged and Counted.
	acknowledged     wire.LogID
	counted          wire.LogID
	lastAcknowledged wire.LogID // For the Legacy. It may be only written.
	nextAlarmAt      time.Duration
	nextAloneAlarmAt time.Duration
}

// Sightings is a copy of how far each replica's disk is known to have come. It is worth saving, though not urgently.
func (n *Node) Sightings() []wire.Sighting { return slices.Clone(n.disk.sightings) }

func (d *ownDisk) sightingOf(id wire.NodeID) wire.LogID {
	for _, sighting := range d.sightings {
		if sighting.Node == id {
			return sighting.Reached
		}
	}
	return wire.LogID{}
}

// recordSighting keeps the furthest sighting of each member, and holds any of this replica against its disk.
// Sightings come only from what a Proven replica had synced, so an intact disk is never accused.
func (d *ownDisk) recordSighting(sighting wire.Sighting) {
	if sighting.Node == d.config.ID && d.isUnaccused() && sighting.Reached.Compare(d.hard.Reached) > 0 {
		d.board.Warn(notice.DiskRolledBack, "this disk was rolled back: it holds the log to %v, but a peer saw it reach %v; "+
			"it will not vote or answer readers until it is rebuilt", d.hard.Reached, sighting.Reached)
		d.becomeLost()
	}
	if sighting.Reached.Compare(d.sightingOf(sighting.Node)) <= 0 {
		return
	}
	d.sightings = slices.DeleteFunc(d.sightings, func(old wire.Sighting) bool {
		return old.Node == sighting.Node || slices.Contains(d.log.committedMembership.Removed, old.Node)
	})
	if len(d.sightings) < maxPeers {
		d.sightings = append(d.sightings, sighting)
	}
}

// Acknowledged is the replica's sighting of its own disk: the last frame that it acknowledged while it was Proven, in that
// frame's own term. An intact disk has reached that at every later start. It is zero until this run has made one.
func (n *Node) Acknowledged() wire.LogID { return n.disk.acknowledged }

// Counted is the same, but also from before this run was admitted, unless it is known to have forgotten something. The leader
// that it elected counts it at once.
func (n *Node) Counted() wire.LogID { return n.disk.counted }

func (d *ownDisk) noteAcknowledged(match, written wire.Position) {
	assert.That(d.storage.StateSaved(), "nothing is acknowledged ahead of the term and the standing that it rests on")
	if last := (wire.LogID{Term: d.hard.Term, End: written}); written != 0 && last != d.lastAcknowledged && d.log.Passes(last) {
		d.lastAcknowledged = last
	}
	mark := wire.LogID{Term: d.hard.Term, End: match}
	if match != 0 && mark.Compare(d.memory.furthestAck) > 0 {
		d.memory.furthestAck = mark
	}
	if match == 0 || mark == d.acknowledged || !d.log.Passes(mark) {
		return
	}
	if d.hard.Standing == wire.Proven {
		d.acknowledged, d.counted = mark, mark
	} else if d.isUnaccused() {
		d.counted = mark
	}
}

func (n *Node) becomeLost() {
	n.disk.setStanding(wire.Lost)
	if _, following := n.role.(*follower); !following {
		n.becomeFollower()
	}
}

// stopAsLost makes the disk Lost. The node is silent from now on, and is expelled once that is durable.
func (n *Node) stopAsLost(why *wire.Expel) {
	n.fallSilent(why)
	n.becomeLost()
}

func (n *Node) fallSilent(why *wire.Expel) {
	n.parting = why
	n.outbox, n.held = nil, nil
	n.becomeFollower()
}

// admit acts on a leader's word that this run of the replica has caught up.
func (d *ownDisk) admit() {
	if d.hard.Standing == wire.Proven || d.hard.Standing == wire.Lost && d.Conditions.LacksUnarchived {
		return
	}
	d.board.Info(notice.Admitted, "caught up in term %d: this disk was %v and now counts", d.hard.Term, d.hard.Standing)
	d.stillLost = d.hard.Standing == wire.Lost
	d.setStanding(wire.Proven)
	d.Roster.statusDueAt = d.now
}

func (d *ownDisk) setStanding(standing wire.Standing) {
	assert.That(standing != wire.Unproven, "only a restart makes a disk Unproven")
	d.heirOf = 0
	d.hard.Standing = standing
	d.hard.Held = wire.LogID{}
	d.storage.SaveState(d.hard)
}

// isUnaccused reports whether this run has yet to be admitted, and knows of nothing that shows its disk to be old.
func (d *ownDisk) isUnaccused() bool {
	return d.hard.Standing == wire.Unproven || d.hard.Held != wire.LogID{}
}

// remembersNoMoreThan reports whether this replica's log is damaged, and a candidate's is as good as it ever was.
func (d *ownDisk) remembersNoMoreThan(last wire.LogID) bool {
	return d.hard.Held != wire.LogID{} && d.hard.Held.Compare(last) <= 0 && d.log.Last().Compare(last) <= 0
}

// mayVote holds back an Unproven replica until the peers it can reach have had their chance to accuse it. A sole
// voter cannot tell who they are: its disk may have been rolled back to before the others joined (see recovery_alone.go).
func (n *Node) mayVote() bool {
	if len(n.disk.unheardMembers()) > 0 {
		return false
	}
	return !n.disk.isUnaccused() || n.now >= n.timers.ElectionTimeout ||
		len(n.log.seats) > 1 && !slices.ContainsFunc(n.Roster.peers, func(p *peer) bool { return !p.hasStatus })
}

// NoteDelivery records that a leader has just delivered frames, or part of a snapshot.
func (n *Node) NoteDelivery(leader wire.NodeID) {
	if p := n.Roster.find(leader); p != nil {
		p.deliveredAt = n.now
	}
}
