package raft

// When the disks are found full, the open segment and one more are allocated, and no other program can take them. That is the
// reserve. Appends get none of it. Any other write has a Claim, which is how much it must leave for those that do more to free
// room. What the last claim leaves is for elections, and for the records that let segments go.
// See journal/decisions/storage/a-reserve-for-removals.md.

// A Claim on the reserve is in sixteenths of a segment.
type Claim int64

// The claims. Only removals get any of the last segment.
const (
	NoClaim Claim = 0
	// ForOffsets stops first, since a group that cannot save its roster cannot read at all.
	ForOffsets Claim = 20
	// ForUpkeep is for what keeps groups going, and for compactions, which free nothing until a collection follows.
	ForUpkeep Claim = 18
	// ForTrims leaves enough to copy most of a segment, since a program may send them without end.
	ForTrims Claim = 14
	// ForDeletions is also for aborts, whose batches may be what a checkpoint has no room for, and for changes of users,
	// since one of those may have filled the disks.
	ForDeletions Claim = 3
	// ForCollections is for the copies that let the start of the log go.
	ForCollections Claim = 2
)

// Leaves is the claim in bytes.
func (c Claim) Leaves(segmentBytes int) int64 { return int64(c) * int64(segmentBytes) / 16 }

// Reserve is how far the log can grow under a claim, in files that the leader and a majority have allocated.
func (s *Space) Reserve(claim Claim) int64 { return max(s.reserveAfter(claim, 0), 0) }

// Admits reports whether a leader may seal a frame that takes so much of the disk, though they are full.
func (s *Space) Admits(claim Claim, slotBytes int) bool {
	return claim != NoClaim && slotBytes <= s.config.FileBytes && s.reserveAfter(claim, int64(slotBytes)) >= 0
}

// reserveAfter follows Propose, which moves a frame that overruns its file to the next segment.
func (s *Space) reserveAfter(claim Claim, slotBytes int64) int64 {
	l, leads := s.role.(*leader)
	if !leads || !l.storage.HasRoom(l.log.Last().End) {
		return -1
	}
	allocatedBefore := func(p *progress) int64 {
		room := l.Conditions.Room
		if p.id != l.config.ID {
			room = l.Roster.enrol(p.id).peerStatus.Room
		}
		if s.isTooSmall(room) {
			return 0
		}
		return int64(room.Before)
	}
	end, segmentBytes := l.log.Last().End, int64(l.config.SegmentBytes)
	segments := min(int64(l.Conditions.Room.Before), quorumValue(l, allocatedBefore)) - int64(end.Segment())
	used := end.Within() + slotBytes
	if used > int64(l.config.FileBytes) {
		segments, used = segments-1, slotBytes
	}
	return segments*segmentBytes - min(used, segmentBytes) - claim.Leaves(l.config.SegmentBytes)
}
