// Package timeline is virtual time: a queue of things to do, and coroutines that let straight-line code wait in it.
// Only one of them ever runs at a time, and their order depends on nothing but the calls made here.
package timeline

import "time"

// Timeline runs functions in order of time, and in order of scheduling within one instant.
type Timeline struct {
	now       time.Duration
	heap      []appointment
	scheduled uint64
}

type appointment struct {
	at     time.Duration
	serial uint64
	do     func()
}

func (a *appointment) before(b *appointment) bool {
	return a.at < b.at || a.at == b.at && a.serial < b.serial
}

// Now is the time since the run began.
func (t *Timeline) Now() time.Duration { return t.now }

// After schedules do after a delay.
func (t *Timeline) After(delay time.Duration, do func()) { t.At(t.now+delay, do) }

// At schedules do for a time, or for now if that has passed.
func (t *Timeline) At(at time.Duration, do func()) {
	t.scheduled++
	fresh := appointment{at: max(at, t.now), serial: t.scheduled, do: do}
	t.heap = append(t.heap, fresh)
	hole := len(t.heap) - 1
	for parent := (hole - 1) / 2; hole > 0 && fresh.before(&t.heap[parent]); parent = (hole - 1) / 2 {
		t.heap[hole], hole = t.heap[parent], parent
	}
	t.heap[hole] = fresh
}

// Step moves time to the next appointment and keeps it. It reports false if there is none.
func (t *Timeline) Step() bool {
	if len(t.heap) == 0 {
		return false
	}
	next, size := t.heap[0], len(t.heap)-1
	last, hole := t.heap[size], 0
	for child := 1; child < size; child = 2*hole + 1 {
		if child+1 < size && t.heap[child+1].before(&t.heap[child]) {
			child++
		}
		if !t.heap[child].before(&last) {
			break
		}
		t.heap[hole], hole = t.heap[child], child
	}
	t.heap[hole], t.heap[size] = last, appointment{}
	t.heap = t.heap[:size]
	t.now = next.at
	next.do()
	return true
}

// Alarm is a timer that is moved far more often than it rings, so moving it later costs nothing.
type Alarm struct {
	timeline *Timeline
	ring     func()
	visit    func() // look, bound once.
	due      time.Duration
	queued   time.Duration // The earliest appointment that will look at due.
}

// Never is a time that does not come.
const Never = time.Duration(1<<63 - 1)

// NewAlarm returns an alarm that is not set.
func (t *Timeline) NewAlarm(ring func()) *Alarm {
	a := &Alarm{timeline: t, ring: ring, due: Never, queued: Never}
	a.visit = a.look
	return a
}

// Set makes the alarm ring once, at this time instead of any other.
func (a *Alarm) Set(due time.Duration) {
	if a.due = max(due, a.timeline.now); a.due < a.queued {
		a.queued = a.due
		a.timeline.At(a.due, a.visit)
	}
}

func (a *Alarm) look() {
	if a.queued != a.timeline.now {
		return
	}
	if a.queued = Never; a.due > a.timeline.now {
		a.Set(a.due)
		return
	}
	a.due = Never
	a.ring()
}

// Bandwidth is something that bytes queue for.
type Bandwidth struct {
	BytesPerSecond int           // 0 is no limit.
	FreeAt         time.Duration // When all that it has been given will have passed.
}

// Pass queues some bytes, and returns when the last of them will have passed.
func (b *Bandwidth) Pass(now time.Duration, bytes int) time.Duration {
	if b.FreeAt = max(b.FreeAt, now); b.BytesPerSecond > 0 {
		b.FreeAt += time.Duration(bytes) * time.Second / time.Duration(b.BytesPerSecond)
	}
	return b.FreeAt
}
