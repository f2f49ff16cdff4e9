package broker

import (
	"slices"
	"time"

	"tideline/internal/core/wire"
)

// A zone is Kafka's rack. A consumer that sets client.rack is sent on to a node there (KIP-392).

// rackSteering counts the times that a consumer has been sent to its rack. One that keeps coming back cannot use the nodes
// there, and is served here for a while.
type rackSteering struct {
	tries  int
	sentAt time.Duration // The last time. Each try can cost it a timeout, so the count runs from here.
}

// sourcesFor narrows the usual choice of nodes for a consumer to those of its rack. Nil means this node.
func (s *rackSteering) sourcesFor(rack string, now time.Duration, self wire.NodeID, catalog *wire.Catalog, usual []wire.NodeID) []wire.NodeID {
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
	if now-s.sentAt >= RoutineRefresh {
		s.tries = 0
	}
	if len(near) == 0 {
		return usual
	}
	if s.tries > len(near) {
		return nil // Any other node would send it to its rack again.
	}
	s.tries, s.sentAt = s.tries+1, now
	return near
}

// isStandby reports whether a node is in a zone that has no replica, and so is likely to be far from most clients.
func isStandby(catalog *wire.Catalog, id wire.NodeID) bool {
	zone := catalog.Zones.Of(id)
	return zone != "" && !catalog.Zones.HasReplica(zone)
}
