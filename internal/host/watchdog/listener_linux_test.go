package watchdog

import (
	"errors"
	"log/slog"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"tideline/internal/knownbug"
)

// TestMain lets the test program stand in for `tideline watchdog`.
func TestMain(m *testing.M) {
	if len(os.Args) == 2 && os.Args[1] == Command {
		Run(slog.New(slog.DiscardHandler))
		return
	}
	m.Run()
}

// This process plays a replica that froze between accepting a connection and sharing it. It sends no heartbeats.
func TestAConnectionAcceptedAtTheInstantOfAFreezeIsReset(t *testing.T) {
	bug := knownbug.Expect(t, "H8a")
	l := &listener{TCPListener: listen(t).(*net.TCPListener), network: Network{Log: slog.New(slog.DiscardHandler)}}
	if err := l.start(); err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	connect := func(accept func() (net.Conn, error)) net.Conn {
		client, err := net.Dial("tcp", l.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { client.Close() })
		accepted, err := accept()
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { accepted.Close() })
		return client
	}
	isReset := func(client net.Conn, within time.Duration) bool {
		client.SetReadDeadline(time.Now().Add(within))
		_, err := client.Read(make([]byte, 1))
		return errors.Is(err, syscall.ECONNRESET)
	}
	shared, unshared := connect(l.Accept), connect(l.TCPListener.Accept)
	if !isReset(shared, 2*time.Minute) {
		t.Fatal("the watchdog did not act")
	}
	if !isReset(unshared, 500*time.Millisecond) {
		bug.Errorf("the watchdog left it open")
	}
}

func TestListenWaitsForTheWatchdogOfAKilledReplica(t *testing.T) {
	old, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	time.AfterFunc(50*time.Millisecond, func() { old.Close() })
	listener, err := listenOnceFree(old.Addr().String(), time.Minute)
	if err != nil {
		t.Fatal(err)
	}
	listener.Close()
}
