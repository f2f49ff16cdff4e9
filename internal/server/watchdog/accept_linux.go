package watchdog

import (
	"encoding/binary"
	"errors"
	"net"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// handOverPatience is how often the replica looks for connections that a stalled watchdog has left in the backlog.
const handOverPatience = 250 * time.Millisecond

// Accept takes its connections from the watchdog, unless that has stalled or ended. Only one goroutine may call it.
func (l *listener) Accept() (net.Conn, error) {
	for {
		take := l.takeFromWatchdog
		// The first look may have come just after the connection, or just after this process was itself frozen.
		if l.control == nil || l.overdue >= 2 {
			take = l.takeFromBacklog
		}
		accepted, id, err := take()
		if err != nil {
			return nil, err
		}
		if accepted == nil {
			continue
		}
		l.wasUsed.Store(true)
		c := &connection{Conn: accepted, listener: l, id: id}
		if l.network.Pollers != nil {
			c.Conn = l.network.Pollers.Adopt(accepted)
		}
		return c, nil
	}
}

// takeFromWatchdog returns neither a connection nor an error if the caller should try again.
func (l *listener) takeFromWatchdog() (net.Conn, uint64, error) {
	message, control := make([]byte, idBytes), make([]byte, unix.CmsgSpace(4))
	l.control.SetReadDeadline(time.Now().Add(l.handOverPatience))
	_, controlLength, _, _, err := l.control.ReadMsgUnix(message, control)
	switch {
	case errors.Is(err, os.ErrDeadlineExceeded) && l.hasBacklog():
		l.overdue++
		return nil, 0, nil
	case errors.Is(err, os.ErrDeadlineExceeded):
		l.overdue = 0
		return nil, 0, nil
	case err != nil:
		l.abandon(err)
		return l.takeFromBacklog()
	}
	l.overdue = 0
	id := binary.BigEndian.Uint64(message)
	accepted, err := connectionIn(control[:controlLength])
	if accepted == nil {
		l.send(id, nil, nil)
	}
	return accepted, id, err
}

// connectionIn returns nil for a connection that has been reset already, since that has no address.
func connectionIn(control []byte) (net.Conn, error) {
	descriptor, err := descriptorIn(control)
	if err != nil {
		return nil, err
	}
	file := os.NewFile(uintptr(descriptor), "client")
	defer file.Close()
	accepted, err := net.FileConn(file)
	if err == nil && accepted.RemoteAddr() == nil {
		accepted.Close()
		return nil, nil
	}
	return accepted, err
}

// takeFromBacklog returns neither a connection nor an error once the backlog is empty, if there is a watchdog to try again.
func (l *listener) takeFromBacklog() (net.Conn, uint64, error) {
	var deadline time.Time
	if !l.stopped.Load() {
		deadline = time.Now().Add(l.handOverPatience)
	}
	l.SetDeadline(deadline)
	accepted, err := l.AcceptTCP()
	if !l.hasBacklog() {
		l.overdue = 0
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return nil, 0, nil
	}
	if err != nil {
		return nil, 0, err
	}
	l.lastID += 2
	id := listenerID + l.lastID
	l.share(id, accepted)
	return accepted, id, nil
}

func (l *listener) hasBacklog() (has bool) {
	raw, err := l.SyscallConn()
	if err == nil {
		// This fails only for a listener that is already closed.
		_ = raw.Control(func(descriptor uintptr) {
			events, _ := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, 0)
			has = events > 0
		})
	}
	return has
}
