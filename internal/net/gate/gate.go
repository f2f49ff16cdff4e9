// Package gate stands before each of a replica's ports. It adds TLS, and bounds what connections can cost.
//
// A connection is a stranger until its door calls [Admit]. Strangers are few and short-lived, and that is what bounds
// the memory that can be taken without a password. They have places of their own, so they cannot crowd out those who
// have been admitted.
package gate

import (
	"cmp"
	"container/list"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"tideline/internal/core/base/fair"
	"tideline/internal/net/socket"
)

const (
	// LoginTime is how long a connection may stay a stranger.
	LoginTime = 10 * time.Second
	// LoginBytes bounds each message of a stranger.
	LoginBytes = 4 << 10

	// DefaultStrangers is how many connections may be logging in at a port.
	DefaultStrangers = 1024
	// strangerBytes is all that a stranger may send: its part of the TLS handshake, and then one whole TLS record.
	strangerBytes = 24 << 10
	// idleChecks is how many times in a row a connection must be found unused to be idle.
	idleChecks = 4
	// complainEvery keeps strangers from filling the log.
	complainEvery = time.Second
)

var errTalkative = errors.New("it sent too much before logging in")

// Options describe one port.
type Options struct {
	TLS         *tls.Config   // Nil for none.
	Connections int           // How many may be admitted at once.
	PerUser     int           // How many of those one user may have, and fewer as the port fills. Zero is all.
	Users       *UserQuota    // How many one user may have at this port and others together. Nil is any number.
	Strangers   int           // How many may be waiting for that, if not the default.
	Idle        time.Duration // How long one may pass no byte in either direction. Zero is for ever.
	// Members are the hosts of the other replicas, for which some places among the strangers are kept.
	Members []string
	Log     *slog.Logger
	Label   any // For the door: see LabelOf.
}

type gate struct {
	net.Listener
	Options

	mutex        sync.Mutex
	strangers    list.List // Oldest first.
	sources      map[netip.Addr]*source
	familiar     map[netip.Addr]bool // Where members are, and where users have logged in from.
	failures     int                 // Since the port became crowded, strangers who left less those who logged in.
	admitted     int
	byUser       map[string]int // How many of those each user has.
	complainedAt time.Time
	unlogged     int
}

// Guard puts a gate before a listener.
func Guard(listener net.Listener, options Options) net.Listener {
	options.Strangers = cmp.Or(options.Strangers, DefaultStrangers)
	g := &gate{
		Listener: listener, Options: options, byUser: make(map[string]int),
		sources: make(map[netip.Addr]*source), familiar: make(map[netip.Addr]bool),
	}
	for _, host := range options.Members {
		go g.welcome(host)
	}
	return g
}

func (g *gate) Accept() (net.Conn, error) {
	for {
		raw, err := g.Listener.Accept()
		if err != nil {
			return nil, err
		}
		from := sourceOf(raw)
		if !g.makeRoom(from) {
			raw.Close()
			continue
		}
		if g.TLS != nil {
			raw = &socket.Cork{Conn: raw}
		}
		c := &connection{Conn: raw, gate: g, arrived: time.Now()}
		c.ctx, c.cancel = context.WithCancel(context.Background())
		g.mutex.Lock()
		g.addStranger(c, from)
		c.timer = time.AfterFunc(LoginTime, c.check)
		g.mutex.Unlock()
		if g.TLS != nil {
			secured := tls.Server(c, g.TLS)
			c.secured = watchTLS(secured)
			return secured, nil
		}
		return c, nil
	}
}

type connection struct {
	net.Conn
	gate    *gate
	arrived time.Time
	ctx     context.Context // Ends when the connection is closed.
	cancel  context.CancelFunc
	used    atomic.Bool
	known   atomic.Bool // It has been admitted.
	spoke   atomic.Bool // It has sent a byte.
	secured *tlsWatch   // Nil without TLS.
	meter   func(bytes int) error
	heard   int // How much it sent before that. Only its reader touches this.

	// The gate's mutex guards these.
	place    *list.Element // Among the strangers, or nil.
	source   *source
	admitted bool
	user     string
	buffered int // What the user is charged for TLS's buffer. Only the reader changes it.
	timer    *time.Timer
	unused   int // How many checks in a row have found it so.
}

func (c *connection) Read(buffer []byte) (int, error) {
	stranger := !c.known.Load()
	if stranger && c.heard >= strangerBytes {
		return 0, errTalkative
	}
	if !stranger && c.secured.hoards() {
		c.Close()
		return 0, errLateHandshake
	}
	if !stranger && c.secured.churnsReadKeys(c.arrived) {
		c.Close()
		return 0, errKeyUpdates
	}
	if !stranger && !c.chargeForBuffer() {
		Complain(c, fmt.Errorf("user %q has too many connections that have sent much: close some, or raise quotas.connections", c.user))
		c.Close()
		return 0, errBuffers
	}
	if stranger {
		buffer = buffer[:min(len(buffer), strangerBytes-c.heard)]
	}
	count, err := c.Conn.Read(buffer)
	if stranger {
		c.heard += count
		c.spoke.Store(c.heard > 0)
	}
	c.used.Store(true)
	if c.meter != nil && err == nil {
		if err := c.meter(count); err != nil {
			c.Close() // Or a caller that read again would miss these bytes.
			return 0, err
		}
	}
	return count, err
}

// chargeForBuffer reports false if TLS has enlarged its buffer, and the user has no room for that.
func (c *connection) chargeForBuffer() bool {
	size := c.secured.bufferBytes()
	if size <= c.buffered {
		return true
	}
	c.gate.mutex.Lock()
	defer c.gate.mutex.Unlock()
	if !c.admitted {
		return true // It has been closed, which the read will find.
	}
	if !c.gate.Users.holdBuffer(c.user, size-c.buffered) {
		return false
	}
	c.buffered = size
	return true
}

func (c *connection) Write(data []byte) (int, error) {
	if c.known.Load() && c.secured.churnsWriteKeys(c.arrived) {
		c.Close()
		return 0, errKeyUpdates
	}
	count, err := c.Conn.Write(data)
	c.used.Store(true)
	if c.known.Load() && c.secured.sendsFatalAlert() {
		c.Close()
	}
	return count, err
}

// NetConn is the connection beneath.
func (c *connection) NetConn() net.Conn { return c.Conn }

func (c *connection) CloseWrite() error {
	if half, ok := c.Conn.(socket.HalfCloser); ok {
		return half.CloseWrite()
	}
	return errors.ErrUnsupported
}

func (c *connection) Close() error {
	g := c.gate
	g.mutex.Lock()
	if c.place != nil {
		g.removeStranger(c, false)
	}
	if c.admitted {
		g.admitted--
		g.byUser[c.user]--
		g.Users.release(c.user, c.buffered)
	}
	c.admitted = false
	c.timer.Stop()
	g.mutex.Unlock()
	c.cancel()
	return c.Conn.Close()
}

// check closes a connection that is still a stranger, or has become idle.
func (c *connection) check() {
	g := c.gate
	g.mutex.Lock()
	if c.unused++; c.used.Swap(false) {
		c.unused = 0
	}
	stays := c.admitted && (g.Idle == 0 || c.unused < idleChecks)
	if stays && g.Idle > 0 {
		c.timer.Reset(g.Idle / idleChecks)
	}
	g.mutex.Unlock()
	if !stays {
		c.Close()
	}
}

// within finds the gate's own connection in one that Accept returned.
func within(accepted net.Conn) *connection { return beneathTLS(accepted).(*connection) }

func beneathTLS(accepted net.Conn) net.Conn {
	if secured, ok := accepted.(*tls.Conn); ok {
		return secured.NetConn()
	}
	return accepted
}

// Context ends when the connection is closed, so that no work is left waiting for a stranger who has been sent away.
func Context(accepted net.Conn) context.Context { return within(accepted).ctx }

// Close ends a connection at once. Its own Close would first wait to send TLS's farewell to a client that may not read.
func Close(accepted net.Conn) { within(accepted).Close() }

// Meter has count told of every read from a connection, which fails if count does. Call it before the first.
func Meter(accepted net.Conn, count func(bytes int) error) { within(accepted).meter = count }

// Admit says that a connection has proved who it is, or need not. It fails if the port is full. To repeat it is
// harmless.
func Admit(accepted net.Conn) error { return AdmitUser(accepted, "") }

// AdmitUser is Admit for a connection that counts toward a user's quota. The empty name has no quota.
func AdmitUser(accepted net.Conn, user string) error {
	c := within(accepted)
	g := c.gate
	g.mutex.Lock()
	defer g.mutex.Unlock()
	places := fair.Places(g.Connections, g.PerUser, g.Users.others())
	switch {
	case c.admitted:
		return nil
	case c.place == nil:
		return net.ErrClosed
	case g.admitted >= g.Connections:
		return fmt.Errorf("this port has %d connections, which is its limit", g.admitted)
	case user != "" && g.PerUser > 0 && g.byUser[user] >= g.PerUser:
		return fmt.Errorf("user %q has %d connections at this port: close some, or raise quotas.connections", user, g.PerUser)
	case user != "" && g.PerUser > 0 && !places.Allows(1, g.byUser[user], g.admitted):
		return fmt.Errorf("user %q has its share of this crowded port: close some connections, or raise limits.connections", user)
	}
	if err := g.Users.take(user); err != nil {
		return err
	}
	g.removeStranger(c, true)
	c.admitted = true
	c.known.Store(true)
	c.user = user
	g.admitted++
	g.byUser[user]++
	if c.timer.Stop(); g.Idle > 0 {
		c.timer.Reset(g.Idle / idleChecks)
	}
	return nil
}

// Complain logs why a connection was turned away. The reason must repeat nothing that could be a secret, and that
// includes a name that is no user's, since people type passwords into the wrong box.
func Complain(accepted net.Conn, reason error) {
	g := within(accepted).gate
	g.mutex.Lock()
	unlogged, due := g.unlogged, time.Since(g.complainedAt) >= complainEvery
	if g.unlogged++; due {
		g.unlogged, g.complainedAt = 0, time.Now()
	}
	g.mutex.Unlock()
	if due {
		g.Log.Warn("turned a connection away", "port", g.Addr(), "from", accepted.RemoteAddr(), "reason", reason,
			"others_since_last", unlogged)
	}
}
