package retention

import (
	"slices"
	"time"

	"tideline/internal/core/wire"
)

const (
	// idlePeriod is how often a log is dated even if it is idle or has no retention. A restart then loses little of its uptime,
	// and a retention that is set later knows its entries' ages.
	idlePeriod = 10 * time.Minute
	// checkPeriod is how often a leader compares its clock with the others' even so.
	checkPeriod = time.Minute
)

// calendar is a leader's knowledge of the date. It polls the voters' clocks, and takes two bounds that no minority can move
// the wrong way: one that is not too late for the present, and one that is not too early for when entries were saved.
// With too few right clocks in reach the bounds part, and nothing expires. If most are wrong, the uptime (uptime.go) holds expiry back.
type calendar struct {
	schedule
	poll     *poll
	present  int64           // A time that a majority's clocks have reached, or 0.
	due      *wire.Milestone // Yet to be proposed.
	isUrgent bool            // Writes are waiting for the next poll.
}

// schedule is when the clocks were last polled.
type schedule struct {
	askedAt time.Duration
	asked   moment
	datedAt time.Duration // Of the last poll that was for a milestone.
}

type poll struct {
	id       uint64
	reached  wire.Milestone // How far the log had come before any of the clocks was read.
	awaited  []wire.NodeID
	majority int
	times    []int64
}

// Receive handles the bodies about clocks, and ignores others.
func (k *Keeper) Receive(envelope *wire.Envelope) {
	switch body := envelope.Body.(type) {
	case *wire.ClockQuery:
		k.Node.Send(envelope.From, &wire.ClockReading{ID: body.ID, Time: k.moment.wall})
	case *wire.ClockReading:
		if p := k.calendar.poll; p != nil && p.id == body.ID {
			if slices.Contains(p.awaited, envelope.From) {
				k.noteReading(envelope.From, body.Time)
			}
			p.add(envelope.From, body.Time)
		}
	}
}

func (p *poll) add(voter wire.NodeID, time int64) {
	if at := slices.Index(p.awaited, voter); at >= 0 {
		p.awaited, p.times = slices.Delete(p.awaited, at, at+1), append(p.times, time)
	}
}

func (k *Keeper) readClocks(now time.Duration) {
	c := &k.calendar
	if c.poll != nil && (len(c.poll.awaited) == 0 || now >= c.askedAt+period) {
		k.closePoll()
	}
	goesByTime := k.State.Topics.HasExpiring() || k.State.Topics.HasCompacted() || k.LeastAge() > 0 || len(k.State.ArchiveTerms) > 0
	if c.asked == (moment{}) {
		c.asked = k.moment
	}
	switch {
	case c.isUrgent:
	case now < c.askedAt+period:
		return
	case goesByTime || now >= c.datedAt+idlePeriod:
		c.datedAt = now
	case now < c.askedAt+checkPeriod && !k.moment.hasLeaptSince(c.asked) && k.Node.Conditions.Wall == k.moment.wall:
		return
	}
	voters := k.Node.Log().Membership().Voters()
	c.askedAt, c.asked, c.isUrgent = now, k.moment, false
	c.poll = &poll{
		id: uint64(now), awaited: slices.Clone(voters), majority: len(voters)/2 + 1,
		reached: wire.Milestone{Entries: k.State.Entries(), Segment: k.State.LogID.End.Segment()},
	}
	for _, voter := range voters {
		if voter == k.config.Node {
			c.poll.add(voter, k.moment.wall)
		} else {
			k.Node.Send(voter, &wire.ClockQuery{ID: c.poll.id})
		}
	}
}

func (k *Keeper) closePoll() {
	c, p := &k.calendar, k.calendar.poll
	if c.poll = nil; len(p.times) >= p.majority {
		k.readings.forget(c.asked)
	}
	if c.datedAt != c.askedAt {
		return
	}
	if c.present = 0; len(p.times) < p.majority {
		return
	}
	slices.Sort(p.times)
	c.present = p.times[len(p.times)-p.majority]
	p.reached.Time = p.times[p.majority-1]
	last := k.State.Milestones.Last()
	hasGrown := p.reached.Entries > last.Entries || p.reached.Segment > last.Segment
	isStale := k.uptimeNow()-last.Uptime >= (idlePeriod / 2).Milliseconds()
	if hasGrown || isStale || p.reached.Time < last.Time {
		c.due = &p.reached
	}
}

// Present is a moment that a majority's clocks have reached, or zero. Only a leader knows one.
func (k *Keeper) Present() wire.Moment {
	if !k.countsUptime() {
		return wire.Moment{}
	}
	return wire.Moment{Time: k.calendar.present, Uptime: k.uptimeNow()}
}

// reached is how far the log is sure to have come so many milliseconds ago.
func (k *Keeper) reached(ago int64) wire.Milestone { return k.State.Milestones.Ago(k.Present(), ago) }

// LeastAge is how long delete_old must keep every entry. A sole user pushes out only its own, so it is not held back.
func (k *Keeper) LeastAge() time.Duration {
	if k.config.Shared || k.State.HasSeveralUsers() {
		return k.config.LeastAge
	}
	return 0
}

// AgedBefore is the first segment that may be younger than LeastAge.
func (k *Keeper) AgedBefore() wire.Segment {
	if k.LeastAge() == 0 {
		return k.State.LogID.End.Segment()
	}
	return k.reached(k.LeastAge().Milliseconds()).Segment
}

// SegmentAgo is the first segment that may be younger than so many milliseconds.
func (k *Keeper) SegmentAgo(millis int64) wire.Segment { return k.reached(millis).Segment }
