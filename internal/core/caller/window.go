package caller

import (
	"time"

	"tideline/internal/core/wire"
)

// window bounds the bytes of appends in flight on a route, so that a backlog waits here and not in the cluster. Here
// it delays no ping, no other client and no message between replicas, it need not be sent twice if the route is lost,
// and it can still be refused when its time runs out.
//
// Only a queue shrinks it. Each result says how long its write waited in the nodes' queues, and the window moves toward the size
// at which that is wantedQueue. A queue in the network can only be inferred (way.go), and halves it. A commit may take any time,
// since to send less would not shorten that.
type window struct {
	first    int // Config.FlightBytes. A route starts with it, and falls back to it on a congested network.
	earned   int // What may be in flight beyond that.
	inFlight int
	pressed  bool // An append is waiting for room.
	crowded  bool // The last one to be saved had stood in a queue.
	untried  bool // Nothing has been saved since the restart.
	// forCommits is what slow disks have earned it. They are as slow by any route.
	forCommits int
	// commitTime is the longest that the disks took over the last few appends. It outlasts a move too.
	commitTime time.Duration

	habit habit
	way   way
	// How long the last append to be saved had waited in the network, and in all queues together.
	onWay, queued time.Duration
	sentAt        time.Duration
}

const (
	// wantedQueue is long enough that a short stall holds back nobody. Light writers do not wait in it.
	wantedQueue = 100 * time.Millisecond
	// briefQueue is not worth gathering for.
	briefQueue = 10 * time.Millisecond
	// leastInQueue times the first window may be in flight however slow the nodes are. With less, a new append would wait
	// many long round trips behind a modest backlog.
	leastInQueue = 4
	// For each slowCommit that the disks take beyond the first, up to slowestCommits, the least window grows.
	slowCommit, slowestCommits = 200 * time.Millisecond, 10
)

func (w *window) size() int { return w.first + w.earned }

// sluggishness is a delay that says nothing against a route while commits are this slow. Machines that are short of processors take
// about as long over each step of a write through a proxy, and no result reports those waits. See journal/bugs/overload/backlogs-on-starved-machines.md.
func (w *window) sluggishness() time.Duration {
	const steps = 4
	return min(steps*w.commitTime, time.Second)
}

// gathersUntil is when more may be sent. Appends gather for half as long as they are waiting in queues anyway, since those that
// travel together cost both ends far less. So a cluster that falls behind becomes faster.
func (w *window) gathersUntil(now time.Duration) time.Duration {
	if w.inFlight == 0 || w.sentAt == now || w.queued < briefQueue {
		return now
	}
	return w.sentAt + min(w.queued, wantedQueue)/2
}

// open lets an append of any size go while there is room.
func (w *window) open() bool {
	limit := w.size()
	if w.untried {
		limit = max(limit/8, 1)
	}
	w.pressed = w.inFlight >= limit
	return !w.pressed
}

// measure takes in how long an append of this size took to be saved.
func (w *window) measure(now time.Duration, size int, took time.Duration, result *wire.Result) {
	w.habit.observe(now, size, took)
	onWay := max(took-result.LeaderTime-result.ProxyQueueTime, 0)
	w.onWay = w.way.observe(now, onWay, took, w.size() <= leastInQueue*w.first)
}

// adapt takes in the success of an append of this size.
func (w *window) adapt(size int, result *wire.Result) {
	w.untried = false
	queued := result.QueueTime + result.ProxyQueueTime
	w.queued = queued + w.onWay
	w.commitTime = max(result.CommitTime, w.commitTime-w.commitTime/8)
	if w.onWay > max(toleratedQueue, w.sluggishness()) {
		w.earned, w.forCommits, w.crowded = max(w.earned-size/2, 0), 0, false
		w.habit.window = min(w.habit.window, w.earned)
		return
	}
	wanted := max(wantedQueue, result.CommitTime) // A write may have to wait for the commit before its own.
	w.crowded = queued > wanted/2
	// With such disks there is no time to double the window with each round trip.
	w.forCommits = 16 * w.first * int(min(max(result.CommitTime/slowCommit-1, 0), slowestCommits))
	least := w.forCommits
	if queued > wanted {
		least = 0 // The disks have all that they can take, and more would only wait until it was too late.
	}
	if w.crowded || result.CommitTime > slowCommit {
		least += (leastInQueue - 1) * w.first
	}
	least = max(least, w.habit.window-w.first)
	if w.pressed || queued > wanted {
		w.earned += int(int64(size) * (wanted - queued).Microseconds() / max(wanted, queued).Microseconds())
	}
	w.earned = max(w.earned, least)
}

// restart is for a new route after an outage, when every client is about to send its backlog. Until something is saved it sends
// next to nothing, since the outage may not be over, and all that it sends then reaches the next leader twice.
func (w *window) restart() { w.earned, w.crowded, w.untried = w.forCommits, false, w.way.known }
