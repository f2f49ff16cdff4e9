package network

import (
	"slices"

	"tideline/internal/core/wire"
	"tideline/internal/sim/place"
)

// twin is a second machine that answers at another's address. Both can call anyone.
type twin struct {
	at, of  place.Place
	callers place.Set // Those that reach the twin, unless a cut leaves them only one of the two.
}

// Double says where a machine's twin is, and who reaches it. It replaces what was said before.
func (n *Network) Double(at, of place.Place, callers place.Set) {
	n.Retire(at)
	n.twins = append(n.twins, twin{at: at, of: of, callers: callers})
}

// Retire takes a twin off its address.
func (n *Network) Retire(at place.Place) {
	n.twins = slices.DeleteFunc(n.twins, func(t twin) bool { return t.at == at })
}

// route picks the machine that a call to an address reaches.
func (n *Network) route(from, to place.Place) place.Place {
	for _, t := range n.twins {
		if t.of != to {
			continue
		}
		cutFromFirst, cutFromTwin := n.link(from, to).cut, n.link(from, t.at).cut
		if cutFromFirst == cutFromTwin && t.callers.Has(from) || cutFromFirst && !cutFromTwin {
			return t.at
		}
	}
	return to
}

func (n *Network) nodeAt(where place.Place) wire.NodeID {
	for _, t := range n.twins {
		if t.at == where {
			return t.of.Node()
		}
	}
	return where.Node()
}
