package upkeep

import (
	"errors"
	"slices"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// rehashPatience is how long a replica waits for the one whose turn it is to hash a segment, in retries.
const rehashPatience = 30

// maxTold bounds the hashes that a leader holds until its next frame.
const maxTold = 4 * checkWindow

// rehashing gives hashes to the segments that were archived without, one at a time. The replicas take turns, and tell the leader.
type rehashing struct {
	segment  wire.Segment // The one whose turn it is.
	givenUp  uint64       // How much of it. Any more changes its hash.
	since    time.Duration
	busy     bool
	failures int // How often it has been found damaged in the archive.
	retryAt  time.Duration
	done     *wire.Rehash

	// A replica without a copy first orders the others to upload theirs. Each says that it has none, or gives its hash.
	askAt   time.Duration
	lacking []wire.NodeID
	trusted wire.Hash // Also one that the log recorded early.

	told []*wire.Rehash // What a leader has yet to propose.
}

func (u *Upkeep) hashEarlier() {
	r := &u.rehashing
	segment, found := u.State.NextUnhashed()
	if !found || !u.config.HasArchive || u.config.Node.IsRelay() || u.State.ArchiveID == 0 || r.busy {
		return
	}
	if givenUp := u.State.GivenUp.BytesIn(segment); r.since == 0 || segment != r.segment || givenUp != r.givenUp {
		*r = rehashing{segment: segment, givenUp: givenUp, since: u.now, told: r.told}
	}
	if early, found := u.State.Hashes.ExceptionFor(segment); found {
		r.trusted = early.InTree
	}
	isKept := segment >= u.Store.Manifest().First
	switch {
	case u.now < r.retryAt || u.Node.Leader() == 0:
	case r.done != nil && u.State.Accepts(r.done):
		r.retryAt = u.now + u.config.Retry
		u.tell(u.Node.Leader(), r.done)
	case r.trusted.IsZero() && isKept && (u.missing().Overlaps(store.WholeSegment(segment)) || segment >= u.settled().Segment()):
		// A copy of its own is on the way, or another replica has one. Either is worth more than the archive's word.
	case u.now-r.since < rehashPatience*u.config.Retry && u.turnOf(segment) != u.config.Node:
	case isKept || !r.trusted.IsZero() || u.othersLack(segment):
		u.startHashing(segment, isKept)
	}
}

// othersLack reports whether every replica in touch has said that it has no copy of a segment, and asks those that have not.
func (u *Upkeep) othersLack(segment wire.Segment) bool {
	r := &u.rehashing
	unheard := slices.DeleteFunc(u.Node.Roster.InTouch(), func(id wire.NodeID) bool { return slices.Contains(r.lacking, id) })
	if u.now >= r.askAt {
		r.askAt = u.now + u.config.Retry
		for _, id := range unheard {
			u.tell(id, &wire.ArchiveOrder{Segment: segment})
		}
	}
	return len(unheard) == 0
}

func (r *rehashing) receiveReport(from wire.NodeID, report *wire.ArchiveReport) {
	switch {
	case report.Segment != r.segment || r.askAt == 0 || from.IsRelay():
	case report.Verified:
		r.trusted = report.Hash
	case report.Failed && report.Hash.IsZero() && !slices.Contains(r.lacking, from):
		r.lacking = append(r.lacking, from)
	}
}

func (u *Upkeep) startHashing(segment wire.Segment, hasOwnCopy bool) {
	r, upload := &u.rehashing, u.uploadOf(segment)
	trusted := r.trusted
	passesOver := trusted.IsZero() && !hasOwnCopy && r.failures >= searchRounds
	r.busy = true
	store.Start(u.Jobs, store.JobArchive, func(devices store.Devices) (wire.Hash, error) {
		if passesOver || !trusted.IsZero() {
			return trusted, upload.PutEarlierPages(devices.Archive, trusted)
		}
		return upload.HashEarlier(devices, hasOwnCopy)
	}, func(hash wire.Hash, err error) {
		r.busy = false
		if err == nil {
			r.done = &wire.Rehash{Segment: segment, Hash: hash, GivenUpBytes: upload.GivenUp.BytesIn(segment)}
			if passesOver {
				u.Board.Warn(notice.ArchiveDamaged, "segment %d is damaged in the archive, so it gets no hash, and an edit "+
					"of it would not be noticed", segment)
			}
			return
		}
		r.retryAt, r.lacking = u.now+4*u.config.Retry, nil
		if errors.Is(err, store.ErrOwnCopy) {
			u.reportDamage(segment.Start())
			return
		}
		if errors.Is(err, store.ErrDamaged) {
			r.failures++
		}
		u.reportArchiveTrouble(segment, err)
	})
}

// mendInPart uploads what is left of a segment. If its report is lost, the next check of the segment fails and brings it here again.
func (u *Upkeep) mendInPart(upload store.Upload) {
	store.Start(u.Jobs, store.JobArchive, upload.MendInPart, func(rehash *wire.Rehash, err error) {
		u.finishUpload(upload.Segment, err)
		if err == nil && rehash != nil && u.Node.Leader() != 0 {
			u.tell(u.Node.Leader(), rehash)
		}
	})
}

func (u *Upkeep) receiveRehash(from wire.NodeID, rehash *wire.Rehash) {
	r := &u.rehashing
	if _, isMember := u.Node.Log().Membership().Find(from); isMember && u.Node.Accepting() && len(r.told) < maxTold {
		r.told = append(r.told, rehash)
	}
}

func (u *Upkeep) recordRehashes() (commands []wire.Command) {
	for _, rehash := range u.rehashing.told {
		if u.State.Accepts(rehash) {
			commands = append(commands, rehash)
		}
	}
	u.rehashing.told = nil
	return commands
}
