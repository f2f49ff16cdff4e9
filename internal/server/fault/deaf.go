package fault

import (
	"net"

	"tideline/internal/net/socket"
)

// KafkaNetwork subjects the connections that a network accepts to Set.KafkaDeaf.
func (i *Injector) KafkaNetwork(healthy socket.Network) socket.Network {
	return deafNetwork{healthy, i}
}

type deafNetwork struct {
	socket.Network
	injector *Injector
}

func (n deafNetwork) Listen(address string) (net.Listener, error) {
	healthy, err := n.Network.Listen(address)
	return deafListener{healthy, n.injector}, err
}

type deafListener struct {
	net.Listener
	injector *Injector
}

func (l deafListener) Accept() (net.Conn, error) {
	healthy, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &deafConnection{Conn: healthy, injector: l.injector}, nil
}

type deafConnection struct {
	net.Conn
	injector *Injector
	deaf     bool // For good, since what follows a gap would make no sense.
}

func (c *deafConnection) Read(buffer []byte) (int, error) {
	for {
		count, err := c.Conn.Read(buffer)
		set, _ := c.injector.current()
		if c.deaf = c.deaf || set.KafkaDeaf && count > 0; !c.deaf {
			return count, err
		} else if err != nil {
			return 0, err
		}
	}
}

// NetConn is the connection beneath.
func (c *deafConnection) NetConn() net.Conn { return c.Conn }
