package upkeep

import (
	"time"

	"tideline/internal/core/state"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// Only sealed segments are archived, so a leader seals one early once its first entry has waited long enough.

// archiveLag is since when each segment that is not archived has had an entry, by this replica's steady clock.
// Entries that it finds at its start, or in a snapshot, count from then.
type archiveLag struct {
	waiting []waitingSegment // In order.
}

type waitingSegment struct {
	segment wire.Segment
	since   time.Duration
}

func (l *archiveLag) note(segment wire.Segment, now time.Duration) {
	if len(l.waiting) == 0 || l.waiting[len(l.waiting)-1].segment < segment {
		l.waiting = append(l.waiting, waitingSegment{segment, now})
	}
}

// noteUnseen is for a state whose frames were not seen, so that its last segment may have entries.
func (l *archiveLag) noteUnseen(log *state.Summary, now time.Duration) {
	if log.Entries() > 0 {
		l.note((log.LogID.End - 1).Segment(), now)
	}
}

func (l *archiveLag) forgetBefore(archived wire.Segment) {
	for len(l.waiting) > 0 && l.waiting[0].segment < archived {
		l.waiting = l.waiting[1:]
	}
}

// longest is how long the oldest entry that is not archived has waited.
func (l *archiveLag) longest(now time.Duration) time.Duration {
	if len(l.waiting) == 0 {
		return 0
	}
	return now - l.waiting[0].since
}

// SealIsDue reports whether the leader should end the open segment now. It does not while earlier entries wait too, since an
// archive that is behind or down gains nothing by more segments.
func (u *Upkeep) SealIsDue() bool {
	l := &u.lag
	return u.expiry.purge.point.awaitsSeal(u) || u.expiry.clearance.point.awaitsSeal(u) ||
		u.config.SealAfter > 0 && l.longest(u.now) >= u.config.SealAfter && l.waiting[0].segment == u.Node.Log().Last().End.Segment()
}

// shrinker cuts the files of short segments down to what they hold. Each was allocated whole, so a trickle of entries would
// otherwise take 280 GB of disk a day. It saves nothing: every run goes over the files again.
type shrinker struct {
	next    wire.Segment
	busy    bool
	retryAt time.Duration
}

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
		if isKnown && bytes < int64(segmentBytes)*7/8 && !p.Store.Manifest().Missing.Overlaps(store.WholeSegment(s.next)) {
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
