package upkeep

import (
	"time"

	"tideline/internal/core/storage/store"
	"tideline/internal/core/strain"
	"tideline/internal/core/wire"
)

const (
	// orderPatience is how long one replica gets to upload a segment, in retries.
	orderPatience = 300
	// While writes are queueing, the uploads of up to mostPutOff segments can wait.
	mostPutOff = 32
	// mostUploads bounds a replica's uploads when its segments are small.
	mostUploads = store.MostUploadsAhead / 4
	// After outageFailures in a row only the oldest few segments are tried. Each try reads and hashes a whole segment, so to go on with
	// a backlog would take ten times what the log itself does.
	outageFailures = 8
)

// order is the leader's record of one segment that is on its way to the archive.
type order struct {
	segment  wire.Segment
	to       wire.NodeID // 0 while it is nobody's.
	verified bool
	record   wire.ArchivedSegment // Set once it is verified.
	givenAt  time.Duration
	heardAt  time.Duration
	remindAt time.Duration
}

// maxUploads is how many uploads a replica runs at once. Each holds its segment in memory.
func (u *Upkeep) maxUploads() int {
	return min(max(u.config.UploadBytes/u.config.SegmentBytes, 2), mostUploads)
}

// orderUploads has every sealed segment uploaded at once, oldest first, as far as the followers have room.
func (u *Upkeep) orderUploads() {
	a := &u.archiving
	if !u.Node.Accepting() {
		return
	}
	if a.term != u.Node.Term() {
		a.term, a.orders = u.Node.Term(), nil
		a.recordedArchived, a.recordedDeleted = max(u.State.Archived, u.State.Deleted), u.State.Cleaning.Expired
		u.forgetEarlierTerms()
		u.deletion.proposed = u.State.Consents
	}
	for u.State.ArchiveID != 0 && len(a.orders) < store.MostUploadsAhead {
		next := a.recordedArchived + wire.Segment(len(a.orders))
		if next >= u.State.LogID.End.Segment() || u.uploadCanWait(next) {
			break
		}
		a.orders = append(a.orders, &order{segment: next})
	}
	a.budget.Earn(u.Gauge, u.Gauge.Pace(strain.Upload), int64(u.config.SegmentBytes))
	for i, o := range a.orders {
		isPutOff := o.to == 0 && i >= store.UploadsAhead && a.failures >= outageFailures
		if o.verified || isPutOff || u.now < o.remindAt || !u.readyToUpload(o.segment) {
			continue
		}
		if u.now-o.heardAt > 4*u.config.Retry || u.now-o.givenAt > orderPatience*u.config.Retry {
			o.to = 0
		}
		if o.to == 0 && !(u.canAffordUpload() && u.assign(o)) {
			o.remindAt = u.now + u.config.Retry/32
			continue
		}
		// An order can overtake the commit that it depends on, so the first reminders come soon.
		o.remindAt = u.now + min(max(u.now-o.givenAt, u.config.Retry/32), u.config.Retry/4)
		u.tell(o.to, &wire.ArchiveOrder{Segment: o.segment})
	}
}

// canAffordUpload holds a backlog to its pace, unless the disks are waiting for the room.
func (u *Upkeep) canAffordUpload() bool {
	if u.archiving.budget.Bytes > 0 || u.Node.Space.IsExhausted() {
		return true
	}
	u.Gauge.Crave()
	return false
}

func (u *Upkeep) bytesOf(o *order) int64 {
	return u.State.BytesIn(o.segment, o.segment+1, u.config.SegmentBytes)
}

// assign reports whether any replica had room. The leader takes a turn only after a follower has failed, or if it is alone.
func (u *Upkeep) assign(o *order) bool {
	a, candidates := &u.archiving, u.Node.Roster.InTouch()
	if o.givenAt != 0 || len(candidates) == 0 {
		candidates = append(candidates, u.config.Node)
	}
	for range candidates {
		a.turn++
		if id := candidates[a.turn%len(candidates)]; a.loadOf(id) < u.maxUploads() {
			o.to, o.givenAt, o.heardAt = id, u.now, u.now
			a.budget.Bytes -= u.bytesOf(o)
			return true
		}
	}
	return false
}

func (a *archiving) loadOf(id wire.NodeID) (count int) {
	for _, o := range a.orders {
		if o.to == id && !o.verified {
			count++
		}
	}
	return count
}

// uploadCanWait leaves the disks and the network to a backlog of appends, for as long as the archive stays well ahead of
// what the replicas want to drop.
func (u *Upkeep) uploadCanWait(segment wire.Segment) bool {
	if u.Gauge.Pressure() == strain.Calm || u.Node.Space.IsExhausted() || u.ArchiveIsLate() {
		return false
	}
	slack := int64(mostPutOff)
	if u.config.RetainBytes > 0 {
		slack = min(slack, u.config.RetainBytes/int64(u.config.SegmentBytes)*3/4)
	}
	return int64(u.State.LogID.End.Segment()-segment) < slack
}

// ArchiveIsLate reports whether the archive has yielded to the log for as long as it may: its lag is near the limit, or it is about to
// keep this replica from reusing old segments' files. See journal/measurements/what-the-disk-rewards.md.
func (u *Upkeep) ArchiveIsLate() bool {
	const longestLag, usualPendingDrops = 25 * time.Second, 2
	waiting := u.changes.from(u.nextToArchive())
	unarchived := int64(len(waiting)) * int64(u.config.SegmentBytes)
	return waiting.age(u.now) >= longestLag || len(u.dropper.pending) > usualPendingDrops ||
		u.config.RetainBytes > 0 && 2*unarchived > u.config.RetainBytes
}

func (u *Upkeep) receiveReport(from wire.NodeID, report *wire.ArchiveReport) {
	for _, o := range u.archiving.orders {
		switch {
		case o.segment != report.Segment:
		case report.Verified:
			o.verified, u.archiving.failures = true, 0
			o.record = report.ArchivedSegment
		case from == o.to && report.Failed:
			o.to, o.remindAt = 0, u.now+u.config.Retry
			u.archiving.failures++
			u.archiving.budget.Bytes += u.bytesOf(o)
		case from == o.to:
			o.heardAt = u.now
		}
	}
}
