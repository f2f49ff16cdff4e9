package caller

import (
	"slices"

	"tideline/internal/core/wire"
)

// noteLayout takes a Welcome's word for where nodes stand. To a client in no zone of the cluster's, only a standby region is far.
func (r *readSide) noteLayout(layout *wire.Layout, relays []wire.Member) {
	inKnownZone := slices.ContainsFunc(layout.Zones, func(zone wire.ZoneNodes) bool { return zone.Zone == r.config.Zone })
	for _, p := range r.caller.peers {
		if slices.Contains(layout.Lower, p.node) {
			p.lower = true
		} else if p.lower && slices.ContainsFunc(relays, func(relay wire.Member) bool { return relay.ID == p.node }) {
			p.lower = false
		}
		if zone := layout.Zones.Of(p.node); zone != "" {
			p.far = zone != r.config.Zone && (inKnownZone || !layout.Zones.HasReplica(zone))
		}
	}
	putNearFirst(r.caller.peers)
}

// putNearFirst has a client read in its own zone. It is only an order, so a reader still leaves a zone whose nodes are all slow or dead.
func putNearFirst(peers []*peer) {
	slices.SortStableFunc(peers, func(a, b *peer) int { return compareFlags(a.far, b.far) })
}
