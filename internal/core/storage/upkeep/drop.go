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

// dropper guards the last copies outside the archive. That the log records an upload says only that it was sound
// then, in the uploader's archive. So a replica drops a segment only once it finds the object in an archive with the
// cluster's marker, and some replica has just read all of it back. They take turns at that, and tell each other.
type dropper struct {
	*shared
	owner *Upkeep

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
func (d *dropper) furthestKnown() *state.Summary {
	unsaved := &d.unsaved
	if unsaved.LogID.End > d.State.LogID.End && unsaved.History.Passes(d.State.LogID, unsaved.LogID.End) {
		return unsaved
	}
	return &d.State.Summary
}

// retainedFrom is the oldest segment that the retention size still covers.
func (d *dropper) retainedFrom() wire.Segment {
	if d.config.RetainBytes == 0 {
		return 0
	}
	return d.furthestKnown().RetainedFrom(d.config.RetainBytes, d.config.SegmentBytes)
}

// droppable is the segment before which this replica need keep nothing. Only the committed log can allow that.
func (d *dropper) droppable() wire.Segment {
	known := d.furthestKnown()
	return max(known.Deleted, min(known.Archived, d.retainedFrom()))
}

func (d *dropper) dropOld() {
	m := d.Store.Manifest()
	wanted := min(d.droppable(), m.Checkpoint.LogID.End.Segment())
	before := m.First
	for before < wanted && d.mayDrop(before) {
		if before++; len(d.held(before-1)) == 0 {
			before = max(before, min(wanted, d.nextHeld(before)))
			d.checkedFrom = before
		}
	}
	d.pending = slices.DeleteFunc(d.pending, func(p *pendingDrop) bool { return p.segment < before })
	if before > m.First {
		d.Store.Drop(before)
		d.unexamined = d.unexaminedFrom(before)
	}
	for next := before + wire.Segment(len(d.pending)); next < wanted && len(d.pending) < checkWindow; next++ {
		d.pending, d.beganAt = append(d.pending, &pendingDrop{segment: next, since: d.now}), cmp.Or(d.beganAt, d.now)
	}
	for _, p := range d.pending {
		d.checkWhenDue(p, wanted-p.segment > checkWindow)
		if p.failed {
			break // What comes after cannot be dropped before it.
		}
	}
}

// nextHeld leaps over segments of which this disk has nothing. An emptied one would otherwise step through the whole log in one turn.
func (d *dropper) nextHeld(from wire.Segment) wire.Segment {
	next := from
	for _, gap := range d.missing() {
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

func (d *dropper) mayDrop(segment wire.Segment) bool {
	if segment < d.furthestKnown().Deleted || d.config.Node.IsRelay() { // Nothing relies on a relay's copy.
		return true
	}
	p := d.pendingDrop(segment)
	if p != nil && (p.busy || d.now < p.retryAt) || d.mayHoldMore(segment) || d.mustHashFirst(segment) {
		return false
	}
	return p != nil && d.now < p.passedUntil || len(d.held(segment)) == 0
}

// mustHashFirst reports whether this replica has all of a segment that has yet to be given a hash. Once that copy is gone, nothing
// would show an edit of the object. It does not wait for the segment's turn, which can be days away.
func (d *dropper) mustHashFirst(segment wire.Segment) bool {
	return d.furthestKnown().AwaitsHash(segment) && slices.Equal(d.held(segment), store.Ranges{store.WholeSegment(segment)})
}

func (d *dropper) pendingDrop(segment wire.Segment) *pendingDrop {
	for _, p := range d.pending {
		if p.segment == segment {
			return p
		}
	}
	return nil
}

func (d *dropper) unexaminedFrom(segment wire.Segment) []wire.Segment {
	at, _ := slices.BinarySearch(d.unexamined, segment)
	return d.unexamined[at:]
}

// examineRest is for a filler that has found no frame on its own disk. If none lies further on in the file either, the
// segment need not be filled before it is dropped.
func (d *dropper) examineRest(w *filler) {
	segment := w.rest.From.Segment()
	if segment >= d.droppable() || !d.mayHoldMore(segment) {
		return
	}
	holdings, rest := d.holdings(), store.Range{From: w.rest.From, To: (segment + 1).Start()}
	w.busy = true
	store.Start(d.Jobs, store.JobFill, func(devices store.Devices) (wire.Position, error) {
		return holdings.NextFrame(devices.Disk, rest)
	}, func(next wire.Position, err error) {
		w.busy = false
		if at, found := slices.BinarySearch(d.unexamined, segment); found && err == nil && next == rest.To {
			d.unexamined = slices.Delete(d.unexamined, at, at+1)
		}
	})
}

// mayHoldMore reports whether the fill has yet to look on this disk for a part of a segment that is listed as missing.
func (d *dropper) mayHoldMore(segment wire.Segment) bool {
	_, found := slices.BinarySearch(d.unexamined, segment)
	return found && d.missing().Overlaps(store.WholeSegment(segment))
}

// nextWorthFilling passes over the segments that only wait to be dropped, but for those that may be needed to mend the archive.
func (d *dropper) nextWorthFilling(from wire.Segment) wire.Segment {
	next := max(from, d.droppable())
	if onDisk := d.unexaminedFrom(from); len(onDisk) > 0 {
		next = min(next, onDisk[0])
	}
	for _, p := range d.pending {
		if p.failed && p.segment >= from {
			return min(next, p.segment)
		}
	}
	return next
}

// checkWhenDue leaves the reading to the replica whose turn it is, unless that takes too long.
func (d *dropper) checkWhenDue(p *pendingDrop, backlog bool) {
	if p.busy || d.running >= maxChecks || d.now < p.retryAt || d.now < p.passedUntil {
		return
	}
	vouched := slices.ContainsFunc(d.vouched, func(v vouch) bool { return v.segment == p.segment && d.now < v.until })
	patience := turnReads * d.readTime
	if !backlog {
		patience = max(patience, turnPatience*d.config.Retry)
	}
	reader := d.turnOf(p.segment)
	isDue := p.failed || reader == d.config.Node || d.hasDropped(reader, p.segment) || d.now-p.since >= patience && !d.isBeingRead(p)
	switch {
	case !d.config.HasArchive:
		p.failed, p.retryAt = true, d.now+complaintPause*d.config.Retry
		d.Board.Warn(notice.ArchiveFailed, "segment %d stays on this disk, since its config lacks the cluster's [archive]", p.segment)
	case d.furthestKnown().ArchiveID == 0:
	case len(d.held(p.segment)) == 0 || d.mayHoldMore(p.segment):
	case d.mustHashFirst(p.segment):
		if isDue {
			d.hashEarly(p)
		}
	case vouched && !p.failed:
		d.check(p, nil)
	case isDue:
		d.check(p, d.held(p.segment))
	}
}

// hasDropped is true of every peer for a replica that has been away. None of them will read its old segments back again.
func (d *dropper) hasDropped(id wire.NodeID, segment wire.Segment) bool {
	return slices.ContainsFunc(d.State.Scrub.Disks, func(disk wire.DiskRange) bool { return disk.Node == id && disk.Oldest > segment })
}

// isBeingRead reports whether the replica whose turn it is seems only slow: it has lately read back a segment shortly before this
// one, or nobody has had the time to. To take over from it would have all five read everything, just when the archive is overloaded.
func (d *dropper) isBeingRead(p *pendingDrop) bool {
	waited, longest := d.now-p.since, checkLife/2*d.config.Retry
	if d.config.SegmentBytes < largeSegmentBytes || d.Store.Full() {
		return false
	}
	reader := d.turnOf(p.segment)
	isNear := func(v vouch) bool {
		return v.from == reader && d.now < v.until && v.segment < p.segment+checkWindow && p.segment < v.segment+checkWindow
	}
	// A reader that is working off a backlog is awaited for as long as it advances.
	isProgress := func(v vouch) bool { return isNear(v) && v.segment < p.segment && d.now < v.until-longest }
	return slices.ContainsFunc(d.vouched, isProgress) ||
		waited < longest && (slices.ContainsFunc(d.vouched, isNear) || d.now-d.beganAt < longest)
}

func (d *dropper) check(p *pendingDrop, read store.Ranges) {
	known := d.furthestKnown()
	reader := store.ArchiveReader{History: known.History, Hashes: known.Hashes, Cache: d.owner.archiving.hashCache}
	check := store.Check{Segment: p.segment, ID: known.ArchiveID, Read: read, ChunkBytes: checkChunks * d.config.ChunkBytes}
	// A segment that was passed over has no hash, and can be checked only against this replica's own copy.
	isWhole, upload := slices.Equal(read, store.Ranges{store.WholeSegment(p.segment)}), d.owner.uploadOf(p.segment)
	compares := isWhole && upload.Mending && !known.Hashes.Covers(p.segment)
	began := d.now
	p.busy = true
	d.running++
	store.Start(d.Jobs, store.JobArchive, func(devices store.Devices) (struct{}, error) {
		if compares {
			return struct{}{}, upload.MatchOwnCopy(devices)
		}
		return struct{}{}, check.Run(devices.Archive, &reader)
	}, func(_ struct{}, err error) {
		d.running--
		p.busy, p.failed = false, err != nil
		d.owner.keepHashObjects(reader.Fetched)
		if err != nil {
			d.putOffDrop(p, err)
			return
		}
		p.passedUntil = d.now + checkLife*d.config.Retry
		if isWhole {
			d.readTime = min(d.now-began, checkLife/4/turnReads*d.config.Retry)
			for _, id := range d.Node.Roster.InTouch() {
				d.Node.Send(id, &wire.ArchiveChecked{Segment: p.segment})
			}
		}
	})
}

// hashEarly tells the leader the hash of this replica's copy. The usual check follows once the log has recorded that.
func (d *dropper) hashEarly(p *pendingDrop) {
	p.busy = true
	d.running++
	store.Start(d.Jobs, store.JobArchive, d.owner.uploadOf(p.segment).HashEarly, func(rehash *wire.Rehash, err error) {
		d.running--
		if p.busy, p.failed = false, err != nil; p.failed {
			d.putOffDrop(p, err)
			return
		}
		p.retryAt = d.now + d.config.Retry
		if leader := d.Node.Leader(); leader != 0 {
			d.owner.tell(leader, rehash)
		}
	})
}

func (d *dropper) putOffDrop(p *pendingDrop, err error) {
	p.retryAt = d.now + 2*d.config.Retry
	if errors.Is(err, store.ErrOwnCopy) {
		d.owner.reportDamage(p.segment.Start())
	} else {
		d.owner.reportArchiveTrouble(p.segment, err)
	}
}

func (d *dropper) receiveChecked(from wire.NodeID, segment wire.Segment) {
	const remembered = 16 * checkWindow
	if !from.IsRelay() {
		d.vouched = append(d.vouched[max(0, len(d.vouched)-remembered):], vouch{from, segment, d.now + checkLife*d.config.Retry})
	}
}
