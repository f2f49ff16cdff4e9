package watchdog

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// TestMain lets the test program stand in for `tideline watchdog`.
func TestMain(m *testing.M) {
	if len(os.Args) == 2 && os.Args[1] == Command {
		Run(context.Background(), slog.New(slog.DiscardHandler))
		return
	}
	m.Run()
}

// watched is a replica's listener, whose watchdog has it too. The caller sends any heartbeats.
func watched(t *testing.T, patience time.Duration) *listener {
	l := &listener{TCPListener: listen(t).(*net.TCPListener), network: Network{Log: slog.New(slog.DiscardHandler), Running: new(sync.WaitGroup)}}
	l.handOverPatience = patience
	if err := l.start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	l.share(listenerID, l.TCPListener)
	return l
}

// acceptAll leaves the connections open until the test ends.
func acceptAll(t *testing.T, l *listener) <-chan net.Conn {
	accepted := make(chan net.Conn, 1024)
	go func() {
		for connection, err := l.Accept(); err == nil; connection, err = l.Accept() {
			context.AfterFunc(t.Context(), func() { connection.Close() })
			accepted <- connection
		}
	}()
	return accepted
}

// This process plays a replica that freezes as it accepts a connection: the watchdog hears nothing more from it.
func TestAConnectionAcceptedAtTheInstantOfAFreezeIsReset(t *testing.T) {
	l := watched(t, time.Hour)
	l.stopped.Store(true)
	defer l.stopped.Store(false)
	acceptAll(t, l)
	client, err := net.Dial("tcp", l.Addr().String())
	if err == nil {
		defer client.Close()
		client.SetReadDeadline(time.Now().Add(2 * time.Minute))
		_, err = client.Read(make([]byte, 1))
	}
	if !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the watchdog left it open: %v", err)
	}
}

func TestAStreamOfNewConnectionsDoesNotHideAFreeze(t *testing.T) {
	l := watched(t, time.Hour)
	var clients []net.Conn
	for len(clients) < 4096 {
		client, err := net.Dial("tcp", l.Addr().String())
		if err == nil {
			defer client.Close()
			clients = append(clients, client)
			clients[0].SetReadDeadline(time.Now().Add(heartbeatEvery / 4))
			_, err = clients[0].Read(make([]byte, 1))
		}
		if errors.Is(err, syscall.ECONNRESET) {
			return
		}
	}
	t.Error("the first connection was never reset")
}

// awaitSignal waits until a child has stopped or died. Until then it might accept a connection, and never hand it over.
func awaitSignal(t *testing.T, pid int) {
	var err error = unix.EINTR
	for errors.Is(err, unix.EINTR) {
		err = unix.Waitid(unix.P_PID, pid, new(unix.Siginfo), unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil)
	}
	if err != nil {
		t.Fatal(err)
	}
}

func TestConnectionsAreAcceptedWithoutTheWatchdog(t *testing.T) {
	for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGKILL} {
		l := watched(t, time.Millisecond)
		if err := l.child.Process.Signal(signal); err != nil {
			t.Fatal(err)
		}
		awaitSignal(t, l.child.Process.Pid)
		accepted := acceptAll(t, l)
		for range 3 {
			client, err := net.Dial("tcp", l.Addr().String())
			if err != nil {
				t.Fatal(err)
			}
			defer client.Close()
			if from := (<-accepted).RemoteAddr(); from.String() != client.LocalAddr().String() {
				t.Errorf("after %v a connection from %v was accepted, and not that from %v", signal, from, client.LocalAddr())
			}
		}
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

// The test plays the watchdog of a killed replica, which has the port until its bell is rung.
func TestAPortIsReclaimedHoweverItsAddressWasSpelled(t *testing.T) {
	for _, before := range []string{"localhost:", "0.0.0.0:", "127.0.0.1:0"} { // The port's digits follow.
		old := listen(t)
		_, port, _ := net.SplitHostPort(old.Addr().String())
		bell, err := net.Listen("unix", bellOf(old.Addr().String()))
		if err != nil {
			t.Fatal(err)
		}
		defer bell.Close()
		go func() {
			bell.Accept()
			old.Close()
		}()
		listener, err := listenOnceFree(before+port, time.Minute)
		if err != nil {
			t.Fatalf("as %q: %v", before+port, err)
		}
		listener.Close()
	}
}

func TestAWatchdogAtAnotherPortIsLeftAlone(t *testing.T) {
	for _, address := range []string{"127.0.0.1:1", "127.0.0.1:11"} {
		address = fmt.Sprint(os.Getpid(), ".", address)
		bell, err := net.Listen("unix", bellOf(address))
		if err != nil {
			t.Fatal(err)
		}
		defer bell.Close()
		if found := slices.Contains(bellsAtPortOf(":1"), bellOf(address)); found != strings.HasSuffix(address, ":1") {
			t.Errorf("the bell of %s is taken for one at port 1: %t", address, found)
		}
	}
}
