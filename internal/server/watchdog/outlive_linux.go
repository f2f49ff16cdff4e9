package watchdog

import (
	"context"
	"net"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// outliveFor is how long the watchdog answers at a dead replica's address. Default franz-go keeps to that address until its
// metadata is 5 s old, and metadata may name the replica for a second or two after its death.
const outliveFor = 8 * time.Second

// partFor is the same after an orderly stop, which it lengthens. No metadata names the replica by then, so franz-go is left with
// at most 3 s to wait.
const partFor = 2 * time.Second

// addressVariable is how the watchdog learns the Kafka address as it was configured.
const addressVariable = "TIDELINE_WATCHED_ADDRESS"

// bellOf names the socket at which a replica that wants an address back can ask for it. It is in the abstract namespace, so like
// the port it belongs to the network, and vanishes with its process. A stranger who rings it only ends the forwarding.
func bellOf(address string) string { return "@tideline-watchdog " + address }

// ring ends the watchdog that has this bell, if there is one.
func ring(name string) {
	if bell, err := net.DialTimeout("unix", name, time.Second); err == nil {
		bell.Close()
	}
}

// bellsAtPortOf lists the bells of all watchdogs that hold an address's port, for whatever host.
func bellsAtPortOf(address string) (names []string) {
	sockets, _ := os.ReadFile("/proc/net/unix") // Each line ends with a socket's name.
	for line := range strings.SplitSeq(string(sockets), "\n") {
		if _, held, isBell := strings.Cut(line, bellOf("")); isBell && portOf(held) == portOf(address) {
			names = append(names, bellOf(held))
		}
	}
	return names
}

// portOf drops leading zeros, which a config may have.
func portOf(address string) string {
	_, port, _ := net.SplitHostPort(address)
	return strings.TrimLeft(port, "0")
}

// outlive forwards the clients of a replica that has ended, until they can have moved or another replica wants the port.
// It also ends with the context, since systemd starts the replica again only once its SIGTERM has ended the watchdog.
func (w *watchdog) outlive(ctx context.Context, address string) {
	listener, hasListener := w.descriptors[listenerID]
	if !hasListener || address == "" {
		return
	}
	bell, err := net.Listen("unix", bellOf(address))
	if err != nil {
		return
	}
	defer bell.Close()
	if w.forwarder == nil {
		if w.forwarder, err = newForwarder(w.fallbacks); err != nil {
			return
		}
	}
	forwarder := w.forwarder
	defer forwarder.finish()
	defer context.AfterFunc(ctx, forwarder.stop)()
	os.Stderr.Close() // Whoever reads the replica's log must see its end now.
	go func() {
		bell.Accept()
		forwarder.stop()
	}()
	go func() {
		for forwarder.ctx.Err() == nil && forwarder.anyAnswers() {
			time.Sleep(heartbeatEvery)
		}
		forwarder.stop()
	}()
	for end := time.Now().Add(outliveFor); forwarder.ctx.Err() == nil && time.Now().Before(end); {
		const lookEvery = 10 // Milliseconds.
		if events, _ := unix.Poll([]unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}, lookEvery); events > 0 {
			w.accept(listener, true)
		}
	}
	unix.Close(listener)
}

func (f *forwarder) anyAnswers() bool {
	return slices.ContainsFunc(f.others, func(other *fallback) bool { return f.readinessOf(other) != silent })
}

// finish waits until every connection has been reset, since the end of the process would close them in order.
func (f *forwarder) finish() {
	f.stop()
	for end := time.Now().Add(time.Second); len(f.places) > 0 && time.Now().Before(end); {
		time.Sleep(time.Millisecond)
	}
}
