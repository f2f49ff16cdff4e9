package watchdog

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"math"
	"net"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	heartbeatEvery = 100 * time.Millisecond
	// frozenAfterBeats heartbeats must be missed in a row. By then a leader has been replaced.
	// A false alarm costs every client a reconnection, just when the
	// replica is overloaded. They are counted instead of timed, so a machine that was paused as a whole raises none.
	frozenAfterBeats = 7
	// lateAfterBeats missed heartbeats leave new connections in the kernel's backlog. If the replica proves to be frozen they
	// can then be forwarded, while those that it has been handed can only be reset.
	lateAfterBeats = 2
)

// A message from the replica is an ID. If a descriptor comes with it, the watchdog keeps that under the ID. Otherwise it
// closes the one that it has. Every message counts as a heartbeat.
//
// A message to the replica is the ID and descriptor of a new connection. Those IDs are even, and the replica's own are odd.
const (
	heartbeatID = iota // It never has a descriptor. A new fallbackList may follow it.
	listenerID         // Those of connections follow.

	partingID = math.MaxUint64 // The last message of a replica that has shut down.

	idBytes         = 8
	maxMessageBytes = 64 << 10
)

// controlSocket is where the watchdog finds its connection to the replica: the standard input.
const controlSocket = 0

var errParted = errors.New("the replica has shut down")

// watchdog holds copies of one replica's sockets.
type watchdog struct {
	log         *slog.Logger
	descriptors map[uint64]int
	missed      int       // Heartbeats, in a row.
	nextBeat    time.Time // When another will count as missed.
	lastID      uint64
	unhanded    uint64     // A connection for which the replica's socket had no room, or 0.
	message     []byte     // Scratch space.
	fallbacks   []byte     // The latest fallbackList, encoded.
	forwarder   *forwarder // Nil unless the replica is frozen.
}

// Run is the watchdog process. It returns up to partFor after the replica has shut down, or up to outliveFor after it was killed.
// The end of the context only cuts the latter short: a replica that is shutting down still needs its watchdog.
func Run(ctx context.Context, log *slog.Logger) error {
	w := &watchdog{log: log, descriptors: make(map[uint64]int), message: make([]byte, maxMessageBytes)}
	for {
		err := w.step()
		switch {
		case errors.Is(err, errParted):
			parting, cancel := context.WithTimeout(context.WithoutCancel(ctx), partFor)
			w.resetConnections()
			w.outlive(parting, os.Getenv(addressVariable))
			cancel()
			return nil
		case errors.Is(err, io.EOF) || errors.Is(err, unix.ECONNRESET): // The second, if it left messages unread.
			// The replica was killed. See socket.Reset for why a plain close would not do.
			if hadClients := w.resetConnections() > 0; hadClients || w.forwarder != nil && len(w.forwarder.places) > 0 {
				w.outlive(ctx, os.Getenv(addressVariable))
			}
			return nil
		case err != nil && !errors.Is(err, unix.EINTR):
			return err
		}
	}
}

// step waits for one event.
func (w *watchdog) step() error {
	watched := []unix.PollFd{{Fd: controlSocket, Events: unix.POLLIN}}
	listener, hasListener := w.descriptors[listenerID]
	frozen := w.missed >= frozenAfterBeats
	switch {
	case w.unhanded != 0:
		watched[0].Events |= unix.POLLOUT
	case hasListener && (frozen || w.missed < lateAfterBeats):
		watched = append(watched, unix.PollFd{Fd: int32(listener), Events: unix.POLLIN})
	}
	wait := max(time.Until(w.nextBeat)+time.Millisecond, 0)
	events, err := unix.Poll(watched, int(wait.Milliseconds()))
	switch {
	case err != nil:
		return os.NewSyscallError("poll", err)
	case watched[0].Revents&^unix.POLLOUT != 0:
		return w.receive()
	case time.Now().After(w.nextBeat):
		w.missBeat()
	case watched[0].Revents != 0:
		w.handOver(w.unhanded)
	case events > 0:
		w.accept(listener, frozen)
	}
	return nil
}

func (w *watchdog) missBeat() {
	w.nextBeat = time.Now().Add(heartbeatEvery)
	w.missed++
	if w.missed == frozenAfterBeats {
		w.takeOver()
	}
}

func (w *watchdog) takeOver() {
	count := w.resetConnections()
	w.log.Warn("the replica's process is frozen, so its Kafka connections have been reset", "connections", count)
	var err error
	w.forwarder, err = newForwarder(w.fallbacks)
	if err != nil {
		w.log.Warn("new Kafka connections cannot be forwarded to other replicas, and will be reset too", "error", err)
	}
}

func (w *watchdog) receive() error {
	control := make([]byte, unix.CmsgSpace(4))
	length, controlLength, _, _, err := unix.Recvmsg(controlSocket, w.message, control, 0)
	if err != nil {
		return os.NewSyscallError("recvmsg", err)
	}
	if length == 0 {
		return io.EOF
	}
	w.missed = 0
	w.nextBeat = time.Now().Add(heartbeatEvery)
	if w.forwarder != nil {
		w.forwarder.stop()
		w.forwarder = nil
	}
	if length > idBytes {
		w.fallbacks = bytes.Clone(w.message[idBytes:length])
	}
	id := binary.BigEndian.Uint64(w.message)
	if id == partingID {
		return errParted
	}
	if descriptor, held := w.descriptors[id]; held {
		delete(w.descriptors, id)
		unix.Close(descriptor)
	}
	if descriptor, err := descriptorIn(control[:controlLength]); err == nil {
		w.descriptors[id] = descriptor
	}
	return nil
}

func (w *watchdog) resetConnections() (count int) {
	w.unhanded = 0
	for id, descriptor := range w.descriptors {
		if id != listenerID {
			reset(descriptor)
			delete(w.descriptors, id)
			count++
		}
	}
	return count
}

// accept takes a client that the kernel has connected on the replica's behalf. If the replica did that itself, it could
// freeze with a connection of which the watchdog had no copy yet.
func (w *watchdog) accept(listener int, frozen bool) {
	descriptor, _, err := unix.Accept(listener) // The replica has made the listener non-blocking.
	if err != nil {
		time.Sleep(time.Millisecond) // The error may last, as when there are no descriptors left.
		return
	}
	if !frozen {
		w.lastID += 2
		w.descriptors[w.lastID] = descriptor
		w.handOver(w.lastID)
		return
	}
	if w.forwarder == nil {
		reset(descriptor)
		return
	}
	file := os.NewFile(uintptr(descriptor), "client")
	defer file.Close()
	client, err := net.FileConn(file)
	if err == nil {
		w.forwarder.take(client)
	}
}

// handOver never waits, since the replica may be frozen.
func (w *watchdog) handOver(id uint64) {
	w.unhanded = 0
	message, rights := binary.BigEndian.AppendUint64(nil, id), unix.UnixRights(w.descriptors[id])
	err := unix.Sendmsg(controlSocket, message, rights, nil, unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL)
	switch {
	case errors.Is(err, unix.EAGAIN):
		w.unhanded = id
	case err != nil:
		reset(w.descriptors[id])
		delete(w.descriptors, id)
	}
}

// descriptorIn returns the one that came with a message.
func descriptorIn(control []byte) (int, error) {
	headers, err := unix.ParseSocketControlMessage(control)
	if err != nil || len(headers) == 0 {
		return 0, unix.EMFILE // The kernel leaves it out if the process has no room for another.
	}
	descriptors, err := unix.ParseUnixRights(&headers[0])
	if err != nil || len(descriptors) == 0 {
		return 0, unix.EMFILE
	}
	return descriptors[0], nil
}

// reset aborts a connection, and closes this copy. To close would do nothing while the replica holds another, but
// connect(2) with the family AF_UNSPEC aborts it for both.
func reset(descriptor int) {
	nowhere := unix.RawSockaddr{Family: unix.AF_UNSPEC}
	unix.Syscall(unix.SYS_CONNECT, uintptr(descriptor), uintptr(unsafe.Pointer(&nowhere)), unsafe.Sizeof(nowhere))
	unix.Close(descriptor)
}
