package raft

import (
	"math"
	"slices"
	"time"

	"tideline/internal/core/wire"
)

// Only a record in the log can free a full disk, and a majority must write it. So a leader seals a write only where its own
// disk and those of a majority have reserved room for it, and for a whole segment besides. It cannot wait to hear that they
// are full: a burst is sealed before any follower has seen a frame of it.

// Space works out, from the peers' statuses, what room a majority of disks has.
type Space struct {
	*Node
	told wire.Room // As this replica last reported its own.
}

// ForWrites is the size of the largest frame of writes that a leader may seal now.
func (s *Space) ForWrites() int {
	l, leads := s.role.(*leader)
	if !leads {
		return 0
	}
	own := l.largestFrameIn(s.Conditions.Room)
	return int(min(own, quorumValue(l, func(p *progress) int64 {
		if p.id == l.config.ID {
			return own
		}
		return l.largestFrameIn(l.Roster.enrol(p.id).peerStatus.Room)
	})))
}

// HasRoomForAFile reports whether a leader could go on in the next segment, and still have one in reserve.
func (s *Space) HasRoomForAFile() bool { return s.ForWrites() >= s.config.FileBytes }

// largestFrameIn follows Propose, which moves a frame that overruns its file to the next segment, unless no file would hold it.
func (l *leader) largestFrameIn(room wire.Room) int64 {
	end, fileBytes := l.log.Last().End, int64(l.config.FileBytes)
	switch {
	case room.Before <= end.Segment()+1 || l.Space.isTooSmall(room):
		return 0
	case room.Before == end.Segment()+2:
		return max(0, fileBytes-end.Within())
	case room.Widened.Segment() == end.Segment():
		return max(fileBytes, room.Widened.Within()-end.Within())
	}
	return fileBytes
}

// Headroom is about how far the log can grow before a majority has allocated the last file for which it has room.
// It is not known if this node does not lead, if a majority has many files free, or if no majority has any.
func (s *Space) Headroom() (bytes int64, known bool) {
	l, leads := s.role.(*leader)
	if !leads {
		return 0, false
	}
	before := quorumValue(l, l.filesBefore)
	if before == 0 || before == math.MaxInt64 {
		return 0, false
	}
	end := l.log.Last().End
	segments := before - int64(end.Segment()) - 1 - wire.SpareSegments
	return segments*int64(l.config.FileBytes) - end.Within(), true
}

// UntilFull is about how far the log can grow, with no segment dropped, before a leader finds no majority with room.
// It is not known unless a majority is in touch, and has measured its disks.
func (s *Space) UntilFull() (bytes int64, known bool) { return s.roomAhead(math.MaxInt64) }

// Allocated is the part of that which no other file can take, or 0 if it is not known.
func (s *Space) Allocated() int64 {
	bytes, _ := s.roomAhead(0)
	return bytes
}

// roomAhead counts on each disk for up to so many files that it has yet to allocate.
func (s *Space) roomAhead(mostUnclaimed int64) (bytes int64, known bool) {
	l, leads := s.role.(*leader)
	if !leads {
		return 0, false
	}
	const unknown = 0 // As quorumValue has it for a member that does not count yet.
	reach := func(room wire.Room, unclaimedFiles int64) int64 {
		if unclaimedFiles == wire.Unmeasured {
			return unknown
		}
		return max(int64(room.Before)+min(unclaimedFiles, mostUnclaimed), 1)
	}
	before := quorumValue(l, func(p *progress) int64 {
		if p.id == l.config.ID {
			return reach(l.Conditions.Room, l.Conditions.UnclaimedFiles)
		}
		if peer := l.Roster.enrol(p.id); l.Roster.inTouch(peer) && peer.hasStatus {
			return reach(peer.peerStatus.Room, peer.peerStatus.UnclaimedFiles)
		}
		return unknown
	})
	if before == unknown {
		return 0, false
	}
	end := l.log.Last().End
	return (before-int64(end.Segment())-wire.SpareSegments)*int64(l.config.FileBytes) - end.Within(), true
}

// filesBefore is the first segment whose file a member's disk would not hold, so it does not depend on how far that one lags.
// It is 0 for a member that has no file free, or cannot take frames now.
func (l *leader) filesBefore(p *progress) int64 {
	room, free, isFull := l.Conditions.Room, l.Conditions.FreeFiles, l.Conditions.DiskFull
	if p.id != l.config.ID {
		peer := l.Roster.enrol(p.id)
		if !l.Roster.inTouch(peer) || l.straggles(p) || l.Space.isTooSmall(peer.peerStatus.Room) {
			return 0
		}
		room, free, isFull = peer.peerStatus.Room, int64(peer.peerStatus.FreeFiles), peer.peerStatus.DiskFull
	}
	switch {
	case isFull || free == 0:
		return 0
	case free >= wire.ManyFiles || room.Before > l.log.Last().End.Segment()+wire.ManyFiles:
		return math.MaxInt64
	}
	return int64(room.Before) + free
}

// OthersHaveRoom reports whether no replica in touch has said that it has few files free, and enough for a majority with this one
// have said that they have many.
func (s *Space) OthersHaveRoom() bool {
	hasMany := func(p *peer) bool { return p.peerStatus.FreeFiles >= wire.ManyFiles }
	isShort := func(p *peer) bool { return p.hasStatus && !hasMany(p) && s.Roster.inTouch(p) }
	return !slices.ContainsFunc(s.Roster.peers, isShort) && s.Roster.majorityAmong(hasMany)
}

// isTooSmall reports whether a disk's files would not hold this replica's segments. One that has yet to say has no room anyway.
func (s *Space) isTooSmall(room wire.Room) bool {
	return room.FileBytes != 0 && int(room.FileBytes) < s.config.FileBytes
}

// LeadersFileBytes is the size of the files of the leader that this node follows, or 0.
func (s *Space) LeadersFileBytes() int {
	if p := s.Roster.find(s.Leader()); p != nil && s.Roster.inTouch(p) && p.peerStatus.Leads {
		return int(p.peerStatus.Room.FileBytes)
	}
	return 0
}

// AskFor has every disk widen the current segment for a frame of this size, if no ordinary file would hold it.
// Any smaller size withdraws the request.
func (s *Space) AskFor(frameBytes int) {
	const slack = 4 * wire.BlockBytes // For the leader's own small frames meanwhile.
	l, leads := s.role.(*leader)
	if !leads {
		return
	}
	var wanted wire.Position
	if frameBytes > s.config.FileBytes {
		wanted = s.log.Last().End + wire.Position(wire.WholeBlocks(frameBytes)+slack)
	}
	if wanted != l.wantedRoom {
		l.wantedRoom = wanted
		for _, p := range s.Roster.peers {
			p.owedPeerStatus = true
		}
	}
}

// isLastToWiden reports whether a write waits for nothing but the leader's own disk to widen a file. While it waits for
// other disks too, no other leader could do better.
func (l *leader) isLastToWiden() bool {
	if l.wantedRoom <= max(l.log.Last().End, l.Conditions.Room.Widened) {
		return false
	}
	return l.wantedRoom <= quorumValue(l, func(p *progress) wire.Position {
		if p.id == l.config.ID {
			return l.wantedRoom
		}
		return l.Roster.enrol(p.id).peerStatus.Room.Widened
	})
}

// needsRestartedVoters reports whether full disks have kept the log from committing, though a majority has it all. Some of that
// majority have restarted, and only a commit could admit them. An election that hears every voter counts them without one.
// A voter that cannot vote would be waited for, and each term would take a block of the reserve in vain.
func (s *Space) needsRestartedVoters(l *leader) bool {
	end, seats := l.log.Last().End, l.log.seats
	isLevel := func(p *progress) bool { return p.standing != wire.Lost && p.match >= end }
	isFull := func(p *progress) bool { return p.id != l.config.ID && l.Roster.enrol(p.id).peerStatus.DiskFull }
	canVote := func(p *progress) bool {
		return p.id == l.config.ID ||
			l.hears(p) && p.standing != wire.Lost && time.Duration(l.Roster.enrol(p.id).peerStatus.SyncTime) < l.timers.DiskTimeout
	}
	isHeldUp := l.log.Commit().End < end && slices.ContainsFunc(l.members, func(p *progress) bool { return !isLevel(p) && isFull(p) }) &&
		l.countSeats(seats, isLevel) >= majority(len(seats)) && l.countSeats(seats, canVote) == len(seats)
	if !isHeldUp {
		l.unhinderedAt = l.now
	}
	return l.now-l.unhinderedAt > l.timers.Patience
}

// Wanted is how far the leader wants a segment's file to reach, or 0.
func (s *Space) Wanted() wire.Position {
	if l, leads := s.role.(*leader); leads {
		return l.wantedRoom
	}
	if p := s.Roster.find(s.Leader()); p != nil && s.Roster.inTouch(p) && p.peerStatus.Leads {
		return p.peerStatus.WantedRoom
	}
	return 0
}

// report tells the leader at once of room that it may be waiting for.
func (s *Space) report() {
	if s.told == s.Conditions.Room {
		return
	}
	s.told = s.Conditions.Room
	if p := s.Roster.find(s.Leader()); p != nil {
		p.owedPeerStatus = true
	}
}

func (s *Space) seesRoom() bool {
	return !s.Conditions.DiskFull && s.Roster.majorityAmong(func(p *peer) bool {
		return !p.peerStatus.DiskFull && s.log.Membership().IsVoter(p.id)
	})
}

// IsExhausted reports whether full disks stand between this replica and a majority.
func (s *Space) IsExhausted() bool {
	someFull := s.Conditions.DiskFull ||
		slices.ContainsFunc(s.Roster.peers, func(p *peer) bool { return s.Roster.inTouch(p) && p.peerStatus.DiskFull })
	return someFull && !s.seesRoom()
}
