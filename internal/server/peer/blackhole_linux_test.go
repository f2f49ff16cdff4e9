package peer

import (
	"errors"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tideline/internal/core/wire"
)

// A socket filter that drops every packet makes a true black hole without root: the kernel does not even acknowledge.
// TCP alone would go on retrying on that connection for a quarter of an hour.
func TestBlackHoledConnectionIsReplaced(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	one := startStation(t, 1, "127.0.0.1:0")
	one.Learn([]wire.Member{{ID: 2, Peer: listener.Addr().String()}})
	accept := func() *net.TCPConn {
		for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); {
			one.Send(&wire.Envelope{From: 1, To: 2, Body: new(wire.Replicate)})
			listener.SetDeadline(time.Now().Add(10 * time.Millisecond))
			if connection, err := listener.AcceptTCP(); err == nil {
				t.Cleanup(func() { connection.Close() })
				return connection
			}
		}
		t.Fatal("no connection came")
		return nil
	}

	raw, _ := accept().SyscallConn()
	dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	controlErr := raw.Control(func(descriptor uintptr) {
		err = unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll)
	})
	if err := errors.Join(controlErr, err); err != nil {
		t.Fatal(err)
	}
	began := time.Now()
	accept()
	t.Log("replaced after", time.Since(began))
}
