package upkeep

import (
	"slices"
	"time"

	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// Only sealed segments are archived, so a leader seals one early once its first change has waited long enough.

// SealIsDue reports whether the leader should end the open segment now. It does not while earlier changes wait too, since an
// archive that is behind or down gains nothing by more segments.
func (u *Upkeep) SealIsDue() bool {
	if u.expiry.purge.point.awaitsSeal(u) || u.DeletionAwaitsSeal() || u.blankingLeader.awaitsSeal(u) {
		return true
	}
	waiting := u.changes.from(u.nextToArchive())
	if u.config.SealAfter == 0 || len(waiting) == 0 || waiting[0].segment != u.Node.Log().Last().End.Segment() {
		return false
	}
	isDue := func(h haste) bool {
		return h.latest != 0 && (h.latest-1).Segment() == waiting[0].segment && u.now >= h.sealAt
	}
	return waiting.age(u.now) >= u.config.SealAfter || slices.ContainsFunc(u.hastes[:], isDue)
}

// haste has a segment sealed sooner for one kind of removal, which a restore would undo. Each kind has an allowance of its own,
// so that endless trims neither shred the log nor delay a topic's deletion. See journal/bugs/archive/K33-a-restore-undoes-removals.md.
type haste struct {
	latest wire.Position // Within or at the end of the last frame with such a removal.
	sealAt time.Duration // For that frame's segment.
	paidAt time.Duration // When the allowance will be whole again.
}

const (
	// A removal waits for longestHaste, so that a run of them shares a seal.
	longestHaste = time.Second
	// The allowance is hastesAtOnce seals, and one more in each hasteRest times that wait.
	hastesAtOnce, hasteRest = 8, 20
)

func (u *Upkeep) noteRemovals() {
	wait := min(longestHaste, u.config.SealAfter/hasteRest)
	for kind, latest := range [len(u.hastes)]wire.Position{
		u.State.Users.Version.End, u.State.Cleaning.LastDeletion, u.State.Cleaning.LastRemoval,
	} {
		u.hastes[kind].note(latest, u.now, wait)
	}
}

func (h *haste) note(latest wire.Position, now, wait time.Duration) {
	if latest != 0 && (h.latest == 0 || (latest-1).Segment() != (h.latest-1).Segment()) {
		rest := hasteRest * wait
		h.sealAt = max(now+wait, h.paidAt-(hastesAtOnce-1)*rest)
		h.paidAt = min(max(h.paidAt, now)+rest, now+(hastesAtOnce+1)*rest) // Segments that fill by themselves run up no debt.
	}
	h.latest = latest
}

// shrinker cuts the files of short segments down to what they hold. Each was allocated whole, so a trickle of entries would
// otherwise take 280 GB of disk a day. It saves nothing: every run goes over the files again.
type shrinker struct {
	next    wire.Segment
	busy    bool
	retryAt time.Duration
}

func isShort(bytes int64, segmentBytes int) bool { return bytes < int64(segmentBytes)*7/8 }

// revisit is for a segment that a fill has allocated again.
func (s *shrinker) revisit(segment wire.Segment) { s.next = min(s.next, segment) }

// advance takes only segments before the limit, with which the live log's writes must be done.
func (s *shrinker) advance(p *Parts, limit wire.Segment, segmentBytes int, now time.Duration) {
	const batch, retryPause = 64, time.Second
	if s.next = max(s.next, p.Store.Manifest().First); s.busy || s.next >= limit || now < s.retryAt {
		return
	}
	var short []wire.Segment
	from, log := s.next, p.State.Summary
	for ; s.next < min(limit, from+batch); s.next++ {
		bytes, isKnown := p.State.SizeOf(s.next)
		if isKnown && isShort(bytes, segmentBytes) && !p.Store.Manifest().Missing.Overlaps(store.WholeSegment(s.next)) {
			short = append(short, s.next)
		}
	}
	if s.busy = len(short) > 0; !s.busy {
		return
	}
	store.Start(p.Jobs, store.JobRemove, func(devices store.Devices) (struct{}, error) {
		for _, segment := range short {
			bytes, _ := log.SizeOf(segment)
			if err := store.ShrinkSealed(devices.Disk, log.History, segment, bytes); err != nil {
				return struct{}{}, err
			}
		}
		return struct{}{}, nil
	}, func(_ struct{}, err error) {
		if s.busy = false; !p.Store.Check(err) {
			s.revisit(from)
			s.retryAt = now + retryPause
		}
	})
}
