package replica

import (
	"math"
	"slices"
	"time"

	"tideline/internal/core/base/fair"
)

// userQueue holds one user's waiting writes. It keeps each connection's in order, and holds back the heaviest first:
//
//	the front line   is all that there is under a normal load. In an overload a connection has one place there, which its few writes take in turn.
//	the backlog      takes those of a connection that has more. It is one line, so that bundles stay whole, and an overload makes no append cost more.
//	its own line     takes a connection's large writes, or its flood. Those lines take turns (deficit round robin).
//
// Each of the three has up to half of the service that those above it leave. A write is placed once, as it arrives.
// journal/decisions/writes/heaviest-first.md has the alternatives.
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
	loads      map[origin]load
	heldBytes  int
	lastSerial uint64
}

// load is what a connection has waiting, apart from its own line.
type load struct {
	frontWrites, backlogBytes int
	// held is a light connection's writes that wait for its place in the front line. It then has none in any other line.
	held []stretch
}

const (
	// lightWrites is how many a connection may have waiting and stay out of the backlog. A light writer's come in clumps by chance.
	lightWrites = 3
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

func (u *userQueue) sharedBytes() int { return u.front.bytes + u.heldBytes + u.backlog.bytes }

func (u *userQueue) push(s stretch) {
	u.bytes += s.size
	u.lastSerial = s.serial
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
			if u.share(&run, u.sparseBytes, backlogTurns*u.turnBytes, true); run.len() == 0 {
				continue
			}
			own = u.openLine(run.origin())
		}
		own.push(run)
	}
}

// share moves one connection's writes to the shared lines, until one is too large or the connection's backlog is full.
func (u *userQueue) share(run *stretch, largest, fullBacklog int, mayBeLight bool) {
	from := run.origin()
	has := u.loads[from]
	// A burst that no light connection sends stays whole. Each piece would be decided, logged and answered by itself.
	isHeavy := has.backlogBytes > 0 || run.len() > 2*lightWrites
	if u.loads != nil && isHeavy && run.bundle.Heaviest <= largest && run.size <= fullBacklog-has.backlogBytes {
		u.demote(&has, run.serial)
		has.backlogBytes += run.size
		u.backlog.push(run.cut(run.len()))
	}
	for run.len() > 0 && run.firstSize() <= largest && has.backlogBytes < fullBacklog {
		switch w := run.cut(1); {
		case u.loads == nil || has.isEmpty():
			has.frontWrites++
			u.front.push(w)
		case mayBeLight && has.backlogBytes == 0 && u.isLight(has.frontWrites+len(has.held), w.size):
			has.held = append(has.held, w)
			u.heldBytes += w.size
		default:
			u.demote(&has, w.serial)
			has.backlogBytes += w.size
			u.backlog.push(w)
		}
	}
	if run.len() > 0 {
		u.demote(&has, run.serial)
	}
	u.setLoad(from, has)
}

// isLight reports whether a connection with so many writes waiting may hold another. It may hold more than lightWrites of small ones.
func (u *userQueue) isLight(waiting, size int) bool {
	return waiting < lightWrites || waiting < 2*lightWrites && waiting*size < u.turnBytes*3/2
}

func (l load) isEmpty() bool { return l.frontWrites == 0 && l.backlogBytes == 0 }

// demote moves a connection's held writes to the backlog. They count as new there, so they cannot pass its write in the front line.
func (u *userQueue) demote(has *load, serial uint64) {
	for _, w := range has.held {
		w.serial = serial
		u.heldBytes -= w.size
		has.backlogBytes += w.size
		u.backlog.push(w)
	}
	has.held = nil
}

// noteReturned counts writes that are put back in the front line.
func (u *userQueue) noteReturned(s stretch) {
	for u.loads != nil && s.len() > 0 {
		run := s.cutConnection()
		has := u.loads[run.origin()]
		has.frontWrites += run.len()
		u.setLoad(run.origin(), has)
	}
}

func (u *userQueue) setLoad(from origin, has load) {
	if has.isEmpty() {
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
	if !u.front.empty() && u.front.first().arrivedAt <= arrivedBy {
		u.beginOverload()
	} else if u.backlog.empty() && u.heldBytes == 0 {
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
	counts := make(map[origin]int) // To hold a heavy connection's first writes would only split their bundles.
	for _, s := range waiting {
		for s.len() > 0 {
			run := s.cutConnection()
			counts[run.origin()] += run.len()
		}
	}
	for _, s := range waiting {
		for s.len() > 0 {
			run := s.cutConnection()
			from := run.origin()
			u.share(&run, math.MaxInt, math.MaxInt, counts[from] <= lightWrites && u.lines[from] == nil)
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
	// With no earlier write in the shared lines, a connection need not wait for all that came before it.
	if u.loads != nil && u.loads[own.origin].isEmpty() && !u.front.isInCredit() && !u.backlog.isInCredit() {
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
			has.frontWrites -= run.len()
		} else {
			has.backlogBytes -= run.size
		}
		if has.frontWrites == 0 && len(has.held) > 0 {
			u.heldBytes -= has.held[0].size
			u.front.push(has.held[0])
			has.frontWrites, has.held = 1, has.held[1:]
		}
		u.setLoad(run.origin(), has)
	}
}

func (u *userQueue) expire(arrivedBy time.Duration, expired func(stretch)) {
	for _, l := range append([]*line{&u.front, &u.backlog}, u.turns...) {
		// Held writes take the places of those that leave, and may be as old.
		for old := l.takeOld(arrivedBy); len(old) > 0; old = l.takeOld(arrivedBy) {
			for _, w := range old {
				u.noteLeft(l, w)
				expired(w)
			}
		}
	}
	u.turns = slices.DeleteFunc(u.turns, (*line).empty)
}
