package bench

import (
	"runtime"
	"time"

	"tideline/internal/net/poll"
)

// cores is how many the generator may keep busy.
var cores = runtime.GOMAXPROCS(0)

// threads are the pollers of one kind of client. One that is nearly always busy adds its own queue to the waits.
type threads []*poll.Group

// add makes a poller for some of a group's clients, unless the group is small. A few busy clients are faster with goroutines
// of their own.
func (t *threads) add(groupCount int) *poll.Group {
	if groupCount <= 64 {
		return nil
	}
	made := poll.NewGroup(1)
	*t = append(*t, made)
	// A poller keeps one of Go's processors while it naps. If they ran out, every other goroutine would wait for the runtime's
	// monitor to take one back, which looks only every 10 ms.
	runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + 1)
	return made
}

// watch returns a function that gives the share of the time since now for which the busiest was at work.
func (t threads) watch() func() float64 {
	began, before := time.Now(), make([]time.Duration, len(t))
	for i, thread := range t {
		before[i] = thread.Busy()
	}
	return func() (busiest float64) {
		for i, thread := range t {
			busiest = max(busiest, float64(thread.Busy()-before[i])/float64(time.Since(began)))
		}
		return busiest
	}
}
