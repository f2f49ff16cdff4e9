package replica

import (
	"slices"
	"time"

	"tideline/internal/core/base/fair"
)

// line is writes that are served in the order that they joined it.
type line struct {
	user       *userQueue
	origin     origin // Unless connections share it.
	writes     []stretch
	head       int // Stretches before this have left.
	bytes      int
	fair.Share // Bytes that it may be served before its turn ends.
}

func (l *line) isShared() bool { return l == &l.user.front || l == &l.user.backlog }

// goesBefore reports whether a line is served ahead of one for heavier connections. It is while it has credit, and always
// if its write came first, since the other's may be from the same connection.
func (l *line) goesBefore(heavier *line) bool {
	return !l.empty() && (heavier.empty() || l.Credit > 0 || l.first().serial <= heavier.first().serial)
}

func (l *line) isInCredit() bool { return !l.empty() && l.Credit > 0 }

func (l *line) first() *stretch { return &l.writes[l.head] }

func (l *line) empty() bool { return l.head == len(l.writes) }

func (l *line) waiting() []stretch { return l.writes[l.head:] }

func (l *line) push(w stretch) {
	l.bytes += w.size
	if last := len(l.writes) - 1; last >= l.head && l.writes[last].continuesWith(w) {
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
	l.bytes -= w.size
	return w
}

// takeOld takes out the writes that arrived by a moment. One that was held may stand behind newer ones.
func (l *line) takeOld(arrivedBy time.Duration) (old []stretch) {
	kept := slices.DeleteFunc(l.waiting(), func(w stretch) bool {
		if w.arrivedAt > arrivedBy {
			return false
		}
		old = append(old, w)
		l.bytes -= w.size
		return true
	})
	l.writes = l.writes[:l.head+len(kept)]
	return old
}

func (s *stretch) continuesWith(next stretch) bool {
	return s.bundle == next.bundle && s.to == next.from && s.serial == next.serial
}
