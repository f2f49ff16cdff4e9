package poll

import (
	"net"
	"slices"
	"sync"
)

// Collector has a loop that runs at a steady pace read a few [Direct] connections itself. Their small messages would wait for
// its next round anyway, and each would first wake a thread. See journal/measurements/a-round-of-small-gains.md.
type Collector struct {
	mutex  sync.Mutex
	isOpen bool
	loans  []collected
}

type collected struct {
	step     func() (more bool)
	returned chan struct{}
}

// hushable is a connection whose reads can be made to return ErrWouldBlock, while its arrivals wake nobody.
type hushable interface {
	net.Conn
	hush(on bool)
	isHushed() bool
}

// Lend has Collect call step, until that reports false or the collector shuts, and then returns. Step must not block. If the
// collector is shut already, or the connection is not Direct, it is never called.
func (c *Collector) Lend(connection net.Conn, step func() (more bool)) {
	socket, found := layerOf[hushable](connection)
	c.mutex.Lock()
	if !found || !c.isOpen {
		c.mutex.Unlock()
		return
	}
	socket.hush(true)
	defer socket.hush(false)
	returned := make(chan struct{})
	c.loans = append(c.loans, collected{step, returned})
	c.mutex.Unlock()
	<-returned
}

// Collect calls each step once.
func (c *Collector) Collect() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.endLoans(func(loan collected) bool { return !loan.step() })
}

// SetOpen says whether Collect is sure to be called again soon.
func (c *Collector) SetOpen(isOpen bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isOpen = isOpen
	c.endLoans(func(collected) bool { return !isOpen })
}

func (c *Collector) endLoans(isOver func(collected) bool) {
	c.loans = slices.DeleteFunc(c.loans, func(loan collected) bool {
		ends := isOver(loan)
		if ends {
			close(loan.returned)
		}
		return ends
	})
}

// IsCollected tells a wrapper's Read that it must not block.
func IsCollected(connection net.Conn) bool {
	socket, found := layerOf[hushable](connection)
	return found && socket.isHushed()
}
