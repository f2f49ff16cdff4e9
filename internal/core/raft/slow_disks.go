package raft

import (
	"cmp"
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
func (j *judge) noteSlowDisks() {
	slowSeats := 0
	for _, seat := range j.log.seats {
		if j.flushesVerySlowly(seat[0]) || j.flushesVerySlowly(seat[1]) {
			slowSeats++
		}
	}
	if slowSeats >= majority(len(j.log.seats)) {
		j.disksSlowAt = j.now
	}
}

func (j *judge) flushesVerySlowly(id wire.NodeID) bool {
	if id == j.config.ID {
		return j.Conditions.SyncTime >= verySlowFlush
	}
	p := j.Roster.find(id)
	return p != nil && j.now < p.countsUntil && !p.peerStatus.DiskFull && time.Duration(p.peerStatus.SyncTime) >= verySlowFlush
}

func (j *judge) disksWereSlowWithin(span time.Duration) bool {
	return j.disksSlowAt != 0 && j.now-j.disksSlowAt < span
}

// diskIsHung excuses a late flush while every other disk in touch is about as slow. A flush and its seal are three syncs in a row, so
// disks that are merely slow can all be late at once, and then nobody would stand or vote.
func (j *judge) diskIsHung() bool {
	if !j.Conditions.DiskHung {
		return false
	}
	isQuicker := func(p *peer) bool {
		isOnlyIdle := p.peerStatus.SyncTime == 0 && j.disksWereSlowWithin(idleDiskMemory)
		return j.Roster.inTouch(p) && !isOnlyIdle && 2*time.Duration(p.peerStatus.SyncTime) < j.Conditions.SyncTime
	}
	return slices.ContainsFunc(j.Roster.peers, isQuicker) || !j.Roster.MajorityInTouch()
}

// electionAwaitsDisks reports whether this term's election may only be waiting for flushes. A candidate asks for no vote until it has
// saved its own, so its voters cannot tell. A later term would undo that work, and be just as slow.
func (j *judge) electionAwaitsDisks() bool {
	if !j.disksWereSlowWithin(stragglerWait) || j.Leader() != 0 || j.log.Last().Term == j.hard.Term {
		return false
	}
	isFlushing := func(p *peer) bool {
		return j.Roster.inTouch(p) && time.Duration(p.peerStatus.SyncTime) >= verySlowFlush
	}
	return !j.storage.StateSaved() || slices.ContainsFunc(j.Roster.peers, isFlushing)
}

// awaitsEarlierCandidate holds back a trial that is won. A term that this disk is still saving is another's, who began to save it
// earlier and cannot ask for votes until it has. If that took long here, it may take longer there. So the wait then lasts until the
// rules above can tell that a majority is slow.
func (p *poll) awaitsEarlierCandidate() bool {
	if !p.storage.StateSaved() {
		p.savingFrom, p.savingTo = cmp.Or(p.savingFrom, p.now), p.now
		return true
	}
	return p.savingTo-p.savingFrom > verySlowFlush/4 && p.now < p.savingFrom+verySlowFlush
}
