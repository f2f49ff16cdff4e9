package replica

import (
	"slices"
	"time"

	"tideline/internal/core/raft"
	"tideline/internal/core/wire"
)

// copies decides which nodes get a proxy's copy of a bundle, and so which can be sent frames that only refer to it.
//
// In one zone, those are the replicas, and a few relays: see copiedRelays. Across zones a bundle enters each zone once. It enters the
// leader's as the Forward, and the leader sends whole frames to the one follower beside it. It enters any other by a copy to one
// follower, which passes it on. Relays then get whole frames from their sources.
//
// Each end works this out from its own census. While two differ, a frame needs a repair or a copy is wasted.
type copies struct {
	node *raft.Node
	self wire.NodeID
	turn int // The followers in a zone take turns to pass copies on.

	// Only readers wait for relays, so their copies are gathered and sent in fewer packets.
	gathered                    []wire.Bundle
	gatheredBytes, mostGathered int
	sendAt                      time.Duration
}

const relayCopyDelay = 4 * time.Millisecond

// send copies a bundle that this node has forwarded to the leader.
func (c *copies) send(now time.Duration, bundle wire.Bundle) {
	tree, leader := c.node.Tree(), c.node.KnownLeader()
	census, _ := tree.Census()
	// A relay that is still catching up may not know the members yet, but it is in touch with them.
	followers := slices.DeleteFunc(c.node.Roster.InTouch(), func(id wire.NodeID) bool {
		return id == leader || id.IsRelay() || c.isFedWhole(id, leader)
	})
	c.turn++
	for len(followers) > 0 {
		zone := census.ZoneOf(followers[0])
		if !tree.SpansZones() || zone == tree.Zone() {
			c.node.SendTo(followers[0], 0, &wire.BundleCopy{Bundle: bundle})
			followers = followers[1:]
			continue
		}
		isThere := func(id wire.NodeID) bool { return census.ZoneOf(id) == zone }
		there := slices.DeleteFunc(slices.Clone(followers), func(id wire.NodeID) bool { return !isThere(id) })
		c.node.SendTo(there[c.turn%len(there)], 0, &wire.BundleCopy{Bundle: bundle, PassOn: len(there) > 1})
		followers = slices.DeleteFunc(followers, isThere)
	}
	if tree.SpansZones() || len(c.copiedRelays()) == 0 {
		return
	}
	if len(c.gathered) == 0 {
		c.sendAt = now + relayCopyDelay
	}
	c.gathered, c.gatheredBytes = append(c.gathered, bundle), c.gatheredBytes+len(bundle)
}

// passOn spreads a copy that has come from another zone.
func (c *copies) passOn(received *wire.BundleCopy) {
	if !received.PassOn || c.self.IsRelay() {
		return
	}
	census, _ := c.node.Tree().Census()
	for _, id := range c.node.Roster.InTouch() {
		if id != c.node.Leader() && census.ZoneOf(id) == c.node.Tree().Zone() {
			c.node.SendTo(id, 0, &wire.BundleCopy{Bundle: received.Bundle})
		}
	}
}

// sendToRelays sends what has been gathered, or returns when to.
func (c *copies) sendToRelays(now time.Duration) (wakeAt time.Duration) {
	if len(c.gathered) == 0 {
		return never
	}
	if now < c.sendAt && c.gatheredBytes < c.mostGathered {
		return c.sendAt
	}
	for _, relay := range c.copiedRelays() {
		for _, bundle := range c.gathered {
			if relay.ID != c.self {
				c.node.SendTo(relay.ID, 0, &wire.BundleCopy{Bundle: bundle})
			}
		}
	}
	clear(c.gathered)
	c.gathered, c.gatheredBytes = c.gathered[:0], 0
	return never
}

// copiedRelays are those that get copies. While each follower has at most one, that spares the followers' links the log, and costs the
// nodes that take writes, of which there can be more. Any more relays form teams. See journal/measurements/separate-machines-with-an-archive.md.
func (c *copies) copiedRelays() []wire.Member {
	tree := c.node.Tree()
	census, _ := tree.Census()
	relays := census.Count(wire.TopRelayTier) + census.Count(wire.LowerTier)
	if tree.SpansZones() || tree.HasTeams() && relays >= census.Count(wire.ReplicaTier) {
		return nil
	}
	for _, cohort := range census {
		if cohort.Tier == wire.TopRelayTier && cohort.Zone == census[0].Zone {
			return cohort.Sample // The replicas come first in a census.
		}
	}
	return nil
}

// isFedWhole reports whether a follower is the only one in the leader's zone, of several zones.
func (c *copies) isFedWhole(follower, leader wire.NodeID) bool {
	census, _ := c.node.Tree().Census()
	pair := [2]wire.NodeID{min(follower, leader), max(follower, leader)}
	return c.node.Tree().SpansZones() && slices.ContainsFunc(census, func(cohort wire.Cohort) bool {
		return len(cohort.Sample) == 2 && pair == [2]wire.NodeID{cohort.Sample[0].ID, cohort.Sample[1].ID}
	})
}

// mayReferTo reports whether an envelope's receiver gets copies.
func (c *copies) mayReferTo(envelope *wire.Envelope) bool {
	if !envelope.To.IsRelay() {
		return !c.isFedWhole(envelope.To, c.self)
	}
	return !c.self.IsRelay() && slices.ContainsFunc(c.copiedRelays(), func(relay wire.Member) bool { return relay.ID == envelope.To })
}
