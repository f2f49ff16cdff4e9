package feed

import (
	"slices"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/strain"
	"tideline/internal/core/wire"
)

const (
	// A read is paced once it is farBehind, and until it is level. One that a fault has set back is not, since its deliveries are awaited.
	farBehind = 5 * time.Second
	// The few streams that are read ahead from the archive may go archiveSpeedup times as fast, so as to replay at ten times their rate.
	archiveSpeedup = 4
	// An express replay may read expressChunks a second, but that is kept between 9/16 and 5/4 of the usual least pace.
	// So on a calm node it always gains on the log, and gains least where the log is busiest.
	expressChunks = 400
)

// pacer makes the reads that are far behind rest between their turns, so that together they keep within what the live log can bear.
// Each gets an equal part of that. A convoy is not paced: it reads one stretch at a time, and saves far more than it costs.
// See journal/decisions/storage/pacing-replays.md.
type pacer struct {
	*Feed
	resting lane
	startAt time.Duration // When the latest new read had its first turn, or will.
	dueAt   time.Duration // When the first of those rests ends.
}

// charge lengthens a read's rest for a message of this cost, which spans so many of the log's entries.
func (p *pacer) charge(r *read, cost int64, spanned wire.Index) {
	pace := p.gauge.Pace(strain.Replay)
	cost, r.uncharged = max(cost, r.uncharged), 0
	if !r.paced {
		r.pacedSince = p.now
	}
	if r.paced = pace.BytesPerSecond != strain.Unlimited && (r.paced && r.backlogged || p.isFarBehind(r.told)); !r.paced {
		return
	}
	p.gauge.Crave()
	until := &r.restUntil
	if r.stripe { // It is one of many that follow one another, here and on at least one other node.
		until, spanned = &r.reader.restUntil, 2*spanned
	}
	const perSecond = int64(time.Second / time.Microsecond)
	reads := int64(max(1, p.convoy.readsInLanes()-p.convoy.boarding.reads()+p.replays.express))
	byCost := cost * perSecond / pace.BytesPerSecond * reads
	level := max(p.gauge.EntriesPerSecond(), 1) * pace.LevelPercent / 100 // At that rate no read rests, whatever it costs.
	least := level
	if r.isExpress {
		least = max(1, min(max(expressChunks*int64(p.config.ChunkBytes)/p.convoy.meanEntryBytes(), level*9/16), level*5/4))
	} else if !r.wholeLog && slices.ContainsFunc(p.replays.running, func(ahead *replay) bool { return ahead.read == r }) {
		least *= archiveSpeedup
	}
	bySpeed := min(int64(spanned), least) * perSecond / least
	if p.convoy.isUnderWay() && (!r.isExpress || p.convoy.isStruggling) && !p.isLeftBehind(r) { // That is how a crowd gains on the log. All who go alone meanwhile may cost as much as one more scan.
		scanRate := level * p.convoy.meanEntryBytes()
		bySpeed = max(bySpeed, cost*perSecond/scanRate*reads)
	}
	// The turn's own time counts as rest. No rest is so long that a reader would take the node for stalled.
	longest := p.config.Patience / 2
	*until = min(max(*until, p.now-longest/8)+time.Duration(min(byCost, bySpeed))*time.Microsecond, p.now+longest)
}

// isLeftBehind reports whether a read has given way for long enough to convoys that will never reach it. It must gain on the log alone.
func (p *pacer) isLeftBehind(r *read) bool {
	return !r.stripe && wire.Index(r.from) < p.convoy.from && p.now-r.pacedSince > 2*p.config.Patience
}

func (p *pacer) isFarBehind(at wire.Index) bool {
	return int64(p.state.Rescues.Between(at, p.state.Entries())) > p.gauge.EntriesPerSecond()*int64(farBehind/time.Second)
}

// stagger spaces out the first turns of a crowd, which nothing has been charged for yet. Each is taken to cost half a chunk.
func (p *pacer) stagger(r *read) {
	rate := p.gauge.Pace(strain.Replay).BytesPerSecond
	if r.started || r.stripe || rate == strain.Unlimited || r.origin == wire.FromIndex && !p.isFarBehind(wire.Index(r.from)) {
		return
	}
	p.startAt = min(max(p.startAt+time.Duration(p.config.ChunkBytes)*time.Second/time.Duration(2*rate), p.now), p.now+p.config.Patience/2)
	r.restUntil = p.startAt
}

func (r *read) restEnd() time.Duration {
	if r.stripe {
		return r.reader.restUntil
	}
	return r.restUntil
}

// holds reports whether a read that needs the disk must rest first.
func (p *pacer) holds(r *read) bool {
	if p.stagger(r); p.now >= r.restEnd() {
		return false
	}
	if len(p.resting.waiting) == 0 || r.restEnd() < p.dueAt {
		p.dueAt = r.restEnd()
	}
	r.waitingSince, r.restUntil = p.now, r.restEnd() // Later stripes must not lengthen this one's rest.
	p.resting.waiting = append(p.resting.waiting, r)
	p.board.Trace(notice.ReplayRested)
	return true
}

func (p *pacer) advance() {
	if len(p.resting.waiting) == 0 || p.now < p.dueAt {
		return
	}
	p.dueAt = p.now + p.config.Patience
	p.resting.waiting = slices.DeleteFunc(p.resting.waiting, func(r *read) bool {
		if p.now < r.restUntil {
			p.dueAt = min(p.dueAt, r.restUntil)
			return r.closed
		}
		p.disk.waiting = p.disk.order.Insert(p.disk.waiting, r.reader.User, r)
		return true
	})
	p.dueAt = max(p.dueAt, p.now+p.config.Pause/4) // Each time, it looks at them all.
}

func (p *pacer) wakeAt(limit time.Duration) time.Duration {
	if len(p.resting.waiting) > 0 {
		limit = min(limit, p.dueAt)
	}
	for _, ahead := range p.replays.running {
		if ahead.restUntil > p.now {
			limit = min(limit, ahead.restUntil)
		}
	}
	return limit
}
