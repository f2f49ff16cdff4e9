package bench

import (
	"errors"
	"net"
	"sync"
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

// sockets is the connections that the clients have opened, by the address that they dialled.
type sockets struct {
	mutex  sync.Mutex
	byAddr map[string][]net.Conn
}

func (s *sockets) add(addr string, conn net.Conn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.byAddr == nil {
		s.byAddr = make(map[string][]net.Conn)
	}
	s.byAddr[addr] = append(s.byAddr[addr], conn)
}

// breakThoseTo ends connections beneath their clients, so that both sides find them broken. Many have been closed already.
func (s *sockets) breakThoseTo(addr string) {
	s.mutex.Lock()
	conns := s.byAddr[addr]
	delete(s.byAddr, addr)
	s.mutex.Unlock()
	for _, conn := range conns {
		raw, isRaw := conn.(interface{ Control(func(uintptr)) error })
		if tcp, isTCP := conn.(*net.TCPConn); isTCP {
			control, err := tcp.SyscallConn()
			raw, isRaw = control, err == nil
		}
		if isRaw {
			_ = raw.Control(func(descriptor uintptr) { _ = syscall.Shutdown(int(descriptor), syscall.SHUT_RDWR) })
		}
	}
}
