// Package queue hands batches from many goroutines to one, with a bound in bytes. The taker never waits for a giver.
package queue

import "sync"

// Bell wakes a taker, which may share one among several queues. A ring is kept until it is heard.
type Bell chan struct{}

// NewBell makes a bell that has not rung.
func NewBell() Bell { return make(Bell, 1) }

// Ring never blocks.
func (b Bell) Ring() {
	select {
	case b <- struct{}{}:
	default:
	}
}

// Queue holds items in order. It rings its bell, if that is not nil, for the first item after each Take.
type Queue[T any] struct {
	bell  Bell
	limit int

	mutex sync.Mutex
	items []T
	bytes int
	taken chan struct{} // Not nil while givers are waiting. The next Take closes it.
	rung  bool          // Since the last Take.
	shut  bool
}

// New makes a queue that is full at the limit.
func New[T any](limit int, bell Bell) *Queue[T] { return &Queue[T]{bell: bell, limit: limit} }

// Put adds items and then, if the queue is over its limit, waits until they have been taken. The giver already holds
// their memory, so to wait before adding would save none, and this way givers are served in the order they came.
func (q *Queue[T]) Put(bytes int, items ...T) {
	q.mutex.Lock()
	q.add(bytes, items...)
	q.unlockAndAwaitRoom(func() {})
}

// PutAndCall is Put, but calls the taker in place of ringing its bell. So the taker can work on the giver's goroutine.
func (q *Queue[T]) PutAndCall(taker func(), bytes int, items ...T) {
	q.mutex.Lock()
	q.addQuietly(bytes, items...)
	q.unlockAndAwaitRoom(taker)
}

func (q *Queue[T]) unlockAndAwaitRoom(beforeWaiting func()) {
	if q.bytes > q.limit && q.taken == nil {
		q.taken = make(chan struct{})
	}
	taken := q.taken
	q.mutex.Unlock()
	beforeWaiting()
	if taken != nil {
		<-taken
	}
}

// Bytes is the size of what the queue holds.
func (q *Queue[T]) Bytes() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.bytes
}

// Offer adds an item unless the queue is full, and never waits.
func (q *Queue[T]) Offer(bytes int, item T) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.bytes >= q.limit {
		return false
	}
	q.add(bytes, item)
	return true
}

// OfferQuietly is Offer for a small item that can wait until the taker comes anyway.
func (q *Queue[T]) OfferQuietly(item T) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.bytes < q.limit {
		q.addQuietly(0, item)
	}
}

// Insist adds an item however full the queue is, and never waits. Something else must bound how often it is called.
func (q *Queue[T]) Insist(item T) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.add(0, item)
}

func (q *Queue[T]) add(bytes int, items ...T) {
	if !q.rung && !q.shut {
		q.rung = true
		q.bell.Ring()
	}
	q.addQuietly(bytes, items...)
}

func (q *Queue[T]) addQuietly(bytes int, items ...T) {
	if !q.shut {
		q.items = append(q.items, items...)
		q.bytes += bytes
	}
}

// Take empties the queue. It reuses the memory of spent, an earlier result that the caller has finished with.
func (q *Queue[T]) Take(spent []T) []T {
	clear(spent)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	items := q.items
	q.items, q.bytes = spent[:0], 0
	q.rung = false
	if q.taken != nil {
		close(q.taken)
		q.taken = nil
	}
	return items
}

// Shut says that the taker has gone: from now on everything is discarded, and nobody waits.
func (q *Queue[T]) Shut() {
	q.mutex.Lock()
	q.shut = true
	q.mutex.Unlock()
	q.Take(nil)
}
