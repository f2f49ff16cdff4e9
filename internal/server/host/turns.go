package host

import (
	"fmt"
	"os"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"tideline/internal/net/queue"
	"tideline/internal/server/peer"
)

// turns decides which goroutine runs the replica's next turn. Whoever brings an event runs the turn itself if none is
// running, since to wake a thread costs more than most turns do. It runs only one, and leaves any more to the loop's own
// goroutine. Nobody ever waits for a turn to end. While they are paced, that goroutine runs them all.
type turns struct {
	turn func() (unflushed peer.Unflushed, hasWorkLeft bool)
	bell queue.Bell // Wakes the loop's own goroutine.

	running sync.Mutex
	wanted  atomic.Bool // Something has happened since the latest turn began.
	paced   atomic.Bool
}

// attend sees to it that a turn begins after this call does.
func (t *turns) attend() {
	if t.paced.Load() || t.try() {
		t.bell.Ring()
	}
}

// try runs a turn, and reports whether the caller must see to another. If a turn is running already, that duty falls to the
// goroutine which runs it.
func (t *turns) try() (more bool) {
	t.wanted.Store(true)
	if !t.running.TryLock() {
		return false
	}
	defer exitOnPanic()
	t.wanted.Store(false)
	unflushed, hasWorkLeft := t.turn()
	t.running.Unlock()
	unflushed.Flush() // The next turn need not wait for these system calls.
	return hasWorkLeft || t.wanted.Load()
}

// stop waits for the turn that is running, and prevents any more.
func (t *turns) stop() { t.running.Lock() }

// exitOnPanic ends the process where an assertion fails. The panic must not unwind the goroutine that happens to have the
// turn: its deferred calls may wait for that very turn to end, or recover, and either would leave a replica that holds
// its ports and does nothing.
func exitOnPanic() {
	cause := recover()
	if cause == nil {
		return
	}
	const panicExitCode = 2                                        // As the runtime's.
	time.AfterFunc(time.Second, func() { os.Exit(panicExitCode) }) // Standard error may have stalled.
	fmt.Fprintf(os.Stderr, "panic: %v\n\n%s", cause, debug.Stack())
	os.Exit(panicExitCode)
}
