package scrub

import (
	"slices"
	"time"

	"tideline/internal/core/wire"
)

// A task goes to another replica after silencePatience retries without a word, or taskPatience without an outcome.
const silencePatience, taskPatience = 4, 300

// task is an order, and what has come of it.
type task struct {
	order  wire.ScrubOrder
	report wire.ScrubReport
	// disks is those that the read counts for. For any that begins to leave later, it would be too old.
	disks []wire.NodeID

	to       wire.NodeID // 0 while it is nobody's.
	tries    int
	givenAt  time.Duration
	heardAt  time.Duration
	remindAt time.Duration
}

func (t *task) segment() wire.Segment { return t.order.From.Segment() }

func (t *task) isDone() bool { return t.report.Outcome != wire.ScrubRunning }

// dispatcher offers each task to one replica after another, until it is done.
type dispatcher struct {
	*replica
	open []*task
	turn int
}

func (d *dispatcher) add(order wire.ScrubOrder) *task {
	t := &task{order: order}
	d.repeat(t, d.now)
	return t
}

// repeat opens a task afresh, from a time on.
func (d *dispatcher) repeat(t *task, at time.Duration) {
	*t = task{order: t.order, disks: t.disks, remindAt: at}
	t.order.ID = d.Random.Uint64() | 1
	d.open = append(d.open, t)
}

func (d *dispatcher) cancel(tasks ...*task) {
	d.open = slices.DeleteFunc(d.open, func(t *task) bool { return slices.Contains(tasks, t) })
}

func (d *dispatcher) advance() {
	d.open = slices.DeleteFunc(d.open, (*task).isDone)
	for _, t := range d.open {
		if d.now < t.remindAt {
			continue
		}
		if d.now-t.heardAt > silencePatience*d.Retry || d.now-t.givenAt > taskPatience*d.Retry {
			t.to = 0
		}
		if t.to != 0 || d.assign(t) {
			// An order can overtake the commit that it depends on, so the first reminders come soon.
			t.remindAt = d.now + min(max(d.now-t.givenAt, d.Retry/8), d.Retry)
			order := t.order
			d.Tell(t.to, &order)
		}
	}
}

// assign reports whether any replica had room. The leader takes a turn only after a follower has failed, or if it is alone.
func (d *dispatcher) assign(t *task) bool {
	candidates := d.Node.Roster.InTouch()
	if t.tries > 0 || len(candidates) == 0 {
		candidates = append(candidates, d.Self)
	}
	for range candidates {
		d.turn++
		if id := candidates[d.turn%len(candidates)]; d.loadOf(id) < maxJobs {
			t.to, t.givenAt, t.heardAt = id, d.now, d.now
			t.tries++
			return true
		}
	}
	return false
}

func (d *dispatcher) loadOf(id wire.NodeID) (count int) {
	for _, t := range d.open {
		if t.to == id {
			count++
		}
	}
	return count
}

func (d *dispatcher) receive(from wire.NodeID, report *wire.ScrubReport) {
	for _, t := range d.open {
		switch {
		case t.order.ID != report.ID || t.isDone():
		case report.Outcome != wire.ScrubRunning && report.Outcome != wire.ScrubFailed:
			t.report = *report
		case from != t.to:
		case report.Outcome == wire.ScrubFailed:
			t.to, t.remindAt = 0, d.now+min(time.Duration(t.tries), 8)*d.Retry
		default:
			t.heardAt = d.now
		}
	}
}
