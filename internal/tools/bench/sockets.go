package bench

import (
	"errors"
	"net"
	"syscall"
)

// spareFiles is how many the clients must leave to the run itself, which could not otherwise undo a fault.
const spareFiles = 256

var errFewFiles = errors.New("the load generator is nearly out of open files")

// thriftyDialer fails just before the process runs out of files. A new file gets the lowest free number, so its number
// shows that all below it are taken.
func thriftyDialer() *net.Dialer {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return new(net.Dialer)
	}
	return &net.Dialer{Control: func(_, _ string, raw syscall.RawConn) error {
		var number uint64
		if err := raw.Control(func(file uintptr) { number = uint64(file) }); err != nil {
			return err
		}
		if number+min(spareFiles, limit.Cur/8) >= limit.Cur {
			return errFewFiles
		}
		return nil
	}}
}
