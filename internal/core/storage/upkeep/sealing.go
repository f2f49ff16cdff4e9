package upkeep

import (
	"time"

	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// Only sealed segments are archived, so a leader seals one early once its first change has waited long enough.

// SealIsDue reports whether the leader should end the open segment now. It does not while earlier changes wait too, since an
// archive that is behind or down gains nothing by more segments.
func (u *Upkeep) SealIsDue() bool {
	if u.expiry.purge.point.awaitsSeal(u) || u.expiry.clearance.point.awaitsSeal(u) {
		return true
	}
	waiting := u.changes.from(u.nextToArchive())
	return u.config.SealAfter > 0 && waiting.age(u.now) >= u.config.SealAfter && waiting[0].segment == u.Node.Log().Last().End.Segment()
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
