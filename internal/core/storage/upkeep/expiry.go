package upkeep

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/state/segments"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// The archive's own retention has two steps. The log first records a deletion, with every voter's consent, as it does under
// delete_old, and only of segments that no restore would replay. No reader gets those entries after that, and nothing repairs them.
// The leader removes their objects later, once a restore would know of the deletion.

type expiry struct {
	askedTerm wire.Term // Of this replica's last request that its terms be recorded.
	askAt     time.Duration
	relief    relief

	// The rest is the leader's, for one term.
	term       wire.Term
	requests   []wire.ArchiveTerms
	proposed   segments.ArchiveTerms
	complainAt time.Duration
	wait       string // What the operator's rule last complained of, unless that is over.

	clearance    clearance
	lastPoint    lastPoint
	purge        purge
	purgedBefore wire.Segment
	spared       wire.Segment // By the last purge. See sparedBefore.
	purging      bool
	failure      string // Why the last purge failed, if it did.
	retryAt      time.Duration
	// An upload whose sender has died or given up can land at any time. So after an erasure the last purge is repeated, ever more seldom.
	repeatAt, repeatPause time.Duration
	shredBefore           wire.Segment // The latest erasure's, so that such an upload leaves no old version either.
}

// purge is a deletion whose objects are still in the archive. It is zero if there is none.
type purge struct {
	before      wire.Segment
	point       restorePoint // From after the deletion.
	shredBefore wire.Segment // See store.Purge.
}

func (u *Upkeep) ownTerms() wire.ArchiveTerms {
	terms := wire.ArchiveTerms{Node: u.config.Node}
	if u.config.HasArchive {
		terms.Bytes, terms.Millis = uint64(u.config.ArchiveBytes), uint64(u.config.ArchiveAge.Milliseconds())
	}
	return terms
}

func (u *Upkeep) offerTerms() {
	e, own, leader := &u.expiry, u.ownTerms(), u.Node.Leader()
	if own == u.State.ArchiveTerms.Of(own.Node) || own.Node.IsRelay() || leader == 0 {
		return
	}
	if e.askedTerm != u.Node.Term() || u.now >= e.askAt {
		e.askedTerm, e.askAt = u.Node.Term(), u.now+u.config.Retry
		u.tell(leader, new(own))
	}
}

func (u *Upkeep) receiveTerms(from wire.NodeID, terms wire.ArchiveTerms) {
	e := &u.expiry
	if _, member := u.Node.Log().Membership().Find(from); member && from == terms.Node && u.leadsExpiry() {
		e.requests = append(slices.DeleteFunc(e.requests, func(earlier wire.ArchiveTerms) bool { return earlier.Node == from }), terms)
	}
}

// leadsExpiry starts afresh in each term.
func (u *Upkeep) leadsExpiry() bool {
	e := &u.expiry
	if u.Node.Accepting() && e.term != u.Node.Term() {
		e.term, e.requests, e.proposed, e.purge, e.purgedBefore = u.Node.Term(), nil, u.State.ArchiveTerms, purge{}, 0
		e.failure, e.wait, e.lastPoint.state = "", "", wire.ArchivedState{}
		e.clearance = clearance{next: u.State.Deleted} // Each deletion had its restore point.
		e.clearance.advance(u)
	}
	return u.Node.Role() == wire.Leader && e.term == u.Node.Term()
}

func (u *Upkeep) recordTerms() (commands []wire.Command) {
	e := &u.expiry
	if !u.leadsExpiry() {
		return nil
	}
	for _, terms := range e.requests {
		if terms != e.proposed.Of(terms.Node) {
			e.proposed = e.proposed.With(terms)
			commands = append(commands, &terms)
		}
	}
	e.requests = nil
	return commands
}

// RetentionWait is what the operator's rule waits for at a leader, if its settings keep it from deleting anything.
func RetentionWait(u *Upkeep) string {
	if u.Node.Role() != wire.Leader {
		return ""
	}
	return cmp.Or(u.expiry.wait, u.deletion.wait)
}

// Sparing takes the segment that the archive's rule would go to, and the milliseconds that it keeps. It returns how far the topics that were
// promised more let it go, and how far they would if the cluster were restored now.
type Sparing func(wanted wire.Segment, age int64) (before, ifRestored wire.Segment)

// expired is the segment before which every voter's terms give the archive up. The leader's own count as they are now.
func (u *Upkeep) expired(spare Sparing) wire.Segment {
	e, kept := &u.expiry, u.ownTerms()
	if !u.leadsExpiry() || !kept.Expires() && len(e.proposed) == 0 || u.State.Archived == 0 {
		e.wait = ""
		return 0
	}
	var keepers []wire.NodeID
	// The latest membership may not be committed yet, so the voters of both are asked.
	for _, member := range slices.Concat(u.State.Membership.Members, u.Node.Log().Membership().Members) {
		terms := e.proposed.Of(member.ID)
		switch {
		case member.Learner:
		case terms.Expires() && (member.ID != u.config.Node || u.ownTerms().Expires()):
			kept.Bytes, kept.Millis = max(kept.Bytes, terms.Bytes), max(kept.Millis, terms.Millis)
		case !slices.Contains(keepers, member.ID):
			keepers = append(keepers, member.ID)
		}
	}
	if len(keepers) > 0 {
		if u.complaintDue(&e.complainAt) {
			e.wait = fmt.Sprintf("the voters %v to be given archive_retain_hours or archive_retain_mb", keepers)
			u.Board.Warn(notice.DeletionRefused, "nothing leaves the archive: the voters %v have no archive_retain_hours or archive_retain_mb, or "+
				"have yet to say", keepers)
		}
		return 0
	}
	e.complainAt, e.wait = 0, ""
	before := u.State.Archived - 1 // The last one shows whose folder this is.
	if kept.Bytes > 0 {
		before = min(before, u.State.DeletableBefore(int64(kept.Bytes)))
	}
	if kept.Millis > 0 {
		before = min(before, u.Ages.SegmentAgo(int64(kept.Millis)))
	}
	if before, e.relief.coveredBefore = spare(before, int64(kept.Millis)); before <= u.State.Deleted {
		return before // A collection has been there.
	}
	return max(e.clearance.allow(u, before, u.config.PurgeWait), min(before, e.relief.clearBefore))
}

func (u *Upkeep) purgeArchive() {
	e, p := &u.expiry, &u.expiry.purge
	mayHaveDeleted := u.ownTerms().Expires() || u.config.HasArchive && u.State.Cleaning.LastRemoval > 0
	if !u.leadsExpiry() || u.State.ArchiveID == 0 {
		return
	}
	e.relief.advance(u)
	if u.extendReach(); !mayHaveDeleted || e.purging {
		return
	}
	if u.State.Deleted <= e.purgedBefore {
		isRepeatDue := u.State.Cleaning.Erasures.Ended() > 0 && e.purgedBefore > 0 && u.now >= e.repeatAt
		if (isRepeatDue || u.sparedBefore(e.purgedBefore) < e.spared) && u.now >= e.retryAt {
			u.startPurge(e.purgedBefore, min(2*e.repeatPause, longestPurgePause))
		}
		return
	}
	if p.before == 0 {
		*p = purge{before: u.State.Deleted, point: restorePoint{at: u.State.LogID.End, dueAt: u.now + u.config.PurgeWait}}
	}
	if !p.point.advance(u) || u.now < e.retryAt {
		return
	}
	u.startPurge(p.before, firstPurgePause)
}

// sparedBefore is the store.Purge.Spared of a purge up to a segment. Retention and compaction wait until this cluster is old enough,
// so that a takeover can be undone. An erasure or a topic's deletion does not, since a user has asked for those bytes to go, and nor
// does the relief of a full archive.
func (u *Upkeep) sparedBefore(before wire.Segment) wire.Segment {
	history, erasures := u.State.History, &u.State.Cleaning.Erasures
	own := slices.IndexFunc(history, func(term wire.TermStart) bool { return term.Cluster == u.config.Cluster })
	if own <= 0 || erasures.Count() > erasures.Ended() || u.Ages.SegmentAgo(u.config.ForebearWait.Milliseconds()) > history[own].Start.Segment() {
		return 0
	}
	return before - min(before, erasures.Cut)
}

const firstPurgePause, longestPurgePause = 5 * time.Second, 10 * time.Minute

func (u *Upkeep) startPurge(before wire.Segment, repeatPause time.Duration) {
	e, p := &u.expiry, &u.expiry.purge
	e.purging = true
	job := store.Purge{History: u.State.History, ID: u.State.ArchiveID, Before: before, Spared: u.sparedBefore(before)}
	e.shredBefore = max(e.shredBefore, p.shredBefore)
	job.ShredBefore = e.shredBefore
	store.Start(u.Jobs, store.JobArchive, job.Run, func(isDone bool, err error) {
		switch e.purging, e.failure = false, ""; {
		case err != nil:
			e.retryAt = u.now + 10*u.config.Retry
			e.failure = fmt.Sprintf("could not remove the deleted segments before %d from the archive: %v", job.Before, err)
			u.Board.Warn(notice.ArchiveFailed, "%s", e.failure)
		case isDone:
			u.Board.Trace(notice.ArchivePurged)
			e.purgedBefore, e.spared, *p = job.Before, job.Spared, purge{}
			e.repeatAt, e.repeatPause = u.now+repeatPause, repeatPause
		}
	})
}
