package upkeep

import (
	"errors"
	"slices"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/storage/packs"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// blankingLanes is how many segments are read at once, by a disk's check and by the leader's search.
const blankingLanes = 4

// blanking is a node's side of the erasures that are carried out where their bytes lie. It reads its disk up to their cut, writes anew
// the segments that have their records, and tells the leader. Whatever it fills in or uploads from then on is blanked on its way.
type blanking struct {
	done       uint64 // This disk has none of the bytes of so many.
	isRecalled bool
	// hadGap says that the directory may be a copy, with files that are older than its note.
	hadGap bool

	// The pass that is under way is for so many, and has come to a segment.
	count           uint64
	next            wire.Segment
	pace            pace
	beyond          diskCheck // Of the log after the cut, where a repair may have been misdirected.
	busy            bool
	retryAt, tellAt time.Duration
}

// pace estimates the rest of a pass over segments.
type pace struct {
	from  wire.Segment
	since time.Duration
}

func (p pace) status(u *Upkeep, at, cut wire.Segment) wire.CollectionStatus {
	passed, left := u.State.BytesIn(p.from, max(p.from, at), u.config.SegmentBytes), u.State.BytesIn(min(at, cut), cut, u.config.SegmentBytes)
	if passed == 0 {
		return wire.CollectionStatus{}
	}
	seconds := left * 1000 / passed * (u.now - p.since).Milliseconds() / 1e6
	return wire.CollectionStatus{PassedBytes: uint64(passed), LeftBytes: uint64(left), LeftSeconds: uint64(seconds)}
}

// blanks is the records that this node may neither store nor upload.
func (s *shared) blanks() packs.Blanks {
	erasures := &s.State.Cleaning.Erasures
	if k := &s.knownBlanks; k.due != erasures.Blanking.Due || k.erased != erasures.Erased {
		*k = knownBlanks{erasures.Blanking.Due, erasures.Erased, erasures.BlanksUpTo(erasures.Blanking.Due)}
	}
	return s.knownBlanks.blanks
}

type knownBlanks struct {
	due, erased uint64
	blanks      packs.Blanks
}

func (b *blanking) advance(u *Upkeep) {
	erasures := &u.State.Cleaning.Erasures
	due, cut := erasures.Blanking.Due, erasures.Blanking.DueCut
	if due <= erasures.Collected || u.config.Node.IsGateway() {
		return
	}
	if leader := u.Node.Leader(); b.done > erasures.Blanking.Done && u.now >= max(b.tellAt, u.erasing.quietAt) && leader != 0 && !u.config.Node.IsRelay() {
		b.tellAt = u.now + u.config.Retry
		u.tell(leader, &wire.Blanked{Count: b.done})
	}
	if b.busy || u.now < b.retryAt || b.done >= due {
		return
	}
	if b.count != due {
		b.count, b.next, b.beyond.rest = due, 0, nil
		b.pace = pace{max(u.Store.Manifest().First, u.State.Deleted), u.now}
	}
	switch b.next = max(b.next, u.Store.Manifest().First, u.State.Deleted); {
	case !b.isRecalled:
		b.recall(u)
	case !b.hasCheckpoint(u):
	case b.next < cut:
		b.readOn(u, cut)
	case b.beyond.rest == nil:
		b.beyond.rest = &store.Range{From: cut.Start(), To: u.State.LogID.End}
	case b.beyond.readsBack(u):
		b.finish(u, cut)
	}
}

// hasCheckpoint reports whether a restart would replay no blanked frame. So none ever reaches the cache, a follower or a live reader.
func (b *blanking) hasCheckpoint(u *Upkeep) bool {
	return u.Store.Saved().Checkpoint.LogID.End >= u.State.Cleaning.Erasures.Blanking.DueCut.Start()
}

// wantsCheckpoint asks for that one, and at the end for one that is whole.
func (b *blanking) wantsCheckpoint(u *Upkeep) bool {
	erasures, current := &u.State.Cleaning.Erasures, u.Store.Manifest().Checkpoint
	cut := erasures.Blanking.DueCut
	return b.isRecalled && erasures.Blanking.Due > max(b.done, erasures.Collected) &&
		(current.LogID.End < cut.Start() || b.next >= cut && !current.IsWhole())
}

// run has a failure complained of, and tried again.
func (b *blanking) run(u *Upkeep, kind store.JobKind, job func(store.Devices) error, then func(error)) {
	b.busy = true
	store.Start(u.Jobs, kind, func(devices store.Devices) (struct{}, error) { return struct{}{}, job(devices) }, func(_ struct{}, err error) {
		if b.busy = false; err != nil {
			b.retryAt = u.now + u.config.Retry
		}
		switch {
		case errors.Is(err, store.ErrSetAside), errors.Is(err, store.ErrNoSpace), errors.Is(err, wire.ErrUnblankable):
			b.retryAt = u.now + complaintPause*u.config.Retry
			if b.count > u.State.Cleaning.Erasures.Ended() {
				u.Board.Warn(notice.DeletionRefused, "erasure %d cannot end: %v", b.count, err)
			}
		case !errors.Is(err, store.ErrOwnCopy) && !errors.Is(err, store.ErrNotFound): // The segment may have been dropped.
			u.Store.Check(err)
		}
		then(err)
	})
}

func (b *blanking) recall(u *Upkeep) {
	var noted uint64
	cluster, hadGap := u.config.Cluster, b.hadGap
	b.run(u, store.JobRemove, func(devices store.Devices) (err error) {
		if noted, err = store.RecallBlanked(devices.Disk, cluster); hadGap && noted > 0 {
			noted, err = 0, store.NoteBlanked(devices.Disk, cluster, 0)
		}
		return err
	}, func(err error) {
		if err == nil {
			b.done, b.isRecalled = noted, true
		}
	})
}

// readOn waits for any gap to be filled, and any damage to be repaired, which writes over it.
func (b *blanking) readOn(u *Upkeep, cut wire.Segment) {
	var jobs []store.BlankSegment
	for segment := b.next; segment < min(cut, b.next+blankingLanes, u.fillable().Segment()) && !u.missing().Overlaps(store.WholeSegment(segment)); segment++ {
		jobs = append(jobs, store.BlankSegment{Segment: segment, History: u.State.History, GivenUp: u.State.GivenUp, ChunkBytes: u.config.ChunkBytes})
	}
	if len(jobs) == 0 {
		return
	}
	blanks, missing, passed := u.blanks(), u.missing(), 0
	b.run(u, store.JobScrub, func(devices store.Devices) error {
		mustRewrite, errs := make([]bool, len(jobs)), make([]error, len(jobs))
		devices.Each(len(jobs), func(i int) {
			jobs[i].Blanks = blanks
			mustRewrite[i], errs[i] = jobs[i].Check(devices.Disk)
		})
		for ; passed < len(jobs); passed++ {
			if errs[passed] == nil && mustRewrite[passed] {
				errs[passed] = jobs[passed].Rewrite(devices.Disk)
			}
			if errs[passed] != nil {
				return errs[passed]
			}
		}
		return nil
	}, func(err error) {
		if b.next += wire.Segment(passed); errors.Is(err, store.ErrOwnCopy) {
			u.reportDamageUnlessGap(jobs[passed].Reached, missing)
		}
	})
}

// finish removes what is left of the segments that it did not read, and of older states.
func (b *blanking) finish(u *Upkeep, cut wire.Segment) {
	before := min(max(u.Store.Manifest().First, u.State.Deleted), cut)
	if !mayWipe(u, before) || slices.ContainsFunc(u.archiving.uploading, func(segment wire.Segment) bool { return segment < cut }) {
		return
	}
	count, cluster, checkpoint := b.count, u.config.Cluster, u.Store.Manifest().Checkpoint
	u.checkpoints.writing = true
	b.run(u, store.JobRemove, func(devices store.Devices) error {
		if err := store.Wipe(devices.Disk, before, checkpoint); err != nil {
			return err
		}
		return store.NoteBlanked(devices.Disk, cluster, count)
	}, func(err error) {
		if u.checkpoints.writing = false; err == nil {
			b.done = count
			u.Board.Trace(notice.DiskBlanked)
		}
	})
}
