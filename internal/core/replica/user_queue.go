package replica

import (
	"math"
	"slices"
	"time"

	"tideline/internal/core/base/fair"
)

// userQueue holds one user's waiting writes. It keeps each connection's in order, and holds back the heaviest first:
//
//	the front line   is all that there is under a normal load. In an overload a connection may have only a few writes there.
//	the backlog      takes the rest. It is one line, so that bundles stay whole, and an overload makes no append cost more.
//	its own line     takes a connection's large writes, or its flood. Those lines take turns (deficit round robin).
//
// Each of the three has up to half of the service that those above it leave. A write is placed once, as it arrives.
// journal/heaviest-first.md has the alternatives.
type userQueue struct {
	name        string
	turnBytes   int
	sparseBytes int
	fair.Share  // Bytes that the user may be served before its turn ends.
	bytes       int

	front, backlog line
	lines          map[origin]*line  // Those with writes waiting.
	turns          fair.Turns[*line] // The same, with the one being served first.
	spare          []*line

	// loads is nil unless the user is overloaded, so that a normal load pays nothing for it.
	loads  map[origin]load
	jammed bool // The front line is slow even so, and a connection may have only one write there.
}

// load is what a connection has in the shared lines.
type load struct{ frontWrites, backlogBytes int }

const (
	// lightWrites is how many a connection may have in the front line in an overload. A light writer's come in clumps by chance.
	lightWrites = 3
	// jammedAfter more of a wait, the front line is no better a place than the backlog.
	jammedAfter = 70 * time.Millisecond
	// backlogTurns is the most that it may have in the backlog, in turns.
	backlogTurns = 64
	// stretchTurns is the most that a line is served at a stretch while others wait. A shared line earns that back as those
	// below it are served, so it cannot starve them.
	stretchTurns = 64
	// sparseTurns is the largest write that may join a shared line, in turns, unless the queue is told otherwise.
	sparseTurns = 4
	// maxSpareWrites keeps a line that once held a flood from holding that memory for ever.
	maxSpareWrites = 1024
)

func newUserQueue(turnBytes, sparseBytes int) *userQueue {
	u := &userQueue{turnBytes: turnBytes, sparseBytes: sparseBytes, lines: make(map[origin]*line)}
	u.front.user, u.backlog.user = u, u
	return u
}

func (u *userQueue) empty() bool { return u.front.empty() && u.backlog.empty() && len(u.turns) == 0 }

func (u *userQueue) sharedBytes() int { return u.front.bytes + u.backlog.bytes }

func (u *userQueue) push(s stretch) {
	u.bytes += s.size
	if len(u.turns) == 0 {
		u.backlog.Credit = stretchTurns * u.turnBytes
	}
	if len(u.turns) == 0 && u.loads == nil {
		u.front.Credit = stretchTurns * u.turnBytes
		if s.bundle.Heaviest <= u.sparseBytes {
			u.front.push(s)
			return
		}
	}
	for s.len() > 0 {
		run := s.cutConnection()
		own := u.lines[run.origin()]
		if own == nil {
			if u.share(&run, u.sparseBytes, backlogTurns*u.turnBytes); run.len() == 0 {
				continue
			}
			own = u.openLine(run.origin())
		}
		own.push(run)
	}
}

// share moves one connection's writes to the shared lines, until one is too large or the connection's backlog is full.
func (u *userQueue) share(run *stretch, largest, fullBacklog int) {
	from := run.origin()
	has := u.loads[from]
	for run.len() > 0 && run.firstSize() <= largest && has.backlogBytes < fullBacklog {
		if w := run.cut(1); u.loads == nil || has.backlogBytes == 0 && (has.frontWrites == 0 || has.frontWrites < lightWrites && !u.jammed) {
			has.frontWrites++
			u.front.push(w)
		} else {
			has.backlogBytes += w.size
			u.backlog.push(w)
		}
	}
	u.setLoad(from, has)
}

func (u *userQueue) setLoad(from origin, has load) {
	if has == (load{}) {
		delete(u.loads, from)
	} else if u.loads != nil {
		u.loads[from] = has
	}
}

func (u *userQueue) openLine(from origin) *line {
	var l *line
	if last := len(u.spare) - 1; last >= 0 {
		l = u.spare[last]
		u.spare = u.spare[:last]
	} else {
		l = &line{user: u}
	}
	l.origin, l.Credit = from, 0
	u.lines[from] = l
	u.turns.Join(l, u.turnBytes)
	return l
}

// watch begins an overload if the front line's first write arrived by a moment. It ends one that has left no backlog.
func (u *userQueue) watch(arrivedBy time.Duration) {
	stands := !u.front.empty() && u.front.first().arrivedAt <= arrivedBy
	u.jammed = stands && u.front.first().arrivedAt <= arrivedBy-jammedAfter
	if stands {
		u.beginOverload()
	} else if u.backlog.empty() {
		u.loads = nil
	}
}

func (u *userQueue) beginOverload() {
	if u.loads != nil {
		return
	}
	u.loads = make(map[origin]load)
	waiting := u.front.waiting()
	u.front.writes, u.front.head, u.front.bytes = nil, 0, 0
	for _, s := range waiting {
		for s.len() > 0 {
			u.share(new(s.cutConnection()), math.MaxInt, math.MaxInt)
		}
	}
}

// nextShared is the shared line whose turn it is. It is empty if both are.
func (u *userQueue) nextShared() *line {
	if u.front.goesBefore(&u.backlog) {
		return &u.front
	}
	return &u.backlog
}

// nextLine is the line whose turn it is. The user must have a write waiting.
func (u *userQueue) nextLine() *line {
	if len(u.turns) == 0 {
		return u.nextShared()
	}
	own := u.turns[0]
	if len(u.turns) > 1 {
		own = u.turns.Next(u.turnBytes, func(l *line) (bytes int, isReady bool) { return l.first().firstSize(), true })
	}
	if !u.front.goesBefore(own) && !u.backlog.goesBefore(own) {
		return own
	}
	return u.nextShared()
}

// serve takes the first writes of the line whose turn it is. A connection may overdraw its turn, and then misses the next few.
func (u *userQueue) serve(l *line, count int) stretch {
	w := u.leave(l, count)
	l.Credit -= w.size
	if l.isShared() || len(u.turns) == 1 {
		l.Credit = max(l.Credit, 0)
	}
	if l == &u.front {
		return w
	}
	u.front.Credit = min(u.front.Credit+w.size, stretchTurns*u.turnBytes)
	if l == &u.backlog {
		return w
	}
	u.backlog.Credit = min(u.backlog.Credit+w.size, stretchTurns*u.turnBytes)
	if l.empty() {
		u.turns.Leave(l)
		if cap(l.writes) <= maxSpareWrites {
			u.spare = append(u.spare, l)
		}
	}
	return w
}

// leave takes the first writes out of a line.
func (u *userQueue) leave(l *line, count int) stretch {
	w := l.pop(count)
	u.noteLeft(l, w)
	return w
}

func (u *userQueue) noteLeft(l *line, s stretch) {
	u.bytes -= s.size
	if !l.isShared() && l.empty() {
		delete(u.lines, l.origin)
	}
	if !l.isShared() || u.loads == nil {
		return
	}
	for s.len() > 0 {
		run := s.cutConnection()
		has := u.loads[run.origin()]
		if l == &u.front {
			has.frontWrites = max(has.frontWrites-run.len(), 0)
		} else {
			has.backlogBytes -= run.size
		}
		u.setLoad(run.origin(), has)
	}
}

func (u *userQueue) expire(arrivedBy time.Duration, expired func(stretch)) {
	for _, l := range append([]*line{&u.front, &u.backlog}, u.turns...) {
		for !l.empty() && l.first().arrivedAt <= arrivedBy {
			expired(u.leave(l, l.first().len()))
		}
	}
	u.turns = slices.DeleteFunc(u.turns, (*line).empty)
}
