package kafka

import (
	"errors"
	"io"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/kafka/broker"
	"tideline/internal/kafka/group"
	"tideline/internal/kafka/protocol"
	"tideline/internal/security"
	"tideline/internal/transport/gate"
	"tideline/internal/transport/poll"
	"tideline/internal/transport/session"
	"tideline/internal/transport/socket"
	"tideline/internal/wire"
)

const (
	// A request over largeBytes must arrive within arrivalTimeout, because others may be waiting for its memory.
	largeBytes     = 64 << 10
	arrivalTimeout = 30 * time.Second
	// partingTimeout is how long a client has to take the last responses before a hang-up.
	partingTimeout = time.Second
)

// Buffers are borrowed for the length of one write, so an idle connection has none.
var writeBuffers = sync.Pool{New: func() any { return new([]byte) }}

// errMustWait stops a poller at a request that it may not take.
var errMustWait = errors.New("the request must be waited for")

// connection drives one conversation. Its reading side takes in requests, and its writing side takes in the replica's
// replies and sends the responses. Whichever has an event takes a turn.
//
// Both sides are lent to a poller, which serves thousands of connections. At its first request that could keep that
// busy, a connection is set apart on its own two goroutines for good.
type connection struct {
	door    *door
	socket  net.Conn
	session *session.Session

	lent, own *poll.Duty // The writing side, before and after it is set apart.
	apart     atomic.Bool
	returned  chan struct{} // Closed once the poller has given that side back.
	replies   []wire.Message
	writing   []protocol.Response

	mutex        sync.Mutex
	eased        sync.Cond // Signalled whenever there may be room for a request.
	conversation *broker.Conversation
	responses    []protocol.Response // Not yet taken by the writing side.
	alarm        *time.Timer
	alarmAt      time.Duration
	ended        bool
}

func (d *door) admit(client net.Conn) {
	reader := socket.NewReader(client, d.allowance)
	user, err := (&login{ctx: gate.Context(client), keyring: d.keyring, reader: reader, client: client}).run()
	if err == nil {
		err = gate.Admit(client)
	}
	if err == nil {
		d.converse(client, reader, user)
	} else if !errors.Is(err, io.EOF) {
		gate.Complain(client, err)
	}
	socket.Linger(client)
}

func (d *door) converse(client net.Conn, reader *socket.Reader, user *security.User) {
	c := &connection{
		door: d, socket: client, alarmAt: broker.Never,
		lent: poll.NewDuty(), own: poll.NewDuty(), returned: make(chan struct{}),
	}
	c.eased.L = &c.mutex
	c.session = d.hub.Open(user, func() {
		client.SetReadDeadline(time.Now())
		client.SetWriteDeadline(time.Now().Add(partingTimeout))
	})
	c.session.OnReply(c.ring)
	config := d.config
	config.Spread, config.MayUseGroup = int(d.connections.Add(1)), c.session.MayUseGroup
	config.Host, _, _ = net.SplitHostPort(client.RemoteAddr().String())
	config.StandIn = d.standIn
	config.Crowded = d.open.Add(1) > crowd
	defer d.open.Add(-1)
	c.conversation = broker.New(config)
	c.alarm = time.AfterFunc(broker.Never, func() { c.interject(func(time.Duration) { c.alarmAt = broker.Never }) })

	var writer sync.WaitGroup
	writer.Go(c.writeResponses)
	if err := c.readRequests(reader); errors.Is(err, protocol.ErrRefused) {
		d.log.Warn("closing a Kafka connection", "client", client.RemoteAddr(), "error", err)
	}
	c.session.End(nil)
	writer.Wait()
	c.alarm.Stop()
	c.session.Close()
}

func (c *connection) readRequests(reader *socket.Reader) error {
	var request protocol.Request
	takeIn := func(now time.Duration) { c.conversation.FromClient(now, request) }
	for {
		err := errMustWait
		if !c.apart.Load() {
			poll.LendReads(c.socket, func() bool {
				for request, err = c.read(reader, false); err == nil && !broker.Laborious(request); {
					c.interject(takeIn)
					request, err = c.read(reader, false)
				}
				return errors.Is(err, poll.ErrWouldBlock)
			})
		}
		if errors.Is(err, errMustWait) {
			request, err = c.read(reader, true)
		}
		if err != nil {
			return err
		}
		if broker.Laborious(request) {
			c.setApart()
		}
		c.interject(takeIn)
	}
}

// read returns the next request once there is room for it.
func (c *connection) read(reader *socket.Reader, mayWait bool) (protocol.Request, error) {
	prefix, err := reader.Peek(protocol.PrefixBytes)
	if err != nil {
		return protocol.Request{}, err
	}
	length, err := protocol.RequestLength(prefix)
	switch {
	case err != nil:
		return protocol.Request{}, err
	case !mayWait && (length > largeBytes || !c.hasRoom(false) || !c.session.Admits(length)):
		return protocol.Request{}, errMustWait
	case mayWait && (!c.hasRoom(true) || !c.session.Wait(length)):
		return protocol.Request{}, net.ErrClosed
	case length > largeBytes:
		c.setApart()
		c.socket.SetReadDeadline(time.Now().Add(arrivalTimeout))
		defer c.liftDeadline()
	}
	data, err := reader.Take(length)
	if err != nil {
		return protocol.Request{}, err
	}
	return protocol.Decode(data)
}

// liftDeadline must not lift the one that the end of the session sets.
func (c *connection) liftDeadline() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.ended {
		c.socket.SetReadDeadline(time.Time{})
	}
}

// hasRoom is false while responses wait, so a client that does not read them holds up only itself.
func (c *connection) hasRoom(mayWait bool) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for !c.ended && (c.conversation.Full() || len(c.responses) > 0) {
		if !mayWait {
			return false
		}
		c.eased.Wait()
	}
	return !c.ended
}

func (c *connection) setApart() {
	if !c.apart.Swap(true) {
		c.lent.Ring()
		<-c.returned
	}
}

func (c *connection) ring() {
	if c.apart.Load() {
		c.own.Ring()
	} else {
		c.lent.Ring()
	}
}

func (c *connection) writeResponses() {
	open := true
	c.lent.Run(c.socket, func() bool {
		if c.apart.Load() {
			return false
		}
		open = c.respond(c.lent)
		return open
	})
	if close(c.returned); open && c.apart.Load() {
		c.own.Run(struct{ net.Conn }{c.socket}, func() bool { return c.respond(c.own) }) // This hides the poller.
	}
	c.session.End(nil)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.ended = true
	c.socket.SetReadDeadline(time.Now()) // Again, in case a large request has just lifted it.
	c.eased.Signal()
}

// respond reports whether the connection goes on.
func (c *connection) respond(duty *poll.Duty) (open bool) {
	for open = true; open && !duty.Backlogged(); {
		c.replies, open = c.session.Borrow(c.replies, math.MaxInt)
		c.mutex.Lock()
		if len(c.replies) > 0 {
			c.turn(func(now time.Duration) {
				for _, reply := range c.replies {
					c.conversation.FromReplica(now, reply)
				}
			})
		}
		c.writing, c.responses = c.responses, c.writing[:0]
		c.eased.Signal()
		c.mutex.Unlock()
		if open = c.write(c.writing) == nil && open; len(c.replies) == 0 {
			break
		}
	}
	return open
}

// interject takes a turn for anything but the writing side, and tells that of any responses.
func (c *connection) interject(event func(now time.Duration)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.turn(event); len(c.responses) > 0 {
		c.ring()
	}
	c.eased.Signal()
}

// turn gives the conversation an event and carries out the effects. The caller holds the mutex.
func (c *connection) turn(event func(now time.Duration)) {
	if c.ended {
		return
	}
	now := c.door.now()
	event(now)
	effects := c.conversation.Flush(now)
	if len(effects.ToReplica) > 0 {
		c.session.Submit(effects.ToReplica...)
	}
	if effects.ToCoordinator != nil {
		c.callCoordinator(*effects.ToCoordinator)
	}
	if effects.WakeAt < c.alarmAt {
		c.alarmAt = effects.WakeAt
		c.alarm.Reset(effects.WakeAt - now)
	}
	c.responses = append(c.responses, effects.ToClient...)
	if c.ended = effects.HangUp != nil; c.ended {
		c.door.log.Debug("hanging up on a Kafka client", "client", c.socket.RemoteAddr(), "reason", effects.HangUp)
		c.session.End(nil)
	}
	clear(effects.ToReplica)
	clear(effects.ToClient)
}

func (c *connection) callCoordinator(request protocol.Request) {
	host, _, _ := net.SplitHostPort(c.socket.RemoteAddr().String())
	call := group.Call{Request: request, Host: "/" + host, Answer: func(response kmsg.Response) {
		go c.interject(func(time.Duration) { c.conversation.FromCoordinator(response) })
	}}
	c.door.coordinate(func(now time.Duration) { c.door.coordinator.FromClient(now, call) })
}

func (c *connection) write(responses []protocol.Response) error {
	if len(responses) == 0 {
		return nil
	}
	buffer := writeBuffers.Get().(*[]byte)
	defer writeBuffers.Put(buffer)
	*buffer = (*buffer)[:0]
	for _, response := range responses {
		*buffer = protocol.Encode(*buffer, response)
	}
	clear(responses)
	_, err := c.socket.Write(*buffer)
	return err
}
