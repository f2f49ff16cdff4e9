package network

import (
	"slices"
	"time"

	"tideline/internal/core/wire"
	"tideline/internal/sim/place"
	"tideline/internal/sim/trace"
)

// Trouble is something wrong with the links from some places to others. Its zero fields do no harm.
type Trouble struct {
	From, To place.Set
	BothWays bool

	Cut     bool   // Lanes lose everything, and connections stall.
	Stalled bool   // Everything waits, and arrives when the trouble ends.
	Filter  string // Lanes lose envelopes of this kind.

	// Lanes deliver envelopes of the kind Held this much later, so that others overtake them.
	Held    string
	HeldFor time.Duration
	Forge   int // A percentage: see forge.go.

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
	held                                   []*Trouble
	forge                                  int
	lose, garble, duplicate, reorder, echo int
	delay                                  time.Duration
	bytesPerSecond                         int
}

func (c *conditions) holdsFor(envelope *wire.Envelope) (delay time.Duration) {
	for _, t := range c.held {
		if t.Held == trace.KindOf(envelope) {
			delay = max(delay, t.HeldFor)
		}
	}
	return delay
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

// Protect exempts the links within each of these groups from every trouble, present or future.
func (n *Network) Protect(groups ...place.Set) {
	n.protected = groups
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
	for _, group := range n.protected {
		if group.Has(from) && group.Has(to) {
			return c
		}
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
		c.forge = max(c.forge, t.Forge)
		if t.Held != "" {
			c.held = append(c.held, t)
		}
		if t.Filter != "" {
			c.filtered = append(c.filtered, t.Filter)
		}
	}
	return c
}
