package gate

import (
	"errors"
	"net"
	"sync"
)

// LabelOf is the Label of the gate that a connection came through, or zero if it came through none.
func LabelOf[Label any](accepted net.Conn) (label Label) {
	if c, isGuarded := beneathTLS(accepted).(*connection); isGuarded {
		label, _ = c.gate.Label.(Label)
	}
	return label
}

// Join makes one listener of some gates, so that one door can serve them all. It returns nil for none.
func Join(gates []net.Listener) net.Listener {
	switch len(gates) {
	case 0:
		return nil
	case 1:
		return gates[0]
	}
	j := &joined{Listener: gates[0], gates: gates, arrivals: make(chan arrival), closed: make(chan struct{})}
	for _, one := range gates {
		go j.pass(one)
	}
	return j
}

type joined struct {
	net.Listener // The first.
	gates        []net.Listener
	arrivals     chan arrival
	closed       chan struct{}
	closing      sync.Once
}

type arrival struct {
	connection net.Conn
	err        error
}

func (j *joined) pass(from net.Listener) {
	for {
		connection, err := from.Accept()
		if errors.Is(err, net.ErrClosed) {
			j.Close()
			return
		}
		select {
		case j.arrivals <- arrival{connection, err}:
		case <-j.closed:
			if err == nil {
				Close(connection)
			}
			return
		}
	}
}

func (j *joined) Accept() (net.Conn, error) {
	select {
	case next := <-j.arrivals:
		return next.connection, next.err
	case <-j.closed:
		return nil, net.ErrClosed
	}
}

func (j *joined) Close() (err error) {
	j.closing.Do(func() {
		close(j.closed)
		for _, one := range j.gates {
			err = errors.Join(err, one.Close())
		}
	})
	return err
}
