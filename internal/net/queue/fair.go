package queue

import (
	"slices"
	"sync"
	"sync/atomic"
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
	turns []*Lane[T] // The lanes that hold items and are not paused, in the order of their next turns.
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
	items  []Weighed[T]
	head   int // The items before this one have been taken.
	given  uint64
	credit int // The work left in its turn. It is negative after an item that was larger than that.
	paused bool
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
func (l *Lane[T]) Put(items ...Weighed[T]) (ticket uint64) {return l.PutQ(false,items...)}
func (l *Lane[T]) PutQ(quiet bool,items ...Weighed[T]) (ticket uint64) {
	q := l.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.shut || len(items) == 0 {
		return l.given
	}
	if l.head == len(l.items) && !l.paused {
		if quiet {q.turns = append(q.turns, l)} else {l.awaitTurn()}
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
	q.turns = append(q.turns, l)
}

// Pause says whether the lane misses its turns, and keeps its items.
func (l *Lane[T]) Pause(paused bool) {
	q := l.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	switch {
	case paused == l.paused || l.head == len(l.items):
	case paused:
		q.turns = slices.DeleteFunc(q.turns, func(other *Lane[T]) bool { return other == l })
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
		lane := q.turns[0]
		lane.credit += max(1, q.turnWork/len(q.turns))
		before := lane.credit
		items = lane.take(items)
		work += before - lane.credit

		copy(q.turns, q.turns[1:])
		q.turns = q.turns[:len(q.turns)-1]
		if lane.head < len(lane.items) {
			q.turns = append(q.turns, lane)
		} else {
			lane.credit = 0
		}
	}
	if len(q.turns) > 0 {
		q.bell.Ring()
	}
	return items
}

// take appends items for as long as the lane has credit.
func (l *Lane[T]) take(items []T) []T {
	first, bytes := l.head, 0
	for ; l.credit > 0 && l.head < len(l.items); l.head++ {
		next := &l.items[l.head]
		items = append(items, next.Item)
		l.credit -= next.Work
		bytes += next.Bytes
	}
	clear(l.items[first:l.head])
	l.taken.Add(uint64(l.head - first))
	l.bytes.Add(-int64(bytes))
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
	return items
}

// Shut says that the taker has gone: from now on everything is discarded.
func (q *Fair[T]) Shut() {
	q.mutex.Lock()
	q.shut = true
	q.mutex.Unlock()
	for len(q.Take(nil)) > 0 {
	}
}
