package poll

import (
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

// Doze is Nap for one of the few loops that are always busy. It keeps Go's processor, if there are some to spare. Otherwise the
// runtime's monitor takes that away every 10 ms, and each time then wakes fifty times more to look for others.
func Doze(length time.Duration) {
	if length <= 0 || !HasSpareProcessors() {
		Nap(length)
		return
	}
	span := unix.NsecToTimespec(int64(min(length, longestDoze)))
	unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&span)), 0, 0)
}

// dozeOn is Doze, but ends when one of the descriptors is ready.
func dozeOn(watched []unix.PollFd, length time.Duration) {
	span := unix.NsecToTimespec(int64(min(length, longestDoze)))
	if !HasSpareProcessors() {
		_, _ = unix.Ppoll(watched, &span, nil)
		return
	}
	unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&watched[0])), uintptr(len(watched)), uintptr(unsafe.Pointer(&span)), 0, 0, 0)
}
