package poll

import (
	"net"
	"sync"
)

// Round lets a door work for all of a poller's connections at once, on the poller's thread, where their memory is.
// A poller reads, has the gatherer hand over what it has read, does what was posted, and then writes.
type Round struct {
	// Gatherer is for the poller's thread alone. It may be nil.
	Gatherer interface{ HandOver() }

	poller  *poller
	spent   []func()
	hurried bool

	mutex  sync.Mutex
	posted []func()
}

// RoundOf is nil for a connection that has no poller.
func RoundOf(connection net.Conn) *Round {
	if c := beneath(connection); c != nil {
		return &c.poller.round
	}
	return nil
}

// Hurry says that an append is passing through. It is for the poller's thread. A busy poller that has had none lately lets
// other threads go first.
func (r *Round) Hurry() { r.hurried = true }

// Post has the poller do a task soon, after those posted earlier. The task must not block.
func (r *Round) Post(task func()) {
	r.mutex.Lock()
	r.posted = append(r.posted, task)
	isFirst := len(r.posted) == 1
	r.mutex.Unlock()
	if isFirst {
		r.poller.schedule(nil)
	}
}

func (r *Round) handOver() {
	if r.Gatherer != nil {
		r.Gatherer.HandOver()
	}
}

// hasPosted is for a poller that is about to sleep. The ring of the first task may have been spent on serving its writes.
func (r *Round) hasPosted() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.posted) > 0
}

// doPosted reports whether there was anything.
func (r *Round) doPosted() bool {
	r.mutex.Lock()
	r.spent, r.posted = r.posted, r.spent[:0]
	r.mutex.Unlock()
	for _, task := range r.spent {
		task()
	}
	clear(r.spent)
	return len(r.spent) > 0
}
