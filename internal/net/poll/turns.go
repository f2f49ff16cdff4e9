package poll

import (
	"net"
	"time"

	"tideline/internal/core/base/fair"
)

const (
	// userSlice is how much of a poller's time each user's connections get before the next user's.
	userSlice = 500 * time.Microsecond
	// longestRound is how long a poller serves connections before it looks for new events.
	longestRound = 2 * time.Millisecond
	// longestDebt is the most that one side is charged. Any longer, and it was the process that paused.
	longestDebt = 100 * time.Millisecond
)

// ChargeTo says whose connection this is. It must be called before either side is lent.
func ChargeTo(connection net.Conn, user string) {
	if c := beneath(connection); c != nil {
		c.user = user
	}
}

// turns shares a poller's time among users, by deficit round robin. So one user's thousands of busy connections delay
// another user's by about one of them. Only the poller's thread uses it.
type turns struct {
	byUser  map[string]*backlog
	waiting fair.Turns[*backlog] // Those that have a side to serve, in the order of their next turns.
}

// backlog is one user's sides that are due, oldest first.
type backlog struct {
	sides      []*side
	served     int
	fair.Share // In nanoseconds. It is negative after a side that overran the user's slice.
}

func (t *turns) add(s *side) {
	c := s.conn
	if c.backlog == nil {
		if t.byUser == nil {
			t.byUser = make(map[string]*backlog)
		}
		if t.byUser[c.user] == nil {
			t.byUser[c.user] = new(backlog)
		}
		c.backlog = t.byUser[c.user]
	}
	if len(c.backlog.sides) == 0 {
		t.waiting.Join(c.backlog, int(userSlice))
	}
	c.backlog.sides = append(c.backlog.sides, s)
}

// serve goes on until no side is due or the round is over, and returns how many it served.
func (t *turns) serve(clock func() time.Duration, serve func(*side)) (served int) {
	now := clock()
	for until := now + longestRound; len(t.waiting) > 0 && now < until; {
		b := t.waiting.NextInCredit(int(userSlice))
		b.lookAhead()
		serve(b.sides[b.served])
		b.served++
		served++
		began := now
		now = clock()
		b.Credit -= int(min(now-began, longestDebt))
		if b.dropServed(); len(b.sides) == 0 {
			t.waiting.Leave(b)
		}
	}
	return served
}

// lookAhead has the next side's memory arrive while this one is served.
func (b *backlog) lookAhead() {
	if b.served == 0 {
		b.sides[0].conn.footprint.Load()
	}
	if b.served+1 < len(b.sides) {
		b.sides[b.served+1].conn.footprint.Load()
	}
}

func (b *backlog) dropServed() {
	if b.served > len(b.sides)/2 {
		kept := copy(b.sides, b.sides[b.served:])
		clear(b.sides[kept:])
		b.sides = b.sides[:kept]
		b.served = 0
	}
}
