package scrub

import (
	"cmp"
	"slices"

	"tideline/internal/core/state"
	"tideline/internal/core/wire"
)

// maxDamaged bounds the record. While the list is full, no disk's sweep passes any further damage.
const maxDamaged = 64

// record is the leader's working copy of the log's wire.Scrub, which it may change in place.
//
// Any earlier version is safe to resume from. A row that is absent or old only makes the range to read back longer.
type record struct{ wire.Scrub }

func clone(s wire.Scrub) wire.Scrub {
	s.Disks, s.Disposable, s.Damaged = slices.Clone(s.Disks), slices.Clone(s.Disposable), slices.Clone(s.Damaged)
	return s
}

func findDisk(disks []wire.DiskRange, id wire.NodeID) *wire.DiskRange {
	if at := slices.IndexFunc(disks, func(disk wire.DiskRange) bool { return disk.Node == id }); at >= 0 {
		return &disks[at]
	}
	return nil
}

// follow brings the rows into line with the committed membership, and releases the disks that are done with. It is told of
// how many removals the leader knew when it began a check of its own disk that has passed.
func (r *record) follow(log *state.Summary, checkedRemovals int) {
	membership, isFirst := log.Membership, len(r.Disks) == 0
	for _, member := range membership.Members {
		disk := findDisk(r.Disks, member.ID)
		if disk == nil {
			disk = r.add(member.ID)
			if member.Learner && !isFirst {
				disk.Oldest = log.Archived // Or to remove one that never started would read the whole archive.
			}
		}
		if !disk.Reported && !member.Learner {
			disk.Oldest = 0
		}
		isReplaced := slices.ContainsFunc(membership.Members, func(heir wire.Member) bool { return heir.Replaces == member.ID })
		if isReplaced {
			// The reading begins now, while the old replica can still mend what it finds.
			leave(disk, wire.DiskLeaving, log.Archived)
		} else {
			disk.Stage = wire.DiskInUse
		}
	}
	for _, id := range membership.Removed {
		if slices.Contains(r.Disposable, id) {
			continue
		}
		disk := findDisk(r.Disks, id)
		if disk == nil {
			disk = r.add(id)
		}
		leave(disk, wire.DiskRemoved, log.Archived)
	}
	r.Damaged = slices.DeleteFunc(r.Damaged, func(span wire.Span) bool { return span.From.Segment() < log.Deleted })
	for i := range r.Disks {
		unread := &r.Disks[i].Unread
		if unread.Next = max(unread.Next, log.Deleted); unread.Left() == 0 {
			*unread = wire.Sweep{}
		}
	}
	r.release(membership.Removed[:checkedRemovals])
}

func (r *record) add(id wire.NodeID) *wire.DiskRange {
	r.Disks = append(r.Disks, wire.DiskRange{Node: id})
	return &r.Disks[len(r.Disks)-1]
}

// leave moves a disk on to a stage. What is not archived by then is checked on the leader's disk, or read back as it goes up.
func leave(disk *wire.DiskRange, stage wire.DiskStage, archived wire.Segment) {
	switch disk.Stage {
	case stage:
		return
	case wire.DiskInUse:
		mustRead(disk, disk.Oldest, archived)
	default:
		mustRead(disk, max(disk.Oldest, disk.LeftAt), archived)
	}
	disk.Stage, disk.LeftAt = stage, archived
}

func mustRead(disk *wire.DiskRange, from, to wire.Segment) {
	switch unread := &disk.Unread; {
	case from >= to:
	case unread.Left() == 0:
		*unread = wire.Sweep{Next: from, To: to}
	default:
		*unread = wire.Sweep{Next: min(unread.Next, from), To: max(unread.To, to)}
	}
}

func (r *record) release(checkedFor []wire.NodeID) {
	r.Disks = slices.DeleteFunc(r.Disks, func(disk wire.DiskRange) bool {
		mayGo := slices.Contains(checkedFor, disk.Node) && !r.Needs(disk)
		if mayGo {
			r.Disposable = append(r.Disposable, disk.Node)
		}
		return mayGo
	})
}

// hear takes a member's word of what it keeps.
func (r *record) hear(from wire.NodeID, kept wire.Kept) {
	disk := findDisk(r.Disks, from)
	if disk == nil || disk.Stage == wire.DiskRemoved {
		return
	}
	if disk.Reported {
		// An emptied disk has lost copies that nobody read back, and the next may be emptied too. What no other disk has is past mending.
		mustRead(disk, max(disk.Oldest, r.oldestHeld(from, kept.CheckedFrom)), kept.CheckedFrom)
	}
	if disk.Stage == wire.DiskLeaving {
		mustRead(disk, kept.Oldest, disk.Oldest)
	}
	disk.Oldest, disk.Reported = kept.Oldest, true
}

// oldestHeld is the oldest segment that any disk but one has reported, or else the limit.
func (r *record) oldestHeld(except wire.NodeID, limit wire.Segment) wire.Segment {
	for _, disk := range r.Disks {
		if disk.Reported && disk.Node != except {
			limit = min(limit, disk.Oldest)
		}
	}
	return limit
}

// oldestUnread is the disks' sweep that is furthest behind, or an empty one.
func (r *record) oldestUnread() (oldest wire.Sweep) {
	for _, disk := range r.Disks {
		if disk.Unread.Left() > 0 && (oldest.Left() == 0 || disk.Unread.Next < oldest.Next) {
			oldest = disk.Unread
		}
	}
	return oldest
}

// awaiting is the disks for which a segment has yet to be read back.
func (r *record) awaiting(segment wire.Segment) (ids []wire.NodeID) {
	for _, disk := range r.Disks {
		if disk.Unread.Next <= segment && segment < disk.Unread.To {
			ids = append(ids, disk.Node)
		}
	}
	return ids
}

// findDamage is where a segment is listed, or would be.
func (r *record) findDamage(segment wire.Segment) (at int, isListed bool) {
	return slices.BinarySearchFunc(r.Damaged, segment, func(span wire.Span, segment wire.Segment) int {
		return cmp.Compare(span.From.Segment(), segment)
	})
}

// note takes the outcome of a read of a segment. It reports false if that was damage which there is no room to list.
func (r *record) note(segment wire.Segment, report wire.ScrubReport) bool {
	at, isListed := r.findDamage(segment)
	if isListed {
		r.Damaged = slices.Delete(r.Damaged, at, at+1)
	}
	if report.Outcome == wire.ScrubDamaged {
		if len(r.Damaged) >= maxDamaged {
			return false
		}
		r.Damaged = slices.Insert(r.Damaged, at, report.Damage)
	}
	return true
}

// isNewsAfter reports whether the record is worth a frame of its own. That a disk keeps less is not: such frames would fill
// segments, whose drops would call for more.
func (r *record) isNewsAfter(last *wire.Scrub) bool {
	const stride = 64 // The most segments of a sweep that the next leader reads again.
	hasMoved := func(now, then wire.Sweep) bool {
		return max(now.Left(), then.Left())-min(now.Left(), then.Left()) >= stride
	}
	for _, disk := range r.Disks {
		old := cmp.Or(findDisk(last.Disks, disk.Node), &wire.DiskRange{})
		// These two make the last record promise too much: it would have a later leader read too little for this disk.
		if disk.Oldest < old.Oldest || disk.Stage < old.Stage {
			return true
		}
		if (disk.Unread.Left() == 0) != (old.Unread.Left() == 0) || hasMoved(disk.Unread, old.Unread) {
			return true
		}
	}
	return len(r.Disposable) != len(last.Disposable) || !slices.Equal(r.Damaged, last.Damaged) || r.State != last.State ||
		hasMoved(r.Patrols[0], last.Patrols[0]) || hasMoved(r.Patrols[1], last.Patrols[1])
}
