package poll

import (
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"tideline/internal/net/sched"
)

const (
	// fullShare is how busy a shared thread may be and still take another poller. The rest is for bursts, and waits for a core.
	fullShare = 0.4
	// rideTime is how long a poller stays with a thread before it chooses again, by its load as that is then.
	rideTime = 500 * time.Millisecond
	// sharedPeriod is how long a busy shared thread lets work gather.
	sharedPeriod = time.Millisecond
)

// carpool has as few threads as will do serve a group's patient pollers, which are those that only readers use. Each of those has
// little to do in a round, and to wake a thread for it costs about as much again. See journal/measurements/fewer-threads.md.
type carpool struct {
	mutex   sync.Mutex
	threads []*sharedThread
}

type sharedThread struct {
	pool *carpool
	bell chan struct{} // For one that has no riders.

	riders []*rider // The pool's mutex guards the field. A list never changes.
}

type rider struct {
	*poller
	share float64
	until time.Duration
	ended chan struct{}
}

// ride has a shared thread do the poller's rounds for a while, or until it is no longer patient.
func (c *carpool) ride(p *poller) {
	r := &rider{poller: p, share: p.busyShare, until: clock() + rideTime, ended: make(chan struct{})}
	c.mutex.Lock()
	t := c.threadFor(r.share)
	t.riders = append(slices.Clip(t.riders), r)
	first := t.riders[0]
	c.mutex.Unlock()
	ring(t.bell)
	first.schedule(nil)
	<-r.ended
}

func (c *carpool) threadFor(share float64) *sharedThread {
	for _, t := range c.threads {
		total := share
		for _, r := range t.riders {
			total += r.share
		}
		if total <= fullShare || len(t.riders) == 0 {
			return t
		}
	}
	t := &sharedThread{pool: c, bell: make(chan struct{}, 1)}
	c.threads = append(c.threads, t)
	go t.run()
	return t
}

func (t *sharedThread) run() {
	sched.Yield()
	pacer := Pacer{Period: sharedPeriod}
	for {
		handled, areLevel := 0, true
		for _, r := range t.current() {
			served, isLevel := r.serveRound(r.takeEvents(0, true))
			handled, areLevel = handled+served, areLevel && isLevel
			if !r.patience.IsPatient() || clock() >= r.until {
				t.drop(r)
			}
		}
		if !areLevel {
			continue
		}
		if pacer.Rest(handled); !pacer.IsBusy() {
			t.await()
		}
	}
}

func (t *sharedThread) current() []*rider {
	t.pool.mutex.Lock()
	defer t.pool.mutex.Unlock()
	return t.riders
}

func (t *sharedThread) drop(r *rider) {
	t.pool.mutex.Lock()
	defer t.pool.mutex.Unlock()
	t.riders = slices.DeleteFunc(slices.Clone(t.riders), func(other *rider) bool { return other == r })
	close(r.ended)
}

// await sleeps until a rider has something to do, or another comes.
func (t *sharedThread) await() {
	riders := t.current()
	if len(riders) == 0 {
		<-t.bell
		return
	}
	watched := make([]unix.PollFd, 0, otherThreads)
	for _, r := range riders {
		if !r.fallAsleep() {
			return
		}
		watched = append(watched, unix.PollFd{Fd: int32(r.epoll), Events: unix.POLLIN})
	}
	dozeOn(watched, longestDoze)
}
