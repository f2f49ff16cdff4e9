package poll

import (
	"errors"
	"io"
	"net"
	"syscall"
)

// Direct returns the same TCP connection with a TryWrite method, and with reads that bypass Go's scheduler. An ordinary
// system call wakes the runtime's monitor thread in a quiet process, which costs more than a small message does.
// Any other kind of connection is returned as it is.
func Direct(connection net.Conn) net.Conn {
	tcp, isTCP := connection.(*net.TCPConn)
	if !isTCP {
		return connection
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return connection
	}
	return &direct{TCPConn: tcp, raw: raw}
}

type direct struct {
	*net.TCPConn
	raw    syscall.RawConn
	hushed bool // Only whoever reads may use it.
}

func (d *direct) isHushed() bool { return d.hushed }

// hush raises the socket's low-water mark. That holds back epoll, and not a read that never waits.
func (d *direct) hush(on bool) {
	const hushedBytes = 16 << 10
	leastBytes := 1
	if d.hushed = on; on {
		leastBytes = hushedBytes
	}
	// It fails only on a closed connection, which the next read reports.
	_ = d.raw.Control(func(descriptor uintptr) {
		_ = syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVLOWAT, leastBytes)
	})
}

// Read implements net.Conn.
func (d *direct) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	var count int
	var readErr error
	waitErr := d.raw.Read(func(descriptor uintptr) (done bool) {
		count, readErr = receive(int(descriptor), buffer)
		return d.hushed || !errors.Is(readErr, ErrWouldBlock)
	})
	switch {
	case waitErr != nil:
		return 0, waitErr
	case count == 0 && readErr == nil:
		return 0, io.EOF
	}
	return count, readErr
}

// TryWrite writes as much as the kernel has room for. It leaves errors for Write to report.
func (d *direct) TryWrite(data []byte) (written int) {
	_ = d.raw.Control(func(descriptor uintptr) { written, _ = transmit(int(descriptor), data) })
	return written
}
