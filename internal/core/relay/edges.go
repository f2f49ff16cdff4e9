package relay

import (
	"time"

	"tideline/internal/core/wire"
)

// This file spreads edges over the relays. Readers spread over relays first, so a relay with too few edges overloads them.
// An edge has no children, so it needs no referral: it draws relays from the census, and moves to one that has fewer edges.

const (
	// edgesPerPlace is how many edges a relay feeds for each relay that it does. A replica feeds a quarter as many.
	edgesPerPlace = 8
	// mostToursPerComparison bounds the rest between an edge's comparisons, which grows while it stays where it is.
	mostToursPerComparison = 32
	// writersEdges is about how many edges of a large cluster take writes. Each then sends a third of the log.
	writersEdges = 16
)

func (t *Tree) placeEdge(v *visitor) {
	places, edges := edgesPerPlace*t.config.Fanout, len(t.listEdges())
	if t.uplink == nil {
		places /= 4
	}
	v.full = !v.seated && (edges >= places || v.untracked || t.id().IsGateway())
	if !v.seated && !v.full && v.Source == t.id() {
		v.seated = true
		edges++
	}
	if v.crowding = uint32(edges); t.isLeftToWriters() {
		v.crowding += uint32(places)
	}
}

// isLeftToWriters reports whether this relay is at the top of a tree that is so large that readers use only the rest.
func (t *Tree) isLeftToWriters() bool {
	lower := 0
	for _, cohort := range t.census {
		for _, node := range cohort.Sample {
			if cohort.Tier == wire.LowerTier && cohort.Zone == t.config.Zone && !node.ID.IsGateway() {
				lower++
			}
		}
	}
	return len(t.path()) == 1 && t.census.IsPartial() && wire.RelaysTakeAllReaders(len(t.host.Members()), lower)
}

// FeedsEdge reports whether an edge has a place at this node.
func (t *Tree) FeedsEdge(id wire.NodeID) bool {
	v := t.visitor(id)
	return v != nil && id.IsEdge() && t.isChild(v)
}

// Edges lists those that this node's readers should use: the zone's if they are pooled, and otherwise its own. The caller must not change it.
func (t *Tree) Edges() []wire.Member { return t.edges }

// nameEdges is for a replica. In a small cluster every edge visits it. In a large one it names only those that offer to take writes.
func (t *Tree) nameEdges(census wire.Census) {
	areFew := census.Population() <= t.config.Few
	for i := range census {
		var edges []wire.Member
		for _, v := range t.visitors {
			if v.Self.ID.IsEdge() && census[i].Tier == wire.EdgeTier && v.Zone == census[i].Zone && (areFew || t.offersToWrite(v.Self.ID, census)) {
				edges = append(edges, wire.Member{ID: v.Self.ID, Addr: v.Self.Addr})
			}
		}
		switch edges = wire.DistinctMembers(edges); {
		case len(edges) == 0:
		case !areFew:
			census[i].Sample = edges[:min(len(edges), sampleSize, int(census[i].Count))]
		case len(edges) <= sampleSize:
			census[i].Sample, census[i].Count = edges, uint32(len(edges))
		}
	}
}

// WritersEdges lists the edges that clients should send writes to. It is empty if enough gateways or relays are there for that.
func (t *Tree) WritersEdges() []wire.Member {
	if !t.needsEdgesForWrites(t.census) {
		return nil
	}
	return t.census.Named(wire.EdgeTier)
}

func (t *Tree) needsEdgesForWrites(census wire.Census) bool {
	replicas := len(t.host.Members())
	return t.HasTeams() && !wire.SparesReplicas(replicas, census.Count(wire.TopGatewayTier)) &&
		!wire.RelaysTakeAllReaders(replicas, census.Count(wire.TopRelayTier)+census.Count(wire.LowerTier))
}

// offersToWrite picks the edges of a large cluster that stay in touch with the replicas. It goes by their IDs, so that all agree.
func (t *Tree) offersToWrite(id wire.NodeID, census wire.Census) bool {
	const goldenRatio = 0x9E3779B9 // It spreads any run of IDs evenly.
	return id.IsEdge() && t.needsEdgesForWrites(census) && uint64(uint32(id)*goldenRatio)*uint64(census.Count(wire.EdgeTier))>>32 < writersEdges
}

// pooledEdges is all of the zone's, if they are known, and enough to take the readers of every follower and relay. Each stream then has one edge.
// So the relays send the log once between them, and not once each, and no reader moves when an edge changes its source.
func (t *Tree) pooledEdges() (edges []wire.Member) {
	relays := 0
	for _, cohort := range t.census {
		switch {
		case cohort.Zone != t.config.Zone:
		case cohort.Tier == wire.EdgeTier && t.HasFewRelays():
			edges = cohort.Sample
		case cohort.Tier == wire.TopRelayTier || cohort.Tier == wire.LowerTier:
			relays += int(cohort.Count)
		}
	}
	if relays == 0 || len(edges) < max(relays, len(t.host.Members())-1) {
		return nil
	}
	return edges
}

func (t *Tree) listEdges() (edges []wire.Member) {
	for _, v := range t.visitors {
		if v.Self.ID.IsEdge() && t.isChild(v) {
			edges = append(edges, wire.Member{ID: v.Self.ID, Addr: v.Self.Addr})
		}
	}
	return wire.DistinctMembers(edges)
}

// balanceEdges is an edge's side. Many may see the same vacancy at once, so each acts only on the prompt answer to a comparison
// that it began at a random time.
func (u *Uplink) balanceEdges() {
	t := u.tree
	isRoomier := func(p *prospect) bool {
		return u.open(p) && u.grade(p) == nearRelay && p.heardAt >= u.comparedAt && t.now-u.comparedAt <= t.visitPause()+p.roundTrip && p.crowding+1 < u.source.crowding
	}
	if roomier := u.first(isRoomier); roomier != nil {
		u.follow(roomier)
		u.comparedAt = 0
	} else if t.now >= u.compareAt {
		rest := min(max(t.now-u.followedAt, t.tourPause()), mostToursPerComparison*t.tourPause())
		u.comparedAt, u.compareAt = t.now, t.now+rest/2+time.Duration(t.random.Int64N(int64(rest)))
		u.wantStrangers(1, false)
		u.visitAll()
	}
}
