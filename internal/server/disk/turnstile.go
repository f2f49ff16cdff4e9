package disk

import (
	"sync"
	"time"

	"tideline/internal/core/storage/store"
)

const (
	// With fewer places the device idles between steps, and one replay falls short of three times Harrowgate's rate.
	turnstilePlaces, turnBytes = 3, 256 << 10
	// A read of up to smallReadBytes takes only one of a place's slots. It is nearly all waiting, and hardly loads the device.
	slotsPerPlace, smallReadBytes = 4, 32 << 10
	// The log writes all that gathered during its last write. So one write of backlogBytes shows that the device is not
	// keeping up with it, and the device then counts as short for shortFor.
	backlogBytes, shortFor = 3 << 20, 100 * time.Millisecond
)

// Priority is the kind of work that waits at a turnstile. The log itself never does.
type Priority int

// The priorities, highest first.
const (
	CatchUp   Priority = iota // Old log for a replica that lacks it.
	Archiving                 // Uploads, and reading them back.
	Replay                    // Readers that are behind, and the scrub.
	priorities
)

// rota says which priority has first call on each place that becomes free. Catch-up has two thirds, and none starves.
var rota = [...]Priority{CatchUp, CatchUp, Archiving, CatchUp, CatchUp, Replay}

// Turnstile lets work that can wait through to a device a few small steps at a time, however many jobs have some. The
// log's next write waits behind all that the device has been given, so that must be little. The rate can still be high.
// While the device is short, it has only one place.
type Turnstile struct {
	mutex      sync.Mutex
	inside     int // In slots.
	waiting    [priorities][]waiter
	turn       int // The place in the rota.
	shortUntil time.Time
}

type waiter struct {
	slots    int
	admitted chan struct{}
}

// Lane is one priority's way through a turnstile. The zero Lane holds up nobody.
type Lane struct {
	turnstile *Turnstile
	priority  Priority
}

// Lane returns the lane for a priority.
func (t *Turnstile) Lane(priority Priority) Lane { return Lane{t, priority} }

// pass runs a step when its turn comes. The steps of one lane go in the order that they came.
func (l Lane) pass(step func() error) error { return l.passTaking(slotsPerPlace, step) }

// passRead is pass for a read of so many bytes.
func (l Lane) passRead(bytes int, step func() error) error {
	if bytes <= smallReadBytes {
		return l.passTaking(1, step)
	}
	return l.pass(step)
}

func (l Lane) passTaking(slots int, step func() error) error {
	if l.turnstile == nil {
		return step()
	}
	<-l.turnstile.join(l.priority, slots)
	defer l.turnstile.leave(slots)
	return step()
}

func (l Lane) deviceIsShort() bool {
	if l.turnstile == nil {
		return false
	}
	l.turnstile.mutex.Lock()
	defer l.turnstile.mutex.Unlock()
	return l.turnstile.isShort()
}

func (t *Turnstile) isShort() bool { return time.Now().Before(t.shortUntil) }

// join returns a channel that is closed once the caller is inside.
func (t *Turnstile) join(priority Priority, slots int) <-chan struct{} {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	admitted := make(chan struct{})
	t.waiting[priority] = append(t.waiting[priority], waiter{slots, admitted})
	t.admit()
	return admitted
}

func (t *Turnstile) leave(slots int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.inside -= slots
	t.admit()
}

// admit fills the free places. A priority with nobody waiting misses its turn.
func (t *Turnstile) admit() {
	places := turnstilePlaces
	if t.isShort() {
		places = 1
	}
	for missed := 0; t.inside < places*slotsPerPlace && missed < len(rota); {
		queue := &t.waiting[rota[t.turn]]
		t.turn = (t.turn + 1) % len(rota)
		if len(*queue) == 0 {
			missed++
			continue
		}
		next := (*queue)[0]
		*queue = (*queue)[1:]
		close(next.admitted)
		t.inside += next.slots
		missed = 0
	}
}

// ForLog is the same directory, for the log's own writes. They wait for no turn, and tell the turnstile of a backlog.
func (d *Disk) ForLog(turnstile *Turnstile) store.Disk { return forLog{d, turnstile} }

type forLog struct {
	*Disk
	turnstile *Turnstile
}

func (f forLog) WriteSynced(name string, offset int64, parts ...[]byte) error {
	if store.Parts(parts).Bytes() >= backlogBytes {
		f.turnstile.mutex.Lock()
		f.turnstile.shortUntil = time.Now().Add(shortFor)
		f.turnstile.mutex.Unlock()
	}
	return f.Disk.WriteSynced(name, offset, parts...)
}

// Yielding is the same directory, for work that can wait: its reads and writes go through a lane of the turnstile.
func (d *Disk) Yielding(lane Lane) store.Disk { return yielding{d, lane} }

type yielding struct {
	*Disk
	lane Lane
}

func (y yielding) Read(name string, offset int64, length int) ([]byte, error) {
	return y.read(name, offset, length, y.lane.reads())
}

// Write waits for each turn outside Disk.Write, whose lock the log's own writes may need.
func (y yielding) Write(name string, offset int64, parts ...[]byte) error {
	for step := range store.Parts(parts).Steps(func() int { return turnBytes }) {
		if err := y.lane.pass(func() error { return y.Disk.Write(name, offset, step...) }); err != nil {
			return err
		}
		offset += int64(step.Bytes())
	}
	return nil
}
