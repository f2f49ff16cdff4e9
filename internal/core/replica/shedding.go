package replica

import (
	"cmp"
	"slices"
	"time"
)

// A queue takes every write, and when it is over its limit it sheds the newest of whoever has most, as fq_codel does. To refuse
// arrivals instead would give each free place to the client that retries most eagerly (journal/decisions/writes/heaviest-first.md).

// shed brings the queue within a limit, apart from the newest write of its heaviest connection, so that a write of any size can pass.
// It goes a little further, since to find the heaviest takes a look at every connection.
func (q *queue) shed(limit int, refuse func(stretch)) {
	if q.bytes <= limit {
		return
	}
	for _, u := range q.turns {
		u.beginOverload()
	}
	for target := limit - limit/16; ; {
		u := slices.MaxFunc(q.turns, func(a, b *userQueue) int { return cmp.Compare(a.bytes, b.bytes) })
		if u.backlog.empty() && len(u.turns) == 0 && u.heldBytes > 0 {
			u.demoteAll()
		}
		l := u.heaviestLine()
		for half := l.bytes / 2; l.bytes > half; {
			if last := l.last(); q.bytes-last.bundle.Senders[last.to-1].Weight < target {
				return
			}
			w := u.dropLast(l)
			q.noteLeft(w)
			refuse(w)
		}
		if u.empty() {
			q.removeUser(u)
		}
	}
}

// shedLate refuses the backlogs of the users whose light writes have been waiting since a moment. A backlog could then not be served in
// time either, and its share of the service would go to writes that their senders have given up and sent again.
func (q *queue) shedLate(arrivedBy time.Duration, refuse func(stretch)) {
	for _, u := range q.turns {
		if u.front.empty() || u.front.first().arrivedAt > arrivedBy {
			continue
		}
		for len(u.turns) > 0 || !u.backlog.empty() {
			late := u.dropLast(u.heaviestLine())
			q.noteLeft(late)
			refuse(late)
		}
	}
}

// demoteAll is for when the connections with held writes are the heaviest that are left.
func (u *userQueue) demoteAll() {
	for _, s := range u.front.waiting() {
		for s.len() > 0 {
			run := s.cutConnection()
			has := u.loads[run.origin()]
			u.demote(&has, u.lastSerial)
			u.setLoad(run.origin(), has)
		}
	}
}

// heaviestLine holds the heaviest connection's newest write, or else that of one with a backlog. It is the front line only if
// there is no other.
func (u *userQueue) heaviestLine() *line {
	if len(u.turns) > 0 {
		own := slices.MaxFunc(u.turns, func(a, b *line) int { return cmp.Compare(a.bytes, b.bytes) })
		if u.backlog.empty() {
			return own
		}
		if newest := u.backlog.last(); own.bytes+u.loads[own.origin].backlogBytes >= u.loads[newest.origin()].backlogBytes {
			return own
		}
	}
	if u.backlog.empty() {
		return &u.front
	}
	return &u.backlog
}

// dropLast takes the newest write out of a line.
func (u *userQueue) dropLast(l *line) stretch {
	w := l.last()
	if older := w.cut(w.len() - 1); older.len() > 0 {
		l.writes[len(l.writes)-1] = older
	} else {
		l.writes = slices.Delete(l.writes, len(l.writes)-1, len(l.writes))
	}
	l.bytes -= w.size
	u.noteLeft(l, w)
	if !l.isShared() && l.empty() {
		u.turns = slices.DeleteFunc(u.turns, (*line).empty)
	}
	return w
}

func (l *line) last() stretch { return l.writes[len(l.writes)-1] }
