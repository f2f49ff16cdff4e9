package network

import (
	"slices"
	"time"

	"tideline/internal/sim/place"
)

// Trouble is something wrong with the links from some places to others. Its zero fields do no harm.
type Trouble struct {
	From, To place.Set
	BothWays bool

	Cut     bool   // Lanes lose everything, and connections stall.
	Stalled bool   // Everything waits, and arrives when the trouble ends.
	Filter  string // Lanes lose envelopes of this kind.

	// Percentages. On a connection, a loss is a delay, garbling breaks it, and the others cannot happen.
	Lose, Garble, Duplicate, Reorder, Echo int

	Delay          time.Duration
	BytesPerSecond int // For each lane or connection.
}

// conditions is the sum of the troubles on one link.
type conditions struct {
	troubled                               bool
	cut, stalled                           bool
	filtered                               []string
	lose, garble, duplicate, reorder, echo int
	delay                                  time.Duration
	bytesPerSecond                         int
}

// Begin adds a trouble, until it is given to End.
func (n *Network) Begin(trouble *Trouble) {
	n.troubles = append(n.troubles, trouble)
	n.update()
}

// End removes a trouble.
func (n *Network) End(trouble *Trouble) {
	n.troubles = slices.DeleteFunc(n.troubles, func(other *Trouble) bool { return other == trouble })
	n.update()
}

// Protect exempts the links among these places from every trouble, present or future.
func (n *Network) Protect(places place.Set) {
	n.protected = places
	n.update()
}

// ClearSince reports whether the links between one place and some others have had no trouble, either way, since a time.
func (n *Network) ClearSince(since time.Duration, one place.Place, others place.Set) bool {
	for other := range others.All() {
		for _, l := range []*link{n.link(one, other), n.link(other, one)} {
			if l.troubled || l.clearAt > since {
				return false
			}
		}
	}
	return true
}

func (n *Network) noteTrouble(l *link) {
	if l.troubled {
		for lane := range l.lanes {
			l.clearAt = max(l.clearAt, n.timeline.Now(), l.lanes[lane].lastAt)
		}
	}
}

func (n *Network) update() {
	for from := range n.links {
		for _, l := range n.links[from] {
			if l != nil {
				n.noteTrouble(l)
				l.conditions = n.conditionsOf(l.from, l.to)
			}
		}
	}
	n.release()
}

func (n *Network) conditionsOf(from, to place.Place) (c conditions) {
	if n.protected.Has(from) && n.protected.Has(to) {
		return c
	}
	for _, t := range n.troubles {
		if !(t.From.Has(from) && t.To.Has(to) || t.BothWays && t.From.Has(to) && t.To.Has(from)) {
			continue
		}
		c.cut, c.stalled, c.delay = c.cut || t.Cut, c.stalled || t.Stalled, max(c.delay, t.Delay)
		c.lose, c.garble = max(c.lose, t.Lose), max(c.garble, t.Garble)
		c.duplicate, c.reorder = max(c.duplicate, t.Duplicate), max(c.reorder, t.Reorder)
		c.troubled, c.echo = true, max(c.echo, t.Echo)
		c.bytesPerSecond = max(c.bytesPerSecond, t.BytesPerSecond)
		if t.Filter != "" {
			c.filtered = append(c.filtered, t.Filter)
		}
	}
	return c
}
