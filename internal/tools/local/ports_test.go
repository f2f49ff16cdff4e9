package local

import (
	"net"
	"runtime"
	"testing"
)

// The copy stands for that of a child which has been forked, and has not yet started its own program.
func TestUnlistenFreesAPortThatAChildStillHolds(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("NOT RUN: only Linux can shut a listener down")
	}
	ports, err := ReservePorts()
	if err != nil {
		t.Fatal(err)
	}
	defer ports.Release()
	listener, err := net.Listen("tcp", loopback(ports.First))
	if err != nil {
		t.Fatal(err)
	}
	copied, err := listener.(*net.TCPListener).File()
	if err != nil {
		t.Fatal(err)
	}
	defer copied.Close()
	Unlisten(listener)
	if err := probe(loopback(ports.First)); err != nil {
		t.Error(err)
	}
}
