package kafka

import (
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/kafka/broker"
	"tideline/internal/kafka/group"
	"tideline/internal/kafka/protocol"
	"tideline/internal/security"
	"tideline/internal/transport/gate"
	"tideline/internal/transport/session"
	"tideline/internal/transport/socket"
)

const (
	// A request over largeBytes must arrive within arrivalTimeout, because others may be waiting for its memory.
	largeBytes     = 64 << 10
	arrivalTimeout = 30 * time.Second
)

// Buffers are borrowed for the length of one write, so an idle connection has none.
var writeBuffers = sync.Pool{New: func() any { return new([]byte) }}

// connection drives one conversation. One goroutine reads the socket and another the session. Whichever has an event
// takes a turn and carries out its effects, so nothing is handed from goroutine to goroutine. A client that does not
// read its responses holds up those two, and nobody else.
type connection struct {
	door    *door
	socket  net.Conn
	session *session.Session

	mutex        sync.Mutex
	eased        sync.Cond // Signalled after each turn.
	conversation *broker.Conversation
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
	c := &connection{door: d, socket: client, alarmAt: broker.Never}
	c.eased.L = &c.mutex
	c.session = d.hub.Open(user, func() { client.SetDeadline(time.Now()) })
	config := d.config
	config.Spread, config.MayUseGroup = int(d.connections.Add(1)), c.session.MayUseGroup
	c.conversation = broker.New(config)
	c.alarm = time.AfterFunc(broker.Never, func() { c.turn(func(time.Duration) { c.alarmAt = broker.Never }) })

	received := make(chan struct{})
	go func() {
		defer close(received)
		c.receiveReplies()
	}()
	if err := c.readRequests(reader); errors.Is(err, protocol.ErrRefused) {
		d.log.Warn("closing a Kafka connection", "client", client.RemoteAddr(), "error", err)
	}
	c.session.End(nil)
	<-received
	c.alarm.Stop()
	c.session.Close()
}

func (c *connection) readRequests(reader *socket.Reader) error {
	for {
		prefix, err := reader.Peek(protocol.PrefixBytes)
		if err != nil {
			return err
		}
		length, err := protocol.RequestLength(prefix)
		if err != nil || !c.awaitRoom() || !c.session.Wait(length) {
			return err
		}
		if length > largeBytes {
			c.socket.SetReadDeadline(time.Now().Add(arrivalTimeout))
		}
		data, err := reader.Take(length)
		if err != nil {
			return err
		}
		if length > largeBytes {
			c.socket.SetReadDeadline(time.Time{})
		}
		request, err := protocol.Decode(data)
		if err != nil || !c.turn(func(now time.Duration) { c.conversation.FromClient(now, request) }) {
			return err
		}
	}
}

func (c *connection) awaitRoom() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.conversation.Full() && !c.ended {
		c.eased.Wait()
	}
	return !c.ended
}

func (c *connection) receiveReplies() {
	for replies := c.session.Receive(nil); len(replies) > 0; replies = c.session.Receive(replies) {
		c.turn(func(now time.Duration) {
			for _, reply := range replies {
				c.conversation.FromReplica(now, reply)
			}
		})
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.ended = true
	c.socket.SetDeadline(time.Now()) // Again, in case a large request has just lifted it.
	c.eased.Signal()
}

// turn gives the conversation an event and carries out the effects. It reports whether the connection goes on.
func (c *connection) turn(event func(now time.Duration)) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.ended {
		return false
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
	if c.ended = c.write(effects.ToClient) != nil || effects.HangUp != nil; c.ended {
		c.door.log.Debug("hanging up on a Kafka client", "client", c.socket.RemoteAddr(), "reason", effects.HangUp)
		c.session.End(nil)
	}
	clear(effects.ToReplica)
	clear(effects.ToClient)
	c.eased.Signal()
	return !c.ended
}

func (c *connection) callCoordinator(request protocol.Request) {
	host, _, _ := net.SplitHostPort(c.socket.RemoteAddr().String())
	call := group.Call{Request: request, Host: "/" + host, Answer: func(response kmsg.Response) {
		go c.turn(func(time.Duration) { c.conversation.FromCoordinator(response) })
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
	_, err := c.socket.Write(*buffer)
	return err
}
