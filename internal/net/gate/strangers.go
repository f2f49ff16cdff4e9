package gate

import (
	"context"
	"net"
	"net/netip"
	"time"
)

const (
	// fairTime is how long a stranger who has spoken keeps its place against a newcomer like itself. Without it a crowd of
	// honest clients would be made to start again for ever.
	fairTime = time.Second
	// keptPlaces is how many strangers from a familiar address come before all others. It covers a replica's lanes.
	keptPlaces = 8
	// maxFamiliar bounds the addresses that are remembered.
	maxFamiliar = 4096
)

// source is an address that strangers have come from.
type source struct {
	address   netip.Addr
	strangers int
	kept      int // How many of those are not held against it.
}

func (s *source) excess() int { return s.strangers - s.kept }

func sourceOf(raw net.Conn) netip.Addr {
	if remote, ok := raw.RemoteAddr().(*net.TCPAddr); ok {
		return networkOf(remote.AddrPort().Addr())
	}
	return netip.Addr{}
}

// networkOf counts an IPv6 network as one address, since one machine can use all of it.
func networkOf(address netip.Addr) netip.Addr {
	if address = address.Unmap(); address.Is6() {
		return netip.PrefixFrom(address, 64).Masked().Addr()
	}
	return address
}

// welcome makes a member's addresses familiar. If they cannot be found, they become so when it first logs in.
func (g *gate) welcome(host string) {
	addresses, _ := net.DefaultResolver.LookupNetIP(context.Background(), "ip", host)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, address := range addresses {
		g.familiar[networkOf(address)] = true
	}
}

func (g *gate) sourceAt(address netip.Addr) *source {
	switch known := g.sources[address]; {
	case known != nil:
		return known
	case g.familiar[address]:
		return &source{address: address, kept: keptPlaces}
	}
	return &source{address: address}
}

func (g *gate) addStranger(c *connection, from netip.Addr) {
	c.place, c.source = g.strangers.PushBack(c), g.sourceAt(from)
	c.source.strangers++
	g.sources[from] = c.source
}

func (g *gate) removeStranger(c *connection, admitted bool) {
	g.strangers.Remove(c.place)
	c.place = nil
	if c.source.strangers--; c.source.strangers == 0 {
		delete(g.sources, c.source.address)
	}
	if admitted && len(g.familiar) < maxFamiliar {
		g.familiar[c.source.address] = true
	}
	switch {
	case g.strangers.Len() < g.Strangers/2:
		g.failures = 0
	case admitted:
		g.failures = max(g.failures-1, -g.Strangers)
	default:
		g.failures = min(g.failures+1, g.Strangers)
	}
}

// makeRoom reports whether a newcomer has a place. While the strangers are mostly logging in, it waits for one, and later
// newcomers stay in the kernel's queue. Once they are mostly not, it never waits: a member whose connection is behind a
// flood in that queue would give up before its turn came, every time.
func (g *gate) makeRoom(from netip.Addr) bool {
	for {
		g.mutex.Lock()
		if g.strangers.Len() < g.Strangers {
			g.mutex.Unlock()
			return true
		}
		besieged, victim := g.failures > 0, g.leastDeserving()
		if oldest := g.strangers.Front().Value.(*connection); !besieged && victim.source.excess() == oldest.source.excess() {
			victim = oldest // One that seems silent may only not have been read yet.
		}
		outranked := !victim.spoke.Load() || victim.source.excess() > g.sourceAt(from).excess()+1
		g.mutex.Unlock()
		switch {
		case time.Since(victim.arrived) >= fairTime, besieged && outranked:
			victim.Close()
		case besieged:
			return false
		default:
			time.Sleep(time.Millisecond)
		}
	}
}

// leastDeserving is a stranger from the address that has the most: the oldest that is silent, or else the oldest.
func (g *gate) leastDeserving() *connection {
	worst := g.strangers.Front().Value.(*connection)
	for place := g.strangers.Front(); place != nil; place = place.Next() {
		c := place.Value.(*connection)
		more := c.source.excess() - worst.source.excess()
		if more > 0 || more == 0 && worst.spoke.Load() && !c.spoke.Load() {
			worst = c
		}
	}
	return worst
}
