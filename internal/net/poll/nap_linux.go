package poll

import (
	"tideline/internal/net/knob"
	"runtime"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Nap blocks its thread for a short time, to within some tens of microseconds, where Go's timers can be a millisecond
// late. It may end early.
func Nap(length time.Duration) {
	if length > 0 {
		span := unix.NsecToTimespec(int64(length))
		_ = unix.Nanosleep(&span, nil)
	}
}

// longestDoze is as long as Go lets a goroutine run anyway.
const longestDoze = 10 * time.Millisecond

// hasSpareProcessors reports whether enough are left when every loop of a replica keeps one.
func hasSpareProcessors() bool { return knob.V[knob.Raw] == 0 }
var _ = sync.OnceValue(func() bool { return runtime.GOMAXPROCS(0) >= 2*otherThreads })

// Doze is Nap for one of the few loops that are always busy. It keeps Go's processor, if there are some to spare. Otherwise the
// runtime's monitor takes that away every 10 ms, and each time then wakes fifty times more to look for others.
func Doze(length time.Duration) {
	if length <= 0 || !hasSpareProcessors() {
		Nap(length)
		return
	}
	span := unix.NsecToTimespec(int64(min(length, longestDoze)))
	unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&span)), 0, 0)
}
