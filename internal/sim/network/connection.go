package network

import (
	"math"
	"slices"
	"time"

	"tideline/internal/core/wire"
	"tideline/internal/sim/chance"
	"tideline/internal/sim/place"
)

// retransmit is what a lost packet costs a connection.
const retransmit = 200 * time.Millisecond

// Endpoint is one side of a connection.
type Endpoint interface {
	Receive(wire.Message)
	// Closed is the last call. It is not made if this side closed first.
	Closed()
}

// Connection joins a client to whichever process its first message reaches.
type Connection struct {
	ToServer, ToClient Stream
	tried              bool // Its first message has reached the machine.
}

// Stream is one direction of a connection.
type Stream struct {
	pipe
	network    *Network
	connection *Connection
	receiver   Endpoint // Nil before the connection is accepted, and once that side has gone.

	onArrival func(packet) // arrive, bound once.

	sent, arrived int
	last          int // The number of the last message that will get through.
}

// Dial starts a connection.
func (n *Network) Dial(from, to place.Place, client Endpoint) *Connection {
	c, to := new(Connection), n.route(from, to)
	c.ToServer = Stream{pipe: pipe{link: n.link(from, to), reliable: true}, network: n, connection: c, last: math.MaxInt}
	c.ToClient = Stream{pipe: pipe{link: n.link(to, from), reliable: true}, network: n, connection: c, last: math.MaxInt}
	c.ToClient.receiver, c.ToClient.onArrival, c.ToServer.onArrival = client, c.ToClient.arrive, c.ToServer.arrive
	n.connections = append(slices.DeleteFunc(n.connections, (*Connection).over), c)
	return c
}

func (c *Connection) over() bool { return c.ToClient.receiver == nil }

// Send carries a message to the other side.
func (s *Stream) Send(message wire.Message) {
	n, l := s.network, s.link
	sent := n.encode(l, message)
	if l.random.Percent(l.garble) {
		s.connection.Break()
	}
	var extra time.Duration
	if l.random.Percent(l.lose) {
		extra = retransmit
	}
	s.sent++
	n.carry(&s.pipe, sent, extra, s.onArrival)
}

func (s *Stream) arrive(sent packet) {
	n, c := s.network, s.connection
	host := n.hosts[s.link.to]
	if s.arrived++; !c.tried {
		if c.tried = true; host != nil && host.Listening() && s.last > 0 {
			s.receiver = host.Accept(c)
		}
	}
	switch {
	case s.arrived-1 == s.last:
		n.mangle(s.link, sent)
	case s.arrived > s.last:
		n.drop(s.link, sent, "connection broken")
	case s.receiver != nil:
		s.receiver.Receive(n.decode(s.link, sent))
	default:
		if n.drop(s.link, sent, "connection closed"); host != nil && host.Powered() && !c.over() {
			c.ToClient.finish()
		}
	}
}

// Close is the sender's hanging up. What it has sent still arrives, however long that takes, and then the news.
func (s *Stream) Close() {
	s.Vanish()
	s.finish()
}

// Vanish is the sender's going without a word, as in a power loss.
func (s *Stream) Vanish() {
	if c := s.connection; s == &c.ToServer {
		c.ToClient.receiver = nil
	} else {
		c.ToServer.receiver = nil
	}
}

// Abort is Close, except that some of the latest messages may never have left.
func (s *Stream) Abort() {
	s.cutShort()
	s.Close()
}

func (s *Stream) cutShort() { s.last = min(s.last, chance.Between(s.link.random, s.arrived, s.sent)) }

func (s *Stream) finish() {
	s.network.carry(&s.pipe, packet{}, 0, func(packet) {
		if receiver := s.receiver; receiver != nil {
			s.receiver = nil
			receiver.Closed()
		}
	})
}

// Break ends the connection, in the middle of a message if any is on its way.
func (c *Connection) Break() {
	for _, s := range []*Stream{&c.ToServer, &c.ToClient} {
		s.cutShort()
		s.finish()
	}
}

// BreakConnections breaks every client's connection to these machines.
func (n *Network) BreakConnections(machines place.Set) {
	for _, c := range n.connections {
		if !c.over() && machines.Has(c.ToServer.link.to) {
			c.Break()
		}
	}
}
