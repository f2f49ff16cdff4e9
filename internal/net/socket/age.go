package socket

import (
	"net"
	"syscall"
	"time"
)

// SinceLastData is how long ago the kernel last received bytes for a connection, or 0 if it does not say. The kernel goes on
// while a process is paused, so a request that has just been read is at least that old.
func SinceLastData(connection net.Conn) (age time.Duration) {
	measure := func(descriptor uintptr) { age = sinceLastData(int(descriptor)) }
	switch c := innermost(connection).(type) { // Control fails only once it is closed.
	case interface{ Control(func(uintptr)) error }:
		_ = c.Control(measure)
	case syscall.Conn:
		if raw, err := c.SyscallConn(); err == nil {
			_ = raw.Control(measure)
		}
	}
	return age
}
