package replica

import (
	"time"

	"tideline/internal/prefetch"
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

// queue keeps each connection's writes in order. They leave through one short line, which is all that there is unless
// the leader is behind. Then each connection has a line of its own before that one, and those are served in turn, a like
// number of bytes each. So a flood or a huge append delays another client by one turn, and not by its whole backlog.
type queue struct {
	turnBytes int
	front     line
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

const (
	// frontTurns is the most that goes straight into the front line, in turns.
	frontTurns = 64
	// foresight is how many writes ahead of the one being decided each step of a prefetch is.
	foresight = 4
	// maxSpareWrites keeps a line that once held a flood from holding that memory for ever.
	maxSpareWrites = 1024
)

func newQueue(turnBytes int) queue { return queue{turnBytes: turnBytes, lines: make(map[origin]*line)} }

func (q *queue) empty() bool { return q.count == 0 }

func (q *queue) has(from origin) bool { return q.lines[from] != nil }

func (q *queue) push(w write) {
	if q.count, q.bytes = q.count+1, q.bytes+w.size; len(q.turns) == 0 && q.bytes <= frontTurns*q.turnBytes {
		q.front.push(w)
		return
	}
	l := q.lines[w.origin]
	if l == nil {
		if last := len(q.spare) - 1; last >= 0 {
			l, q.spare = q.spare[last], q.spare[:last]
		} else {
			l = new(line)
		}
		l.credit, q.lines[w.origin], q.turns = q.turnBytes, l, append(q.turns, l)
	}
	l.push(w)
}

// peek is the write that pop would return.
func (q *queue) peek() *write {
	// A large write is not brought forward early, since it would hold up those that come meanwhile.
	for waiting := len(q.front.waiting()); len(q.turns) > 0 && waiting <= 3*foresight; waiting++ {
		if waiting > 0 && q.turns[0].waiting()[0].size > q.turns[0].credit {
			break
		}
		q.front.push(q.takeTurn())
	}
	return &q.front.waiting()[0]
}

func (q *queue) pop() write {
	q.peek()
	w := q.front.pop()
	q.count, q.bytes = q.count-1, q.bytes-w.size
	foresee(q.front.waiting())
	return w
}

func (q *queue) takeTurn() write {
	l := q.turns[0]
	for l.waiting()[0].size > l.credit {
		l.credit += q.turnBytes
		q.turns = append(q.turns[1:], l)
		l = q.turns[0]
	}
	w := l.pop()
	if l.credit -= w.size; len(l.waiting()) == 0 {
		delete(q.lines, w.origin)
		if q.turns = q.turns[1:]; cap(l.writes) <= maxSpareWrites {
			q.spare = append(q.spare, l)
		}
	}
	return w
}

func (l *line) waiting() []write { return l.writes[l.served:] }

func (l *line) push(w write) {
	if l.served > len(l.writes)/2 {
		kept := copy(l.writes, l.waiting())
		clear(l.writes[kept:])
		l.writes, l.served = l.writes[:kept], 0
	}
	l.writes = append(l.writes, w)
}

func (l *line) pop() write {
	w := l.writes[l.served]
	l.writes[l.served] = write{}
	l.served++
	return w
}

// foresee follows one pointer further for each of three coming appends, so that no step has to wait for memory.
func foresee(coming []write) {
	const batchBytes = 2 << 10 // The processor fetches longer stretches by itself.
	if request := appendAt(coming, 3*foresight-1); request != nil {
		prefetch.Value(request)
	}
	if request := appendAt(coming, 2*foresight-1); request != nil {
		prefetch.Value(&request.Batches[0])
		prefetch.Text(request.Client)
	}
	if request := appendAt(coming, foresight-1); request != nil {
		prefetch.Text(request.Batches[0].Stream)
		prefetch.Bytes(request.Batches[0].Batch, batchBytes)
	}
}

func appendAt(writes []write, at int) (request *wire.AppendRequest) {
	if at < len(writes) {
		request, _ = writes[at].request.(*wire.AppendRequest)
	}
	return request
}
