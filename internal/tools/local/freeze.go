package local

import (
	"fmt"
	"sync"
	"syscall"
	"time"
)

// freezer stops a process for as long as there is any reason to.
type freezer struct {
	mutex   sync.Mutex
	paused  bool
	starved bool // For part of each period.
}

// freeze changes one of the process's reasons to be stopped.
func (p *process) freeze(reason *bool, holds bool) error {
	f := &p.freezer
	f.mutex.Lock()
	defer f.mutex.Unlock()
	*reason = holds
	if f.paused || f.starved {
		return p.command.Process.Signal(syscall.SIGSTOP)
	}
	return p.command.Process.Signal(syscall.SIGCONT)
}

// awaitStop waits for SIGSTOP to take hold. The kernel gives it to the first thread, and the others run on until that one
// has a processor and is out of any sync.
func (p *process) awaitStop() {
	for !p.hasEnded() && isStillRunning(p.command.Process.Pid) {
		time.Sleep(200 * time.Microsecond)
	}
}

// Starve stops the process for part of each period, as a processor quota would. That goes on until the process ends, or
// the returned function is called.
func (n *Node) Starve(stopped, period time.Duration) (feed func(), err error) {
	running := n.live()
	if running == nil {
		return nil, fmt.Errorf("%v is not running", n)
	}
	fed := make(chan struct{})
	sleep := func(length time.Duration) (goOn bool) {
		select {
		case <-time.After(length):
			return true
		case <-fed:
		case <-running.ended:
		}
		return false
	}
	var starver sync.WaitGroup
	starver.Go(func() {
		// A signal fails only if the process has ended, which sleep then notices.
		for {
			_ = running.freeze(&running.freezer.starved, true)
			goOn := sleep(stopped)
			_ = running.freeze(&running.freezer.starved, false)
			if !goOn || !sleep(period-stopped) {
				return
			}
		}
	})
	return func() {
		close(fed)
		starver.Wait()
	}, nil
}
