package watchdog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"tideline/internal/net/socket"
)

// sendTimeout bounds how long a watchdog that has itself stalled can hold up the replica's connections.
const sendTimeout = 2 * time.Second

// portPatience is how long a replica that is starting waits for its Kafka port.
const portPatience = 3 * time.Second

// ownBellPatience is how long it asks only the watchdog of the very same address. The last run may have spelled its host
// otherwise, or listened on all hosts. But a watchdog at another host may also be another replica's, which is better left alone.
const ownBellPatience = 500 * time.Millisecond

// Network starts a watchdog for each listener. The watchdog ends soon after the listener is closed, or this process has ended.
type Network struct {
	socket.TCP
	Log       *slog.Logger
	Fallbacks *Fallbacks
	// Running counts the watchdogs. The process should wait for them, since systemd and containers end them with it.
	Running *sync.WaitGroup
}

// Listen goes on without a watchdog if none can be started, since only clients' patience depends on it.
func (n Network) Listen(address string) (net.Listener, error) {
	plain, err := listenOnceFree(address, portPatience)
	if err != nil {
		return nil, err
	}
	l := &listener{TCPListener: plain.(*net.TCPListener), network: n, address: address, handOverPatience: handOverPatience}
	if err := l.start(); err != nil {
		l.abandon(err)
		return l, nil
	}
	l.share(listenerID, l.TCPListener)
	go l.sendHeartbeats()
	return l, nil
}

// listenOnceFree waits for a port that is in use. A killed replica's watchdog has a copy of its listener until it has
// noticed the death and been asked to go, and a supervisor may be quicker than that.
func listenOnceFree(address string, patience time.Duration) (net.Listener, error) {
	for began := time.Now(); ; time.Sleep(10 * time.Millisecond) {
		listener, err := socket.TCP{}.Listen(address)
		if !errors.Is(err, syscall.EADDRINUSE) || time.Since(began) > patience {
			return listener, err
		}
		ring(bellOf(address))
		if time.Since(began) > ownBellPatience {
			for _, name := range bellsAtPortOf(address) {
				ring(name)
			}
		}
	}
}

// listener is the replica's side.
type listener struct {
	*net.TCPListener
	network Network
	address string // As it was configured.
	child   *exec.Cmd
	control *net.UnixConn
	stopped atomic.Bool
	wasUsed atomic.Bool // Some client has connected.

	// Only Accept uses these.
	lastID           uint64
	overdue          int           // How many times in a row a connection was found waiting, and the watchdog had handed over none.
	handOverPatience time.Duration // The constant, except in tests.
}

func (l *listener) start() error {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return os.NewSyscallError("socketpair", err)
	}
	ours := os.NewFile(uintptr(pair[0]), "watchdog")
	defer ours.Close()
	theirs := os.NewFile(uintptr(pair[1]), "replica")
	defer theirs.Close()
	control, err := net.FileConn(ours)
	if err != nil {
		return err
	}
	child := &exec.Cmd{
		Path:        "/proc/self/exe", // The file may have been replaced by a newer version.
		Args:        []string{os.Args[0], Command},
		Env:         append(os.Environ(), addressVariable+"="+l.address),
		Stdin:       theirs,
		Stderr:      os.Stderr,
		SysProcAttr: &syscall.SysProcAttr{Setpgid: true}, // So that Ctrl-Z does not freeze it too.
	}
	if err := child.Start(); err != nil {
		control.Close()
		return err
	}
	l.child = child
	l.network.Running.Add(1)
	l.control = control.(*net.UnixConn)
	return nil
}

func (l *listener) sendHeartbeats() {
	var told *[]byte
	for !l.stopped.Load() {
		var news []byte
		if latest := l.network.Fallbacks.portAt(l.address).encoded.Load(); latest != told {
			news = *latest
			told = latest
		}
		l.send(heartbeatID, news, nil)
		time.Sleep(heartbeatEvery)
	}
}

func (l *listener) share(id uint64, shared syscall.Conn) {
	raw, err := shared.SyscallConn()
	if err == nil {
		// This fails only for a socket that is already closed.
		_ = raw.Control(func(descriptor uintptr) { l.send(id, nil, unix.UnixRights(int(descriptor))) })
	}
}

func (l *listener) send(id uint64, fallbacks, rights []byte) {
	if l.stopped.Load() {
		return
	}
	// A replica that was frozen in the middle of a send wakes to find its deadline passed, so one timeout proves nothing.
	message := append(binary.BigEndian.AppendUint64(nil, id), fallbacks...)
	var err error
	for range 2 {
		l.control.SetWriteDeadline(time.Now().Add(sendTimeout))
		_, _, err = l.control.WriteMsgUnix(message, rights, nil)
		if err == nil {
			return
		}
	}
	l.abandon(err)
}

func (l *listener) abandon(reason error) {
	if l.stop() {
		l.network.Log.Warn("there is no watchdog: until a restart, Kafka clients will wait long if this process freezes",
			"error", reason)
	}
}

// stop ends the watchdog, whose copies would keep closed sockets open. It reports whether this call did.
func (l *listener) stop() bool {
	if l.stopped.Swap(true) {
		return false
	}
	if l.child != nil {
		l.child.Process.Kill()
		l.awaitEnd()
	}
	return true
}

func (l *listener) awaitEnd() {
	l.child.Wait()
	l.control.Close()
	l.network.Running.Done()
}

// part leaves the port to the watchdog for partFor.
func (l *listener) part() {
	l.send(partingID, nil, nil)
	if !l.stopped.Swap(true) {
		time.AfterFunc(partFor+time.Second, func() { l.child.Process.Kill() }) // In case it has stalled.
		go l.awaitEnd()
	}
}

func (l *listener) Close() error {
	if l.wasUsed.Load() {
		l.part()
	}
	l.stop()
	return l.TCPListener.Close()
}

// connection tells the watchdog when to close its copy.
type connection struct {
	net.Conn
	listener *listener
	id       uint64
	released sync.Once
}

// NetConn is the connection beneath.
func (c *connection) NetConn() net.Conn { return c.Conn }

func (c *connection) CloseWrite() error {
	half, ok := c.Conn.(socket.HalfCloser)
	if !ok {
		return fmt.Errorf("a %T cannot be half closed", c.Conn)
	}
	return half.CloseWrite()
}

func (c *connection) Close() error {
	err := c.Conn.Close()
	c.released.Do(func() { c.listener.send(c.id, nil, nil) })
	return err
}
