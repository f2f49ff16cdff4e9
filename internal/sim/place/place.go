// Package place names the ends of the simulated network, and sets of them.
package place

import (
	"iter"
	"math/bits"
	"strconv"
	"strings"

	"tideline/internal/core/wire"
)

// Place is one end of a link: a replica's machine, numbered as the replica is, a zone of clients, or a relay's machine.
type Place uint8

// Clients live in two zones, so that a partition can leave some with an old leader and some with a new one.
const (
	LastMachine Place = 13
	East        Place = 14
	West        Place = 15
	FirstRelay  Place = 16
	Gateway     Place = 20 // It counts as one of the relays, as does the next.
	Edge        Place = 21
	// Limit is one more than the last place.
	Limit = 22
)

// Node is the replica or relay at a machine's place.
func (p Place) Node() wire.NodeID {
	if p == Edge {
		return wire.FirstEdge
	}
	if p == Gateway {
		return wire.FirstGateway
	}
	if p >= FirstRelay {
		return wire.FirstRelay + wire.NodeID(p-FirstRelay)
	}
	return wire.NodeID(p)
}

// Of undoes Node.
func Of(node wire.NodeID) Place {
	if node == wire.FirstEdge {
		return Edge
	}
	if node == wire.FirstGateway {
		return Gateway
	}
	if node.IsRelay() {
		return FirstRelay + Place(node-wire.FirstRelay)
	}
	return Place(node)
}

func (p Place) String() string {
	switch p {
	case East:
		return "east"
	case West:
		return "west"
	}
	return strconv.Itoa(int(p.Node()))
}

// Set is some places.
type Set uint32

// Sets that are often wanted.
const (
	Machines   Set = 1<<(LastMachine+1) - 2
	Clients    Set = 1<<East | 1<<West
	Relays     Set = 1<<Limit - 1<<FirstRelay
	Everywhere     = Machines | Clients | Relays
)

// SetOf makes a set from places or from replicas' IDs.
func SetOf[T Place | wire.NodeID](members ...T) (s Set) {
	for _, member := range members {
		s |= 1 << member
	}
	return s
}

// Has reports whether the place is in the set.
func (s Set) Has(p Place) bool { return s&(1<<p) != 0 }

// Count is the size of the set.
func (s Set) Count() int { return bits.OnesCount32(uint32(s)) }

// Majority is the least number that is more than half of the set.
func (s Set) Majority() int { return s.Count()/2 + 1 }

// All yields the places in order.
func (s Set) All() iter.Seq[Place] {
	return func(yield func(Place) bool) {
		for ; s != 0 && yield(Place(bits.TrailingZeros32(uint32(s)))); s &= s - 1 {
		}
	}
}

// Nth is the set that holds only the n-th place, counting from 0 and wrapping around. It is empty if s is.
func (s Set) Nth(n int) Set {
	for range n % max(s.Count(), 1) {
		s &= s - 1
	}
	return s & -s
}

func (s Set) String() string {
	var names []string
	for p := range s.All() {
		names = append(names, p.String())
	}
	return strings.Join(names, ",")
}

// Addr is what clients dial to reach the machine.
func (p Place) Addr() string { return p.String() }

// OfAddr is the machine that an address leads to, or 0.
func OfAddr(addr string) Place {
	number, _ := strconv.Atoi(addr)
	if p := Of(wire.NodeID(number)); (Machines | Relays).Has(p) && p.Addr() == addr {
		return p
	}
	return 0
}
