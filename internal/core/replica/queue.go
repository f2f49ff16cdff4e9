package replica

import (
	"math"
	"slices"
	"time"

	"tideline/internal/core/base/fair"
)

// queue holds the writes that wait to be decided or forwarded. Users take turns, the same number of bytes each (deficit
// round robin). So a flood or a huge append does not delay other users, and a user gains nothing from having a thousand
// connections. Each user's own writes are shared out in user_queue.go.
type queue struct {
	turnBytes   int
	sparseBytes int                    // The largest write that may join a shared line.
	users       map[string]*userQueue  // Those with writes waiting.
	turns       fair.Turns[*userQueue] // The same, with the one being served first.
	spare       []*userQueue
	count       int
	bytes       int
	newest      stretch // The last that was pushed.
}

func newQueue(turnBytes int) queue {
	return queue{turnBytes: turnBytes, sparseBytes: sparseTurns * turnBytes, users: make(map[string]*userQueue)}
}

func (q *queue) empty() bool { return q.count == 0 }

func (q *queue) push(s stretch) {
	u := q.users[s.user()]
	if u == nil {
		u = q.addUser(s.user())
	}
	q.count += s.len()
	q.bytes += s.size
	if s.serial = q.newest.serial; !q.newest.continuesWith(s) {
		s.serial++
	}
	q.newest = s
	u.push(s)
}

func (q *queue) addUser(name string) *userQueue {
	var u *userQueue
	if last := len(q.spare) - 1; last >= 0 {
		u = q.spare[last]
		q.spare = q.spare[:last]
	} else {
		u = newUserQueue(q.turnBytes, q.sparseBytes)
	}
	u.name, u.loads = name, nil
	q.users[name] = u
	q.turns.Join(u, q.turnBytes)
	return u
}

func (q *queue) removeUser(u *userQueue) {
	const maxSpareUsers = 8
	delete(q.users, u.name)
	q.turns.Leave(u)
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
	if len(q.turns) == 1 {
		return q.turns[0].admittedBy(g)
	}
	u := q.turns.Next(q.turnBytes, func(u *userQueue) (bytes int, isReady bool) {
		if l := u.admittedBy(g); l != nil {
			return l.first().firstSize(), true
		}
		return 0, false
	})
	if u == nil {
		return nil
	}
	return u.admittedBy(g)
}

// admittedBy is the line whose turn it is, or else a shared one, if the gate has room for its first write.
func (u *userQueue) admittedBy(g gate) *line {
	if l := u.nextLine(); g.Admits(l.first().firstSize()) {
		return l
	}
	if l := u.nextShared(); !l.empty() && g.Admits(l.first().firstSize()) {
		return l
	}
	return nil
}

// headArrivedAt is when the write that has the turn arrived. The queue must not be empty.
func (q *queue) headArrivedAt() time.Duration { return q.turns[0].nextLine().first().arrivedAt }

// bytesAdmittedBy is how much is waiting that could be sent now.
func (q *queue) bytesAdmittedBy(g gate) int {
	if g.Admits(math.MaxInt) {
		return q.bytes
	}
	small := 0
	for _, u := range q.turns {
		small += u.sharedBytes()
	}
	return small
}

// turnOf is how many bytes may be served at once from the line that next has just returned. Its first write may be, in any case.
func (q *queue) turnOf(l *line) int {
	bytes, u := math.MaxInt, l.user
	if len(q.turns) > 1 {
		bytes = u.Credit
	}
	if l.bytes < u.bytes {
		bytes = min(bytes, stretchTurns*u.turnBytes)
	}
	return bytes
}

// pop takes some writes from the first stretch of the line that next has just returned.
func (q *queue) pop(l *line, count int) stretch {
	u := l.user
	w := u.serve(l, count)
	u.Credit = max(0, u.Credit-w.size)
	q.noteLeft(w)
	if u.empty() {
		q.removeUser(u)
	}
	return w
}

func (q *queue) noteLeft(w stretch) {
	q.count -= w.len()
	q.bytes -= w.size
}

// expire takes out every write that arrived by a moment, each connection's in order.
func (q *queue) expire(arrivedBy time.Duration, expired func(stretch)) {
	for _, u := range slices.Clone(q.turns) {
		u.expire(arrivedBy, func(w stretch) {
			q.noteLeft(w)
			expired(w)
		})
		if u.empty() {
			q.removeUser(u)
		}
	}
}

// watch finds the users who are overloaded: those whose small writes have been waiting since a moment.
func (q *queue) watch(arrivedBy time.Duration) (anyOverloaded bool) {
	for _, u := range q.turns {
		u.watch(arrivedBy)
		anyOverloaded = anyOverloaded || u.loads != nil
	}
	return anyOverloaded
}
