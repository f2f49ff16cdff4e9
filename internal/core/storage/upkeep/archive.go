package upkeep

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/state"
	"tideline/internal/core/storage/hashtree"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/strain"
	"tideline/internal/core/wire"
)

const (
	// The archive gets a state every leastStateStride segments, or less often if the state is so large that it would
	// take more than one byte there for each logPerStateByte of log.
	leastStateStride, logPerStateByte = 16, 64
	// longestReplay is how many short segments may go without a state.
	longestReplay = 1024
)

// archiving has two sides. The leader orders each sealed segment uploaded, by a follower if one can, and records in the
// log how far the verified copies reach. Any replica carries out orders.
type archiving struct {
	term     wire.Term
	orders   []*order // For consecutive segments.
	turn     int
	failures int // Since the last upload that succeeded.
	budget   strain.Budget
	// recorded is what this leader has proposed, which may not be committed yet.
	recordedArchived, recordedDeleted wire.Segment

	uploading []wire.Segment
	verified  []wire.ArchivedSegment // The latest uploads, in case a report is lost.
	mendAt    time.Duration
	// stall is why this replica could not archive the segment stalledAt.
	stall     string
	stalledAt wire.Segment

	hashCache       store.HashCache
	restoringHashes bool // A job is putting a rebuilt hash object back.
}

// Commands is what the leader should record about old segments now.
func (u *Upkeep) Commands(spare Sparing) (commands []wire.Command) {
	a := &u.archiving
	if a.term != u.Node.Term() {
		return nil
	}
	commands = slices.Concat(u.adoptArchive(), u.recordConsents(), u.recordTerms(), u.recordRehashes(), u.erasing.record(u), u.enrolment.record(u))
	commands = append(commands, u.blankingLeader.record(u)...)
	for ; len(a.orders) > 0 && a.orders[0].verified; a.orders = a.orders[1:] {
		a.recordedArchived = a.orders[0].segment + 1
		commands = append(commands, &a.orders[0].record)
	}
	if before := max(u.deletable(), u.expired(spare)); before > a.recordedDeleted {
		a.recordedDeleted = before
		commands = append(commands, &wire.Deleted{Before: a.recordedDeleted})
	}
	return u.scrubber.Record(commands)
}

// forgetEarlierTerms drops what the replicas told this one when it led before. What they tell it in this term is kept,
// though it may come before this leader can act on it.
func (u *Upkeep) forgetEarlierTerms() {
	if u.toldInTerm != u.Node.Term() || u.adoption.seen == nil {
		u.toldInTerm = u.Node.Term()
		u.adoption = adoption{seen: map[wire.NodeID]wire.ArchiveID{}}
		u.deletion = deletion{}
	}
}

// nextToArchive is the first segment that the committed log has neither archived nor deleted.
func (u *Upkeep) nextToArchive() wire.Segment { return max(u.State.Archived, u.State.Deleted) }

// folderIsUnchecked reports whether the log has yet to archive anything in the folder that a segment is filed under.
func (u *Upkeep) folderIsUnchecked(segment wire.Segment) bool {
	if u.State.Archived <= u.State.Deleted {
		return true
	}
	lastArchived := u.State.History.TermStartBefore(u.State.Archived.Start())
	sealer := u.State.History.TermStartBefore((segment + 1).Start())
	return segment >= u.State.Archived && sealer.Cluster != lastArchived.Cluster
}

// readyToUpload holds back an upload that depends on the earlier ones being committed. A cluster's first upload checks
// that its folder does not belong to another log, so no other may overtake it. And one that finishes a page of the
// hash tree needs the hashes before its own.
func (u *Upkeep) readyToUpload(segment wire.Segment) bool {
	mustFollow := u.folderIsUnchecked(segment) || hashtree.FinishesPage(segment)
	return segment <= u.nextToArchive() || !mustFollow && segment-u.nextToArchive() < store.MostUploadsAhead
}

// receiveOrder starts an upload, or says how it is going. A replica that is not ready stays silent, and is either ready
// at the next reminder or passed over.
func (u *Upkeep) receiveOrder(from wire.NodeID, segment wire.Segment) {
	a := &u.archiving
	report := &wire.ArchiveReport{ArchivedSegment: wire.ArchivedSegment{Segment: segment}}
	done := slices.IndexFunc(a.verified, func(record wire.ArchivedSegment) bool { return record.Segment == segment })
	switch {
	case slices.Contains(a.uploading, segment):
		u.tell(from, report)
	case done >= 0 && segment >= u.State.Archived:
		u.tell(from, &wire.ArchiveReport{ArchivedSegment: a.verified[done], Verified: true})
	case !u.config.HasArchive || segment < max(u.Store.Manifest().First, u.State.Deleted) || u.missing().Overlaps(store.WholeSegment(segment)):
		report.Failed = true
		u.tell(from, report)
	case segment < u.settled().Segment() && len(a.uploading) < u.maxUploads() && u.readyToUpload(segment) && u.State.ArchiveID != 0:
		u.upload(from, segment)
	}
}

func (u *Upkeep) uploadOf(segment wire.Segment) store.Upload {
	return store.Upload{
		Segment: segment, History: u.State.History, ID: u.State.ArchiveID, Hashes: u.State.Hashes, ChunkBytes: 4 * u.config.ChunkBytes,
		Blanks: u.blanks(), Mending: segment < u.State.Archived, GivenUp: u.State.GivenUp, Ahead: segment - min(segment, u.nextToArchive()),
	}
}

func (u *Upkeep) upload(orderedBy wire.NodeID, segment wire.Segment) {
	a, upload := &u.archiving, u.uploadOf(segment)
	a.uploading = append(a.uploading, segment)
	if upload.LeavesOut() && u.State.Hashes.Covers(segment) {
		u.mendInPart(upload)
		return
	}
	// The cache usually has nearly all of the segment, which spares the disk a third of an upload's traffic.
	for at := max(segment.Start(), u.Node.Log().CacheStart()); at.Segment() == segment; {
		frame := u.Node.Log().FrameAt(at)
		upload.Cached = append(upload.Cached, frame)
		at = frame.End()
	}
	var snapshot *state.Snapshot
	if u.stateGoesWith(segment) {
		snapshot = u.State.Freeze()
		upload.StateIsNeeded = upload.LeavesOut() || segment > 0 && segment == u.State.Deleted
	}
	uploadRows := u.Rows.UploadBefore(segment, snapshot != nil)
	store.Start(u.Jobs, store.JobArchive, func(devices store.Devices) (wire.ArchivedSegment, error) {
		if err := uploadRows(devices); err != nil {
			return wire.ArchivedSegment{Segment: segment}, err
		}
		if snapshot != nil {
			upload.State = snapshot.EncodeCanonical()
			upload.StateEnd = snapshot.LogID.End
		}
		return upload.Run(devices)
	}, func(record wire.ArchivedSegment, err error) {
		if u.finishUpload(segment, err); err == nil {
			a.verified = append(a.verified[max(0, len(a.verified)-store.MostUploadsAhead):], record)
		}
		u.tell(orderedBy, &wire.ArchiveReport{ArchivedSegment: record, Verified: err == nil, Failed: err != nil})
	})
}

func (u *Upkeep) finishUpload(segment wire.Segment, err error) {
	a := &u.archiving
	a.uploading = slices.DeleteFunc(a.uploading, func(other wire.Segment) bool { return other == segment })
	switch {
	case err == nil:
		u.Board.Trace(notice.SegmentArchived)
	case errors.Is(err, store.ErrOwnCopy):
		u.reportDamage(segment.Start())
	default:
		if errors.Is(err, store.ErrNoSpace) {
			u.expiry.relief.fullBefore = max(u.expiry.relief.fullBefore, segment+1)
		}
		u.reportStall(segment, fmt.Sprintf("could not archive segment %d, so it stays on the replicas: %v", segment, err))
	}
}

// reportStall remembers the reason for the oldest segment that is not archived, since all later ones wait for that.
func (u *Upkeep) reportStall(segment wire.Segment, reason string) {
	u.Board.Warn(notice.ArchiveFailed, "%s", reason)
	if a, next := &u.archiving, u.nextToArchive(); segment >= next && (a.stall == "" || a.stalledAt < next || segment <= a.stalledAt) {
		a.stall, a.stalledAt = reason, segment
	}
}

// ArchiveStatus describes the archive. It is cheap enough for every Flush.
func (u *Upkeep) ArchiveStatus() wire.ArchiveStatus {
	status := u.scrubber.Status()
	if u.expiry.failure != "" && u.Node.Role() == wire.Leader {
		status.Stall = u.expiry.failure
	}
	if a := &u.archiving; a.stall != "" && a.stalledAt >= u.nextToArchive() {
		status.Stall = a.stall
	}
	lag, isKnown := u.lag()
	status.LagSeconds, status.LagIsKnown = uint64(lag/time.Second), isKnown
	return status
}

// archiveReader makes a reader of the archive as the log now describes it, for one job.
func (u *Upkeep) archiveReader() store.ArchiveReader {
	return store.ArchiveReader{History: u.State.History, Hashes: u.State.Hashes, Cache: u.archiving.hashCache}
}

// keepHashObjects caches the hash objects that a job loaded, and puts one that it had to rebuild back in the archive.
func (u *Upkeep) keepHashObjects(fetched store.HashCache) {
	a := &u.archiving
	a.hashCache = a.hashCache.With(fetched)
	at := slices.IndexFunc(fetched, func(object store.HashObject) bool { return object.Rebuilt })
	if at < 0 || a.restoringHashes || u.config.Node.IsRelay() {
		return
	}
	a.restoringHashes = true
	object, id, chunkBytes := fetched[at], u.State.ArchiveID, u.config.ChunkBytes
	store.Start(u.Jobs, store.JobArchive, func(devices store.Devices) (struct{}, error) {
		if err := store.CheckIdentity(devices.Archive, id); err != nil {
			return struct{}{}, err
		}
		return struct{}{}, store.PutVerified(devices.Archive, object.Name, chunkBytes, object.Data)
	}, func(_ struct{}, err error) {
		a.restoringHashes = false
		if err != nil {
			u.Board.Warn(notice.ArchiveFailed, "could not put the rebuilt %s back in the archive: %v", object.Name, err)
		}
	})
}

// stateGoesWith picks the uploads that also put the present state in the archive, so that a restore need not replay the
// whole log. Riding on an upload gives it a follower's time and the leader's retries for nothing. The first segment of
// each cluster is always picked, since only a state says which cluster the segments before it are filed under. So is the first
// after a deletion, since no replay can start before it.
func (u *Upkeep) stateGoesWith(segment wire.Segment) bool {
	stride := wire.Segment(leastStateStride)
	for uint64(stride)*uint64(u.config.SegmentBytes) < logPerStateByte*u.archivedStateBytes() {
		stride *= 2
	}
	if segment >= u.State.Archived && u.State.GivenUp.Overlaps(segment.Start(), (segment+1).Start()) {
		return true // No replay can pass what was given up.
	}
	before, sealer := u.State.History.TermStartBefore(segment.Start()), u.State.History.TermStartBefore((segment + 1).Start())
	return segment >= u.State.Archived && (segment%stride == 0 && !u.stateIsRecent(segment) || segment == u.State.Deleted || before.Cluster != sealer.Cluster)
}

// stateIsRecent reports whether a state would outweigh the log since the last one, as it can while segments are sealed by age.
// Each segment of a replay costs a request, so their number is bounded too.
func (u *Upkeep) stateIsRecent(segment wire.Segment) bool {
	last := u.State.Scrub.State.End
	if u.config.SealAfter == 0 || last == 0 || segment <= last.Segment() || segment-last.Segment() >= longestReplay {
		return false
	}
	return u.State.BytesIn(last.Segment(), segment, u.config.SegmentBytes) < int64(u.archivedStateBytes())
}

// archivedStateBytes is about how large a state in the archive is. Unlike a checkpoint it has no pages of hashes.
func (u *Upkeep) archivedStateBytes() uint64 {
	length := u.Store.Manifest().Checkpoint.Length
	return length - min(length, uint64(len(u.State.Hashes.Recent)*hashtree.PageBytes))
}

// reportArchiveDamage asks every replica that still has a segment to upload it again. That needs no leader, which a full disk may lack.
func (u *Upkeep) reportArchiveDamage(segment wire.Segment) {
	if u.now < u.archiving.mendAt || segment < u.State.Deleted {
		return
	}
	u.archiving.mendAt = u.now + 4*u.config.Retry
	// A node that is behind may be looking for what has since been deleted and purged. If not, it meets the damage again.
	isCurrent := u.Node.Leader() != 0 && u.Node.Standing() == wire.Proven && !u.Node.Behind()
	if isCurrent || u.Store.Full() {
		u.Board.Warn(notice.ArchiveDamaged, "the archive's copy of segment %d is damaged, edited or missing; "+
			"unless a replica still has it, restore the object from the archive's own backup", segment)
	} else {
		u.Board.Warn(notice.ArchiveFailed, "the archive has no sound copy of segment %d, which may have been deleted while this node was away", segment)
	}
	u.scrubber.Suspect(segment)
	for _, id := range append(u.Node.Roster.InTouch(), u.config.Node) {
		u.tell(id, &wire.ArchiveOrder{Segment: segment})
	}
}

func (u *Upkeep) reportArchiveTrouble(segment wire.Segment, err error) {
	if errors.Is(err, store.ErrDamaged) {
		u.reportArchiveDamage(segment)
	} else {
		u.Board.Warn(notice.ArchiveFailed, "could not check segment %d in the archive: %v", segment, err)
	}
}
