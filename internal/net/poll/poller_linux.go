package poll

import (
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"tideline/internal/core/base/prefetch"
	"tideline/internal/net/sched"
	"tideline/internal/net/stage"
)

const (
	roundEvents = 256
	watched     = unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET
	ending      = unix.EPOLLRDHUP | unix.EPOLLHUP | unix.EPOLLERR
)

var pollers = stage.Named("pollers")

// poller is some connections, which one thread at a time serves: its own goroutine's, or one of the carpool's.
type poller struct {
	epoll, alarm int
	behind       bool // This round has cut a connection short, so the next must not wait.
	chore        atomic.Pointer[Chore]
	spent        []*side      // The memory of an earlier round's list.
	busy         atomic.Int64 // Nanoseconds so far.
	turns        turns
	round        Round
	events       [roundEvents]unix.EpollEvent
	noticed      [roundEvents]*Conn
	choreAt      time.Time
	levelAt      time.Duration // When it last began a round with nothing left from the one before.

	patience                 sched.Patience
	busyShare                float64 // Between the last two reviews of that.
	reviewedAt, busyAtReview time.Duration

	mutex  sync.Mutex
	conns  map[int32]*Conn
	due    []*side
	asleep bool // It is waiting in the kernel, and must be woken for anything that the kernel does not know of.
}

func startPoller(pool *carpool) *poller {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil
	}
	alarm, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err == nil {
		// Edge-triggered, so every write wakes the poller and the counter need never be read.
		if watch(epoll, alarm, unix.EPOLLIN|unix.EPOLLET) == nil {
			p := &poller{epoll: epoll, alarm: alarm, conns: map[int32]*Conn{}}
			p.round.poller = p
			go p.run(pool)
			return p
		}
		unix.Close(alarm)
	}
	unix.Close(epoll)
	return nil
}

func watch(epoll, descriptor int, events uint32) error {
	return unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: events, Fd: int32(descriptor)})
}

// adopt keeps a copy of the descriptor and closes the original, which is the only way out of the runtime's own poller.
func (p *poller) adopt(connection *net.TCPConn) net.Conn {
	raw, err := connection.SyscallConn()
	if err != nil {
		return connection
	}
	descriptor := -1
	closed := raw.Control(func(original uintptr) { descriptor, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
	if errors.Join(closed, err) != nil {
		return connection
	}
	c := newConn(p, descriptor, connection)
	p.mutex.Lock()
	p.conns[int32(descriptor)] = c
	p.mutex.Unlock()
	if watch(p.epoll, descriptor, watched) != nil {
		c.Close()
		return connection
	}
	connection.Close()
	return c
}

func (p *poller) load() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.conns)
}

func (p *poller) release(descriptor int) error {
	p.mutex.Lock()
	delete(p.conns, int32(descriptor))
	p.mutex.Unlock()
	// Closing alone would leave it watched while a child process that is being started holds a copy.
	_ = unix.EpollCtl(p.epoll, unix.EPOLL_CTL_DEL, descriptor, nil)
	return os.NewSyscallError("close", unix.Close(descriptor))
}

// schedule has a side served, or with nil only makes sure that the chore is done again.
func (p *poller) schedule(s *side) {
	p.mutex.Lock()
	p.due = append(p.due, s)
	asleep := p.asleep
	p.asleep = false
	p.mutex.Unlock()
	if asleep {
		one := uint64(1)
		unix.RawSyscall(unix.SYS_WRITE, uintptr(p.alarm), uintptr(unsafe.Pointer(&one)), unsafe.Sizeof(one)) // As in transfer.
	}
}

func (p *poller) run(pool *carpool) {
	pacer := Pacer{Period: roundPeriod}
	for {
		served, isLevel := p.serveRound(p.await(pacer.busy))
		if chore := p.chore.Load(); chore != nil {
			pacer.Period = chore.period
		}
		if isLevel {
			pacer.Rest(served)
		}
		for p.patience.IsPatient() {
			pool.ride(p)
		}
	}
}

// serveRound takes in so many events and serves what is due. It reports whether the next round can wait.
func (p *poller) serveRound(count int) (served int, isLevel bool) {
	began := stage.Now()
	if len(p.turns.waiting) == 0 {
		p.levelAt = began
	}
	p.notice(p.events[:count])
	served = p.serveDue()
	if p.round.doPosted() {
		served += p.serveDue()
	}
	if chore := p.chore.Load(); chore != nil {
		p.round.Hurry()
		for len(p.turns.waiting) > 0 { // A chore must not make work faster than its connections are served.
			served += p.turns.serve(clock, (*side).serve)
		}
		p.choreAt = chore.serve()
		served += p.serveDue()
	}
	took := pollers.Since(began)
	busy, now := time.Duration(p.busy.Add(int64(took))), began+took
	if p.patience.EndRound(now, served, p.round.hurried || now-p.levelAt > sched.LongestYield) {
		p.busyShare = float64(busy-p.busyAtReview) / float64(now-p.reviewedAt)
		p.busyAtReview, p.reviewedAt = busy, now
	}
	isLevel = count < roundEvents && !p.behind
	p.behind, p.round.hurried = false, false
	return served, isLevel
}

// notice passes events on to their connections. One can be for an earlier holder of a descriptor, which does no harm.
func (p *poller) notice(events []unix.EpollEvent) {
	p.mutex.Lock()
	p.asleep = false
	for i, event := range events {
		p.noticed[i] = p.conns[event.Fd]
		prefetch.Value(p.noticed[i])
	}
	p.mutex.Unlock()
	for i, c := range p.noticed[:len(events)] {
		if p.noticed[i] = nil; c != nil {
			c.notice(events[i].Events)
		}
	}
}

func (p *poller) serveDue() int {
	p.mutex.Lock()
	p.spent, p.due = p.due, p.spent[:0]
	p.mutex.Unlock()
	for _, s := range p.spent {
		if s != nil {
			prefetch.Value(s.conn)
		}
	}
	for i, s := range p.spent {
		if p.spent[i] = nil; s != nil {
			p.turns.add(s)
		}
	}
	served := p.turns.serve(clock, (*side).serve)
	p.round.handOver()
	if len(p.turns.waiting) > 0 {
		p.behind = true
	}
	return max(served, len(p.spent))
}

var started = time.Now()

func clock() time.Duration { return time.Since(started) }

// fallAsleep reports whether nothing is due. If so, whatever falls due before the next round will ring the alarm.
func (p *poller) fallAsleep() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	chore := p.chore.Load()
	isIdle := len(p.due)+len(p.turns.waiting) == 0 && !p.round.hasPosted()
	p.asleep = isIdle && (chore == nil || !p.choreAt.IsZero() && !chore.rung.Load())
	return p.asleep
}

// await sleeps unless something is due, at most until the chore is, and returns how many events there are.
func (p *poller) await(isBusy bool) int {
	switch {
	case !p.fallAsleep():
	case p.chore.Load() == nil:
		return p.takeEvents(-1, isBusy)
	default: // Epoll's own timeout is in whole milliseconds.
		if left := time.Until(p.choreAt); left > 0 {
			dozeOn([]unix.PollFd{{Fd: int32(p.epoll), Events: unix.POLLIN}}, left)
		}
	}
	return p.takeEvents(0, isBusy)
}

// takeEvents is epoll_wait, which fails only when a signal interrupts it. A busy poller keeps its processor meanwhile, as in Doze.
func (p *poller) takeEvents(timeoutMillis int, isBusy bool) int {
	if timeoutMillis != 0 && !(isBusy && HasSpareProcessors()) {
		count, _ := unix.EpollWait(p.epoll, p.events[:], timeoutMillis)
		return max(count, 0)
	}
	if timeoutMillis != 0 {
		timeoutMillis = int(longestDoze.Milliseconds())
	}
	count, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.epoll), uintptr(unsafe.Pointer(&p.events)), roundEvents,
		uintptr(timeoutMillis), 0, 0)
	return max(int(count), 0)
}

func (c *Conn) notice(events uint32) {
	if events&ending != 0 {
		c.hungUp.Store(true)
	}
	if events&(unix.EPOLLIN|ending) != 0 {
		c.readable.Store(true)
		c.wake(&c.in)
	}
	if events&(unix.EPOLLOUT|ending) != 0 {
		c.flush()
	}
}

func receive(descriptor int, buffer []byte) (int, error) {
	return transfer("read", unix.SYS_RECVFROM, descriptor, buffer, 0)
}

func transmit(descriptor int, data []byte) (int, error) {
	return transfer("write", unix.SYS_SENDTO, descriptor, data, unix.MSG_NOSIGNAL)
}

// transfer does not tell the scheduler of the call, since it cannot block. Otherwise one that took a few tens of
// microseconds would have its processor handed to another thread.
func transfer(name string, call uintptr, descriptor int, data []byte, flags uintptr) (int, error) {
	for {
		count, _, errno := unix.RawSyscall6(call, uintptr(descriptor), uintptr(unsafe.Pointer(unsafe.SliceData(data))),
			uintptr(len(data)), flags, 0, 0)
		switch errno {
		case 0:
			return int(count), nil
		case unix.EAGAIN:
			return 0, ErrWouldBlock
		case unix.EINTR:
		default:
			return 0, os.NewSyscallError(name, errno)
		}
	}
}

func endTransmission(descriptor int, _ []byte) (int, error) {
	return 0, os.NewSyscallError("shutdown", unix.Shutdown(descriptor, unix.SHUT_WR))
}
