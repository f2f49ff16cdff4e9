package queue

import (
	"sync"
	"sync/atomic"

	"tideline/internal/core/base/fair"
)

// Fair is a queue with one lane for each user, which its taker serves by deficit round robin. So a user who sends a
// flood, or requests that are slow to serve, delays another user by one turn and not by the whole backlog.
//
// A giver never waits, because it may be a poller that serves other users too. It must instead stop taking in requests
// while its lane holds too many bytes.
type Fair[T any] struct {
	bell     Bell
	turnWork int

	mutex sync.Mutex
	turns fair.Turns[*Lane[T]] // The lanes that hold items and are not paused, in the order of their next turns.
	shut  bool
}

// Weighed is an item with the memory that it holds and the work that it will give the taker.
type Weighed[T any] struct {
	Item        T
	Bytes, Work int
}

// Lane holds one user's items, in order.
type Lane[T any] struct {
	queue *Fair[T]
	eased Bell

	bytes atomic.Int64
	taken atomic.Uint64

	// The queue's mutex guards the rest.
	items      []Weighed[T]
	head       int // The items before this one have been taken.
	given      uint64
	fair.Share // The work left in its turn. It is negative after an item that was larger than that.
	paused     bool
}

// keptItems is the most capacity that an empty lane keeps.
const keptItems = 1 << 14

// NewFair makes a queue whose Take returns about turnWork of work.
func NewFair[T any](turnWork int, bell Bell) *Fair[T] {
	return &Fair[T]{bell: bell, turnWork: turnWork}
}

// NewLane adds a lane. Its bell is rung whenever items are taken from it.
func (q *Fair[T]) NewLane(eased Bell) *Lane[T] { return &Lane[T]{queue: q, eased: eased} }

// Put adds items. It returns a ticket for the last of them, which Holds takes.
func (l *Lane[T]) Put(items ...Weighed[T]) (ticket uint64) {
	q := l.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.shut || len(items) == 0 {
		return l.given
	}
	if l.head == len(l.items) && !l.paused {
		l.awaitTurn()
	}
	bytes := 0
	for i := range items {
		bytes += items[i].Bytes
	}
	l.items = append(l.items, items...)
	l.bytes.Add(int64(bytes))
	l.given += uint64(len(items))
	return l.given
}

func (l *Lane[T]) awaitTurn() {
	q := l.queue
	if len(q.turns) == 0 {
		q.bell.Ring()
	}
	q.turns.Join(l, 1) // Its share depends on who else has come by the next Take.
}

// Pause says whether the lane misses its turns, and keeps its items.
func (l *Lane[T]) Pause(paused bool) {
	q := l.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	switch {
	case paused == l.paused || l.head == len(l.items):
	case paused:
		q.turns.Leave(l)
	default:
		l.awaitTurn()
	}
	l.paused = paused
}

// Bytes is the memory that the lane's items hold.
func (l *Lane[T]) Bytes() int { return int(l.bytes.Load()) }

// Holds reports whether the item with this ticket is still waiting.
func (l *Lane[T]) Holds(ticket uint64) bool { return l.taken.Load() < ticket }

// Take returns one turn's items, and rings the bell again if more are left. It reuses the memory of spent, an earlier
// result that the caller has finished with.
func (q *Fair[T]) Take(spent []T) []T {
	clear(spent)
	items := spent[:0]
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for work := 0; work < q.turnWork && len(q.turns) > 0; {
		lane := q.turns.NextInCredit(q.quantum())
		next := lane.take()
		items, work = append(items, next.Item), work+next.Work
		if lane.Credit -= next.Work; lane.head == len(lane.items) {
			lane.Credit = 0
			q.turns.Leave(lane)
		}
	}
	if len(q.turns) > 0 {
		q.bell.Ring()
	}
	return items
}

// quantum lets each Take serve every lane.
func (q *Fair[T]) quantum() int { return max(1, q.turnWork/max(len(q.turns), 1)) }

func (l *Lane[T]) take() (next Weighed[T]) {
	next, l.items[l.head] = l.items[l.head], next
	l.head++
	l.taken.Add(1)
	l.bytes.Add(-int64(next.Bytes))
	l.eased.Ring()

	if l.head > len(l.items)/2 {
		kept := copy(l.items, l.items[l.head:])
		clear(l.items[l.head:])
		l.items = l.items[:kept]
		l.head = 0
	}
	if len(l.items) == 0 && cap(l.items) > keptItems {
		l.items = nil
	}
	return next
}

// Shut says that the taker has gone: from now on everything is discarded.
func (q *Fair[T]) Shut() {
	q.mutex.Lock()
	q.shut = true
	q.mutex.Unlock()
	for len(q.Take(nil)) > 0 {
	}
}
