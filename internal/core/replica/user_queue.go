package replica

import (
	"slices"
	"time"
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

	front line
	lines map[origin]*line // Those with writes waiting.
	turns []*line          // The same, with the one being served first.
	spare []*line
}

type line struct {
	user   *userQueue
	origin origin // Unless it is the front line.
	writes []stretch
	head   int // Stretches before this have left.
	// How many writes have ever joined it and left it.
	joined, served int
	bytes          int
	credit         int // Bytes that it may be served before its turn ends.
	// afterFront is how many writes the front line must have served before this line is.
	afterFront int
}

const (
	// frontTurns is the most that the front line holds, in turns. It must hold all that a leader's sessions let in.
	frontTurns = 32 << 10
	// stretchTurns is the most that the front line is served at a stretch while other lines wait. It earns that back as
	// they are served, so it cannot starve them.
	stretchTurns = 64
	// sparseTurns is the largest write that may join the front line, in turns, unless the queue is told otherwise.
	sparseTurns = 4
	// maxSpareWrites keeps a line that once held a flood from holding that memory for ever.
	maxSpareWrites = 1024
)

func newUserQueue(turnBytes, sparseBytes int) *userQueue {
	u := &userQueue{turnBytes: turnBytes, sparseBytes: sparseBytes, lines: make(map[origin]*line)}
	u.front.user = u
	return u
}

func (u *userQueue) empty() bool { return u.front.empty() && len(u.turns) == 0 }

// push returns how many bytes have joined the front line.
func (u *userQueue) push(s stretch) (inFront int) {
	u.bytes += s.size
	frontBytes, frontLimit := u.front.bytes, frontTurns*u.turnBytes
	if len(u.turns) == 0 {
		u.front.credit = stretchTurns * u.turnBytes
		if s.bundle.Heaviest <= u.sparseBytes && u.front.bytes+s.size <= frontLimit {
			u.front.push(s)
			return s.size
		}
	}
	for w := range s.singly {
		l := u.lines[w.origin()]
		if sparse := l == nil && w.size <= u.sparseBytes; sparse && u.front.bytes+w.size <= frontLimit {
			l = &u.front
		} else if l == nil {
			l = u.openLine(w.origin())
		}
		l.push(w)
	}
	return u.front.bytes - frontBytes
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
	l.afterFront = u.front.joined
	u.lines[from] = l
	u.turns = append(u.turns, l)
	return l
}

// thinFront moves backlogs out of a front line that has stood still, since a light writer would wait behind them all. Each
// connection keeps its first write there, and the rest go to the head of its own line. It returns the bytes that were moved.
func (u *userQueue) thinFront() (moved int) {
	waiting := u.front.waiting()
	u.front.writes, u.front.head, u.front.joined, u.front.bytes = nil, 0, u.front.served, 0
	places := make(map[origin]int) // Of each connection's first write, counted from 1.
	backlogs := make(map[origin][]stretch)
	for _, s := range waiting {
		for w := range s.singly {
			from := w.origin()
			if places[from] == 0 {
				u.front.push(w)
				places[from] = u.front.joined - u.front.served
				continue
			}
			if u.lines[from] == nil {
				u.openLine(from)
			}
			backlogs[from] = append(backlogs[from], w)
			u.lines[from].bytes += w.size
			moved += w.size
		}
	}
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
	for len(u.turns) > 1 && u.turns[0].first().firstSize() > u.turns[0].credit {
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

// serve takes the first writes of the front line, or of the line whose turn it is.
func (u *userQueue) serve(l *line, count int) stretch {
	w := u.leave(l, count)
	l.credit = max(0, l.credit-w.size)
	if l == &u.front {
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

// leave takes the first writes out of a line.
func (u *userQueue) leave(l *line, count int) stretch {
	w := l.pop(count)
	u.noteLeft(l, w)
	return w
}

func (u *userQueue) noteLeft(l *line, w stretch) {
	u.bytes -= w.size
	if l != &u.front && l.empty() {
		delete(u.lines, l.origin)
	}
}

func (u *userQueue) expire(arrivedBy time.Duration, expired func(w stretch, wasInFront bool)) {
	drain := func(l *line) {
		for !l.empty() && l.first().arrivedAt <= arrivedBy {
			expired(u.leave(l, l.first().len()), l == &u.front)
		}
	}
	drain(&u.front)
	for _, l := range u.turns {
		drain(l)
	}
	u.turns = slices.DeleteFunc(u.turns, (*line).empty)
}

func (l *line) first() *stretch { return &l.writes[l.head] }

func (l *line) empty() bool { return l.head == len(l.writes) }

func (l *line) waiting() []stretch { return l.writes[l.head:] }

func (l *line) push(w stretch) {
	l.joined += w.len()
	l.bytes += w.size
	if last := len(l.writes) - 1; last >= l.head && l.writes[last].bundle == w.bundle && l.writes[last].to == w.from {
		l.writes[last].to = w.to
		l.writes[last].size += w.size
		return
	}
	if l.head > len(l.writes)/2 {
		kept := copy(l.writes, l.waiting())
		clear(l.writes[kept:])
		l.writes, l.head = l.writes[:kept], 0
	}
	l.writes = append(l.writes, w)
}

func (l *line) pop(count int) stretch {
	first := l.first()
	w := first.cut(count)
	if first.len() == 0 {
		*first = stretch{}
		l.head++
	}
	l.served += count
	l.bytes -= w.size
	return w
}
