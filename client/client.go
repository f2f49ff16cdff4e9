package client

import (
	"cmp"
	"container/list"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"tideline/internal/core/caller"
	"tideline/internal/core/lookback"
	"tideline/internal/core/wire"
	"tideline/internal/net/socket"
)

// DefaultTimeout limits a call whose context has no deadline.
const DefaultTimeout = 30 * time.Second

const maxBufferBytes = 1 << 30

// Config describes a client. Only Addrs is required.
type Config struct {
	// Addrs are the native addresses, as host:port, of one or more replicas. The client learns the rest.
	Addrs []string
	// TLS, User and Password are for a cluster that has security. TLS needs only RootCAs, with the cluster's authority.
	// At a listener that takes certificates, its Certificates are the login, in place of a User and a Password.
	// They are unset because a cluster without security speaks no TLS. See journal/decisions/security/security.md.
	TLS            *tls.Config
	User, Password string
	// Token takes the place of User and Password where the cluster accepts bearer tokens. It is called for each connection,
	// from any goroutine, so it should keep a token until that is about to expire. A connection ends with its token, and is made again.
	Token func(ctx context.Context) (string, error)
	// TrustRelays lets a client with a password or a token use relays, gateways and edges that are not in Addrs, which takes load off
	// the replicas. It is off because each sees the login, and is believed about the log. Set it if they are guarded as well as this
	// user's rights deserve. See journal/bugs/security/K30-a-login-for-any-relay.md.
	TrustRelays bool
	// AvoidRelays keeps any client from those nodes, even one without a login. It overrules TrustRelays.
	// It is off because relays take load off the replicas. See journal/decisions/reads/relays.md.
	AvoidRelays bool
	// Zone is where the client runs, as the nodes there name it. It then reads and writes through those while they are fit.
	// It is unset because only the user knows it. Set it if the cluster has zones. See journal/decisions/reads/zones.md.
	Zone string
	// Dial opens connections, beneath any TLS. It must return once its context ends. The default is TCP.
	Dial func(ctx context.Context, addr string) (net.Conn, error)
	// Cluster is the only log to accept, as Status.Log gives it. By default that is the first live one that answers. Set it if you
	// store indexes, or the addresses could ever lead elsewhere. Status.Cluster accepts any log that was founded under that ID.
	Cluster string
	// Timeout limits a call whose context has no deadline, and the time that a read which does not Follow may spend
	// without a replica that can serve it. The default is DefaultTimeout.
	Timeout time.Duration

	// ClientID names the sequence of this client's appends. The log remembers it until it is retired, and only one client at a
	// time may append under it. By default the log hands out an ID, which lasts as long as this client. That needs no care,
	// and leaves nothing behind. Name one if a later process must repeat an append without saving it twice. See
	// journal/decisions/clients/client-outcomes.md.
	ClientID string
	// Remember is how many of the latest results the log should keep for the ID, up to MaxRemember, so that a later
	// process that repeats those appends is told their indexes. By default it keeps what this client might still ask.
	// More costs memory on every replica, so set it only if a later process repeats older appends. See journal/decisions/writes/repeats.md.
	Remember int

	// BufferBytes bounds the appends that are not yet saved or refused. Further ones wait. The default is 16 MiB.
	BufferBytes int
	// ReadAheadBytes bounds what each read fetches before it is asked for. By default that is 8 MiB, and grows to as
	// much as 64 MiB if the read's rate and the round trip call for it.
	ReadAheadBytes int
	// QuickCallbacks promises that Submit's callbacks never block and never call the client. They may then run on the
	// goroutine that reads the network, which saves a goroutine's waking for each.
	// It is off because a callback that breaks the promise stalls the client. Turn it on for a heavy writer whose callbacks
	// only count or signal. Its gain was not measured apart, and no journal entry covers it.
	QuickCallbacks bool
}

// The log's limits.
const (
	MaxEntryBytes  = wire.MaxEntryBytes  // The key, value and headers of one entry, unless its topic's max.message.bytes allows more.
	MaxAppendBytes = wire.MaxAppendBytes // The same, for all entries of one append.
	MaxRemember    = wire.MaxKeep
)

func (config *Config) check() error {
	switch {
	case len(config.Addrs) == 0:
		return errors.New("a client needs the address of at least one replica")
	case (config.User == "") != (config.Password == ""):
		return errors.New("a user and a password go together")
	case config.User != "" && config.TLS == nil:
		return errors.New("a password is sent only over TLS, so the client needs the cluster's authority too")
	case config.Token != nil && (config.TLS == nil || config.User != ""):
		return errors.New("a token takes the place of a user and a password, and is sent only over TLS")
	case config.Timeout < 0:
		return errors.New("a client's timeout cannot be negative")
	case min(config.BufferBytes, config.ReadAheadBytes) < 0 ||
		max(config.BufferBytes, config.ReadAheadBytes) > maxBufferBytes:
		return errors.New("a client's buffers must be between 0 and 1 GiB")
	case config.Remember < 0 || config.Remember > MaxRemember:
		return fmt.Errorf("the log remembers between 0 and %d of a client's appends, not %d", MaxRemember, config.Remember)
	case wire.IsIssued(config.ClientID):
		return fmt.Errorf("only the log hands out client IDs that start with %q", wire.IssuedPrefix)
	}
	for _, addr := range config.Addrs {
		if _, _, err := net.SplitHostPort(addr); err != nil {
			return fmt.Errorf("a replica's address is host:port, not %q", addr)
		}
	}
	if err := wire.CheckName(config.ClientID); err != nil && config.ClientID != "" {
		return fmt.Errorf("client ID: %w", err)
	}
	return nil
}

// Client is a connection to a cluster. It is safe for use by many goroutines, and cheap enough to have thousands of:
// an idle one has no timer, and one socket for appends or one for reads.
type Client struct {
	dial        func(ctx context.Context, addr string) (net.Conn, error)
	timeout     time.Duration
	quick       bool
	avoidRelays bool
	addrs       []string
	access      Config          // What another client needs to reach the same nodes.
	open        context.Context // It ends at Close.
	markClosed  context.CancelFunc
	born        time.Time
	sockets     sync.WaitGroup // The goroutines of all links.
	keys        *lookback.Keys

	mu     sync.Mutex
	caller *caller.Caller
	links  map[caller.Link]*link
	timer  *time.Timer
	wakeAt time.Duration

	line list.List // A *place for each append that wants room, in the order that they came.

	finished    []*submission // Their callbacks have yet to run.
	dispatching bool
	unreported  int // Submissions whose callbacks have yet to return.
	flushed     *flushOutcome
	drained     chan struct{} // Closed when that reaches zero, if anybody waits for it.
}

// New makes a client. It connects when it is first used, so it fails only if the configuration is wrong.
func New(config Config) (*Client, error) {
	if err := config.check(); err != nil {
		return nil, err
	}
	var log wire.LogIdentity
	if err := log.UnmarshalText([]byte(cmp.Or(config.Cluster, "0"))); err != nil {
		return nil, err
	}
	var handshakesWaiting func() int
	if config.TLS != nil {
		handshakesWaiting = socket.DialsWaiting
	}
	c := &Client{
		keys:        lookback.NewKeys(new(sync.Mutex), lookback.UsualKeys),
		dial:        config.Dial,
		timeout:     cmp.Or(config.Timeout, DefaultTimeout),
		born:        time.Now(),
		quick:       config.QuickCallbacks,
		avoidRelays: config.AvoidRelays || (config.User != "" || config.Token != nil) && !config.TrustRelays,
		addrs:       slices.Clone(config.Addrs),
		links:       map[caller.Link]*link{},
		wakeAt:      caller.Never,
		caller: caller.New(caller.Config{
			Seeds:         slices.Clone(config.Addrs),
			Cluster:       log.Cluster,
			Founding:      log.Founding,
			ClientID:      config.ClientID,
			Zone:          config.Zone,
			Keep:          config.Remember,
			BufferBytes:   config.BufferBytes,
			WindowBytes:   config.ReadAheadBytes,
			LendsEntries:  true,
			Witness:       true,
			DatesRequests: true,
			OthersDial:    processDials.areMany,

			HandshakesWaiting: handshakesWaiting,
		}, [2]uint64{rand.Uint64(), rand.Uint64()}),
	}
	c.access = Config{
		TLS: config.TLS, User: config.User, Password: config.Password, Token: config.Token,
		Dial: config.Dial, Cluster: config.Cluster, AvoidRelays: c.avoidRelays,
	}
	c.open, c.markClosed = context.WithCancel(context.Background())
	if c.dial == nil {
		c.dial = socket.DialTCP
	}
	c.flushed = new(flushOutcome)
	c.dial = socket.Credentials{TLS: config.TLS, User: config.User, Password: config.Password, Token: config.Token, Vet: c.vet}.Over(c.dial)
	return c, nil
}

// vet goes by a node's certificate, since any node that the client has called on can say what is at an address.
func (c *Client) vet(addr string, cluster wire.ClusterID, node wire.NodeID) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.caller.IsRemoved(cluster, node):
		return fmt.Errorf("it has the certificate of replica %d, which was removed", node)
	case node.IsRelay() && c.avoidRelays && !slices.Contains(c.addrs, addr):
		return ErrRelayAvoided
	}
	return nil
}

// Close ends every call at once, as refused or unknown, and returns when the last callback has. To let submitted
// appends finish, call Flush first. The error is that of a last Flush.
func (c *Client) Close() error {
	c.markClosed()
	c.step(c.caller.Shutdown)
	c.sockets.Wait()
	return c.Flush(context.Background())
}

func (c *Client) now() time.Duration { return time.Since(c.born) }

// step tells the caller something, and carries out what it decides.
func (c *Client) step(event func(now time.Duration)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := c.now()
	event(now)
	c.carryOut(now)
}

// waiter is the Tag of every call. The client's lock is held, so it must not block.
type waiter interface{ finish(*caller.Call) }

// carryOut needs the lock, and never blocks.
func (c *Client) carryOut(now time.Duration) {
	effects := c.caller.Flush(now)
	for _, dial := range effects.Dials {
		c.links[dial.Link] = c.openLink(dial)
	}
	for _, send := range effects.Sends {
		if link := c.links[send.Link]; link != nil {
			link.enqueue(send.Message)
		}
	}
	for _, id := range effects.Closes {
		c.closeLink(id)
	}
	creditDue := false
	for _, delivery := range effects.Deliveries {
		creditDue = delivery.Call.Tag.(*Reader).deliver(delivery.Entries) || creditDue
	}
	for _, call := range effects.Done {
		call.Tag.(waiter).finish(call)
	}
	c.offerRoom()
	if c.setAlarm(now, effects.WakeAt); creditDue {
		c.carryOut(now)
	}
}

// setAlarm leaves a timer that is too early alone until it is about to go off. It then neither moves for every append,
// nor wakes a goroutine for nothing.
func (c *Client) setAlarm(now, wakeAt time.Duration) {
	harmless := wakeAt == caller.Never || c.wakeAt-now > (wakeAt-now)/2
	switch {
	case wakeAt > c.wakeAt && harmless && len(c.links) > 0, wakeAt == c.wakeAt:
		return
	case wakeAt == caller.Never:
		c.timer.Stop()
	case c.timer == nil:
		c.timer = time.AfterFunc(wakeAt-now, func() { c.step(func(time.Duration) { c.wakeAt = caller.Never }) })
	default:
		c.timer.Reset(wakeAt - now)
	}
	c.wakeAt = wakeAt
}

// timeLeft is a call's timeout, which is never zero, since that would mean none.
func (c *Client) timeLeft(ctx context.Context) time.Duration {
	if deadline, ok := ctx.Deadline(); ok {
		return max(time.Until(deadline), 1)
	}
	return c.timeout
}

// shareTimeout is for a call that is made of several, which would otherwise each have the whole of Config.Timeout.
func (c *Client) shareTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, c.timeLeft(ctx))
}

// signal is the waiter of a blocking call.
type signal chan struct{}

func (s signal) finish(*caller.Call) { close(s) }

// do makes a call and waits for it.
func (c *Client) do(ctx context.Context, call *caller.Call) error {
	done := make(signal)
	call.Tag = done
	c.mu.Lock()
	err := c.start(ctx, call)
	c.mu.Unlock()
	if err != nil {
		return err
	}
	select {
	case <-done:
	case <-ctx.Done():
		c.cancel(call)
	}
	return failure(ctx, &call.Outcome)
}

// start submits a call, once there is room for it. If it returns an error, the call was never submitted. It needs the lock.
func (c *Client) start(ctx context.Context, call *caller.Call) error {
	if err := ctx.Err(); err != nil {
		return &Error{Detail: "nothing was sent", cause: err}
	}
	call.Timeout = c.timeLeft(ctx)
	if request, ok := call.Request.(*wire.AppendRequest); ok && (c.line.Len() > 0 || !c.caller.HasRoom(request)) {
		if err := c.awaitRoom(ctx, call, request); err != nil {
			return err
		}
	}
	now := c.now()
	c.caller.Submit(now, call)
	c.carryOut(now)
	return nil
}

func (c *Client) cancel(call *caller.Call) {
	c.step(func(now time.Duration) { c.caller.Cancel(now, call) })
}
