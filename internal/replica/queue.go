package replica

import (
	"time"

	"tideline/internal/wire"
)

// write is a request that waits for the leader's decision.
type write struct {
	origin    origin
	request   wire.Write
	size      int
	arrivedAt time.Duration
}

// origin is where a result must go: to a connection of this replica, or if via is set, of that run of a follower.
type origin struct {
	connection Connection
	via        wire.NodeID
	boot       wire.Boot
}

// queue keeps each connection's writes in order, and serves the connections in turn, a like number of bytes each. So a
// flood or a huge append delays another client by one turn, and not by its whole backlog.
type queue struct {
	turnBytes int
	lines     map[origin]*line // Those with writes waiting.
	turns     []*line          // The same, with the one being served first.
	spare     []*line
	count     int
	bytes     int
}

type line struct {
	writes []write
	served int
	credit int // Bytes that it may be served before its turn ends.
}

// maxSpareWrites keeps a line that once held a flood from holding that memory for ever.
const maxSpareWrites = 1024

func newQueue(turnBytes int) queue { return queue{turnBytes: turnBytes, lines: make(map[origin]*line)} }

func (q *queue) empty() bool { return q.count == 0 }

func (q *queue) has(from origin) bool { return q.lines[from] != nil }

func (q *queue) push(w write) {
	l := q.lines[w.origin]
	if l == nil {
		if last := len(q.spare) - 1; last >= 0 {
			l, q.spare = q.spare[last], q.spare[:last]
		} else {
			l = new(line)
		}
		l.credit, q.lines[w.origin], q.turns = q.turnBytes, l, append(q.turns, l)
	}
	if l.served > len(l.writes)/2 {
		kept := copy(l.writes, l.writes[l.served:])
		clear(l.writes[kept:])
		l.writes, l.served = l.writes[:kept], 0
	}
	l.writes, q.count, q.bytes = append(l.writes, w), q.count+1, q.bytes+w.size
}

// peek is the write that pop would return.
func (q *queue) peek() *write {
	for {
		l := q.turns[0]
		if next := &l.writes[l.served]; next.size <= l.credit {
			return next
		}
		l.credit += q.turnBytes
		q.turns = append(q.turns[1:], l)
	}
}

func (q *queue) pop() write {
	next := q.peek()
	w, l := *next, q.turns[0]
	*next = write{}
	l.served, l.credit, q.count, q.bytes = l.served+1, l.credit-w.size, q.count-1, q.bytes-w.size
	if l.served == len(l.writes) {
		delete(q.lines, w.origin)
		if q.turns = q.turns[1:]; cap(l.writes) <= maxSpareWrites {
			l.writes, l.served, q.spare = l.writes[:0], 0, append(q.spare, l)
		}
	}
	return w
}
