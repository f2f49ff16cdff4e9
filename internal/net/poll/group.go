package poll

import (
	"net"
	"runtime"
	"slices"
	"sync"
	"time"
)

// Group is some pollers, which start when they are first needed and last as long as the process.
type Group struct {
	most int
	pool carpool

	mutex   sync.Mutex
	pollers []*poller
}

// otherThreads are enough for all else that a replica does.
const otherThreads = 8

// HasSpareProcessors reports whether enough are left when every loop of a replica keeps one.
var HasSpareProcessors = sync.OnceValue(func() bool { return runtime.GOMAXPROCS(0) >= 2*otherThreads })

// NewGroup makes a group with as many pollers as suit this machine, up to a limit.
func NewGroup(most int) *Group {
	return &Group{most: min(most, max(1, runtime.GOMAXPROCS(0)*3/8, runtime.GOMAXPROCS(0)-otherThreads))}
}

// Adopt takes a TCP connection over from Go's runtime. If it cannot, it returns the connection as it is.
func (g *Group) Adopt(connection net.Conn) net.Conn {
	if tcp, ok := connection.(*net.TCPConn); ok {
		if p := g.choose(); p != nil {
			return p.adopt(tcp)
		}
	}
	return connection
}

// Busy is how long its pollers have been at work, in all.
func (g *Group) Busy() (total time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, p := range g.pollers {
		total += time.Duration(p.busy.Load())
	}
	return total
}

func (g *Group) choose() *poller {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if len(g.pollers) < g.most {
		p := startPoller(&g.pool)
		if p != nil {
			g.pollers = append(g.pollers, p)
		}
		return p
	}
	return slices.MinFunc(g.pollers, func(a, b *poller) int { return a.load() - b.load() })
}
