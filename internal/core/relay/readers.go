package relay

import (
	"slices"

	"tideline/internal/core/wire"
)

func (t *Tree) takesReaders(v *visitor) bool { return v.Reading && t.now-v.heardAt < 5*t.tourPause()/2 }

// WithRelays adds to some followers the visiting relays that are fit to take readers. Enough of them take the followers' place.
func (t *Tree) WithRelays(followers []wire.NodeID, seats int) []wire.NodeID {
	var ids []wire.NodeID
	for _, v := range t.visitors {
		if t.takesReaders(v) && (v.Zone == "" || t.zones.HasReplica(v.Zone)) {
			ids = append(ids, v.Self.ID)
		}
	}
	if wire.RelaysTakeAllReaders(seats, len(ids)) || len(ids) > 0 && !t.HasFewRelays() {
		return ids
	}
	return append(slices.Repeat(followers, wire.FollowerWeight), ids...)
}

// Share is how many readers this relay should have.
func (t *Tree) Share() uint64 { return t.shareIn(t.config.Zone) }

// shareIn is how many readers a fit relay in a zone has on average. A subtree that has next to none is left out: readers leave a
// slow relay, and the others must not all count as crowded for that. Slow relays within a large subtree are allowed for by a margin.
func (t *Tree) shareIn(zone string) uint64 {
	switch {
	case t.uplink != nil && zone == t.config.Zone:
		return t.uplink.beacon.Share
	case t.HasFewRelays():
		return t.meanReaders(zone, t.meanReaders(zone, 0, 0)/4, 0)
	}
	return t.meanReaders(zone, 0, 1) * 5 / 4 // Readers leave the top of a large tree to the writers.
}

// meanReaders is over the subtrees whose relays have at least so many each. Some relays of each larger subtree are not counted.
func (t *Tree) meanReaders(zone string, least uint64, spared uint32) uint64 {
	var readers, relays uint64
	for _, v := range t.visitors {
		if sum := v.Subtree; t.counts(v) && t.takesReaders(v) && v.Zone == zone && uint64(sum.Readers) >= least*uint64(sum.Reading) {
			readers, relays = readers+uint64(sum.Readers), relays+uint64(max(sum.Reading, spared+1)-spared)
		}
	}
	return readers / max(relays, 1)
}

// subtree adds this relay's children to its own part. Readers are counted only within a zone.
func (t *Tree) subtree(sum wire.Subtree) wire.Subtree {
	for _, v := range t.visitors {
		if !t.isChild(v) || v.Self.ID.IsEdge() {
			continue
		}
		if sum.Nodes += v.weight(); v.Zone == t.config.Zone {
			sum.Reading, sum.Readers = sum.Reading+v.Subtree.Reading, sum.Readers+v.Subtree.Readers
		}
	}
	return sum
}
