package broker

import (
	"slices"

	"tideline/internal/core/wire"
)

// A zone is Kafka's rack. A consumer that sets client.rack is sent on to a node there (KIP-392).

// sourcesInRack narrows the usual choice of nodes for a consumer to those of its rack. Nil means this node.
func sourcesInRack(rack string, self wire.NodeID, catalog *wire.Catalog, usual []wire.NodeID) []wire.NodeID {
	isElsewhere := func(id wire.NodeID) bool {
		_, listed := findBroker(catalog, id)
		return !listed || catalog.Zones.Of(id) != rack
	}
	if rack == "" || len(catalog.Zones) == 0 {
		return usual
	}
	near := slices.DeleteFunc(slices.Clone(usual), isElsewhere)
	if catalog.Zones.Of(self) == rack {
		return near
	}
	for _, member := range catalog.Members {
		// The leader's own choice has all that are fit, but for standbys.
		if (self != catalog.Leader || isStandby(catalog, member.ID)) && member.ID != catalog.Leader && !isElsewhere(member.ID) {
			near = append(near, member.ID)
		}
	}
	if len(near) == 0 {
		return usual
	}
	return near
}

// isStandby reports whether a node is in a zone that has no replica, and so is likely to be far from most clients.
func isStandby(catalog *wire.Catalog, id wire.NodeID) bool {
	zone := catalog.Zones.Of(id)
	return zone != "" && !catalog.Zones.HasReplica(zone)
}
