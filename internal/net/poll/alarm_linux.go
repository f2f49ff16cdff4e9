package poll

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Alarm calls a function at a set time. In a quiet process one of Go's own timers is up to a millisecond late, and wakes
// three threads. This is a timer of the kernel's, which is punctual and wakes one.
type Alarm struct {
	file *os.File
	raw  syscall.RawConn
}

// NewAlarm makes an alarm that is not set. Its calls come one at a time, from a goroutine of its own.
func NewAlarm(call func()) (*Alarm, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	file := os.NewFile(uintptr(descriptor), "alarm")
	raw, err := file.SyscallConn()
	if err != nil {
		file.Close()
		return nil, err
	}
	go func() {
		for raw.Read(hasExpired) == nil {
			call()
		}
	}()
	return &Alarm{file: file, raw: raw}, nil
}

func hasExpired(descriptor uintptr) bool {
	var expirations uint64
	_, _, errno := unix.RawSyscall(unix.SYS_READ, descriptor, uintptr(unsafe.Pointer(&expirations)), unsafe.Sizeof(expirations))
	return errno == 0
}

// Set replaces any earlier setting.
func (a *Alarm) Set(after time.Duration) {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(max(int64(after), 1))} // Zero would disarm it.
	_ = a.raw.Control(func(descriptor uintptr) {
		unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, descriptor, 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
	})
}

// Close does not wait for a call that has begun.
func (a *Alarm) Close() { _ = a.file.Close() }
