package replica

import (
	"math"
	"slices"
	"time"
)

// queue holds the writes that wait to be decided or forwarded. Users take turns, the same number of bytes each (deficit
// round robin). So a flood or a huge append does not delay other users, and a user gains nothing from having a thousand
// connections. Each user's own writes are shared out in user_queue.go.
type queue struct {
	turnBytes   int
	sparseBytes int                   // The largest write that may join a front line.
	users       map[string]*userQueue // Those with writes waiting.
	turns       []*userQueue          // The same, with the one being served first.
	spare       []*userQueue
	count       int
	bytes       int
	frontBytes  int // In all users' front lines.
	turnedAway  map[origin]refusals
}

func newQueue(turnBytes int) queue {
	return queue{
		turnBytes: turnBytes, sparseBytes: sparseTurns * turnBytes,
		users: make(map[string]*userQueue), turnedAway: make(map[origin]refusals),
	}
}

func (q *queue) empty() bool { return q.count == 0 }

// hasRoom reports whether a write may join. Beyond the limit there is still some room for connections that have nothing
// waiting, and more for users who have little.
func (q *queue) hasRoom(w stretch, limit int) bool {
	if q.bytes < limit {
		return true
	}
	u := q.users[w.user()]
	if u == nil || u.bytes < limit/16 {
		return q.bytes < limit+limit/2
	}
	return u.lines[w.origin()] == nil && q.bytes < limit+limit/4
}

// refusals is an unbroken run of one connection's writes that found no room.
type refusals struct{ first, last time.Duration }

const (
	// starvedAfter is how long a connection is refused before it may use the room that is kept for the starved.
	starvedAfter = time.Second
	// longestBackoff is the longest pause between two refusals of one run.
	longestBackoff = 6 * time.Second
	// maxTurnedAway bounds the memory that refused connections take.
	maxTurnedAway = 4096
)

// admits is hasRoom, with a last reserve for a connection that has long had every write refused. Clients that retry at once
// take each place as it comes free, so one that backs off might never find any. The reserve ends short of the room for users
// who have little, so that many connections cannot take that.
func (q *queue) admits(w stretch, limit int) bool {
	if q.hasRoom(w, limit) {
		return true
	}
	run, known := q.turnedAway[w.origin()]
	if !known || w.arrivedAt-run.last > longestBackoff {
		run.first = w.arrivedAt
	}
	run.last = w.arrivedAt
	if !known && len(q.turnedAway) == maxTurnedAway {
		clear(q.turnedAway) // Those that are still trying begin their wait again.
	}
	q.turnedAway[w.origin()] = run
	u := q.users[w.user()]
	hasBacklog := u != nil && u.lines[w.origin()] != nil
	waited := run.last - run.first
	if waited < starvedAfter || hasBacklog {
		return false
	}
	// Eager clients can be starved too, and would fill the reserve. So it opens with the wait, and whoever has waited longest finds room.
	reserve := limit / 8
	stillClosed := reserve / 2 * int(starvedAfter.Milliseconds()) / int(waited.Milliseconds())
	return q.bytes < limit+limit/4+reserve-stillClosed
}

func (q *queue) push(s stretch) {
	if len(q.turnedAway) > 0 {
		for w := range s.singly {
			delete(q.turnedAway, w.origin())
		}
	}
	u := q.users[s.user()]
	if u == nil {
		u = q.addUser(s.user())
	}
	q.count += s.len()
	q.bytes += s.size
	q.frontBytes += u.push(s)
}

func (q *queue) addUser(name string) *userQueue {
	var u *userQueue
	if last := len(q.spare) - 1; last >= 0 {
		u = q.spare[last]
		q.spare = q.spare[:last]
	} else {
		u = newUserQueue(q.turnBytes, q.sparseBytes)
	}
	u.name = name
	u.credit = q.turnBytes
	q.users[name] = u
	q.turns = append(q.turns, u)
	return u
}

func (q *queue) removeUser(u *userQueue) {
	const maxSpareUsers = 8
	delete(q.users, u.name)
	at := slices.Index(q.turns, u)
	q.turns = slices.Delete(q.turns, at, at+1)
	if len(q.spare) < maxSpareUsers {
		q.spare = append(q.spare, u)
	}
}

// gate is a flow.Window, or a proxy that has one.
type gate interface{ Admits(bytes int) bool }

// next returns the line whose first write should be served, or nil if the gate has room for none.
//
// A gate can have room for small writes while a large one waits. Only the users that it has room for take turns. The
// others keep their places and their credit.
func (q *queue) next(g gate) *line {
	if q.empty() || !g.Admits(0) {
		return nil
	}
	for {
		at, l := q.firstAdmitted(g, 0)
		if l == nil || l.first().firstSize() <= l.user.credit {
			return l
		}
		if _, rival := q.firstAdmitted(g, at+1); rival == nil {
			return l
		}
		l.user.credit += q.turnBytes
		q.turns = append(slices.Delete(q.turns, at, at+1), l.user)
	}
}

// firstAdmitted finds the first user, from a place in the turns on, who has a write that the gate admits.
func (q *queue) firstAdmitted(g gate, from int) (at int, l *line) {
	for at = from; at < len(q.turns); at++ {
		u := q.turns[at]
		if l = u.nextLine(); g.Admits(l.first().firstSize()) {
			return at, l
		}
		if !u.front.empty() && g.Admits(u.front.first().firstSize()) {
			return at, &u.front
		}
	}
	return at, nil
}

// headArrivedAt is when the write that has the turn arrived. The queue must not be empty.
func (q *queue) headArrivedAt() time.Duration { return q.turns[0].nextLine().first().arrivedAt }

// bytesAdmittedBy is how much is waiting that could be sent now.
func (q *queue) bytesAdmittedBy(g gate) int {
	if g.Admits(math.MaxInt) {
		return q.bytes
	}
	return q.frontBytes
}

// turnOf is how many bytes may be served at once from the line that next has just returned. Its first write may be, in any case.
func (q *queue) turnOf(l *line) int {
	bytes, u := math.MaxInt, l.user
	if len(q.turns) > 1 {
		bytes = u.credit
	}
	if isAlone := len(u.turns) == 0 || len(u.turns) == 1 && u.front.empty(); !isAlone {
		bytes = min(bytes, l.credit)
	}
	return bytes
}

// pop takes some writes from the first stretch of the line that next has just returned.
func (q *queue) pop(l *line, count int) stretch {
	u := l.user
	w := u.serve(l, count)
	u.credit = max(0, u.credit-w.size)
	q.noteLeft(w, l == &u.front)
	if u.empty() {
		q.removeUser(u)
	}
	return w
}

func (q *queue) noteLeft(w stretch, wasInFront bool) {
	q.count -= w.len()
	q.bytes -= w.size
	if wasInFront {
		q.frontBytes -= w.size
	}
}

// expire takes out every write that arrived by a moment, each connection's in order.
func (q *queue) expire(arrivedBy time.Duration, expired func(stretch)) {
	for _, u := range slices.Clone(q.turns) {
		u.expire(arrivedBy, func(w stretch, wasInFront bool) {
			q.noteLeft(w, wasInFront)
			expired(w)
		})
		if u.empty() {
			q.removeUser(u)
		}
	}
}

// thin moves the backlogs out of each front line whose first write arrived by a moment.
func (q *queue) thin(arrivedBy time.Duration) {
	for _, u := range q.turns {
		if !u.front.empty() && u.front.first().arrivedAt <= arrivedBy {
			q.frontBytes -= u.thinFront()
		}
	}
}
