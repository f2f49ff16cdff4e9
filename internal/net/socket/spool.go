package socket

import (
	"net"
	"sync"
)

// TryWrite writes as much as the connection can take without blocking. That is nothing, unless it has such a method.
func TryWrite(connection net.Conn, data []byte) (written int) {
	if able, ok := connection.(interface{ TryWrite([]byte) int }); ok {
		return able.TryWrite(data)
	}
	return 0
}

// Spool is a connection whose Write never blocks, even with TLS over it. It keeps what the kernel has no room for, and a
// goroutine sends that. The writer must bound it, by calling Wait or Idle between writes.
type Spool struct {
	net.Conn

	mutex   sync.Mutex
	emptied sync.Cond
	sending bool   // The goroutine is running.
	kept    []byte // What it has yet to take.
	err     error
}

// NewSpool takes over the writing side of a connection.
func NewSpool(connection net.Conn) *Spool {
	s := &Spool{Conn: connection}
	s.emptied.L = &s.mutex
	return s
}

// Write reports only the failure of an earlier write.
func (s *Spool) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.err != nil {
		return 0, s.err
	}
	written := 0
	if !s.sending {
		written = TryWrite(s.Conn, data)
	}
	s.kept = append(s.kept, data[written:]...)
	if len(s.kept) > 0 && !s.sending {
		s.sending = true
		go s.sendKept()
	}
	return len(data), nil
}

func (s *Spool) sendKept() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.kept) > 0 && s.err == nil {
		data := s.kept
		s.kept = nil
		s.mutex.Unlock()
		_, err := s.Conn.Write(data)
		s.mutex.Lock()
		s.err = err
	}
	s.kept = nil
	s.sending = false
	s.emptied.Broadcast()
}

// NetConn is the connection beneath.
func (s *Spool) NetConn() net.Conn { return s.Conn }

// Idle reports whether the kernel has taken all that was written.
func (s *Spool) Idle() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return !s.sending && s.err == nil
}

// Wait blocks until the spool is idle, or the connection has failed.
func (s *Spool) Wait() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.sending {
		s.emptied.Wait()
	}
	return s.err
}
