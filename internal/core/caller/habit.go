package caller

import "time"

const (
	// habitPeriod is how long a client must have been answered promptly for its rate to count as usual.
	habitPeriod = time.Second
	// habitSpan of that rate may be in flight even in a queue. It is longer than a round trip there, so the client gains on its backlog.
	habitSpan = 250 * time.Millisecond
)

// habit is how much a client appends while nothing queues. After an outage each client's backlog is in proportion to that, and so
// is its least window. With equal windows the busiest writers would fall further behind until all the others had finished. One
// that causes an overload gains nothing, since only its rate before then counts.
type habit struct {
	window   int
	periodAt time.Duration
	bytes    int
	queued   bool
}

// observe takes in the success of an append.
func (h *habit) observe(now time.Duration, size int, took time.Duration) {
	h.bytes, h.queued = h.bytes+size, h.queued || took > wantedQueue
	elapsed := now - h.periodAt
	if elapsed < habitPeriod {
		return
	}
	window := int(int64(h.bytes) * habitSpan.Milliseconds() / elapsed.Milliseconds())
	if h.queued {
		window = h.window * 7 / 8 // A cluster that has lost capacity for good must be able to hold everyone back.
	}
	*h = habit{window: window, periodAt: now}
}
