package disk

import (
	"sync"
	"sync/atomic"
	"time"

	"tideline/internal/core/storage/store"
)

// A device serves what it has been given in about that order, so the log's next write waits behind all of it. What matters is
// therefore how much other work is in flight, and not its rate. See journal/decisions/storage/disk-scheduler.md.
const (
	// stepBytes is the most that other work reads or writes at once.
	stepBytes = 256 << 10
	// leastCost is what a smaller step counts as. It is nearly all waiting, and hardly loads the device.
	leastCost = stepBytes / 4

	// The windows are how much other work may be in flight. With under three steps the device idles between them.
	quietWindow, usualWindow, backlogWindow = 8 * stepBytes, 3 * stepBytes, stepBytes
	// quietAfter is how long the log must have written nothing to count as quiet.
	quietAfter = 100 * time.Millisecond
	// backlogBytes of the log in flight show that the device is not keeping up with it.
	backlogBytes = 4 << 20
)

// Class is a kind of work that can wait for the log.
type Class int

// The classes.
const (
	CatchUp       Class = iota // Old log for a replica that lacks it.
	Archiving                  // Uploads, and reading them back.
	Checkpointing              // A replica can drop no segment, and install no snapshot, until that ends.
	Replay                     // Readers that are behind, the scrub, and formatting.
	Classes                    // How many there are.
)

// shares divide the device among the classes that have work waiting.
var shares = [Classes]int64{CatchUp: 4, Archiving: 2, Checkpointing: 2, Replay: 1}

// Scheduler shares one device. The live log never waits for it. All other work goes in small steps, a few at a time, however many
// jobs have some. The zero Scheduler is ready to use.
type Scheduler struct {
	mutex    sync.Mutex
	inFlight int // The cost of the steps that have been admitted.
	queues   [Classes]classQueue
	clock    int64 // The tag of the latest of those.

	logBytes  int // In flight.
	logUsedAt time.Time

	archiveIsLate atomic.Bool
	hurriedBytes  int // In flight outside the window.
}

// classQueue takes its turns by start-time fair queueing: the class with the lowest tag goes next.
type classQueue struct {
	waiting []waiter
	tag     int64 // Rises with what the class has been given, divided by its share.
}

type waiter struct {
	cost     int
	admitted chan struct{}
}

// Lane is one class's way through a scheduler. The zero Lane holds up nobody, and takes large steps.
type Lane struct {
	scheduler *Scheduler
	class     Class
}

// Lane returns the lane for a class.
func (s *Scheduler) Lane(class Class) Lane { return Lane{s, class} }

func (l Lane) stepBytes() int {
	if l.scheduler == nil {
		return largeBytes
	}
	if l.isHurried() {
		return l.scheduler.hurriedStepBytes()
	}
	return stepBytes
}

func (l Lane) isHurried() bool { return l.class == Archiving && l.scheduler.archiveIsLate.Load() }

// pass runs a step of so many bytes when its turn comes. The steps of one lane go in the order that they came.
func (l Lane) pass(bytes int, step func() error) error {
	if l.scheduler == nil {
		return step()
	}
	cost := max(bytes, leastCost)
	if l.isHurried() && l.scheduler.tryToHurry(cost) {
		defer l.scheduler.endHurry(cost)
		return step()
	}
	<-l.scheduler.join(l.class, cost)
	defer l.scheduler.leave(cost)
	return step()
}

// SetArchiveLate lets the archive have as many bytes in flight as the log has, so that it keeps the log's pace on any device.
// Yielding any longer would cost the log more: with nothing to drop, it would write to fresh blocks until the disk was full.
func (s *Scheduler) SetArchiveLate(isLate bool) {
	if s.archiveIsLate.Load() != isLate { // Every turn calls this.
		s.archiveIsLate.Store(isLate)
	}
}

// hurriedStepBytes is about the size of the log's own writes, since an upload has only one step in flight.
func (s *Scheduler) hurriedStepBytes() int {
	const stepsInFlight = 4
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return min(max(s.logBytes/stepsInFlight/stepBytes, 1)*stepBytes, largeBytes)
}

func (s *Scheduler) tryToHurry(cost int) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.hurriedBytes+cost > s.logBytes {
		return false
	}
	s.hurriedBytes += cost
	return true
}

func (s *Scheduler) endHurry(cost int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.hurriedBytes -= cost
}

// join returns a channel that is closed once the step may run.
func (s *Scheduler) join(class Class, cost int) <-chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	queue, admitted := &s.queues[class], make(chan struct{})
	queue.tag = max(queue.tag, s.clock) // A class saves up nothing while it is idle.
	queue.waiting = append(queue.waiting, waiter{cost, admitted})
	s.admit()
	return admitted
}

func (s *Scheduler) leave(cost int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.inFlight -= cost
	s.admit()
}

// admit needs no timer: every window has room for a step, so whoever waits has one ahead of it that will leave.
func (s *Scheduler) admit() {
	for window := s.window(); s.inFlight < window; {
		next := Classes
		for class := range Classes {
			if queue := &s.queues[class]; len(queue.waiting) > 0 && (next == Classes || queue.tag < s.queues[next].tag) {
				next = class
			}
		}
		if next == Classes {
			return
		}
		queue := &s.queues[next]
		step := queue.waiting[0]
		s.clock, s.inFlight = queue.tag, s.inFlight+step.cost
		queue.waiting, queue.tag = queue.waiting[1:], queue.tag+int64(step.cost)/shares[next]
		close(step.admitted)
	}
}

func (s *Scheduler) window() int {
	switch {
	case s.logBytes >= backlogBytes:
		return backlogWindow
	case s.logBytes == 0 && time.Since(s.logUsedAt) >= quietAfter:
		return quietWindow
	}
	return usualWindow
}

func (s *Scheduler) countLog(bytes int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.logBytes, s.logUsedAt = s.logBytes+bytes, time.Now()
}

// ForLog is the same directory, for work that waits for no turn. It tells the scheduler of the log's writes.
func (d *Disk) ForLog(scheduler *Scheduler) store.Disk { return forLog{d, scheduler} }

type forLog struct {
	*Disk
	scheduler *Scheduler
}

func (f forLog) WriteSynced(name string, offset int64, parts ...[]byte) error {
	bytes := store.Parts(parts).Bytes()
	f.scheduler.countLog(bytes)
	defer f.scheduler.countLog(-bytes)
	return f.Disk.WriteSynced(name, offset, parts...)
}

// Yielding is the same directory, for work that can wait: its reads and writes go through a lane.
func (d *Disk) Yielding(lane Lane) store.Disk { return yielding{d, lane} }

type yielding struct {
	*Disk
	lane Lane
}

func (y yielding) Read(name string, offset int64, length int) ([]byte, error) {
	return y.read(name, offset, length, y.lane)
}

// Write waits for each turn outside Disk.Write, whose locks the log may need.
func (y yielding) Write(name string, offset int64, parts ...[]byte) error {
	for step := range store.Parts(parts).Steps(y.lane.stepBytes) {
		if err := y.lane.pass(step.Bytes(), func() error { return y.Disk.Write(name, offset, step...) }); err != nil {
			return err
		}
		offset += int64(step.Bytes())
	}
	return nil
}
