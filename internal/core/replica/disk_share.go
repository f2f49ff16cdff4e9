package replica

import (
	"fmt"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/raft"
	"tideline/internal/core/state"
	"tideline/internal/core/state/spending"
	"tideline/internal/core/storage/outlook"
	"tideline/internal/core/wire"
)

// Where retention does not bound the log, one user could fill the disks, and so stop everybody's appends. So the last of the
// room that a majority has is shared as the state's quota is: a user may have written eight times what is left. Whoever has
// written most is refused first, and the others go on in the rest. So that several together cannot take all of that, each
// user also has a floor. A minority's disks may fill, the leader's among them.

// sharedSegments is that last part. With more room than this nobody is refused.
const sharedSegments = 256

// diskShare keeps the users' counts in step with the log on this disk.
type diskShare struct {
	*parts

	// What refundDropped has seen of that log.
	begun     bool
	first     wire.Segment
	leastHeld int64 // In segments, since the counts began.

	rationedUntil time.Duration

	outlook   outlook.Outlook
	observeAt time.Duration
}

func spenderOf(w *stretch) spending.Spender {
	switch request := w.whole(0).(type) {
	case *wire.GroupRequest:
		return spending.Spender{User: request.Owner, Groups: true}
	case *wire.TopicRequest:
		return spending.Spender{User: w.user(), Groups: claimOfAction(request.Action) != raft.NoClaim}
	}
	return spending.Spender{User: w.user()}
}

// roundShares divides the room once for a round, if it has a user's write.
type roundShares struct {
	shares            spending.Shares
	isKnown, isShared bool
}

// exclude reports whether a write must find the disks full though they are not. The room is a decided transaction's first.
func (s *roundShares) exclude(r *router, w *stretch) bool {
	if w.origin() == (origin{connection: ownConnection}) {
		return false
	}
	return w.bundle.Batches(w.from) > 0 && r.writes.planner.Txns().NeedsAllRoom() || s.areUsedBy(r, spenderOf(w))
}

func (s *roundShares) areUsedBy(r *router, spender spending.Spender) bool {
	if spender.User != "" && !s.isKnown {
		s.shares, s.isShared = r.diskShare.room(r.owner.reclaim)
		s.isKnown = true
	}
	return s.isShared && r.state.Spending.HasUsedShare(spender, s.shares)
}

// room divides the room that is left, if that is so little that a user who has used its share must be refused. A write's size
// plays no part, or a producer's small batches would be saved ahead of a large one that it is about to send again.
func (d *diskShare) room(reclaim func()) (shares spending.Shares, isShared bool) {
	room, known := d.node.Space.Headroom()
	lastBytes := sharedSegments * int64(d.config.Limits.SegmentBytes)
	if !known || room > lastBytes {
		return shares, false
	}
	reclaim()
	d.refundDropped()
	return d.state.Spending.Divide(room, lastBytes, len(d.state.Users.All)), true
}

// refundDropped lowers the counts to what the log has grown by, whenever retention frees some of it. A log can settle at a size
// beyond this replica's retain_mb, and the counts would then grow for ever though the disk does not fill. To subtract the freed
// files would give back more than was charged, so that users who outrun a slow archive were never refused.
func (d *diskShare) refundDropped() {
	first := d.store.Manifest().First
	held := max(int64(d.state.LogID.End.Segment())-int64(first), 0)
	if !d.begun || d.state.Spending.HasGap {
		surplus := held
		if d.config.retains() {
			surplus = max(held-int64(d.config.retainedSegments()), 0)
		}
		d.begun, d.first, d.leastHeld = true, first, held-state.RecallSpending(d.state, surplus)
	}
	// Others can be short while this replica's retention keeps up, if its retain_mb is larger. A follower may come to lead them.
	if d.retentionKeepsUp() && d.node.Space.OthersHaveRoom() {
		d.state.Spending.Forgive()
		d.leastHeld = held
	} else if first > d.first {
		d.leastHeld = min(d.leastHeld, held)
		d.state.Spending.ShrinkTo((held - d.leastHeld) * int64(d.store.Room().FileBytes))
	}
	d.first = first
}

// retentionKeepsUp reports whether the disk holds no more than the operator has made room for.
func (d *diskShare) retentionKeepsUp() bool {
	held := int64(d.state.LogID.End.Segment() - d.store.Manifest().First)
	return d.config.retains() && (held <= int64(d.config.retainedSegments()) || d.fitsLargestRetention(held))
}

// fitsLargestRetention is for delete_old, under which the log grows to the largest retain_mb. If that fits, a refusal on the
// way there would keep the log from ever reaching it, and so would never end.
func (d *diskShare) fitsLargestRetention(held int64) bool {
	if d.config.HasArchive {
		return false
	}
	largest := d.config
	for _, consent := range d.state.Consents {
		largest.RetainBytes = max(largest.RetainBytes, int64(consent.Beyond))
	}
	retained := int64(largest.retainedSegments())
	return held <= retained && retained <= held+1+wire.SpareSegments+d.store.FreeFiles()
}

// freeFiles is what this disk adds to the room that is shared. While retention keeps up it sets no limit.
func (d *diskShare) freeFiles() int64 {
	if d.retentionKeepsUp() {
		return wire.ManyFiles
	}
	return min(d.store.FreeFiles(), wire.ManyFiles)
}

// watch notices other files, and room that the operator makes. A disk is otherwise measured only as the log grows, which it may
// not while its users are refused. A full one is measured at each try to allocate.
func (d *diskShare) watch() {
	if d.store.HasSpareRoom() {
		d.store.MeasureAgain(d.now)
	}
	free, isMeasured := d.store.Free()
	if !isMeasured || d.now < d.observeAt {
		return
	}
	d.observeAt = d.now + time.Second
	held := max(int64(d.state.LogID.End.Segment())-int64(d.store.Manifest().First), 0)
	fileBytes, ahead := int64(d.store.Room().FileBytes), d.store.FilesAhead()
	toCome := int64(d.config.retainedSegments()) - held - max(ahead, wire.SpareSegments+1)
	d.outlook.Observe(d.now, outlook.Disk{
		FreeBytes: free, LogBytes: held * fileBytes, FileBytes: fileBytes,
		AheadBytes: ahead * fileBytes, MissingBytes: int64(d.upkeep.MissingBytes()),
		IsBounded: d.retentionKeepsUp() && toCome <= d.store.FreeFiles(),
	})
}

// refuse notes that a user is being refused for its share, and says why. No disk need be full, so nothing else tells the operator.
func (d *diskShare) refuse(user string) (detail string) {
	const shownFor = time.Minute
	detail = fmt.Sprintf("user %s has written its share of the replicas' disks, and the rest is kept for other users; "+
		"free some space, or set retain_mb and an archive", wire.UserOfOwner(user))
	if !d.isRationed() {
		d.board.Warn(notice.DiskRationed, "writes are being refused: %s", detail)
	}
	d.rationedUntil = d.now + shownFor
	return detail
}

func (d *diskShare) isRationed() bool { return d.now < d.rationedUntil }
