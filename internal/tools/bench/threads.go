package bench

import (
	"time"

	"tideline/internal/net/poll"
)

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
