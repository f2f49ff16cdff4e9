package proxy

import (
	"time"

	"tideline/internal/core/wire"
)

const (
	offloadPeriod = 250 * time.Millisecond
	// backedUpPeriods is how many periods in a row the leader's writes must be late. A single stall ends sooner.
	backedUpPeriods = 2
	// queueMargin is added to twice the time that a write takes with no queue. A write that takes longer is late.
	queueMargin = 20 * time.Millisecond
	// transitMargin is how much longer than a round trip frames take to reach any follower, if the links are to blame.
	// A follower that is short of processors adds up to 10 ms, and proxies would only add to its work.
	transitMargin = 20 * time.Millisecond

	// The leader takes its clients back once the load has been within its reach for a while. That wait grows each time,
	// since a load that is only just within reach backs it up again.
	leastResumeWait, mostResumeWait = 2 * time.Second, 10 * time.Minute
	resumeBackoff                   = 4
)

// Offload decides whether clients should write to the leader or through proxies.
//
// A write that goes straight to the leader saves a round trip, and does not wait behind a follower's readers. But the
// leader must then send its bytes to every follower. So clients write to the leader until its links are backed up, and then through
// proxies until the load is no more than a leader has been seen to carry. Only speed depends on this.
//
// Proxies spare only the links. A forwarded write costs the leader's turn as much as a direct one, and every other node more.
// So writes that are late because the turn or the disks are full move nobody (journal/decisions/writes/leader-or-proxy.md).
//
// The leader says which in every result. The other nodes keep track of that, so a new leader carries on as the old one did.
type Offload struct {
	leastRate    int // All rates are in bytes a second.
	segmentBytes int

	on         bool
	rate       int // Of the log, smoothed.
	directPeak int // The highest rate that the log has had while clients wrote to the leader.

	leastRoundTrip time.Duration
	transit        time.Duration // See SetTransit.
	latePeriods    int           // In a row.
	overloadedAt   time.Duration // When the load was last beyond the leader's reach.
	resumeWait     time.Duration

	period period
	// turnFullAt is when the last Flush ended, if it left writes that the window had room for. Otherwise it is 0.
	turnFullAt time.Duration
}

type period struct {
	began                  time.Duration
	logEnd                 uint64 // When it began.
	directBytes, lateBytes int
	// The same for the writes that came through proxies.
	proxiedBytes, lateProxiedBytes int
	turnFull                       time.Duration // How long writes waited for nothing but the turn.
}

// NewOffload is for a leader that can always take leastRate bytes a second by itself. If that is 0, clients always use proxies.
func NewOffload(leastRate, segmentBytes int) Offload {
	return Offload{leastRate: leastRate, segmentBytes: segmentBytes}
}

// On reports whether clients should use proxies.
func (o *Offload) On() bool { return o.on || o.leastRate == 0 }

// BackedUp reports whether that is because the leader could not carry them.
func (o *Offload) BackedUp() bool { return o.on && o.leastRate != 0 }

// Saved takes note of a write from one of the leader's own clients, which took this long. The round trip to a majority and
// the time of a sync are as lately measured.
func (o *Offload) Saved(bytes int, took, roundTrip, sync time.Duration) {
	o.period.directBytes += bytes
	if o.isLate(took, roundTrip, sync) {
		o.period.lateBytes += bytes
	}
}

// SavedForProxy is Saved for a write that a proxy has forwarded.
func (o *Offload) SavedForProxy(bytes int, took, roundTrip, sync time.Duration) {
	if !o.on {
		return
	}
	o.period.proxiedBytes += bytes
	if o.isLate(took, roundTrip, sync) {
		o.period.lateProxiedBytes += bytes
	}
}

func (o *Offload) isLate(took, roundTrip, sync time.Duration) bool {
	// A full link lengthens the round trip too, so only the least that this leader has seen excuses a write.
	if o.leastRoundTrip == 0 || roundTrip < o.leastRoundTrip {
		o.leastRoundTrip = roundTrip
	}
	return took > 2*(o.leastRoundTrip+sync)+queueMargin && o.transit > o.leastRoundTrip+transitMargin
}

// SetTransit says how long frames are taking to reach the nearest follower, and to be reported there.
func (o *Offload) SetTransit(transit time.Duration) { o.transit = transit }

// TurnIsFull says that this Flush leaves writes undecided for want of time alone.
func (o *Offload) TurnIsFull(now time.Duration) { o.turnFullAt = now }

// Follow takes the leader's word for it.
func (o *Offload) Follow(on bool) { o.on = on }

// Advance ends the period if it is time. The log is committed up to a position.
func (o *Offload) Advance(now time.Duration, commit wire.Position, leads bool) {
	if o.turnFullAt != 0 {
		o.period.turnFull += now - o.turnFullAt
		o.turnFullAt = 0
	}
	ended := o.period
	elapsed := now - ended.began
	if elapsed < offloadPeriod {
		return
	}
	// Positions leap at the end of each segment, so their differences are not bytes.
	logEnd := uint64(commit.Segment())*uint64(o.segmentBytes) + uint64(commit.Within())
	o.period = period{began: now, logEnd: logEnd}
	perSecond := func(bytes int) int { return int(int64(bytes) * 1000 / elapsed.Milliseconds()) }

	// A follower's log may leap, when it starts or catches up. So only a leader learns a peak.
	if ended.logEnd != 0 && logEnd >= ended.logEnd {
		const smoothing = 2
		o.rate += (perSecond(int(logEnd-ended.logEnd)) - o.rate) / smoothing
	}
	linksAreBackedUp := func(lateBytes, bytes int) bool {
		return lateBytes > bytes*3/4 && perSecond(bytes) >= o.leastRate && ended.turnFull < elapsed/4
	}
	switch {
	case !leads:
		o.leastRoundTrip = 0
		o.latePeriods = 0
		o.overloadedAt = now
	case o.on:
		o.considerResuming(now, linksAreBackedUp(ended.lateProxiedBytes, ended.proxiedBytes))
	default:
		o.directPeak = max(o.directPeak, min(o.rate, perSecond(ended.directBytes)))
		o.considerOffloading(now, linksAreBackedUp(ended.lateBytes, ended.directBytes))
	}
}

func (o *Offload) considerOffloading(now time.Duration, backedUp bool) {
	if !backedUp {
		o.latePeriods = 0
		return
	}
	o.latePeriods++
	if o.latePeriods < backedUpPeriods {
		return
	}
	o.on = true
	o.latePeriods = 0
	o.overloadedAt = now
	o.resumeWait = min(max(resumeBackoff*o.resumeWait, leastResumeWait), mostResumeWait)
}

// considerResuming does not go by the rate alone. While the leader is backed up, that is what the links allow, and not what is offered.
func (o *Offload) considerResuming(now time.Duration, backedUp bool) {
	if backedUp || o.rate > max(o.directPeak, o.leastRate) {
		o.overloadedAt = now
	}
	if now-o.overloadedAt >= max(o.resumeWait, leastResumeWait) {
		o.on = false
	}
}
