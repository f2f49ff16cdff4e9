package upkeep

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/state"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

const (
	// A replica works on the checkWindow oldest segments that it wants to drop, with up to maxChecks jobs.
	checkWindow, maxChecks = 32, 6
	// checkChunks is the size of one read of a check, in chunks.
	checkChunks = 16
	// turnPatience is how long a replica waits for the one whose turn it is to read a segment back, in retries. It waits
	// for turnReads of its own reads if that is longer, or a distant archive would have every replica read everything.
	turnPatience, turnReads = 6, 3
	// checkLife is how long a check is believed, in retries.
	checkLife = 100
	// A segment of largeSegmentBytes costs too much to read again only because the first reader is slow.
	largeSegmentBytes = 8 << 20
)

// dropping guards the last copies outside the archive. That the log records an upload says only that it was sound
// then, in the uploader's archive. So a replica drops a segment only once it finds the object in an archive with the
// cluster's marker, and some replica has just read all of it back. They take turns at that, and tell each other.
type dropping struct {
	pending  []*pendingDrop // For consecutive segments, from the oldest on the disk.
	running  int
	beganAt  time.Duration // When this run first wanted to drop a segment.
	readTime time.Duration // How long the last read of a whole segment took.
	vouched  []vouch       // The latest that other replicas have read back.
	// checkedFrom follows the last segment that this run passed over without having it. The scrubber sees to those.
	checkedFrom wire.Segment
	// unsaved is from the latest snapshot that the disk had no room for, or that was only read.
	unsaved state.Summary
	// unexamined is the segments that had a file at the start, in order, until the fill has found that it holds no more.
	// After a copy, a rescue or a lost checkpoint they are listed as missing, and may still be the only good copies.
	unexamined []wire.Segment
}

type pendingDrop struct {
	segment     wire.Segment
	since       time.Duration
	busy        bool
	failed      bool // The last check did.
	retryAt     time.Duration
	passedUntil time.Duration
}

type vouch struct {
	from    wire.NodeID
	segment wire.Segment
	until   time.Duration
}

// furthestKnown is the latest that this replica knows of the committed log. A full disk can take neither frames nor a
// snapshot, so it would never make room if it went only by what it has applied.
func (u *Upkeep) furthestKnown() *state.Summary {
	unsaved := &u.dropping.unsaved
	if unsaved.Mark.End > u.State.Mark.End && unsaved.History.Passes(u.State.Mark, unsaved.Mark.End) {
		return unsaved
	}
	return &u.State.Summary
}

// retainedFrom is the oldest segment that the retention size still covers.
func (u *Upkeep) retainedFrom() wire.Segment {
	if u.config.RetainBytes == 0 {
		return 0
	}
	return u.furthestKnown().RetainedFrom(u.config.RetainBytes, u.config.SegmentBytes)
}

// droppable is the segment before which this replica need keep nothing. Only the committed log can allow that.
func (u *Upkeep) droppable() wire.Segment {
	known := u.furthestKnown()
	return max(known.Deleted, min(known.Archived, u.retainedFrom()))
}

func (u *Upkeep) dropOld() {
	d, m := &u.dropping, u.Store.Manifest()
	wanted := min(u.droppable(), m.Checkpoint.Mark.End.Segment())
	before := m.First
	for before < wanted && u.mayDrop(before) {
		if before++; len(u.held(before-1)) == 0 {
			before = max(before, min(wanted, u.nextHeld(before)))
			d.checkedFrom = before
		}
	}
	d.pending = slices.DeleteFunc(d.pending, func(p *pendingDrop) bool { return p.segment < before })
	if before > m.First {
		u.Store.Drop(before)
		d.unexamined = d.unexaminedFrom(before)
	}
	for next := before + wire.Segment(len(d.pending)); next < wanted && len(d.pending) < checkWindow; next++ {
		d.pending, d.beganAt = append(d.pending, &pendingDrop{segment: next, since: u.now}), cmp.Or(d.beganAt, u.now)
	}
	for _, p := range d.pending {
		u.checkWhenDue(p, wanted-p.segment > checkWindow)
		if p.failed {
			break // What comes after cannot be dropped before it.
		}
	}
}

// nextHeld leaps over segments of which this disk has nothing. An emptied one would otherwise step through the whole log in one turn.
func (u *Upkeep) nextHeld(from wire.Segment) wire.Segment {
	d, next := &u.dropping, from
	for _, gap := range u.missing() {
		if gap.From <= from.Start() {
			next = max(from, gap.To.Segment())
		}
	}
	if onDisk := d.unexaminedFrom(from); len(onDisk) > 0 {
		next = min(next, onDisk[0])
	}
	if len(d.pending) > 0 && d.pending[len(d.pending)-1].segment >= from {
		return from
	}
	return next
}

func (u *Upkeep) mayDrop(segment wire.Segment) bool {
	if segment < u.furthestKnown().Deleted || u.config.Node.IsRelay() { // Nothing relies on a relay's copy.
		return true
	}
	p := u.pendingDrop(segment)
	if p != nil && (p.busy || u.now < p.retryAt) || u.mayHoldMore(segment) || u.mustHashFirst(segment) {
		return false
	}
	return p != nil && u.now < p.passedUntil || len(u.held(segment)) == 0
}

// mustHashFirst reports whether this replica has all of a segment that has yet to be given a hash. Once that copy is gone, nothing
// would show an edit of the object. It does not wait for the segment's turn, which can be days away.
func (u *Upkeep) mustHashFirst(segment wire.Segment) bool {
	return u.furthestKnown().AwaitsHash(segment) && slices.Equal(u.held(segment), store.Ranges{store.WholeSegment(segment)})
}

func (u *Upkeep) pendingDrop(segment wire.Segment) *pendingDrop {
	for _, p := range u.dropping.pending {
		if p.segment == segment {
			return p
		}
	}
	return nil
}

func (d *dropping) unexaminedFrom(segment wire.Segment) []wire.Segment {
	at, _ := slices.BinarySearch(d.unexamined, segment)
	return d.unexamined[at:]
}

// examineRest is for a filler that has found no frame on its own disk. If none lies further on in the file either, the
// segment need not be filled before it is dropped.
func (u *Upkeep) examineRest(w *filler) {
	d, segment := &u.dropping, w.rest.From.Segment()
	if segment >= u.droppable() || !u.mayHoldMore(segment) {
		return
	}
	holdings, rest := u.holdings(), store.Range{From: w.rest.From, To: (segment + 1).Start()}
	w.busy = true
	store.Start(u.Jobs, store.JobFill, func(devices store.Devices) (wire.Position, error) {
		return holdings.NextFrame(devices.Disk, rest)
	}, func(next wire.Position, err error) {
		w.busy = false
		if at, found := slices.BinarySearch(d.unexamined, segment); found && err == nil && next == rest.To {
			d.unexamined = slices.Delete(d.unexamined, at, at+1)
		}
	})
}

// mayHoldMore reports whether the fill has yet to look on this disk for a part of a segment that is listed as missing.
func (u *Upkeep) mayHoldMore(segment wire.Segment) bool {
	_, found := slices.BinarySearch(u.dropping.unexamined, segment)
	return found && u.missing().Overlaps(store.WholeSegment(segment))
}

// nextWorthFilling passes over the segments that only wait to be dropped, but for those that may be needed to mend the archive.
func (u *Upkeep) nextWorthFilling(from wire.Segment) wire.Segment {
	next := max(from, u.droppable())
	if onDisk := u.dropping.unexaminedFrom(from); len(onDisk) > 0 {
		next = min(next, onDisk[0])
	}
	for _, p := range u.dropping.pending {
		if p.failed && p.segment >= from {
			return min(next, p.segment)
		}
	}
	return next
}

// held is the parts of a segment that are not missing here.
func (u *Upkeep) held(segment wire.Segment) store.Ranges {
	held := store.Ranges{store.WholeSegment(segment)}
	for _, gap := range u.lacking() {
		held = held.Without(gap)
	}
	return held
}

// checkWhenDue leaves the reading to the replica whose turn it is, unless that takes too long.
func (u *Upkeep) checkWhenDue(p *pendingDrop, backlog bool) {
	d := &u.dropping
	if p.busy || d.running >= maxChecks || u.now < p.retryAt || u.now < p.passedUntil {
		return
	}
	vouched := slices.ContainsFunc(d.vouched, func(v vouch) bool { return v.segment == p.segment && u.now < v.until })
	patience := turnReads * d.readTime
	if !backlog {
		patience = max(patience, turnPatience*u.config.Retry)
	}
	isDue := p.failed || u.turnOf(p.segment) == u.config.Node || u.now-p.since >= patience && !u.isBeingRead(p)
	switch {
	case !u.config.HasArchive:
		p.failed, p.retryAt = true, u.now+complaintPause*u.config.Retry
		u.Board.Warn(notice.ArchiveFailed, "segment %d stays on this disk, since its config lacks the cluster's [archive]", p.segment)
	case u.furthestKnown().ArchiveID == 0:
	case len(u.held(p.segment)) == 0 || u.mayHoldMore(p.segment):
	case u.mustHashFirst(p.segment):
		if isDue {
			u.hashEarly(p)
		}
	case vouched && !p.failed:
		u.check(p, nil)
	case isDue:
		u.check(p, u.held(p.segment))
	}
}

func (u *Upkeep) turnOf(segment wire.Segment) wire.NodeID {
	replicas := append(u.Node.InTouch(), u.config.Node)
	slices.Sort(replicas)
	return replicas[int(segment)%len(replicas)]
}

// isBeingRead reports whether the replica whose turn it is seems only slow: it has lately read back a segment shortly before this
// one, or nobody has had the time to. To take over from it would have all five read everything, just when the archive is overloaded.
func (u *Upkeep) isBeingRead(p *pendingDrop) bool {
	d, waited, longest := &u.dropping, u.now-p.since, checkLife/2*u.config.Retry
	if u.config.SegmentBytes < largeSegmentBytes || waited >= longest || u.Store.Full() {
		return false
	}
	reader := u.turnOf(p.segment)
	isNear := func(v vouch) bool {
		return v.from == reader && u.now < v.until && v.segment < p.segment+checkWindow && p.segment < v.segment+checkWindow
	}
	return slices.ContainsFunc(d.vouched, isNear) || u.now-d.beganAt < longest
}

func (u *Upkeep) check(p *pendingDrop, read store.Ranges) {
	d, known := &u.dropping, u.furthestKnown()
	reader := store.ArchiveReader{History: known.History, Hashes: known.Hashes, Cache: u.archiving.hashCache}
	check := store.Check{Segment: p.segment, ID: known.ArchiveID, Read: read, ChunkBytes: checkChunks * u.config.ChunkBytes}
	// A segment that was passed over has no hash, and can be checked only against this replica's own copy.
	isWhole, upload := slices.Equal(read, store.Ranges{store.WholeSegment(p.segment)}), u.uploadOf(p.segment)
	compares := isWhole && upload.Mending && !known.Hashes.Covers(p.segment)
	began := u.now
	p.busy = true
	d.running++
	store.Start(u.Jobs, store.JobArchive, func(devices store.Devices) (struct{}, error) {
		if compares {
			return struct{}{}, upload.MatchOwnCopy(devices)
		}
		return struct{}{}, check.Run(devices.Archive, &reader)
	}, func(_ struct{}, err error) {
		d.running--
		p.busy, p.failed = false, err != nil
		u.keepHashObjects(reader.Fetched)
		if err != nil {
			u.putOffDrop(p, err)
			return
		}
		p.passedUntil = u.now + checkLife*u.config.Retry
		if isWhole {
			d.readTime = min(u.now-began, checkLife/4/turnReads*u.config.Retry)
			for _, id := range u.Node.InTouch() {
				u.Node.Send(id, &wire.ArchiveChecked{Segment: p.segment})
			}
		}
	})
}

// hashEarly tells the leader the hash of this replica's copy. The usual check follows once the log has recorded that.
func (u *Upkeep) hashEarly(p *pendingDrop) {
	d := &u.dropping
	p.busy = true
	d.running++
	store.Start(u.Jobs, store.JobArchive, u.uploadOf(p.segment).HashEarly, func(rehash *wire.Rehash, err error) {
		d.running--
		if p.busy, p.failed = false, err != nil; p.failed {
			u.putOffDrop(p, err)
			return
		}
		p.retryAt = u.now + u.config.Retry
		if leader := u.Node.Leader(); leader != 0 {
			u.tell(leader, rehash)
		}
	})
}

func (u *Upkeep) putOffDrop(p *pendingDrop, err error) {
	p.retryAt = u.now + 2*u.config.Retry
	if errors.Is(err, store.ErrOwnCopy) {
		u.reportDamage(p.segment.Start())
	} else {
		u.reportArchiveTrouble(p.segment, err)
	}
}

func (u *Upkeep) receiveChecked(from wire.NodeID, segment wire.Segment) {
	const remembered = 16 * checkWindow
	if d := &u.dropping; !from.IsRelay() {
		d.vouched = append(d.vouched[max(0, len(d.vouched)-remembered):], vouch{from, segment, u.now + checkLife*u.config.Retry})
	}
}

func (u *Upkeep) reportArchiveTrouble(segment wire.Segment, err error) {
	if errors.Is(err, store.ErrDamaged) {
		u.reportArchiveDamage(segment)
	} else {
		u.Board.Warn(notice.ArchiveFailed, "could not check segment %d in the archive: %v", segment, err)
	}
}
