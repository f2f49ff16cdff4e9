package edge

import (
	"maps"
	"slices"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/wire"
)

const (
	// A read goes back to no other convoy once it has waited for this much longer than it has travelled. Or a stream of later reads could
	// hold it up for ever.
	mostWaited = 5 * time.Second
	// holdFor is how long an excerpt is kept for a slow member, while others want more.
	holdFor = 500 * time.Millisecond
	// recentFor is how far back reads of different streams travel together. Further back, a quiet stream's reader would
	// spend hours behind a busy one's on what it could read in a moment.
	recentFor = time.Minute
)

// convoy is one read of the source, for some reads that are behind the shelf and near one another. So a stream crosses the tunnel
// once however many of its readers are late, and the source passes over that part of its log once however many streams are.
//
// It fetches while a member wants more, and keeps an excerpt until all have had it. A member that is left behind finds another.
type convoy struct {
	excerpts
	members []*read

	askedAs    wire.RequestID
	askedAt    time.Duration
	askedUntil wire.Index
	credit     int
	retry      retry
	since      map[string]wire.Index // The request's streams, and from where the excerpts have each.
	advanced   bool                  // A reply has been kept since the request was last replaced.
	shrunk     bool                  // A member has left since then.
}

// pastEnds is where the source's log ended at each of the last seconds, the oldest first.
type pastEnds struct {
	ends   []wire.Index
	nextAt time.Duration
}

func (p *pastEnds) note(now time.Duration, end wire.Index) {
	if now >= p.nextAt {
		p.ends, p.nextAt = append(p.ends[max(0, len(p.ends)-int(recentFor/time.Second)):], end), now+time.Second
	}
}

func (p *pastEnds) ago(span time.Duration) wire.Index {
	return p.ends[max(0, len(p.ends)-1-int(span/time.Second))]
}

// covers reports whether the excerpts lack nothing of a member's, from where it stands.
func (c *convoy) covers(r *read) bool {
	return r.next >= c.start && !slices.ContainsFunc(r.Streams, func(name string) bool {
		since, asked := c.since[name]
		return !asked || since > r.next
	})
}

// travel finds a late read its convoy, and reports whether that has something for it.
func (e *Edge) travel(r *read) (isDue bool) {
	e.shelf.setFar(r, r.next < e.past.ago(shelfLife) || r.far && r.next < e.past.ago(0))
	c := r.convoy
	if c != nil && r.next >= c.end {
		return false
	}
	if c != nil && c.covers(r) {
		return true
	}
	e.join(r, e.convoyBehind(r))
	return false
}

// convoyBehind is the hindmost that a read should join, or nil. That is behind it by no more than the read is itself late, so those that
// cannot catch up apart soon travel together. What a convoy already holds is of no use, since it may have been removed before the read began.
func (e *Edge) convoyBehind(r *read) (rear *convoy) {
	recent, end, reach := e.past.ago(recentFor), e.tunnel.sourceEnd, wire.Index(0)
	if r.waited < mostWaited {
		reach = end - min(end, max(r.next, recent))
	}
	for _, c := range e.convoys {
		isNear := len(c.members) > 0 && c.end <= r.next && r.next-c.end <= reach
		if isNear && (rear == nil || c.end < rear.end) && (c.end >= recent || slices.Equal(c.members[0].Streams, r.Streams)) {
			rear = c
		}
	}
	return rear
}

// fallBack moves the members that want more to a convoy behind theirs, and reports whether there were any.
func (e *Edge) fallBack(c *convoy) (moved bool) {
	for _, r := range slices.Backward(c.members) {
		if rear := e.convoyBehind(r); r.next >= c.end && rear != nil && rear != c && rear.end <= c.end {
			e.join(r, rear)
			moved = true
		}
	}
	return moved
}

// join makes a new convoy if it is given none.
func (e *Edge) join(r *read, c *convoy) {
	if e.leave(r); c == nil {
		c = &convoy{excerpts: excerpts{start: r.next, end: r.next}}
		e.convoys = append(e.convoys, c)
	} else {
		e.board.Trace(notice.LateReadShared)
	}
	r.convoy, c.members = c, append(c.members, r)
}

func (e *Edge) leave(r *read) {
	if c := r.convoy; c != nil {
		at := slices.Index(c.members, r)
		r.convoy, c.members, c.shrunk = nil, slices.Delete(c.members, at, at+1), true
	}
}

func (e *Edge) tendConvoys() {
	for i := 0; i < len(e.convoys); i++ { // Tending one may add others.
		e.tendConvoy(e.convoys[i])
	}
	e.tendedAt = e.now
	e.convoys = slices.DeleteFunc(e.convoys, func(c *convoy) bool {
		if len(c.members) == 0 {
			e.cancelConvoy(c)
		}
		return len(c.members) == 0
	})
}

func (e *Edge) tendConvoy(c *convoy) {
	hindmost, hindmostDue, until, isWanted := c.end, c.end, wire.Index(0), false
	for _, r := range c.members {
		if hindmost = min(hindmost, r.next); r.far {
			until = max(until, e.tunnel.sourceEnd)
		} else {
			until = max(until, e.shelf.startFor(r))
		}
		if r.next > c.end {
			r.waited += e.now - e.tendedAt
		} else {
			r.waited = max(r.waited-(e.now-e.tendedAt), 0)
		}
		isWanted = isWanted || r.next >= c.end && r.isEager()
		if r.queued {
			hindmostDue = min(hindmostDue, r.next)
		}
	}
	share := max(1, e.config.ShelfBytes/2/len(e.convoys))
	c.dropWhile(func(oldest *excerpt) bool {
		age, isInTheWay := e.now-oldest.cameAt, c.bytes > 2*share || isWanted && c.bytes >= share
		return oldest.Next <= hindmost || oldest.Next <= hindmostDue && (age > shelfLife || age > holdFor && isInTheWay)
	})
	for _, r := range slices.Backward(c.members) {
		if r.next < c.start {
			e.leave(r)
		}
	}
	// A cursor moves only with a message. One comes when a read with an end has reached it, however quiet its streams.
	if c.askedUntil == wire.Forever && until != wire.Forever || c.hasNeedlessStreams(e.now) {
		e.cancelConvoy(c)
	}
	if isWanted && until > c.end && len(c.members) > 0 && e.Ready() && e.now >= c.retry.at {
		e.fetch(c, max(until, e.shelf.end), min(e.config.WindowBytes/2, share-c.bytes))
	}
}

func (c *convoy) hasNeedlessStreams(now time.Duration) bool {
	if !c.shrunk || !c.advanced || now < c.askedAt+holdFor {
		return false
	}
	c.shrunk = false
	return len(c.streams()) < len(c.since)
}

func (c *convoy) streams() map[string]wire.Index {
	streams := map[string]wire.Index{}
	for _, r := range c.members {
		for _, name := range r.Streams {
			since, asked := c.since[name]
			if streams[name] = c.end; asked {
				streams[name] = since
			}
		}
	}
	return streams
}

// fetch lets the source send a convoy so many bytes more.
func (e *Edge) fetch(c *convoy, until wire.Index, bytes int) {
	switch {
	case bytes <= 0, c.askedAs != 0 && c.credit > bytes*3/4, e.fallBack(c):
	case c.askedAs == 0 && e.mayAsk():
		c.askedAs, c.askedAt, c.askedUntil, c.credit, c.since = e.tunnel.newID(e.now), e.now, until, bytes, c.streams()
		e.fetching[c.askedAs] = c
		request := e.shelf.requestFor(slices.Sorted(maps.Keys(c.since)))
		request.ID, request.From, request.Until, request.Credit = c.askedAs, uint64(c.end), until, uint32(bytes)
		e.tunnel.ask(&request)
	case c.askedAs != 0:
		e.tunnel.ask(&wire.Credit{ID: c.askedAs, Bytes: uint32(bytes - c.credit)})
		c.credit = bytes
	}
}

func (e *Edge) cancelConvoy(c *convoy) {
	if c.askedAs != 0 {
		e.tunnel.ask(&wire.Cancel{ID: c.askedAs})
		delete(e.fetching, c.askedAs)
		c.askedAs, c.advanced = 0, false
	}
}

// fetched takes in a reply to a convoy's request. A refusal or a removal concerns some of the members, and the source knows which.
// Only it can read ahead in the archive, too.
func (e *Edge) fetched(c *convoy, reply wire.Message) {
	came, ok := excerptOf(reply)
	passesNewcomer := func(r *read) bool { return c.end <= r.next && r.next < came.Next && !c.covers(r) }
	switch {
	case c.retry.follows(reply, e.now, e.config):
		e.cancelConvoy(c)
		return
	case !ok || came.From != c.end || reply.(*wire.Entries).Distant:
		for _, r := range slices.Backward(c.members) {
			r.alone = true
			e.shelf.setFar(r, false)
			e.leave(r)
			e.steer(r)
		}
		return
	case c.advanced && slices.ContainsFunc(c.members, passesNewcomer):
		e.cancelConvoy(c)
		return
	}
	if reply.(*wire.Entries).Done() {
		delete(e.fetching, c.askedAs)
		c.askedAs = 0
	}
	c.add(came, e.now)
	c.credit, c.advanced = c.credit-came.Bytes, true
	for _, r := range slices.Clone(c.members) {
		e.steer(r)
	}
}
