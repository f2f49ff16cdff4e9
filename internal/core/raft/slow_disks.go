package raft

import (
	"slices"
	"time"

	"tideline/internal/core/wire"
)

// The timers of an election suit disks that save a vote in a fraction of a second. These rules apply only when a majority's are much slower.

const (
	// verySlowFlush is over twice VoteTimeout in one data centre.
	verySlowFlush = 700 * time.Millisecond
	// stragglerWait is how long the last flushes of an election get, once most are over. Promise 5 loses it if the disks recover just then.
	stragglerWait = 700 * time.Millisecond
	// idleDiskMemory is how long a disk that has had nothing to write is taken to be as slow as the majority's were.
	idleDiskMemory = 5 * time.Second
)

// noteSlowDisks counts seats, not disks. A slow minority must never hold up the rest, even with a learner or a removed replica beside it.
func (n *Node) noteSlowDisks() {
	slowSeats := 0
	for _, seat := range n.log.seats {
		if n.flushesVerySlowly(seat[0]) || n.flushesVerySlowly(seat[1]) {
			slowSeats++
		}
	}
	if slowSeats >= majority(len(n.log.seats)) {
		n.disksSlowAt = n.now
	}
}

func (n *Node) flushesVerySlowly(id wire.NodeID) bool {
	if id == n.config.ID {
		return n.Conditions.SyncTime >= verySlowFlush
	}
	p := n.find(id)
	return p != nil && n.now < p.countsUntil && !p.peerStatus.DiskFull && time.Duration(p.peerStatus.SyncTime) >= verySlowFlush
}

func (n *Node) disksWereSlowWithin(span time.Duration) bool {
	return n.disksSlowAt != 0 && n.now-n.disksSlowAt < span
}

// diskIsHung excuses a late flush while every other disk in touch is about as slow. A flush and its seal are three syncs in a row, so
// disks that are merely slow can all be late at once, and then nobody would stand or vote.
func (n *Node) diskIsHung() bool {
	if !n.Conditions.DiskHung {
		return false
	}
	isQuicker := func(p *peer) bool {
		isOnlyIdle := p.peerStatus.SyncTime == 0 && n.disksWereSlowWithin(idleDiskMemory)
		return n.inTouch(p) && !isOnlyIdle && 2*time.Duration(p.peerStatus.SyncTime) < n.Conditions.SyncTime
	}
	return slices.ContainsFunc(n.peers, isQuicker) || !n.MajorityInTouch()
}

// electionAwaitsDisks reports whether this term's election may only be waiting for flushes. A candidate asks for no vote until it has
// saved its own, so its voters cannot tell. A later term would undo that work, and be just as slow.
func (n *Node) electionAwaitsDisks() bool {
	if !n.disksWereSlowWithin(stragglerWait) || n.Leader() != 0 || n.log.Last().Term == n.hard.Term {
		return false
	}
	isFlushing := func(p *peer) bool { return n.inTouch(p) && time.Duration(p.peerStatus.SyncTime) >= verySlowFlush }
	return !n.storage.StateSaved() || slices.ContainsFunc(n.peers, isFlushing)
}
