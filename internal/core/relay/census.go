package relay

import (
	"cmp"
	"slices"
	"time"

	"tideline/internal/core/wire"
)

const (
	// sampleSize is how many nodes a cohort names.
	sampleSize = usualFew
	// topSampleSize is for what a relay at the top tells the replicas. With teams, a few of those have all the rest below them.
	topSampleSize = 4 * sampleSize
	// maxCohorts is enough for 12 zones. Nodes in further ones are fed, but clients are not told of them.
	maxCohorts = 64
	// maxCount bounds what is believed of any count, so that no sum overflows.
	maxCount = 1 << 20
	// toursPerDraw is how long a sample lasts.
	toursPerDraw = 5
)

// survey is what a node knows of who else there is.
type survey struct {
	census     wire.Census // Of the cluster. A replica draws it, and a relay is told it.
	digest     uint64
	spansZones bool        // The replicas are not all in one zone.
	below      wire.Census // Of a relay's subtree.
	ownDisk    wire.RelayDisks
	neighbours []wire.Member
	zones      wire.Zones
	edges      []wire.Member

	replicaZones []replicaZone

	stale             bool
	surveyAt, drawnAt time.Duration
	contactsChanged   bool
}

type replicaZone struct {
	id   wire.NodeID
	zone string
}

// HearReplica takes in what another replica's peer status says of its zone and of relays.
func (t *Tree) HearReplica(id wire.NodeID, zone string, relays []wire.RelaySeen) {
	t.hearOfRelays(relays)
	if !slices.Contains(t.replicaZones, replicaZone{id, zone}) {
		isOld := func(old replicaZone) bool { return old.id == id || slices.Contains(t.host.Removed(), old.id) }
		t.replicaZones = append(slices.DeleteFunc(t.replicaZones, isOld), replicaZone{id, zone})
		t.stale = true
	}
}

// Census describes the cluster. Its digest changes whenever it does.
func (t *Tree) Census() (census wire.Census, digest uint64) { return t.census, t.digest }

// SpansZones reports whether the replicas are in more than one zone.
func (t *Tree) SpansZones() bool { return t.spansZones }

// HasFewRelays reports whether there are so few that every one of them keeps in touch with the replicas.
func (t *Tree) HasFewRelays() bool { return t.census.Population() <= t.config.Few }

// Neighbours lists the relays at the top, this one, and those that visit it. If there are few it lists all. Unlike a sample it
// seldom changes, and whoever asks each node on it for its own finds every relay. The caller must not change it.
func (t *Tree) Neighbours() []wire.Member { return t.neighbours }

func (t *Tree) reviseCensus() {
	age := t.now - t.drawnAt
	if age < toursPerDraw*t.tourPause() && (!t.stale || t.below.IsPartial()) && t.drawnAt != 0 {
		return
	}
	t.stale, t.drawnAt = false, t.now
	if drawn := t.draw(); t.uplink == nil {
		t.setCensus(drawn)
	} else {
		t.uplink.belowChanged = t.uplink.belowChanged || !sameCensus(drawn, t.below)
		t.below = drawn
		t.listNeighbours()
	}
}

func (t *Tree) setCensus(census wire.Census) {
	t.contactsChanged = t.contactsChanged || !slices.Equal(census.Named(wire.TopRelayTier), t.census.Named(wire.TopRelayTier))
	t.census, t.digest = census, census.Digest()
	zones := 0
	for _, cohort := range census {
		if cohort.Tier == wire.ReplicaTier {
			zones++
		}
	}
	t.spansZones = zones > 1
	t.listNeighbours()
}

func (t *Tree) listNeighbours() {
	var nodes []wire.Member
	if t.uplink != nil {
		nodes = append(nodes, t.config.Self)
	}
	for _, v := range t.visitors { // A node's own word for its addresses comes before hearsay.
		nodes = append(nodes, v.Self)
	}
	nodes = append(nodes, t.census.Named(wire.TopRelayTier, wire.TopGatewayTier)...)
	if t.HasFewRelays() {
		nodes = append(nodes, t.census.Named(wire.LowerTier)...)
	}
	t.neighbours = wire.DistinctMembers(nodes)
	t.listZones()
}

// Zones covers the nodes that the census names, and the Neighbours. The caller must not change it.
func (t *Tree) Zones() wire.Zones { return t.zones }

func (t *Tree) listZones() {
	t.zones = nil
	add := func(zone string, id wire.NodeID) {
		at := slices.IndexFunc(t.zones, func(listed wire.ZoneNodes) bool { return listed.Zone == zone })
		if at < 0 && zone != "" {
			t.zones = append(t.zones, wire.ZoneNodes{Zone: zone, Nodes: []wire.NodeID{id}})
		} else if at >= 0 && !slices.Contains(t.zones[at].Nodes, id) {
			t.zones[at].Nodes = append(t.zones[at].Nodes, id)
		}
	}
	for _, cohort := range t.census {
		for _, node := range cohort.Sample {
			add(cohort.Zone, node.ID)
		}
	}
	add(t.config.Zone, t.id())
	for _, v := range t.visitors {
		add(v.Zone, v.Self.ID)
	}
}

// censusUnless is for a curious relay. A replica draws afresh for each, so that the subtrees' clients hear of different relays.
func (t *Tree) censusUnless(known uint64) wire.Census {
	switch {
	case t.uplink == nil && t.census.IsPartial():
		return t.draw()
	case known == t.digest:
		return nil
	}
	return t.census
}

// counts reports whether a visitor and its subtree are in this node's draw. A replica also counts those that have no source.
func (t *Tree) counts(v *visitor) bool {
	return v.Source == t.id() || t.uplink == nil && !v.Source.IsRelay()
}

// draw samples all that is below a relay, or on a replica, the whole cluster.
func (t *Tree) draw() (census wire.Census) {
	var parts []wire.Cohort
	one := func(zone string, tier wire.Tier, node wire.Member) {
		if parts = append(parts, wire.Cohort{Zone: zone, Tier: tier, Count: 1}); tier != wire.EdgeTier {
			parts[len(parts)-1].Sample = []wire.Member{node}
		}
	}
	if t.uplink == nil {
		one(t.config.Zone, wire.ReplicaTier, wire.Member{ID: t.id()})
	}
	for _, replica := range t.replicaZones {
		if slices.ContainsFunc(t.host.Members(), func(member wire.Member) bool { return member.ID == replica.id }) {
			one(replica.zone, wire.ReplicaTier, wire.Member{ID: replica.id})
		}
	}
	for _, v := range t.visitors {
		if t.counts(v) {
			one(v.Zone, v.tier(), v.Self)
			parts = append(parts, v.Below...)
		}
	}
	order := func(a, b wire.Cohort) int { return cmp.Or(cmp.Compare(a.Tier, b.Tier), cmp.Compare(a.Zone, b.Zone)) }
	slices.SortStableFunc(parts, order)
	for len(parts) > 0 && len(census) < maxCohorts {
		alike := 1
		for alike < len(parts) && order(parts[0], parts[alike]) == 0 {
			alike++
		}
		census, parts = append(census, t.merge(parts[:alike])), parts[alike:]
	}
	if t.uplink == nil {
		t.nameEdges(census)
	}
	return census
}

func (v *visitor) tier() wire.Tier {
	switch {
	case v.Self.ID.IsEdge():
		return wire.EdgeTier
	case !isTop(&v.Visit):
		return wire.LowerTier
	case v.Self.ID.IsGateway():
		return wire.TopGatewayTier
	}
	return wire.TopRelayTier
}

// merge joins the parts of one cohort. Each part gives to the sample in proportion to its count, so that every node is about as
// likely to be named as any other.
func (t *Tree) merge(parts []wire.Cohort) wire.Cohort {
	whole, named := wire.Cohort{Zone: parts[0].Zone, Tier: parts[0].Tier}, 0
	for _, part := range parts {
		whole.Count, named = whole.Count+part.Count, named+len(part.Sample)
	}
	size := sampleSize
	if t.HasTeams() && len(t.path()) == 1 {
		size = topSampleSize
	}
	if named <= size {
		for _, part := range parts {
			whole.Sample = append(whole.Sample, part.Sample...)
		}
		whole.Sample = wire.DistinctMembers(whole.Sample)
		whole.Count -= uint32(named - len(whole.Sample)) // A relay that has just moved is in two subtrees.
		return whole
	}
	// This is systematic sampling: evenly spaced points from a random start, on a line where each part has the length of its count.
	total := int(whole.Count)
	point := t.random.IntN(total)
	for _, part := range parts {
		point += int(part.Count) * size
		taken := min(point/total, len(part.Sample))
		if point %= total; taken == 0 {
			continue
		}
		for _, at := range t.random.Perm(len(part.Sample))[:taken] {
			whole.Sample = append(whole.Sample, part.Sample[at])
		}
	}
	whole.Count, whole.Sample = min(whole.Count, maxCount), wire.DistinctMembers(whole.Sample)
	return whole
}

// vetted is a census from another node, or nothing if it is beyond the bounds or has tiers above the given one.
func vetted(census wire.Census, highest wire.Tier) wire.Census {
	size := sampleSize
	if highest == wire.LowerTier {
		size = topSampleSize
	}
	isBad := func(cohort wire.Cohort) bool {
		isMisplaced := func(node wire.Member) bool {
			if cohort.Tier == wire.ReplicaTier {
				return node != wire.Member{ID: node.ID}
			}
			return !isPlausible(node)
		}
		return cohort.Tier < highest || cohort.Tier > wire.EdgeTier || len(cohort.Zone) > wire.MaxZoneBytes || cohort.Count > maxCount/maxCohorts ||
			len(cohort.Sample) > min(size, int(cohort.Count)) || slices.ContainsFunc(cohort.Sample, isMisplaced)
	}
	if len(census) > maxCohorts || slices.ContainsFunc(census, isBad) {
		return nil
	}
	return census
}

func sameCensus(a, b wire.Census) bool {
	return slices.EqualFunc(a, b, func(a, b wire.Cohort) bool {
		return a.Zone == b.Zone && a.Tier == b.Tier && a.Count == b.Count && slices.Equal(a.Sample, b.Sample)
	})
}

// Contacts lists, with only their peer addresses, the relays that this node may send to. It is nil unless they have changed.
func (t *Tree) Contacts() []wire.Member {
	if !t.contactsChanged {
		return nil
	}
	t.contactsChanged = false
	contacts := []wire.Member{}
	add := func(contact wire.Contact) {
		if contact.ID.IsRelay() && contact.Peer != "" {
			contacts = append(contacts, wire.Member{ID: contact.ID, Peer: contact.Peer})
		}
	}
	for _, v := range t.visitors {
		add(v.contact())
	}
	for _, called := range t.called {
		add(called)
	}
	if t.uplink != nil {
		for _, p := range t.uplink.prospects {
			add(p.Contact)
		}
		for _, mate := range t.uplink.mates {
			add(mate.Contact)
		}
		for _, top := range t.census.Named(wire.TopRelayTier) { // For copies of bundles, before there are teams.
			add(wire.Contact{ID: top.ID, Peer: top.Peer})
		}
	}
	return wire.DistinctMembers(contacts)
}
