package replica

import (
	"slices"
	"time"

	"tideline/internal/core/base/prefetch"
	"tideline/internal/core/wire"
)

// userQueue holds one user's waiting writes. It keeps each connection's in order, and shares the rest fairly, much as
// Linux's fq_codel does.
//
// A small write from a connection with no backlog is sparse. It joins the front line, which is served first and is all
// that there is under a normal load. In an overload backlogs are moved out of it. Any other write waits in a line of its connection's own, and those lines take turns.
type userQueue struct {
	name        string
	turnBytes   int
	sparseBytes int
	credit      int // Bytes that the user may be served before its turn ends.
	bytes       int

	front      line
	frontBytes int
	lines      map[origin]*line // Those with writes waiting.
	turns      []*line          // The same, with the one being served first.
	spare      []*line
}

type line struct {
	user   *userQueue
	origin origin // Unless it is the front line.
	writes []write
	head   int // Writes before this have left.
	served int // How many writes have ever left.
	credit int // Bytes that it may be served before its turn ends.
	// afterFront is how many writes the front line must have served before this line is.
	afterFront int
}

const (
	// frontTurns is the most that the front line holds, in turns. It must hold all that arrives during one slow Flush.
	frontTurns = 1024
	// stretchTurns is the most that the front line is served at a stretch while other lines wait. It earns that back as
	// they are served, so it cannot starve them.
	stretchTurns = 64
	// sparseTurns is the largest write that may join the front line, in turns, unless the queue is told otherwise.
	sparseTurns = 4
	// foresight is how many writes ahead of the one being decided each step of a prefetch is.
	foresight = 4
	// maxSpareWrites keeps a line that once held a flood from holding that memory for ever.
	maxSpareWrites = 1024
)

func newUserQueue(turnBytes, sparseBytes int) *userQueue {
	u := &userQueue{turnBytes: turnBytes, sparseBytes: sparseBytes, lines: make(map[origin]*line)}
	u.front.user = u
	return u
}

func (u *userQueue) empty() bool { return u.front.empty() && len(u.turns) == 0 }

// push returns the line that the write has joined.
func (u *userQueue) push(w write) *line {
	u.bytes += w.size
	var l *line
	if len(u.turns) > 0 {
		l = u.lines[w.origin]
	} else {
		u.front.credit = stretchTurns * u.turnBytes
	}
	sparse := l == nil && w.size <= u.sparseBytes
	if sparse && u.frontBytes+w.size <= frontTurns*u.turnBytes {
		l = &u.front
		u.frontBytes += w.size
	} else if l == nil {
		l = u.openLine(w.origin)
	}
	l.push(w)
	return l
}

func (u *userQueue) openLine(from origin) *line {
	var l *line
	if last := len(u.spare) - 1; last >= 0 {
		l = u.spare[last]
		u.spare = u.spare[:last]
	} else {
		l = &line{user: u}
	}
	l.origin = from
	l.credit = u.turnBytes
	l.afterFront = u.front.served + len(u.front.waiting())
	u.lines[from] = l
	u.turns = append(u.turns, l)
	return l
}

// thinFront moves backlogs out of a front line that has stood still, since a light writer would wait behind them all. Each
// connection keeps its first write there, and the rest go to the head of its own line. It returns the bytes that were moved.
func (u *userQueue) thinFront() (moved int) {
	waiting := u.front.waiting()
	kept := waiting[:0]
	places := make(map[origin]int) // Of each connection's first write, counted from 1.
	backlogs := make(map[origin][]write)
	for _, w := range waiting {
		if places[w.origin] == 0 {
			kept = append(kept, w)
			places[w.origin] = len(kept)
			continue
		}
		if u.lines[w.origin] == nil {
			u.openLine(w.origin)
		}
		backlogs[w.origin] = append(backlogs[w.origin], w)
		moved += w.size
	}
	clear(waiting[len(kept):])
	u.front.writes = u.front.writes[:u.front.head+len(kept)]
	u.frontBytes -= moved
	for _, l := range u.turns {
		if backlog := backlogs[l.origin]; backlog != nil {
			l.writes, l.head = append(backlog, l.waiting()...), 0
		}
		l.afterFront = u.front.served + places[l.origin]
	}
	return moved
}

// nextLine is the line whose turn it is. The user must have a write waiting.
func (u *userQueue) nextLine() *line {
	if !u.front.empty() && (u.front.credit > 0 || len(u.turns) == 0) {
		return &u.front
	}
	for len(u.turns) > 1 && u.turns[0].first().size > u.turns[0].credit {
		l := u.turns[0]
		l.credit += u.turnBytes
		u.turns = append(u.turns[1:], l)
	}
	// A connection's writes in the front line are older than those in its own line, and must go first.
	if u.turns[0].afterFront > u.front.served {
		return &u.front
	}
	return u.turns[0]
}

// serve takes the first write of the front line, or of the line whose turn it is.
func (u *userQueue) serve(l *line) write {
	w := u.leave(l)
	l.credit = max(0, l.credit-w.size)
	if l == &u.front {
		foresee(l.waiting())
		return w
	}
	u.front.credit = min(u.front.credit+w.size, stretchTurns*u.turnBytes)
	if l.empty() {
		u.turns = u.turns[1:]
		if cap(l.writes) <= maxSpareWrites {
			u.spare = append(u.spare, l)
		}
	}
	return w
}

// leave takes the first write out of a line.
func (u *userQueue) leave(l *line) write {
	w := l.pop()
	u.bytes -= w.size
	if l == &u.front {
		u.frontBytes -= w.size
	} else if l.empty() {
		delete(u.lines, w.origin)
	}
	return w
}

func (u *userQueue) expire(arrivedBy time.Duration, expired func(w write, wasInFront bool)) {
	drain := func(l *line) {
		for !l.empty() && l.first().arrivedAt <= arrivedBy {
			expired(u.leave(l), l == &u.front)
		}
	}
	drain(&u.front)
	for _, l := range u.turns {
		drain(l)
	}
	u.turns = slices.DeleteFunc(u.turns, (*line).empty)
}

func (l *line) first() *write { return &l.writes[l.head] }

func (l *line) empty() bool { return l.head == len(l.writes) }

func (l *line) waiting() []write { return l.writes[l.head:] }

func (l *line) push(w write) {
	if l.head > len(l.writes)/2 {
		kept := copy(l.writes, l.waiting())
		clear(l.writes[kept:])
		l.writes, l.head = l.writes[:kept], 0
	}
	l.writes = append(l.writes, w)
}

func (l *line) pop() write {
	w := l.writes[l.head]
	l.writes[l.head] = write{}
	l.head++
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
