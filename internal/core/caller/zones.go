package caller

import (
	"slices"

	"tideline/internal/core/wire"
)

// noteLayout takes a Welcome's word for where nodes stand.
func (c *Caller) noteLayout(layout *wire.Layout, relays []wire.Member) {
	for _, p := range c.peers {
		if slices.Contains(layout.Lower, p.node) {
			p.lower = true
		} else if p.lower && slices.ContainsFunc(relays, func(relay wire.Member) bool { return relay.ID == p.node }) {
			p.lower = false
		}
		for _, zone := range layout.Zones {
			if c.config.Zone != "" && slices.Contains(zone.Nodes, p.node) {
				p.far = zone.Zone != c.config.Zone
			}
		}
	}
	putNearFirst(c.peers)
}

// putNearFirst has a client read in its own zone. It is only an order, so a reader still leaves a zone whose nodes are all slow or dead.
func putNearFirst(peers []*peer) {
	slices.SortStableFunc(peers, func(a, b *peer) int { return compareFlags(a.far, b.far) })
}
